package storageloop

import (
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/base/buildinfo"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// exportPageScale makes an export's pages larger than a rebuild's: they are read outside the loop.
const exportPageScale = 4

// Serve makes peer answer the methods of package storagerpc.
func (r *Runner) Serve(peer *transport.Peer) {
	transport.Handle(peer, storagerpc.GetStatus, func(ctx context.Context, _ struct{}) (storagerpc.Status, error) { return r.GetStatus(ctx) })
	transport.Handle(peer, storagerpc.ScanPinned, r.scanPinned)
	transport.Handle(peer, storagerpc.GetLateness, r.getLateness)
	// A release waits for the pin's readers, which may wait for the disk, so it runs outside the loop.
	transport.Handle(peer, storagerpc.ReleasePin, func(ctx context.Context, pin kv.PinID) (struct{}, error) {
		pins, err := call(ctx, r, func(host *shard.Host) (*shard.Pins, error) { return &host.Pins, nil })
		if err == nil {
			pins.Release(pin)
		}
		return struct{}{}, err
	})
	handleCommand(r, peer, storagerpc.Adopt, func(host *shard.Host, request storagerpc.AdoptRequest) error {
		if request.HasQuorum {
			return host.AdoptServed(request.Shard, request.Group)
		}
		return host.Adopt(request.Shard, request.Group)
	})
	handleCommand(r, peer, storagerpc.Repair, func(host *shard.Host, request storagerpc.RepairRequest) error {
		host.Repair(request.Shard, request.Key)
		return nil
	})
	transport.Handle(peer, storagerpc.ConfirmNotRestored, func(ctx context.Context, _ struct{}) (int, error) {
		return r.confirmReplicas(ctx, (*shard.Host).ConfirmNotRestored)
	})
	transport.Handle(peer, storagerpc.ConfirmRecovered, func(ctx context.Context, id kv.ShardID) (int, error) {
		return r.confirmReplicas(ctx, func(host *shard.Host) (int, error) { return host.ConfirmRecovered(id) })
	})
	handleQuery(r, peer, storagerpc.FreezeAssessed, (*shard.Host).FreezeAssessed)
	handleQuery(r, peer, storagerpc.ReadFrozen, func(host *shard.Host, request storagerpc.ScanRequest) (*pagemerge.Page, error) {
		return host.ReadFrozen(request.Shard, request.First)
	})
	handleCommand(r, peer, storagerpc.Thaw, func(host *shard.Host, request storagerpc.AdoptRequest) error {
		return host.Thaw(request.Shard, request.Group)
	})
	handleCommand(r, peer, storagerpc.WriteFrozen, func(host *shard.Host, request storagerpc.WriteFrozenRequest) error {
		return host.WriteFrozen(request.Shard, request.Recovery, request.Records)
	})
	handleCommand(r, peer, storagerpc.Restart, func(host *shard.Host, request storagerpc.RestartRequest) error {
		return host.Restart(request.Shard, request.Recovery, request.Membership, request.CatalogVersion, request.Cells, request.ReceiptFloor)
	})
}

func handleQuery[Request, Response any](r *Runner, peer *transport.Peer, method transport.Method[Request, Response], query func(*shard.Host, Request) (Response, error)) {
	transport.Handle(peer, method, func(ctx context.Context, request Request) (Response, error) {
		return call(ctx, r, func(host *shard.Host) (Response, error) { return query(host, request) })
	})
}

func handleCommand[Request any](r *Runner, peer *transport.Peer, method transport.Method[Request, struct{}], command func(*shard.Host, Request) error) {
	handleQuery(r, peer, method, func(host *shard.Host, request Request) (struct{}, error) { return struct{}{}, command(host, request) })
}

// confirmReplicas returns when the confirmation takes effect.
func (r *Runner) confirmReplicas(ctx context.Context, confirm func(*shard.Host) (int, error)) (int, error) {
	replicaCount, err := call(ctx, r, confirm)
	if err == nil && replicaCount > 0 {
		_ = timeutil.Sleep(ctx, r.options.Host.Tuning.GetWaiverDelay()) // The confirmation does not depend on the caller.
	}
	return replicaCount, err
}

// scanPinned reports the lateness of lookups, so that the reader can yield to lookups.
func (r *Runner) getLateness(context.Context, struct{}) (time.Duration, error) {
	return r.options.GetLookupLateness(), nil
}

func (r *Runner) scanPinned(ctx context.Context, request storagerpc.ScanRequest) (*pagemerge.Page, error) {
	host := r.host.Load()
	if host == nil {
		return nil, shard.ErrNotPinned
	}
	first, last := request.First.Zone(), request.Last.Zone()
	if last-first >= kv.MaxScannedZones {
		return nil, fmt.Errorf("scan of the zones %d to %d, expected at most %d zones", first, last, kv.MaxScannedZones)
	}
	table := r.options.Host.Tables.Get(request.Shard)
	for offset := range last - first + 1 {
		if table != nil && !request.AcceptsDamage && table.IsDamaged(first+offset) {
			return nil, kv.ErrMayBeLost
		}
	}
	if err := r.pageReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.pageReads.Release(1)
	scale := exportPageScale
	if request.IsSmall {
		scale = 1
	}
	page, err := host.Pins.ReadPage(request.Shard, request.ID, request.First, request.Last, scale)
	if err == nil {
		page.LookupLateness = r.options.GetLookupLateness()
	}
	return page, err
}

// GetStatus describes the server and its replicas.
func (r *Runner) GetStatus(ctx context.Context) (storagerpc.Status, error) {
	return call(ctx, r, func(host *shard.Host) (storagerpc.Status, error) {
		return storagerpc.Status{
			Server: r.options.Host.Server, Build: buildinfo.GetVersion(), LatestFormat: kv.LatestFormat, Replicas: host.GetStatus(), RoundTrips: host.MeasureRoundTrips(),
			RebuildRate: host.GetRebuildRate(), LookupDelay: r.options.GetLookupDelay(), IsFlooded: r.options.IsFlooded(),
			DiskPressure: r.disk.Load().GetPressure(), HasRecentEvacuation: host.HasRecentEvacuation(), IsShortOfMemory: host.IsShortOfMemory(),
			IsDiskStalled: host.IsDiskStalled(),
		}, nil
	})
}

// AnnounceStop is shard.Host.AnnounceStop. It does not block.
func (r *Runner) AnnounceStop() { r.tryEnqueue((*shard.Host).AnnounceStop) }
