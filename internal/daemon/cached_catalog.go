package daemon

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
)

// A new server tries every genesisCheckInterval to read the metadata group, and takes it for lost after genesisCheckTimeout.
const genesisCheckInterval, genesisCheckTimeout = 100 * time.Millisecond, 5 * time.Second

// checkGenesis refuses the first start of a server that was added without the metadata group, if that group has returned since.
// It must precede the server's introduction, which makes the others install its catalog.
func (p *process) checkGenesis(ctx context.Context) error {
	if _, err := os.Stat(p.config.MarkerPath()); !errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, genesisCheckTimeout)
	defer cancel()
	isAhead, err := p.session.Catalog.IsAheadOfIntactLog(ctx)
	for err != nil && timeutil.Sleep(ctx, genesisCheckInterval) == nil {
		isAhead, err = p.session.Catalog.IsAheadOfIntactLog(ctx)
	}
	if isAhead {
		return fmt.Errorf("server %d was created without the metadata group, but the metadata group has a quorum again, and its later "+
			"commands would be lost: delete this server's directory and repeat `stripedns node replace`", p.config.ID)
	}
	return nil
}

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
