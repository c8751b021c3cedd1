package provision

import (
	"crypto/tls"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// LoadProcess reads the configuration at path, and verifies that the files which it names are
// readable and belong to it. It also returns the credentials.
func LoadProcess(path string) (config.Config, *pki.Credentials, error) {
	loaded, err := config.Load(path)
	if err != nil {
		return config.Config{}, nil, err
	}
	credentials, err := checkFiles(&loaded)
	if err != nil {
		return config.Config{}, nil, &config.FileError{Path: path, Err: err}
	}
	return loaded, credentials, nil
}

func getCertificateRole(loaded *config.Config) pki.Role {
	if loaded.Cell != "" {
		return pki.RoleCell
	}
	return pki.Role(loaded.Role)
}

func checkFiles(loaded *config.Config) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(loaded.Credentials)
	if err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	if identity := credentials.Identity(); identity.Role != getCertificateRole(loaded) || identity.ID != loaded.ID {
		return nil, fmt.Errorf("credentials %s belong to %s %d, expected %s %d", loaded.Credentials, identity.Role, identity.ID, getCertificateRole(loaded), loaded.ID)
	}
	if loaded.TLS.Certificate != "" {
		if _, err := tls.LoadX509KeyPair(loaded.TLS.Certificate, loaded.TLS.Key); err != nil {
			return nil, fmt.Errorf("tls.certificate and tls.key: %w", err)
		}
	}
	genesis, err := catalog.ReadStateFile(loaded.GenesisPath())
	if err != nil {
		return nil, fmt.Errorf("state_dir: %w", err)
	}
	if stored, expected := genesis.HashSecret.GetClusterID(), credentials.GetClusterID(); expected != "" && stored != expected {
		return nil, fmt.Errorf("state_dir %s belongs to cluster %s, but credentials %s belong to cluster %s", loaded.StateDir, stored, loaded.Credentials, expected)
	}
	if cell, _ := genesis.FindCellServer(kv.ServerID(loaded.ID)); cell != nil && loaded.Role == config.RoleServer && cell.Name != loaded.Cell {
		return nil, fmt.Errorf("cell is %q, but server %d belongs to cell %q", loaded.Cell, loaded.ID, cell.Name)
	} else if cell == nil && loaded.Cell != "" {
		return nil, fmt.Errorf("cell is %q, but server %d belongs to no cell", loaded.Cell, loaded.ID)
	}
	if loaded.SigningSecret != "" {
		if err := signer.CheckSecret(loaded.SigningSecret, loaded.KeyDirectory(), genesis.HashSecret.GetClusterID()); err != nil {
			return nil, fmt.Errorf("signing_secret: %w", err)
		}
	}
	return credentials, nil
}
