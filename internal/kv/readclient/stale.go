package readclient

import (
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/kv"
)

// staleRouter makes the reads in the cell accept members without a lease while acceptsStale is true.
type staleRouter struct {
	Router
	acceptsStale *atomic.Bool
}

// RouteInCell implements quorumread.Router.
func (r staleRouter) RouteInCell(key kv.Key) (kv.Group, bool) {
	group, ok := r.Router.RouteInCell(key)
	if r.acceptsStale.Load() {
		group.Epoch |= kv.StaleFlag
	}
	return group, ok
}
