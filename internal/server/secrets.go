package server

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/transport"
)

// allowsMetadataDatagram reports whether a metadata record of version holds no secret that the
// sender of an accepted datagram lacks. If that is not known, it has the log read.
func (s *storage) allowsMetadataDatagram(version model.Index) bool {
	if version <= s.session.Catalog.GetSettledIndex() {
		return true
	}
	select {
	case s.metadataUnsettled <- struct{}{}:
	default:
	}
	return false
}

// settleMetadata reads the log after a change, so that only its first readers need TLS.
func (s *storage) settleMetadata(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.metadataUnsettled:
		}
		if _, err := s.session.Catalog.RefreshLimited(ctx); err != nil {
			s.logger.Debug("cannot read the metadata group", "error", err)
		}
	}
}

func (s *storage) handleConfirmVersion(ctx context.Context, version model.CatalogVersion) (struct{}, error) {
	_, err := s.session.Catalog.WaitForVersion(ctx, version)
	return struct{}{}, err
}

func (s *storage) confirmVersion(ctx context.Context, server model.ServerID, version model.CatalogVersion) error {
	target, found := s.session.Routes.GetTarget(server)
	if !found {
		return fmt.Errorf("address of server %d %w", server, meta.ErrNotFound)
	}
	_, err := transport.Call(ctx, s.session.Peer, target, noderpc.ConfirmVersion, version)
	return err
}
