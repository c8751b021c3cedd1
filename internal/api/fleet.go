package api

import (
	"context"
	"sync"

	"github.com/stripedns/stripedns/internal/cluster"
	"github.com/stripedns/stripedns/internal/control"
	"github.com/stripedns/stripedns/internal/dnsserver"
	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/transport"
)

var getTrafficMethod = transport.Method[struct{}, dnsserver.Snapshot]{Name: "frontend.traffic"}

// Fleet calls the storage servers and their front ends.
type Fleet interface {
	control.Fleet
	GetTraffic(ctx context.Context, server model.ServerID) (dnsserver.Snapshot, error)
}

// ServeTraffic makes peer answer the calls of Fleet.GetTraffic.
func ServeTraffic(peer *transport.Peer, getTraffic func() dnsserver.Snapshot) {
	transport.Handle(peer, getTrafficMethod, func(context.Context, struct{}) (dnsserver.Snapshot, error) { return getTraffic(), nil })
}

// NewFleet returns a Fleet that uses RPCs.
func NewFleet(routes *cluster.Routes) Fleet { return rpcFleet{control.NewFleet(routes), routes} }

type rpcFleet struct {
	control.Fleet
	routes *cluster.Routes
}

func (f rpcFleet) GetTraffic(ctx context.Context, server model.ServerID) (dnsserver.Snapshot, error) {
	return cluster.Call(ctx, f.routes, server, getTrafficMethod, struct{}{})
}

type serverLoad struct {
	// IsFlooded is also true for a flood of the DNS port alone, which does not change the server's state.
	IsFlooded bool               `json:"flooded"`
	Traffic   dnsserver.Snapshot `json:"traffic"`
}

type serverStatus struct {
	control.ServerStatus
	serverLoad
}

// loadRecorder asks for a server's traffic along with its status, so that both share one timeout.
type loadRecorder struct {
	Fleet
	// mutex guards loads.
	mutex sync.Mutex
	loads map[model.ServerID]serverLoad
}

func (r *loadRecorder) GetServerStatus(ctx context.Context, server model.ServerID) (noderpc.Status, error) {
	var traffic dnsserver.Snapshot
	var call sync.WaitGroup
	call.Go(func() { traffic, _ = r.GetTraffic(ctx, server) }) // The status call reports an unreachable server.
	status, err := r.Fleet.GetServerStatus(ctx, server)
	call.Wait()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.loads[server] = serverLoad{IsFlooded: status.IsFlooded, Traffic: traffic}
	return status, err
}

func pollFleet(ctx context.Context, fleet Fleet, catalog *meta.Catalog) (*control.Status, []serverStatus) {
	recorder := &loadRecorder{Fleet: fleet, loads: map[model.ServerID]serverLoad{}}
	status := control.GetStatus(ctx, recorder, catalog)
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	servers := make([]serverStatus, len(status.Servers))
	for index, server := range status.Servers {
		servers[index].ServerStatus = server
		if server.State != control.ServerUnreachable {
			servers[index].serverLoad = recorder.loads[server.ID]
		}
	}
	return status, servers
}
