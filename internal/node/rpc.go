package node

import (
	"context"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/rebuild"
	"github.com/stripedns/stripedns/internal/shard"
	"github.com/stripedns/stripedns/internal/transport"
)

// exportPageScale makes an export's pages larger than a rebuild's: they are read outside the loop.
const exportPageScale = 4

// Serve makes peer answer the methods of package noderpc.
func (n *Node) Serve(peer *transport.Peer) {
	transport.Handle(peer, noderpc.GetStatus, func(ctx context.Context, _ struct{}) (noderpc.Status, error) { return n.GetStatus(ctx) })
	transport.Handle(peer, noderpc.ScanPinned, n.scanPinned)
	handleCommand(n, peer, noderpc.ReleasePin, func(host *shard.Host, pin model.PinID) error {
		host.Pins.Release(pin)
		return nil
	})
	handleCommand(n, peer, noderpc.Adopt, func(host *shard.Host, request noderpc.AdoptRequest) error {
		return host.Adopt(request.Shard, request.Group)
	})
	handleCommand(n, peer, noderpc.Repair, func(host *shard.Host, request noderpc.RepairRequest) error {
		host.Repair(request.Shard, request.Key)
		return nil
	})
	handleQuery(n, peer, noderpc.Freeze, func(host *shard.Host, id model.ShardID) (shard.FrozenState, error) { return host.Freeze(id) })
	handleQuery(n, peer, noderpc.ReadFrozen, func(host *shard.Host, request noderpc.ScanRequest) (*rebuild.Page, error) {
		return host.ReadFrozen(request.Shard, request.First)
	})
	handleCommand(n, peer, noderpc.WriteFrozen, func(host *shard.Host, request noderpc.WriteFrozenRequest) error {
		return host.WriteFrozen(request.Shard, request.Records)
	})
	handleCommand(n, peer, noderpc.Restart, func(host *shard.Host, request noderpc.RestartRequest) error {
		return host.Restart(request.Shard, request.Membership, request.CatalogVersion)
	})
}

func handleQuery[Request, Response any](n *Node, peer *transport.Peer, method transport.Method[Request, Response], query func(*shard.Host, Request) (Response, error)) {
	transport.Handle(peer, method, func(ctx context.Context, request Request) (Response, error) {
		return call(ctx, n, func(host *shard.Host) (Response, error) { return query(host, request) })
	})
}

func handleCommand[Request any](n *Node, peer *transport.Peer, method transport.Method[Request, struct{}], command func(*shard.Host, Request) error) {
	handleQuery(n, peer, method, func(host *shard.Host, request Request) (struct{}, error) { return struct{}{}, command(host, request) })
}

// scanPinned reports the lookup delay, so that the reader can yield as a rebuild does.
func (n *Node) scanPinned(_ context.Context, request noderpc.ScanRequest) (*rebuild.Page, error) {
	host := n.host.Load()
	if host == nil {
		return nil, shard.ErrNotPinned
	}
	page, err := host.Pins.ReadPage(request.Shard, request.ID, request.First, request.Last, exportPageScale)
	if err == nil {
		page.LookupDelay = n.options.Host.GetLookupDelay()
	}
	return page, err
}

// GetStatus describes the server and its replicas.
func (n *Node) GetStatus(ctx context.Context) (noderpc.Status, error) {
	return call(ctx, n, func(host *shard.Host) (noderpc.Status, error) {
		return noderpc.Status{
			Server: n.options.Host.Server, Replicas: host.GetStatus(),
			RebuildRate: host.GetRebuildRate(), LookupDelay: n.options.Host.GetLookupDelay(), IsFlooded: n.options.IsFlooded(),
		}, nil
	})
}
