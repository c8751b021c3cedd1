// Package update applies RFC 2136 updates and general transactions to the cluster, atomically and
// linearizably. It divides an update into stripes, checks the credential, and gives the mutations to
// package transaction.
//
// The shards' leaders evaluate most updates (evaluate.go). An update that needs a signature, or that gives a split point
// its first or last child in a shard, is evaluated by the front end and committed as a conditional transaction (front_end.go).
package update
