package listener

// CheckQuorum returns nil if the server reaches the quorum of a shard. Unlike CheckReady it ignores the load of the lookups,
// which says nothing about forwarded changes. It blocks for quorumProbeTimeout at most.
func (s *Server) CheckQuorum() error { return s.probeQuorum() }
