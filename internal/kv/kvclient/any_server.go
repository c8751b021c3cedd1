package kvclient

import (
	"context"
	"math/rand/v2"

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
	return hedgedCall[Request, Response]{peer: routes.peer, method: method, request: request, targets: targets, delay: commandHedgeDelay}.getFirstResponse(ctx)
}

// CallInDomain returns the response of the metadata group's member in domain, or else of another server of that failure domain.
func CallInDomain[Request, Response any](
	ctx context.Context, routes *Routes, domain kv.Slot, method transport.Method[Request, Response], request Request,
) (Response, error) {
	group, _ := routes.GetGroup(kv.CatalogShard)
	var others []kv.ServerID
	for server, location := range *routes.servers.Load() {
		if location.Domain == domain && server != group.Servers[domain] {
			others = append(others, server)
		}
	}
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	targets := routes.appendTargets(routes.appendTargets(nil, group.Servers[domain]), others[:min(len(others), stateSourceCount)]...)
	return hedgedCall[Request, Response]{peer: routes.peer, method: method, request: request, targets: targets, delay: backgroundHedgeDelay}.getFirstResponse(ctx)
}

func (c hedgedCall[Request, Response]) getFirstResponse(ctx context.Context) (response Response, err error) {
	err = c.run(ctx, func(_ transport.Target, received Response) bool {
		response = received
		return true
	})
	return response, err
}
