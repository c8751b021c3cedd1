// Package pebbledisk implements shard.Disk with one Pebble instance and a marker file.
//
// Lookups are served from RAM, so Pebble is tuned for writes and rare scans. All shards of a server share one batch. It is
// committed without a sync, and a later Sync makes every earlier batch durable.
//
// A disk that has lost writes looks valid by itself, so three records expose that. Sequence keys show a gap inside the
// database (sequence.go). The marker lies outside the data directory, and shows that the directory was restored
// (marker.go). The runtime marker, which a reboot erases, shows that only the process has restarted (runtimemarker.go).
//
// # What a server does with its disk
//
// Each synced batch holds a counter, which is copied to the marker. To save a sync for each write, the marker file may lag. The exact
// counter reaches the runtime marker before the server sends any vote or acknowledgement, and after a reboot the restore check of package
// shard covers the difference.
//
//   - If the data directory is behind the marker, if the marker is missing, or with --stale, the server rebuilds every shard.
//   - If a database file is missing or corrupt at the start, the server moves the database to data_dir/corrupt and rebuilds. If that
//     happens later, it writes a new database from memory, and resumes as after a restart.
//   - After a failed write or sync, the server exits without acknowledging anything more. A write that lacks only space waits for it (space_wait.go).
//   - After a start on an empty directory, the marker still records how far the missing one got. If three servers of a group start before
//     their disks are mounted, none can join that group, and a restart on the mounted disks loses nothing.
//
// The credentials, the genesis file and the data directory hold the cluster's ID, and a process exits if they differ. It ignores a cached
// catalog of another cluster. The credentials of a cluster that was created with format 1 or 2 have no ID. A data directory without an ID
// is refused if it belongs to another marker, unless the server is started with --stale.
//
// The runtime marker must lie on tmpfs: in the directory that RUNTIME_DIRECTORY names, or else in /dev/shm. A container that gets a new
// /dev/shm at each start therefore treats every start as a reboot.
package pebbledisk
