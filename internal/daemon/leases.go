package daemon

import (
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/leaseloop"
)

// newLeaseRunner completes options with what all servers have in common, and passes each catalog to the runner.
func (p *process) newLeaseRunner(options leaseloop.Options) *leaseloop.Runner {
	session := p.session
	options.Server, options.Catalog, options.Logger = p.getServerID(), session.Catalog, p.logger
	options.GetFormat = func() kv.Format { return session.Catalog.GetState().GetFormat() }
	options.Send = func(to kv.ServerID, payload []byte) {
		if target, found := session.Routes.GetTarget(to); found {
			session.Peer.SendLeaseMessage(target, payload)
		}
	}
	runner := leaseloop.New(options)
	session.Catalog.GetCache().Subscribe(func(state *catalog.State) { runner.SetPlan(state.GetLeasePlan()) })
	p.registerMetrics(runner)
	return runner
}
