package kvclient

import (
	"context"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// introductionTimeout covers the transfer of a whole catalog.
const introductionTimeout = time.Minute

// introduceMethod passes the caller's peer address. A server that does not know the caller fetches the catalog from there,
// because every server that it knows may be gone.
var introduceMethod = transport.Method[[]byte, struct{}]{Name: "cluster.Introduce", Roles: []pki.Role{pki.RoleServer}}

// Introduce gives target the address of this server, self, in the background. It does nothing if target has the
// higher ID, and so has known self since it was provisioned.
func (r *Routes) Introduce(self kv.ServerID, target transport.Target) {
	location, isKnown := (*r.servers.Load())[self]
	if !isKnown || target.ID > self {
		return
	}
	r.runInBackground(introductionTimeout, func(ctx context.Context) error {
		_, err := transport.Call(ctx, r.peer, target, introduceMethod, []byte(location.Address.String()))
		return err
	})
}

func (r *Routes) handleIntroduction(ctx context.Context, address []byte) (struct{}, error) {
	source := transport.Target{ID: kv.ServerID(transport.GetCaller(ctx).ID)}
	if source.ID <= r.topology.GetMaxServerID() {
		return struct{}{}, nil
	}
	if err := source.Address.UnmarshalText(address); err != nil {
		return struct{}{}, err
	}
	state, err := transport.Call(ctx, r.peer, source, fetchStateMethod, r.topology.GetVersion())
	if err != nil {
		return struct{}{}, err
	}
	return struct{}{}, r.topology.InstallEncoded(state.Data)
}
