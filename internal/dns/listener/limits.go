package listener

import "net/netip"

// SetLimits applies these fields of config while the server runs: RateLimit, ExemptFromQuotas, MaxUDPSize, MaxLookupsPerSecond and the
// limits of TCP connections. A kernel filter keeps its exemptions, and open connections stay open.
func (s *Server) SetLimits(config Config) error {
	if err := config.Validate(); err != nil {
		return err
	}
	config = config.withDefaults()
	s.limits.Store(&config)
	s.rateLimiter.config.Store(&config.RateLimit)
	s.policy.SetMaxLookupsPerSecond(config.MaxLookupsPerSecond)
	s.connections.SetLimits(config.MaxTCPConnections, config.MaxTCPConnectionsPerClient)
	return nil
}

func (s *Server) isExemptFromQuotas(client netip.Addr) bool {
	return containsAddress(s.limits.Load().ExemptFromQuotas, client)
}
