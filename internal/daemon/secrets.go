package daemon

import (
	"context"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
)

// allowsCatalogDatagram reports whether a catalog record of version holds no secret that the
// sender of an accepted datagram lacks. If that is not known, it has the log read.
func (s *storage) allowsCatalogDatagram(version kv.Index) bool {
	if version <= s.session.Catalog.GetSettledIndex() {
		return true
	}
	select {
	case s.catalogUnsettled <- struct{}{}:
	default:
	}
	return false
}

// settleCatalog reads the log after a change, so that only its first readers need TLS.
func (s *storage) settleCatalog(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.catalogUnsettled:
		}
		if _, err := s.session.Catalog.RefreshLimited(ctx); err != nil {
			s.logger.Debug("cannot read the metadata group", "error", err)
		}
	}
}

func (p *process) handleConfirmVersion(ctx context.Context, version kv.CatalogVersion) (struct{}, error) {
	_, err := p.session.Catalog.WaitForVersion(ctx, version)
	return struct{}{}, err
}

func (s *storage) confirmVersion(ctx context.Context, server kv.ServerID, version kv.CatalogVersion) error {
	_, err := kvclient.Call(ctx, s.session.Routes, server, storagerpc.ConfirmVersion, version)
	return err
}
