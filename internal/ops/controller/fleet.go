package controller

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// neighborProbeTimeout is a thousand round trips inside a site, and leaves half of cellProbeTimeout for the distance.
const neighborProbeTimeout = time.Second

var probeNeighborMethod = transport.Method[kv.ServerID, bool]{Name: "cell.probe"}

// ServeNeighborProbes makes the server of a cell answer the calls of Fleet.ProbeNeighbor.
func ServeNeighborProbes(peer *transport.Peer, fleet clusterstatus.Fleet) {
	transport.Handle(peer, probeNeighborMethod, func(ctx context.Context, neighbor kv.ServerID) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, neighborProbeTimeout)
		defer cancel()
		_, err := fleet.GetCellReport(ctx, neighbor)
		return err == nil, nil
	})
}

// Fleet calls the servers.
type Fleet interface {
	clusterstatus.Fleet
	// ProbeNeighbor asks the server of a cell whether it can reach neighbor.
	ProbeNeighbor(ctx context.Context, server, neighbor kv.ServerID) (bool, error)
	// Adopt tells server to take its slot of a shard over from the present member.
	Adopt(ctx context.Context, server kv.ServerID, request storagerpc.AdoptRequest) error
}

// NewFleet returns a Fleet that uses RPCs.
func NewFleet(routes *kvclient.Routes) Fleet { return rpcFleet{clusterstatus.NewFleet(routes), routes} }

type rpcFleet struct {
	clusterstatus.Fleet
	routes *kvclient.Routes
}

func (f rpcFleet) Adopt(ctx context.Context, server kv.ServerID, request storagerpc.AdoptRequest) error {
	_, err := kvclient.Call(ctx, f.routes, server, storagerpc.Adopt, request)
	return err
}

func (f rpcFleet) ProbeNeighbor(ctx context.Context, server, neighbor kv.ServerID) (bool, error) {
	return kvclient.Call(ctx, f.routes, server, probeNeighborMethod, neighbor)
}
