// Package kv defines the identifiers, records and requests that all layers share.
// It performs no I/O.
//
// [Store] is the interface through which the layers above read and write. Three implementations exist: package kvclient for
// a real cluster, package kvtest in memory, and the simulator's. The packages below kv implement the store:
//
//   - A read passes through readclient and quorumread in the front end, and readserver and ramtable in each member.
//   - A write passes through writeclient in the front end, and storageloop, shard, evaluation and pebbledisk in the members.
//   - Package erasure codes the values. Packages pagemerge and recovery restore them from other members.
//
// # Stored formats
//
// Paths are relative to internal/. Only the files named legacy.go tell formats 1 and 2 apart from later ones.
//
//	the cluster's format                        kv/format.go
//	the conversion from formats 1 and 2         catalog/legacy.go
//	database keys, log entries, member state    kv/shard/disk.go, kv/shard/format.go
//	the disk marker                             kv/pebbledisk/marker.go
//	the kinds of values                         kv/record.go
//	fragments and their hints                   kv/hint.go, kv/erasure
//	journals and histories                      dns/journal/record.go, dns/changelog/history.go
//	the catalog                                 catalog/encoding.go
package kv
