// Package sim runs the production protocol code in a deterministic simulation. A seed selects a
// cluster, a workload and a sequence of faults; the same seed always gives the same run.
//
// # What runs
//
// The servers, the cells and the front ends run the production state machines. The DNS layers run catalog.Catalog, update.Coordinator and
// query.Driver, with their goroutines as coroutines. Disks, markers, clocks, routing tables and the catalog's list of cell groups are
// simulated. Pebble, sockets, encryption, the controller's moves, secondary zones and the `shard recover` command do not run in these
// seeds.
//
// A cluster is small, and limits such as the log retention and the page size are drawn very low, so that truncation, catch-up, scrub and
// the removal of learners happen within seconds. It starts at the latest storage format, is upgraded during the faults, or stays at the
// previous one. Most seeds use it as a key-value store. The others run lookups, multi-name updates, wildcard and SOA changes, imports,
// deletions and exports on two nested zones. Every third seed has cells.
//
// # Faults
//
// Each seed enables a random subset:
//
//   - The network loses, delays, duplicates and reorders messages, and has one-way and two-way partitions.
//   - Processes pause, crash at any step of a flush, reboot, and lose power together. Clocks drift and step.
//   - Disks lose unsynced batches, fail, stall and fill up. A record is corrupted in RAM or on disk.
//   - A disk is emptied or replaced by an older one. A machine is replaced, or restored with its marker, with or without --stale and a
//     reboot.
//   - The operator confirms a machine that was not restored. Slots move, and front ends have an old map or catalog.
//   - Any number of members of a cell crash, pause or are partitioned. Generations are replaced, dropped and ended.
//   - Sites are isolated, and the clocks of two failure domains freeze or run at a wrong rate. Witnesses restart, and the revoker is cut
//     off, during a revocation.
//
// Faults stay within the promises: a shard has at most 2 members with lost or corrupt data, each counted until it is repaired. Some aim at
// the hardest cases. One restores members and lets them reach only the two that missed the last writes. Another has every member of a group
// replaced, and then returns the old ones together to a front end with the old map.
//
// # Checks
//
// During the run:
//
//   - Only written values are returned, and versions never decrease.
//   - No 3 members of any epoch or generation would answer with an older version than one that a client has seen, or with a catalog older
//     than a publication.
//   - On the synced content of the disks, members agree, and each such version survives the loss of any 2 failure domains.
//   - A cell's reply agrees with the core at its index. No member with a correct clock holds a lease of an ended generation or witness set.
//   - No server gives up a Raft ID unless its data directory was emptied or restored, and nothing panics.
//
// After the faults:
//
//   - The history is linearizable, for each key or for all names and zones together. A search that exceeds its limit fails the seed as
//     undecided.
//   - A pinned scan is one state of its shard, and an export holds no part of a transaction without the rest.
//   - Every shard gets 5 current members, full copies are reduced, corrupt records are repaired, and former members and dead zones keep no
//     data. That needs no confirmation unless a disk was emptied or restored.
//   - Every member of a cell has the core's fragments, and the cells answer while the core is paused.
//   - In some seeds, reads and writes succeed with 2 failure domains down.
//   - In some seeds, a move, drain, replacement or reinstallation finishes by the repetition of its command alone, after crashes at random
//     disk steps.
package sim
