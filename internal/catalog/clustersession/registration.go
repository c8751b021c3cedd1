package clustersession

import (
	"context"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// The recovery of the metadata group uses these methods to register the servers that were provisioned without that group.
var (
	// GetDeferredEntry returns the catalog entry that was planned for such a server, or nil for any other.
	GetDeferredEntry = transport.Method[struct{}, *catalog.Server]{Name: "catalog.GetDeferredEntry", Roles: []pki.Role{pki.RoleAdmin}}
	// InstallState takes the result of State.Encode, and returns once the server would restart with that version or a later one.
	InstallState = transport.Method[[]byte, struct{}]{Name: "catalog.InstallState", Roles: []pki.Role{pki.RoleAdmin}}
)

// ServeRegistration makes a server answer GetDeferredEntry with deferredEntry, and InstallState, which needs a running Cache.Persist.
func (s *Session) ServeRegistration(deferredEntry *catalog.Server) {
	transport.Handle(s.Peer, GetDeferredEntry, func(context.Context, struct{}) (*catalog.Server, error) { return deferredEntry, nil })
	transport.Handle(s.Peer, InstallState, func(ctx context.Context, encoded []byte) (struct{}, error) {
		cache := s.Catalog.GetCache()
		state, err := cache.InstallEncoded(encoded)
		if err != nil {
			return struct{}{}, err
		}
		return struct{}{}, cache.WaitUntilPersisted(ctx, state.Version)
	})
}
