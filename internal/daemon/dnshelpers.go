package daemon

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/kernelfilter"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/dns/tap"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/keyfilter"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
)

// cellNamePollInterval separates the polls with which an idle cell server keeps its set of names current.
const cellNamePollInterval = time.Second

// cellNameReturnTimeout outlasts a restart and a fill of the member from which a cell server has those names.
const cellNameReturnTimeout = 3 * time.Minute

// cellRouter is a keyfilter.Router to the groups of one cell.
type cellRouter struct {
	*kvclient.Routes
	catalog  *catalog.Catalog
	cellName string
}

// GetGroup returns the cell's group of a data shard.
func (r cellRouter) GetGroup(shard kv.ShardID) (kv.Group, bool) {
	state := r.catalog.GetState()
	group := state.GetCellGroup(state.FindCell(r.cellName), shard)
	return group, group.Epoch != 0
}

// addDNSHelpers gives backend the kernel filter, the set of existing names and the dnstap log, and returns their tasks.
func (p *process) addDNSHelpers(settings listener.Config, backend *listener.Backend) (tasks []func(context.Context), err error) {
	backend.Overload = &p.overload
	state := p.session.Catalog.GetState()
	options := keyfilter.PollerOptions{Router: p.session.Routes, Peer: p.session.Peer}
	server := p.findOwnEntry(state)
	if p.config.Cell != "" {
		_, server = state.FindCellServer(p.getServerID())
		options.Router, options.IdlePollInterval = cellRouter{p.session.Routes, p.session.Catalog, p.config.Cell}, cellNamePollInterval
		options.ReturnTimeout = cellNameReturnTimeout
	}
	if server != nil && p.tables != nil {
		options.Server, options.Slot, options.Publisher = server.ID, server.Domain, keyfilter.NewPublisher(p.tables, state.ShardCount)
		options.Publisher.Register(p.session.Peer)
	}
	if len(p.config.KernelFilterInterfaces)+len(p.config.XDPInterfaces) > 0 {
		filter, err := p.startKernelFilter(settings)
		if err != nil {
			return nil, err
		}
		backend.KernelFilter, options.Allocator = filter, filter
		tasks = append(tasks, func(ctx context.Context) {
			filter.Run(ctx)
			_ = filter.Close() // The process is about to end, which also releases it.
		})
	}
	poller := keyfilter.NewPoller(state.ShardCount, options)
	backend.Names, tasks = poller, append(tasks, poller.Run)
	p.registerMetrics(poller)
	backend.Tap = tap.New(p.getTapOptions(p.config.Dnstap, settings.NSID))
	p.registerMetrics(backend.Tap)
	return append(tasks, backend.Tap.Run), nil
}

func (p *process) startKernelFilter(settings listener.Config) (*kernelfilter.Filter, error) {
	filter, err := kernelfilter.Load(kernelfilter.Options{
		Addresses: settings.Addresses, Exempt: slices.Concat(settings.ExemptFromQuotas, settings.Proxies),
		Catalog: p.session.Catalog.GetCache(), Logger: p.logger,
	})
	if err != nil {
		return nil, err
	}
	for _, name := range p.config.KernelFilterInterfaces {
		if err := filter.Attach(name); err != nil {
			return nil, errors.Join(err, filter.Close())
		}
	}
	return filter, nil
}

// listQuotaExemptions covers the programs of this machine, but not the rest of 127.0.0.0/8, which
// only a simulation of other clients uses.
func listQuotaExemptions(limits config.Limits) (networks []netip.Prefix) {
	if limits.ExemptLoopback {
		networks = []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32"), netip.MustParsePrefix("::1/128")}
	}
	return append(networks, limits.ExemptNetworks...)
}
