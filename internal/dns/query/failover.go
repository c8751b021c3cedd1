package query

import (
	"errors"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// A read of a mirrored value that fails is repeated at the value's other locations. Later lookups start at
// the mirror that has answered, so that only the first waits for a timeout. Every location is linearizable.

const (
	// primaryProbeInterval separates the reads that detect the return of a primary. No lookup waits for them.
	primaryProbeInterval = 500 * time.Millisecond
	// maxFailoverCount bounds workspace.failovers.
	maxFailoverCount = 1 << 16
)

// failover says where the reads of a value go whose primary has failed.
type failover struct {
	location mirror.Location
	probedAt timestamp
}

// acceptsMirror is false if the answer may show a record that the sequencer changes only in the primary.
func (r *resolution) acceptsMirror() bool {
	isApex := r.reachesApex || r.route.Zone != nil && len(r.name) == len(r.route.Zone.Layout.Apex)
	showsSerial := r.recordType == dns.TypeSOA || r.recordType == dns.TypeANY || r.recordType == dns.TypeRRSIG
	return r.recordType != dns.TypeZONEMD && (!isApex || !showsSerial)
}

func (r *resolution) hasMirrorRead() bool {
	for index := range r.stripes {
		if r.stripes[index].location != mirror.Primary {
			return true
		}
	}
	return false
}

// applyFailover sends the last of r.stripes to the mirror that has last answered for it, or that has later signatures. It may append a probe.
func (r *resolution) applyFailover() {
	read := &r.stripes[len(r.stripes)-1]
	known, isKnown := r.work.failovers[read.key]
	if !r.acceptsMirror() {
		return
	}
	if !isKnown {
		read.location, _ = r.work.findComparison(read.key)
		return
	}
	read.location = known.location
	if !r.work.now.isWithin(primaryProbeInterval, known.probedAt) {
		r.work.failovers[read.key] = failover{known.location, r.work.now}
		r.appendStripe(read.key).isProbe = true
	}
}

// unavailableResult replaces a result that no answer may use. It is immutable.
var unavailableResult = &readclient.Result{Err: kv.ErrNoQuorum}

// failOver returns the result to deliver, or nil if the read is to be repeated at its new location. It leaves
// result unchanged, which the lookups of one key can share.
func (r *resolution) failOver(read *stripeRead, result *readclient.Result) *readclient.Result {
	failovers := r.work.failovers
	if read.isProbe {
		if result.Err == nil {
			delete(failovers, read.key)
		}
		return unavailableResult
	}
	if result.Err == nil {
		stored := read.key.RemoveHint(result.Value)
		if _, isUsable := mirror.Open(stored); isUsable || transaction.IsIntent(stored) {
			if known, isKnown := failovers[read.key]; read.failureCount > 0 && (isKnown || len(failovers) < maxFailoverCount) {
				failovers[read.key] = failover{read.location, known.probedAt}
			}
			return result
		}
		delete(failovers, read.key)
		result = unavailableResult
	}
	if errors.Is(result.Err, kv.ErrOverloaded) || read.failureCount == mirror.Count || !r.mayHaveMirror(read) {
		return result
	}
	// The versions at two locations are unrelated, so an earlier read does not count.
	read.location, read.lastRound, read.undecidedLock = (read.location+1)%(mirror.Count+1), 0, nil
	read.failureCount++
	return nil
}

func (r *resolution) mayHaveMirror(read *stripeRead) bool {
	served := r.route.Zone
	return served != nil && mirror.IsEnabled(served) && r.acceptsMirror() &&
		(read.isPage || read.shared != nil && served.Layout.Chain != nil || r.work.mirrorSets.GetSet(r.state, served).ContainsStripe(read.key))
}
