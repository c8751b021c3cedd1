package daemon

import (
	"errors"
	"io/fs"
	"os"

	"github.com/stripedns/stripedns/internal/catalog"
)

// readCatalog prefers the cached catalog. Any version of it is a correct start, unless it is from another cluster.
// A new deployment that is copied over an old one replaces the genesis file, and leaves the files that the process wrote.
func (p *process) readCatalog() (*catalog.State, error) {
	genesis, err := catalog.ReadStateFile(p.config.GenesisPath())
	if err != nil {
		return nil, err
	}
	cached, err := catalog.ReadStateFile(p.config.CatalogPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		p.logger.Warn("ignoring the cached catalog", "error", err)
	case cached.HashSecret == genesis.HashSecret:
		return cached, nil
	default:
		p.logger.Warn("ignoring the cached catalog of another cluster", "path", p.config.CatalogPath(),
			"cluster", cached.HashSecret.GetClusterID(), "expected_cluster", genesis.HashSecret.GetClusterID())
		// The list of gateways is from that cluster too.
		return genesis, os.RemoveAll(p.config.GatewaysPath())
	}
	return genesis, nil
}
