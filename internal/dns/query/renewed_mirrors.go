package query

import (
	"context"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// While a primary's group has no quorum, only its mirrors get new signatures, but a cell can still read the primary. An answer with a
// signature whose renewal is overdue therefore makes the lookup compare the locations of its mirrored values.

const (
	// A signature is renewed with half of its validity left, and is overdue with overdueEighths eighths.
	overdueEighths = 3
	// comparisonInterval is the time for which the outcome of a comparison applies.
	comparisonInterval = 10 * time.Second
)

// comparison says which location of a value had the latest signatures.
type comparison struct {
	location   mirror.Location
	comparedAt timestamp
}

// candidate is a value whose locations are to be compared.
type candidate struct {
	key      kv.Key
	location mirror.Location
	// meanExpiry is that of the value at location.
	meanExpiry int64
}

// findComparison returns the location that a recent comparison has chosen for key.
func (w *workspace) findComparison(key kv.Key) (location mirror.Location, isKnown bool) {
	known, isKnown := w.comparisons[key]
	if isKnown && !w.now.isWithin(comparisonInterval, known.comparedAt) {
		delete(w.comparisons, key)
		return mirror.Primary, false
	}
	return known.location, isKnown
}

// needsComparison sets r.candidates if the answer has an overdue signature, and reports whether there is any.
func (r *resolution) needsComparison() bool {
	served, work := r.route.Zone, r.work
	// A blocking step cannot read a snapshot.
	if served.Signing == nil || r.getRemainingValidity(work.answer.Message) >= served.Signing.Policy.ValiditySeconds*overdueEighths/8 ||
		!r.acceptsMirror() || r.stripes[0].snapshot != 0 {
		return false
	}
	set := work.mirrorSets.GetSet(r.state, served)
	addCandidate := func(key kv.Key, value []byte) {
		if _, isKnown := work.findComparison(key); !isKnown && len(value) > 0 && set.Contains(key, value) {
			if meanExpiry := getMeanExpiry(value, &served.Layout, work.now.getSeconds()); meanExpiry != 0 {
				r.candidates = append(r.candidates, candidate{key, mirror.Primary, meanExpiry})
			}
		}
	}
	for index := range r.stripes {
		addCandidate(r.stripes[index].key, r.stripes[index].value)
	}
	if shared := work.findSharedValues(served.ID); shared != nil {
		for _, entry := range shared.values {
			if work.now.isWithin(sharedIdleTimeout, entry.usedAt) {
				addCandidate(entry.key, entry.value)
			}
		}
	}
	return len(r.candidates) > 0
}

// getMeanExpiry returns 0 for a value without signatures. The earliest expiry would hide a renewal behind the signature of an offline key.
func getMeanExpiry(value []byte, layout *zone.Layout, now int64) int64 {
	records, _ := layout.ListValueRecords(new(zone.Decoder), value) // A malformed value has no signatures.
	var sum, signatureCount int64
	for index := range records {
		if records[index].Type == dns.TypeRRSIG {
			sum, signatureCount = sum+dnssec.GetExpiry(records[index].Data, now), signatureCount+1
		}
	}
	return sum / max(signatureCount, 1)
}

func (r *resolution) makeComparisonStep(cluster *Cluster) blockingStep {
	candidates, served, now := r.candidates, r.route.Zone, r.work.now.getSeconds()
	r.candidates = nil
	return func(ctx context.Context) (func(), error) {
		keys := make([]kv.Key, len(candidates))
		for location := mirror.Primary + 1; location <= mirror.Count; location++ {
			for index := range candidates {
				keys[index] = location.GetKey(candidates[index].key)
			}
			results, err := update.ReadStripes(ctx, cluster.Store, keys...)
			for index := 0; index < len(results) && err == nil; index++ {
				value, isUsable := mirror.Open(results[index].Value)
				if best, meanExpiry := &candidates[index], getMeanExpiry(value, &served.Layout, now); isUsable && meanExpiry > best.meanExpiry {
					best.location, best.meanExpiry = location, meanExpiry
				}
			}
		}
		return func() { r.applyComparison(served.ID, candidates) }, nil
	}
}

// applyComparison starts the lookup again if a mirror has won.
func (r *resolution) applyComparison(id kv.ZoneID, candidates []candidate) {
	work, hasMirror := r.work, false
	if len(work.comparisons) >= maxFailoverCount {
		clear(work.comparisons)
	}
	for _, best := range candidates {
		work.comparisons[best.key], hasMirror = comparison{best.location, work.now}, hasMirror || best.location != mirror.Primary
	}
	if !hasMirror {
		return
	}
	if shared := work.findSharedValues(id); shared != nil {
		shared.templatesReadAt = 0
		for _, entry := range shared.values {
			if work.comparisons[entry.key].location != mirror.Primary {
				entry.readAt, entry.failedAt = 0, 0
			}
		}
	}
	r.restart()
	r.prefetch()
}
