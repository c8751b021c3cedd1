package readclient

import "github.com/stripedns/stripedns/internal/kv"

// staleRouter makes the reads in the cell ask for the result of getSnapshot, unless that is 0.
type staleRouter struct {
	Router
	getSnapshot func() kv.SnapshotID
}

// RouteInCell implements quorumread.Router.
func (r staleRouter) RouteInCell(key kv.Key) (kv.Group, bool) {
	group, ok := r.Router.RouteInCell(key)
	if snapshot := r.getSnapshot(); snapshot != 0 {
		group.Epoch = snapshot
	}
	return group, ok
}
