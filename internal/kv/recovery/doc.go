// Package recovery restarts a shard that has lost a quorum of its disks, from what is left on the
// five servers of its group. It can lose acknowledged updates, so only an operator starts it.
//
// The command fails if a selected shard neither serves nor can be recovered, for example because its members wait after a reboot. After an
// interruption it can be run again: it restarts the remaining shards, and lets the servers that it had not reached rebuild from the others.
// If two commands overlap, the one that was overtaken fails. If all five servers are gone, two commands that choose different servers for
// every slot cannot notice each other. A shard that loses two disks during the swap of a third member can lack a quorum of the old voters,
// and needs a recovery too.
//
// The catalog's shard restarts from the newest log on the remaining disks, or from the newest copy that a server has cached. All five
// members sync each command at once, and each keeps its full copy until its own cached catalog includes it. A command is therefore lost
// only if it had reached neither. One whose outcome was unknown can take effect.
//
// # Damaged zones
//
// Every zone that existed at the recovery is damaged. A lookup or update fails if it needs the recovered shard, or a name that is locked by
// a transaction whose status record was there. Transfers and exports are refused, and a backup saves the other shards in an incomplete
// archive.
//
// A repair (package zoneio) is an import. It refuses the zone's updates while it runs, needs memory for two copies, and becomes visible at
// once, with a new chain, a higher serial and a new history. It keeps every record of the intact shards, and the lost ones that have a
// mirror there.
//
//   - `restore --repair` takes the other names from a backup. A secondary zone, or one that is signed elsewhere, comes from the backup as a
//     whole.
//   - `shard accept-loss` takes what the recovery has saved, which can be outdated. A lost apex comes from a copy in the zone's history, or
//     else keeps only its SOA record. A zone that is signed elsewhere and has lost part of its chain is refused, because its denials would
//     be wrong.
//
// An update of names in both kinds of shard can thus remain in part. If its status record is lost, the intact shards take its new values,
// because it may have been acknowledged.
//
// The serial of a lost apex is unknown, so the new one exceeds all that the zone can have reached since its import. If the import preceded
// format 3, or an update has set the SOA record within seconds of the loss, the serial can rise by 2^30 or more.
package recovery
