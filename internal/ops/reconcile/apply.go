package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

const (
	// The number of updates in progress is the one that starts an update every targetUpdateInterval, but at least minConcurrency.
	// Each locks one stripe at most, so other updates do not wait for them.
	minConcurrency       = 64
	targetUpdateInterval = 250 * time.Microsecond

	updateTimeout = 10 * time.Second
	// maxAttempts bounds the failures of a read, and the consecutive rounds in which no group gets an outcome.
	maxAttempts = 10
	// retryDelay follows an unavailable shard, and conflictDelay a round in which all updates had a conflict.
	retryDelay    = 500 * time.Millisecond
	conflictDelay = 50 * time.Millisecond
	// maxPostponedCount bounds the refused groups that wait for a second attempt.
	maxPostponedCount = 1024
)

// ErrIncomplete means that the zone may have a part of the difference.
var ErrIncomplete = errors.New("a part of the difference may be applied")

// Outcome says what has become of a Change.
type Outcome string

// The values are those of the API.
const (
	Planned Outcome = "planned"
	Applied Outcome = "applied"
	// Kept means that another update has written the names.
	Kept    Outcome = "kept"
	Refused Outcome = "refused"
)

// Change is the difference at one name, or at a delegation and its glue.
type Change struct {
	// Removed and Added are not both empty, and are sorted.
	Removed, Added []zone.Record
	Outcome        Outcome
	// Reason explains Kept and Refused.
	Reason string
}

// Summary counts the records that are planned or applied, and the other changes.
type Summary struct {
	RemovedCount int64 `json:"removed"`
	AddedCount   int64 `json:"added"`
	KeptCount    int64 `json:"kept"`
	RefusedCount int64 `json:"refused"`
}

// Updater performs updates with a credential.
type Updater struct {
	Coordinator *update.Coordinator
	Credential  *access.Credential
}

// run is the state of one Apply.
type run struct {
	*Plan
	updater *Updater
	report  func(*Change) error
	summary Summary
	// mayHaveChanged says that an update has succeeded, or has had an unknown outcome.
	mayHaveChanged bool
	postponed      []*group
	isLastRound    bool
	tracker        writeTracker
	// nextWrites precedes the writes that tracker may lack.
	nextWrites changelog.Position
	// shortestUpdate is the least time that an applied update has taken, or 0. It follows the distance to the farthest cell, and no queue.
	shortestUpdate time.Duration
}

// Apply passes each change to report, in the order of their names, once it has its outcome. If updater is nil, it only plans them.
// After ErrIncomplete, a new Plan with the same Since holds what is left.
func (p *Plan) Apply(ctx context.Context, updater *Updater, report func(*Change) error) (Summary, error) {
	r := &run{Plan: p, updater: updater, report: report, tracker: p.newWriteTracker(), nextWrites: p.snapshotStart}
	err := r.applyAll(ctx)
	if err == nil && r.summary.RefusedCount > 0 {
		err = fmt.Errorf("zone %s has refused %d of the changes: %w", p.served.Name, r.summary.RefusedCount, catalog.ErrInvalid)
	}
	if err != nil && r.mayHaveChanged {
		err = fmt.Errorf("%w; %w", err, ErrIncomplete)
	}
	return r.summary, err
}

func (r *run) applyAll(ctx context.Context) error {
	var pending []*group
	err := r.groups.Visit(ctx, func(entries []zonefile.Entry) error {
		for index, entry := range entries {
			if index == 0 || !bytes.Equal(entry.Key, entries[index-1].Key) {
				if len(pending) == namesPerRead {
					if err := r.applyGroups(ctx, pending); err != nil {
						return err
					}
					pending = nil
				}
				pending = append(pending, &group{})
			}
			last := pending[len(pending)-1]
			last.names = append(last.names, decodeDifference(bytes.Clone(entry.Value)))
		}
		return nil
	})
	if err == nil {
		err = r.applyGroups(ctx, pending)
	}
	if r.isLastRound = true; err != nil {
		return err
	}
	// A DNAME record and the names below it may be in different groups, and the one that is deleted must go first.
	return r.applyGroups(ctx, r.postponed)
}

// applyGroups reports the groups that have an outcome, also after an error.
func (r *run) applyGroups(ctx context.Context, groups []*group) error {
	if !r.isLastRound {
		r.tracker.openGroups(groups)
	}
	err := r.applyInRounds(ctx, slices.Clone(groups))
	for _, current := range groups {
		err = cmp.Or(err, r.reportGroup(current))
	}
	return err
}

func (r *run) applyInRounds(ctx context.Context, pending []*group) error {
	hasOutcome := func(current *group) bool { return current.Outcome != Planned }
	for idleRoundCount := 0; len(pending) > 0; {
		previousCount := len(pending)
		routed, err := r.readGroups(ctx, pending)
		if err == nil && slices.ContainsFunc(pending, func(current *group) bool { return current.mayBeApplied && current.Outcome == Kept }) {
			// The write may be a late update of the run itself, which the read has preceded.
			routed, err = r.readGroups(ctx, pending)
		}
		if err != nil || r.updater == nil {
			return err
		}
		if pending = slices.DeleteFunc(pending, hasOutcome); idleRoundCount == maxAttempts {
			return refuseContended(pending)
		}
		if err := r.applyRound(ctx, pending, routed); err != nil {
			return err
		}
		if pending = slices.DeleteFunc(pending, hasOutcome); len(pending) < previousCount {
			idleRoundCount = 0
		} else if idleRoundCount++; r.zones.Store.Sleep(ctx, conflictDelay) != nil {
			return ctx.Err()
		}
	}
	return nil
}

