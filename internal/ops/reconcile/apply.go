package reconcile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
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
	maxAttempts   = 10
	retryDelay    = 500 * time.Millisecond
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
	// Kept means that another update has changed the names.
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
	// shortestUpdate is the least time that an applied update has taken, or 0. It follows the distance to the farthest cell, and no queue.
	shortestUpdate time.Duration
}

// Apply passes each change to report, in the order of their names, once it has its outcome. If updater is nil, it only plans them.
// After ErrIncomplete, a new Plan with the same Since holds what is left.
func (p *Plan) Apply(ctx context.Context, updater *Updater, report func(*Change) error) (Summary, error) {
	r := &run{Plan: p, updater: updater, report: report}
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
	routed, err := r.readGroups(ctx, groups...)
	if err != nil {
		return err
	}
	// The updates of one stripe would fail each other's conditions, so they take turns.
	var stripes []string
	byStripe := map[string][]*group{}
	for _, current := range groups {
		if current.Outcome == Planned && r.updater != nil {
			stripe := string(routed.Layout.Route(current.names[0].name).Stripe)
			if byStripe[stripe] = append(byStripe[stripe], current); len(byStripe[stripe]) == 1 {
				stripes = append(stripes, stripe)
			}
		}
	}
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.SetLimit(max(minConcurrency, int(r.shortestUpdate/targetUpdateInterval)))
	for _, stripe := range stripes {
		tasks.Go(func() (err error) {
			for index := 0; index < len(byStripe[stripe]) && err == nil; index++ {
				err = r.applyGroup(taskContext, byStripe[stripe][index], index > 0)
			}
			return err
		})
	}
	err = tasks.Wait()
	for _, current := range groups {
		err = cmp.Or(err, r.reportGroup(current))
	}
	return err
}

func (r *run) reportGroup(current *group) error {
	r.mayHaveChanged = r.mayHaveChanged || current.mayBeApplied
	if current.Outcome == Applied && (r.shortestUpdate == 0 || current.updateDuration < r.shortestUpdate) {
		r.shortestUpdate = current.updateDuration
	}
	switch outcome := current.Outcome; {
	case outcome == unchanged || outcome == Planned && r.updater != nil:
		return nil
	case outcome == Refused && !r.isLastRound && len(r.postponed) < maxPostponedCount:
		r.postponed = append(r.postponed, current)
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

// readGroups evaluates groups on their present records.
func (r *run) readGroups(ctx context.Context, groups ...*group) (routed *update.RoutedStripes, err error) {
	var names [][]byte
	for _, current := range groups {
		for index := range current.names {
			names = append(names, current.names[index].name)
		}
	}
	for attempt := 1; ; attempt++ {
		routed, err = update.ReadRouted(ctx, r.zones.Store, r.zones.Catalog, r.served, names...)
		if err == nil || attempt == maxAttempts || r.zones.Store.Sleep(ctx, retryDelay) != nil {
			break
		}
	}
	if err != nil {
		return nil, fmt.Errorf("read the names that differ: %w", err)
	}
	state, err := r.zones.Catalog.WaitForVersion(ctx, routed.CatalogVersion)
	if err == nil && state.FindZoneByID(r.served.ID) == nil {
		err = fmt.Errorf("zone %s was replaced or deleted meanwhile: %w", r.served.Name, catalog.ErrConflict)
	}
	for index := 0; index < len(groups) && err == nil; index++ {
		err = groups[index].evaluate(r.Plan, state, routed)
	}
	return routed, err
}

// applyGroup gives a planned group its outcome, or returns an error that ends the run.
func (r *run) applyGroup(ctx context.Context, current *group, isOutdated bool) error {
	var result update.Result
	for attempt := 0; ctx.Err() == nil; attempt++ {
		if isOutdated || attempt > 0 {
			if _, err := r.readGroups(ctx, current); err != nil || current.Outcome != Planned {
				return err
			}
		}
		switch {
		case attempt < maxAttempts:
		case current.mayBeApplied:
			return fmt.Errorf("update %s: %w", zone.FormatName(current.names[0].name), result.Err)
		default:
			current.Outcome, current.Reason = Kept, "other updates keep changing its stripe"
			return nil
		}
		// An update that is abandoned would delay the other writers of its stripe.
		updateContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), updateTimeout)
		current.request.Credential = r.updater.Credential
		startedAt := time.Now()
		result = r.updater.Coordinator.Apply(updateContext, current.request)
		current.updateDuration = time.Since(startedAt)
		cancel()
		rejected, isRejected := errors.AsType[*update.VerdictError](result.Err)
		switch {
		case result.RCode == dns.RcodeSuccess:
			current.Outcome, current.mayBeApplied = Applied, true
			return nil
		case result.RCode == dns.RcodeServerFailure:
			current.mayBeApplied = true
			_ = r.zones.Store.Sleep(ctx, retryDelay) // The loop checks ctx.
		case isRejected && rejected.Reason == zone.ReasonVersionDiffers:
		case isRejected || errors.As(result.Err, new(*zone.UpdateError)):
			current.Outcome, current.Reason = Refused, result.Reason
			return nil
		default:
			return result.Err
		}
	}
	return ctx.Err()
}
