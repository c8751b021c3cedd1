package control

import (
	"context"

	"github.com/stripedns/stripedns/internal/cluster"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
)

// Fleet calls the storage servers.
type Fleet interface {
	// GetServerStatus returns when the server replies or ctx is done.
	GetServerStatus(ctx context.Context, server model.ServerID) (noderpc.Status, error)
	// Adopt tells server to take its slot of a shard over from the present holder.
	Adopt(ctx context.Context, server model.ServerID, request noderpc.AdoptRequest) error
}

// NewFleet returns a Fleet that uses the RPCs of package noderpc.
func NewFleet(routes *cluster.Routes) Fleet { return rpcFleet{routes} }

type rpcFleet struct{ routes *cluster.Routes }

func (f rpcFleet) GetServerStatus(ctx context.Context, server model.ServerID) (noderpc.Status, error) {
	return cluster.Call(ctx, f.routes, server, noderpc.GetStatus, struct{}{})
}

func (f rpcFleet) Adopt(ctx context.Context, server model.ServerID, request noderpc.AdoptRequest) error {
	_, err := cluster.Call(ctx, f.routes, server, noderpc.Adopt, request)
	return err
}
