package control

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/transport"
)

// Fleet calls the storage servers.
type Fleet interface {
	// GetServerStatus returns when the server replies or ctx is done.
	GetServerStatus(ctx context.Context, server model.ServerID) (noderpc.Status, error)
	// Adopt tells server to take its slot of a shard over from the present holder.
	Adopt(ctx context.Context, server model.ServerID, request noderpc.AdoptRequest) error
}

// Directory resolves server IDs; *cluster.Routes implements it.
type Directory interface {
	GetTarget(server model.ServerID) (transport.Target, bool)
}

// NewFleet returns a Fleet that uses the RPCs of package noderpc.
func NewFleet(peer *transport.Peer, directory Directory) Fleet { return &rpcFleet{peer, directory} }

type rpcFleet struct {
	peer      *transport.Peer
	directory Directory
}

func (f *rpcFleet) GetServerStatus(ctx context.Context, server model.ServerID) (noderpc.Status, error) {
	return callServer(ctx, f, server, noderpc.GetStatus, struct{}{})
}

func (f *rpcFleet) Adopt(ctx context.Context, server model.ServerID, request noderpc.AdoptRequest) error {
	_, err := callServer(ctx, f, server, noderpc.Adopt, request)
	return err
}

func callServer[Request, Response any](
	ctx context.Context, fleet *rpcFleet, server model.ServerID, method transport.Method[Request, Response], request Request,
) (response Response, err error) {
	target, isKnown := fleet.directory.GetTarget(server)
	if !isKnown {
		return response, fmt.Errorf("address of server %d %w", server, meta.ErrNotFound)
	}
	return transport.Call(ctx, fleet.peer, target, method, request)
}
