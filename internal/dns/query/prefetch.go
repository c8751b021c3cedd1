package query

import (
	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// maxPrefetchedStripes bounds the reads that hints can cause in one lookup.
const maxPrefetchedStripes = 32

// prefetch requests what the answer will probably need besides the name's stripe, so that all arrives in one round.
// A prefetched read decides nothing: the lookup waits for it only once the answer turns out to need it.
func (r *resolution) prefetch() {
	served := r.route.Zone
	if served == nil {
		return
	}
	if r.route.HasFlagged() {
		r.prefetchSplitPoints(r.name, &r.route.Route)
	}
	shared := r.work.findSharedValues(served.ID)
	if r.locateRootPage() {
		r.prefetchProofs(shared)
	}
	if shared != nil {
		r.refreshSharedValues(shared)
	}
}

func (r *resolution) prefetchSplitPoints(name []byte, route *zone.Route) {
	r.work.splitPoints = route.AppendFlagged(r.work.splitPoints[:0])
	for _, splitPoint := range r.work.splitPoints {
		r.getOrAddStripe(r.state.MakeKey(r.route.Zone.ID, splitPoint)).requestHint(name, splitPoint)
	}
}

// requestHint selects the targets of the stripe's hint, unless its read has started. stripe is its name, a suffix of soughtName.
func (r *stripeRead) requestHint(soughtName, stripe []byte) {
	if r.sentRound == 0 && r.soughtName == nil {
		r.soughtName, r.stripeLength = soughtName, uint8(len(stripe))
	}
}

// followHint requests the status record and the stripes that the hint of stripes[index] lists.
func (r *resolution) followHint(index int, hint []byte) {
	statusKey, hasStatusKey, hint := transaction.SplitHint(hint)
	if hasStatusKey {
		r.requestStatus(statusKey, r.stripes[index].sentRound)
	}
	read, served := &r.stripes[index], r.route.Zone
	if read.soughtName == nil || read.isRead() {
		return
	}
	stripe := read.soughtName[len(read.soughtName)-int(read.stripeLength):]
	r.work.hints.VisitTargets(hint, read.soughtName, stripe, served.Layout.Apex, func(target []byte, recordType uint16) {
		route := r.state.RouteThrough(target, r.work.splitRecords)
		if route.Zone != served || r.hintedCount == maxPrefetchedStripes {
			return
		}
		r.hintedCount++
		hinted := r.getOrAddStripe(r.state.MakeKey(served.ID, route.Stripe))
		if recordType == dns.TypeNS {
			return
		}
		start := len(r.hintedNames)
		r.hintedNames = append(r.hintedNames, target...)
		hinted.requestHint(r.hintedNames[start:], route.Stripe)
		r.prefetchSplitPoints(r.hintedNames[start:], &route.Route)
	})
}