// refuseContended does not keep groups, because no update has written their names.
func refuseContended(groups []*group) error {
	for _, current := range groups {
		if current.mayBeApplied {
			return fmt.Errorf("update %s: %w", zone.FormatName(current.names[0].name), current.failure)
		}
		current.Outcome, current.Reason = Refused, "other updates keep using its stripe"
	}
	return nil
}

// applyRound sends one update for each stripe, since a second one would fail its condition.
func (r *run) applyRound(ctx context.Context, groups []*group, routed *update.RoutedStripes) error {
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(max(minConcurrency, int(r.shortestUpdate/targetUpdateInterval)))
	isTaken := map[string]bool{}
	for _, current := range groups {
		if stripe := string(routed.Layout.Route(current.names[0].name).Stripe); !isTaken[stripe] {
			isTaken[stripe] = true
			tasks.Go(func() error { return r.applyGroup(taskContext, current) })
		}
	}
	return tasks.Wait()
}

func (r *run) reportGroup(current *group) error {
	r.mayHaveChanged = r.mayHaveChanged || current.mayBeApplied
	if current.Outcome == Applied && (r.shortestUpdate == 0 || current.updateDuration < r.shortestUpdate) {
		r.shortestUpdate = current.updateDuration
	}
	if current.Outcome == Refused && !r.isLastRound && len(r.postponed) < maxPostponedCount {
		r.postponed = append(r.postponed, current)
		return nil
	}
	r.tracker.closeGroup(current)
	switch outcome := current.Outcome; {
	case outcome == unchanged || outcome == Planned && r.updater != nil:
		return nil
	case outcome == Refused:
		r.summary.RefusedCount++
	case outcome == Kept:
		r.summary.KeptCount++
	default:
		r.summary.RemovedCount += int64(len(current.Removed))
		r.summary.AddedCount += int64(len(current.Added))
	}
	return r.report(&current.Change)
}

// readGroups evaluates groups on their present records, and on every write that precedes those.
func (r *run) readGroups(ctx context.Context, groups []*group) (routed *update.RoutedStripes, err error) {
	var names [][]byte
	for _, current := range groups {
		for index := range current.names {
			names = append(names, current.names[index].name)
		}
	}
	var state *catalog.State
	var journalEnds []uint64
	for attempt := 1; ; attempt++ {
		if routed, state, err = r.readNames(ctx, names); err == nil {
			journalEnds, err = r.zones.GetLog().VisitLatestWrites(ctx, r.served, &r.nextWrites, r.tracker.addWrites)
			err = r.describeHistoryError(err)
		}
		if err == nil || errors.Is(err, catalog.ErrConflict) || errors.Is(err, changelog.ErrNoHistory) || attempt == maxAttempts ||
			r.zones.Store.Sleep(ctx, retryDelay) != nil {
			break
		}
	}
	for index := 0; index < len(groups) && err == nil; index++ {
		err = groups[index].evaluate(r.Plan, state, routed, journalEnds)
	}
	return routed, err
}

func (r *run) readNames(ctx context.Context, names [][]byte) (*update.RoutedStripes, *catalog.State, error) {
	routed, err := update.ReadRouted(ctx, r.zones.Store, r.zones.Catalog, r.served, names...)
	if err != nil {
		return nil, nil, fmt.Errorf("read the names that differ: %w", err)
	}
	state, err := r.zones.Catalog.WaitForVersion(ctx, routed.CatalogVersion)
	if err == nil && state.FindZoneByID(r.served.ID) == nil {
		err = fmt.Errorf("zone %s was replaced or deleted meanwhile: %w", r.served.Name, catalog.ErrConflict)
	}
	return routed, state, err
}

// applyGroup sends the update of a planned group. It stays planned if it needs another round. An error ends the run.
func (r *run) applyGroup(ctx context.Context, current *group) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	// An update that is abandoned would delay the other writers of its stripe.
	updateContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), updateTimeout)
	defer cancel()
	current.request.Credential = r.updater.Credential
	startedAt := time.Now()
	result := r.updater.Coordinator.Apply(updateContext, current.request)
	current.updateDuration, current.failure = time.Since(startedAt), result.Err
	rejected, isRejected := errors.AsType[*update.VerdictError](result.Err)
	switch {
	case result.RCode == dns.RcodeSuccess:
		current.Outcome, current.mayBeApplied = Applied, true
	case result.RCode == dns.RcodeServerFailure:
		current.mayBeApplied = true
		return r.zones.Store.Sleep(ctx, retryDelay)
	case isRejected && (rejected.Reason == zone.ReasonVersionDiffers || rejected.Reason == zone.ReasonWritten):
	case isRejected || errors.As(result.Err, new(*zone.UpdateError)):
		current.Outcome, current.Reason = Refused, result.Reason
	default:
		return result.Err
	}
	return nil
}
