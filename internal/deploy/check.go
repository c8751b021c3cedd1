package deploy

import (
	"crypto/tls"
	"fmt"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/pki"
)

// CheckFiles verifies that the files which a configuration names are readable and belong to it.
// It returns the credentials.
func CheckFiles(loaded *config.Config) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(loaded.Credentials)
	if err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	if identity := credentials.Identity(); identity.Role != pki.Role(loaded.Role) || identity.ID != loaded.ID {
		return nil, fmt.Errorf("credentials %s belong to %s %d, expected %s %d", loaded.Credentials, identity.Role, identity.ID, loaded.Role, loaded.ID)
	}
	if loaded.TLS.Certificate != "" {
		if _, err := tls.LoadX509KeyPair(loaded.TLS.Certificate, loaded.TLS.Key); err != nil {
			return nil, fmt.Errorf("tls.certificate and tls.key: %w", err)
		}
	}
	state, err := meta.ReadStateFile(loaded.GenesisPath())
	if err != nil {
		return nil, fmt.Errorf("state_dir: %w", err)
	}
	server := state.FindServer(model.ServerID(loaded.ID))
	if loaded.Role == config.RoleServer && server != nil && !loaded.Peer.Addr().IsUnspecified() && server.Peer != loaded.Peer.String() {
		return nil, fmt.Errorf("peer is %s, but the cluster reaches server %d at %s: use `stripedns node replace` to move it", loaded.Peer, loaded.ID, server.Peer)
	}
	return credentials, nil
}
