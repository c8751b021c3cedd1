// Package kvclient connects a process to the shards of a cluster. Routes knows which servers hold
// each shard, and Client reads and writes them.
//
// No request waits for a directory service. Every process routes by a cached Topology, which may be outdated:
// members report their epoch in each reply, and a newer one makes Routes fetch the group from that member.
//
// If a group names an unknown server, or the datagram secret is stale, Routes fetches the catalog from the server that showed it. If a
// group stays unavailable, Routes also asks servers outside it, in case all its members were replaced. A late request for a group or for
// the catalog goes to a further server. A process keeps asking the same few servers, so that it reuses connections.
package kvclient
