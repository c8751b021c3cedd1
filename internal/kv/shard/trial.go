package shard

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// A leader compares two rebuilds by their estimated durations (displacement.go). The learner extrapolates its progress. A server
// that waits runs a trial: it times one page from a quorum of the voters, and discards it. Both estimates cover all shards that the
// server has to rebuild, because these share its link. Their round trips overlap, and their transfers do not. Safety depends on neither estimate.

const (
	// minTrialPageTime covers the decoding and storing of a page, which a trial omits.
	minTrialPageTime = 5 * time.Millisecond
	// trialPauseFactor is the ratio of the interval between a replica's trials to the time that the trials of all replicas take.
	trialPauseFactor = 4
	// maxTrialDoublingCount bounds the doublings of the timeout after trials that did not finish.
	maxTrialDoublingCount = 2
	maxEstimate           = 12 * time.Hour
)

// trialPage answers a message.TrialRequest.
type trialPage struct {
	Nonce   uint64           `cbor:"1,keyasint"`
	Slot    kv.Slot          `cbor:"2,keyasint"`
	Records pagemerge.Packed `cbor:"3,keyasint"`
	// PageCount is the size of the shard in pages like this one.
	PageCount int `cbor:"4,keyasint"`
}

// trial is the state of a Joining replica's trials against one version of the membership.
type trial struct {
	// isRequested says that the leader has asked for a trial since the last one began. None begins before nextAt.
	isRequested bool
	nextAt      time.Duration
	// nonce is 0 unless the trial of startedAt is running.
	nonce       uint64
	startedAt   time.Duration
	hasAnswered [kv.GroupSize]bool
	answerCount int
	// answeredAt is the arrival of the last page. transferTime is the time until then, less the round trips in which no page could arrive.
	answeredAt, transferTime time.Duration
	// isWarm says that the running trial has directly followed another, which has opened the congestion windows.
	isWarm bool
	// timeout is the time without a page after which the running trial may be repeated.
	timeout time.Duration
	result  trialResult
}

// trialResult is the last prediction for one shard, or zero.
type trialResult struct {
	// rebuildTime is the duration of its rebuild alone. exclusiveTime is the part of that which cannot overlap with other rebuilds.
	rebuildTime, exclusiveTime time.Duration
}

// handleNeedsTrial ignores the request until the round trips are measured, because a trial would delay the pings. The leader repeats it.
func (r *replica) handleNeedsTrial() {
	h := r.host
	if !h.roundTrips.hasMeasuredQuorum(&r.store.Membership) {
		h.roundTrips.hastenRound()
		h.pingMembers()
		return
	}
	r.joiner.trial.isRequested = true
	h.startNextTrial()
}

// startNextTrial starts at most one trial, because concurrent trials would slow each other down.
func (h *Host) startNextTrial() {
	if h.now < h.scanner.nextTrialAt {
		return
	}
	var due *replica
	for _, r := range h.replicas {
		if t := &r.joiner.trial; r.store.Phase == Joining && t.isRequested && h.now >= t.nextAt && (due == nil || t.nextAt < due.joiner.trial.nextAt) {
			due = r
		}
	}
	if due == nil {
		return
	}
	t, timeout := &due.joiner.trial, h.pageLink.getMaxInterval()
	if t.nonce != 0 {
		timeout = min(2*t.timeout, timeout<<maxTrialDoublingCount)
	}
	due.startTrial(timeout)
}

func (r *replica) startTrial(timeout time.Duration) {
	h, t := r.host, &r.joiner.trial
	*t = trial{nonce: h.newNonce(), startedAt: h.now, nextAt: h.now + timeout, timeout: timeout, result: t.result}
	h.scanner.nextTrialAt = h.now + h.tuning.getSlowTick()
	for _, voter := range r.store.Membership.Voters {
		if voter.Server != 0 {
			h.send(voter.Server, message{Shard: r.store.shard, TrialRequest: t.nonce})
		}
	}
}

func (r *replica) handleTrialRequest(from kv.ServerID, nonce uint64) {
	h, s := r.host, r.store
	if r.raft == nil || s.Phase != Following {
		return
	}
	s.commitRecords()
	var page *pagemerge.Page
	var err error
	pause := h.runBackground(func() {
		page, err = readLimitedPage(h.disk, s.shard, kv.Key{}, kv.MaxKey, pagemerge.PageRecords, pagemerge.PageBytes)
	})
	if h.fail(err) {
		return
	}
	reply := &trialPage{Nonce: nonce, Slot: h.options.Slot, Records: page.Records, PageCount: 1}
	if page.Last != kv.MaxKey {
		reply.PageCount += max(s.table.GetLiveSize()/len(page.Records), s.table.Len()/pagemerge.PageRecords)
	}
	h.send(from, message{Shard: s.shard, TrialPage: reply, PagePause: pause})
}

