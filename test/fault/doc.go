// Package fault holds tests that inject faults into clusters of real processes under load, and check what the clients recorded
// against the promises.
//
// A seed selects the faults and the requests, but the timing differs between runs. STRIPEDNS_FAULT_CELLS gives each cluster that many cells
// of five servers, which get their share of the load. Whenever servers of the core are killed, paused or partitioned, so are two failure
// domains of each cell.
//
// # Load and checks
//
// Each scenario spreads lookups and updates over all front ends. An update sets, deletes or conditionally replaces a register: one name,
// three names in different stripes, a delegation with DS and glue, a name with much text, or a wildcard. Some registers change all the
// time. The others are written once, so that no later update hides a loss. At the end the cluster must become healthy, and answer for every
// name with 2 failure domains killed. Package history then checks each register:
//
//   - Every response, export and transfer holds all records of one value, or none.
//   - That value was written, by an update whose error did not say that nothing changed.
//   - Versions never decrease, and one version never has two values, except in a referral from a split point above the name.
//   - The history is linearizable. An update with an unknown outcome may apply once, at any later time.
//
// Some scenarios also follow the zone by IXFR and AXFR, and check each serial:
//
//   - All transfers of one serial have the same records, and each delta fits the serial before it.
//   - The serial holds each update wholly or not at all.
//   - If it holds an update, it holds every register that was written once, and acknowledged, before that update began.
//
// A register has at most three updates in progress, so contention_test.go has a load of its own. Every front end gets bursts of updates of
// four shared names, with counters as prerequisites, and many messages are sent two or three times. Each update adds a record with its ID
// to its names, so a lookup lists the updates that precede it. The check requires one order of all updates and lookups in which each update
// applies wholly and at most once, and a failed prerequisite for each rejection.
//
// # Scenarios
//
//	process, partition, status      kills, pauses, partitions and packet loss, and their reports
//	disk, reboot, damage            empty, older and corrupt disks, restored machines, and three lost disks
//	move, evacuation, growth        drains, servers that fail one after another, and a growing fleet
//	zone, catalog, interface        zone commands, exports, the HTTP API, backups and revocations
//	split, structure, contention    splits, changes at split points, and updates of a few shared names
//	serial, backlog, secondary      serials, failing sequencers and secondary clusters
//	signed, renewal, rollover       signed zones, whose every response must validate
//	flood, cut_off_relay            relayed and combined reads, and floods
//	cell_change, lease, neighbor    changing cell groups, revocations, and reads in another cell
//	distant_sites, offload          cells at a distance, and a starved server
//	service                         background services that stall
//	upgrade                         old and new processes together, and a return to the previous release
//	combined                        several of these at once
//
// Each name is that of a file, without _test.go. The script flooded-latency measures promise 4 at two flooded front ends.
// The files promises*_test.go have the build tag promises, and benchmarks/promises.sh runs them.
package fault
