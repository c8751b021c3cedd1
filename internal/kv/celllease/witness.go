package celllease

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// witness grants leases. Every server has one, and the holders count only those of a witness set. It keeps no record of its grants.
type witness struct {
	*Node
	// isConfirmed says that the plan includes every revocation that an earlier start of this server may have confirmed.
	isConfirmed bool
	// refused and retiredSet hold the revocations of probes that are ahead of the plan.
	refused    []kv.Generation
	retiredSet uint64
	// probedVersion is the highest State.Version of a probe. The grants show it, so no holder renews a lease without learning of those revocations.
	probedVersion kv.CatalogVersion
}

// isRefusedByPlan stays true in every later plan. A generation that is newer than the plan can be revoked only by a probe.
func (w *witness) isRefusedByPlan(generation kv.Generation) bool {
	return generation <= w.plan.MaxGeneration && !w.plan.isGrantable(generation)
}

func (w *witness) followPlan() {
	w.refused, w.retiredSet = slices.DeleteFunc(w.refused, w.isRefusedByPlan), max(w.retiredSet, w.plan.RetiredSet)
}

// handleRequest replies even if it grants nothing, because the reply shows the catalog version. It grants nothing for a set that is newer
// than the plan: the server may have been in no earlier set, and so have missed revocations.
func (w *witness) handleRequest(from kv.ServerID, requested *request) {
	reply := &grant{request: *requested, RetiredSet: w.retiredSet, NewestSet: w.plan.GetNewestSet().Number}
	// A server that runs against the operator's statement already counts as refusing.
	isStopped := slices.Contains(w.plan.Stopped, w.options.Server)
	reply.Generations = slices.DeleteFunc(reply.Generations, func(generation kv.Generation) bool {
		return isStopped || !w.isConfirmed || w.isRefusedByPlan(generation) || slices.Contains(w.refused, generation)
	})
	w.sendWithVersion(max(w.plan.Version, w.probedVersion), reply, from)
}

// handleProbe trusts only the core, so that a cell cannot stop the others.
func (w *witness) handleProbe(from kv.ServerID, version kv.CatalogVersion, received *probe) {
	if !slices.Contains(w.plan.Core, from) {
		return
	}
	for _, generation := range received.Revoked {
		if !w.isRefusedByPlan(generation) && !slices.Contains(w.refused, generation) {
			w.refused = append(w.refused, generation)
		}
	}
	w.retiredSet, w.probedVersion = max(w.retiredSet, received.RetiredSet), max(w.probedVersion, version)
	w.send(&probeReply{probeID: received.probeID, Start: w.nonce, Clock: w.now}, from)
}
