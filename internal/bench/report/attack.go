package report

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// Attack describes what was done to the cluster during a run. Times are offsets from its start.
type Attack struct {
	// Capacity is the measured rate of correct lookups per second; 0 if the rate was given.
	Capacity float64 `json:"capacity"`
	// Rounds has one element for each set of targets.
	Rounds []Round `json:"rounds"`
	// Groups[s] lists the servers of shard s in the core.
	Groups [][kv.GroupSize]kv.ServerID `json:"groups"`
	// Before is the period before the first round. Steady is the attack without its onset.
	Before Period  `json:"before"`
	Steady Period  `json:"steady"`
	Floods []Flood `json:"floods,omitempty"`
	// LongestRecovery is the longest time from a restart without data until the cluster was healthy; 0 in other attacks.
	LongestRecovery time.Duration `json:"longest_recovery_ns,omitempty"`
	// LongestSync is the slowest fsync of a process that was not attacked, on the servers' disk.
	LongestSync time.Duration `json:"longest_sync_ns"`
}

// Round is the time for which a set of servers was attacked.
type Round struct {
	From    time.Duration `json:"from_ns"`
	To      time.Duration `json:"to_ns"`
	Targets []kv.ServerID `json:"targets"`
}

// Period is the usage of the server processes in part of a run.
type Period struct {
	From      time.Duration  `json:"from_ns"`
	To        time.Duration  `json:"to_ns"`
	Processes []ProcessUsage `json:"processes"`
	// Sites has an element for the core and then for each cell, if they are at different sites.
	Sites []SiteTraffic `json:"sites,omitempty"`
}

// SiteTraffic counts the IP packets that a site has sent to other sites, or they to it.
type SiteTraffic struct {
	PacketCount uint64 `json:"packet_count"`
	ByteCount   uint64 `json:"byte_count"`
}

// Flood is the traffic that one port received.
type Flood struct {
	Address string  `json:"address"`
	Kind    string  `json:"kind"`
	Seconds float64 `json:"seconds"`
	// SentCount counts datagrams, or TCP connection attempts.
	SentCount uint64 `json:"sent_count"`
	// DropCount counts the datagrams that the port's sockets dropped, those of other senders too,
	// or the connections that were refused, timed out or closed by the server.
	DropCount uint64 `json:"drop_count"`
	// ResponseCount counts the responses, of any RCODE, if the flood HasQueries.
	HasQueries    bool   `json:"has_queries"`
	ResponseCount uint64 `json:"response_count"`
}
