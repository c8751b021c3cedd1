package kvclient

import (
	"context"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// CallAnyServer returns the first successful response of a member of the metadata group, or else of some other server.
func CallAnyServer[Request, Response any](
	ctx context.Context, routes *Routes, method transport.Method[Request, Response], request Request,
) (response Response, err error) {
	group, _ := routes.GetGroup(kv.CatalogShard)
	targets := routes.appendTargets(nil, group.Servers[:]...)
	for _, source := range routes.listStateSources() {
		targets = routes.appendTargets(targets, source.ID)
	}
	call := hedgedCall[Request, Response]{peer: routes.peer, method: method, request: request, targets: targets, delay: commandHedgeDelay}
	err = call.run(ctx, func(_ transport.Target, received Response) bool {
		response = received
		return true
	})
	return response, err
}