func (r *replica) handleTrialPage(from kv.ServerID, page *trialPage, pause time.Duration) {
	h, t := r.host, &r.joiner.trial
	// Further copies may be queued behind this one, even if it belongs to an earlier trial.
	t.nextAt = max(t.nextAt, h.now+t.timeout)
	if t.nonce == 0 || page.Nonce != t.nonce || page.Slot >= kv.GroupSize || t.hasAnswered[page.Slot] {
		return
	}
	roundTrip, _ := h.roundTrips.getBaseRoundTrip(from)
	t.transferTime += max(h.now-max(t.answeredAt, t.startedAt+roundTrip), 0)
	t.hasAnswered[page.Slot], t.answeredAt = true, h.now
	if t.answerCount++; t.answerCount < kv.Quorum {
		h.scanner.nextTrialAt = h.now + h.tuning.getSlowTick()
		return
	}
	if !t.isWarm && t.transferTime > max(roundTrip/2, minTrialPageTime) && t.transferTime <= pageRoundTrips*roundTrip {
		// TCP's slow start can explain transferTime, and would delay only the first page of a rebuild.
		r.startTrial(t.timeout)
		t.isWarm = true
		return
	}
	pageTime := max(h.now-t.startedAt, minTrialPageTime)
	t.nextAt = max(t.nextAt, h.now+min(trialPauseFactor*pageTime*time.Duration(h.countIncompleteReplicas()), h.tuning.LearnerTimeout))
	if r.joiner.isInvited {
		pause = 0
	}
	pageCount := time.Duration(page.PageCount)
	t.nonce, t.result = 0, trialResult{rebuildTime: (pageTime + pause) * pageCount, exclusiveTime: (max(t.transferTime, minTrialPageTime) + pause) * pageCount}
	r.joiner.requestAt, h.scanner.nextTrialAt = 0, h.now
	h.startNextTrial()
}

// countIncompleteReplicas returns the number of replicas that are rebuilding or wait to join.
func (h *Host) countIncompleteReplicas() (count int) {
	for _, r := range h.replicas {
		if r.store.Phase == Rebuilding || (r.store.Phase == Joining && r.joiner.shouldJoin()) {
			count++
		}
	}
	return count
}

// updateEstimates sets the estimate of each replica that has run a trial.
func (h *Host) updateEstimates() {
	if slices.ContainsFunc(h.replicas, func(r *replica) bool { return r.joiner.trial.result.rebuildTime != 0 }) {
		incompleteCount := time.Duration(h.countIncompleteReplicas())
		for _, r := range h.replicas {
			result, concurrency := &r.joiner.trial.result, time.Duration(maxPagesInFlight)
			if r.joiner.isInvited {
				concurrency = maxEvacuationPages
			}
			r.joiner.estimate = max(result.rebuildTime*incompleteCount/max(min(concurrency, incompleteCount), 1), result.exclusiveTime*incompleteCount)
		}
	}
}

// sendRemainingTime tells the leaders of the learners, once per slow tick, how long the rebuilds will take. It does so only while
// pages arrive, because a leader also takes the message for the answer to a heartbeat, which may be queued behind the pages.
func (h *Host) sendRemainingTime() {
	rate := h.GetRebuildRate()
	if rate == 0 || h.now < h.scanner.nextForecastAt || h.now-h.pageLink.deliveredAt > h.pageLink.getMaxInterval() || h.isSyncHanging() {
		return
	}
	h.scanner.nextForecastAt = h.now + h.tuning.getSlowTick()
	var rebuildingCount, startedCount, expectedCount, remainingCount int
	for _, r := range h.replicas {
		if r.store.Phase != Rebuilding {
			continue
		}
		rebuildingCount++
		if progress := &r.scan.rebuild; progress.expectedCount > 0 {
			startedCount++
			expectedCount += progress.expectedCount
			// The pages that were stored before a restart count as remaining.
			remainingCount += max(progress.expectedCount-progress.storedCount, 0)
		}
	}
	remainingCount += (rebuildingCount - startedCount) * expectedCount / max(startedCount, 1)
	remaining := time.Duration(min(float64(remainingCount+1)/rate, maxEstimate.Seconds()) * float64(time.Second))
	for _, r := range h.replicas {
		if r.store.Phase == Rebuilding && !r.scan.rebuild.isStalled && r.raft != nil && r.raft.getLeader() != 0 {
			r.raft.sendToMember(r.raft.getLeader(), message{RemainingTime: remaining})
		}
	}
}
