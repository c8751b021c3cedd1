package daemon

import (
	"context"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
)

// handleGatewayWrite refuses the writes to the metadata group that a gateway's certificate does not allow.
func (s *storage) handleGatewayWrite(payload []byte, reply func([]byte)) {
	request, err := shard.DecodeRequest(payload)
	switch {
	case err != nil || request.Shard != kv.CatalogShard || request.Write == nil:
		s.runner.HandleDatagramWrite(payload, reply)
	case s.session.Catalog.GetState().AllowsGatewayWrite(request.Write):
		s.runner.HandleWrite(payload, reply)
		select {
		case s.gatewayCommands <- struct{}{}:
		default:
		}
	default:
		s.logger.Warn("refused a gateway's write to the catalog")
		refusal := shard.Response{ID: request.ID, Shard: request.Shard, Kind: shard.Invalid}
		reply(refusal.Encode())
	}
}

// compactGatewayCommands compacts the catalog's log on behalf of the gateways, until ctx is done.
func (s *storage) compactGatewayCommands(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.gatewayCommands:
		}
		if err := s.session.Catalog.CompactLog(ctx); err != nil {
			s.logger.Debug("cannot compact the catalog's log", "error", err)
		}
	}
}
