package undo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// groupsPerUpdate keeps the locks of one update short, so that the zone's other updates continue.
	groupsPerUpdate = 64
	concurrency     = 4
	// groupsPerRound keeps the part of the journals short that their leaders check.
	groupsPerRound = 1024
	updateTimeout  = 10 * time.Second
	maxAttempts    = 10
	retryDelay     = 500 * time.Millisecond
)

// group holds the RRsets that are reverted atomically: those of a name, or of a delegation with its glue.
type group struct {
	name   []byte
	rrsets []*RRset
	// isOutdated says that the update has failed because a stripe was written after it was read.
	isOutdated bool
}

// ApplyFunc adds an administrator's credential to a request, and performs it.
type ApplyFunc func(context.Context, update.Request) update.Result

// Apply reverts the RRsets that are not kept. It sets KeptBecause of those that have changed since the plan, or that the zone
// refuses. After an error, a new Plan for the same range holds what is left.
//
// Only the history shows whether an RRset has changed, and it lags. Each round therefore reads the stripes, then the latest writes,
// and then requires that the stripes have not been written since.
func (p *Plan) Apply(ctx context.Context, apply ApplyFunc) error {
	planned := slices.DeleteFunc(slices.Clone(p.RRsets), func(rrset *RRset) bool { return rrset.KeptBecause != "" })
	for groups := range slices.Chunk(p.listGroups(planned), groupsPerRound) {
		var rrsets []*RRset
		for _, current := range groups {
			rrsets = append(rrsets, current.rrsets...)
		}
		if err := p.applyInRounds(ctx, apply, rrsets); err != nil {
			return err
		}
	}
	return nil
}

func (p *Plan) applyInRounds(ctx context.Context, apply ApplyFunc, remaining []*RRset) (err error) {
	for idleRoundCount := 0; len(remaining) > 0 && idleRoundCount < maxAttempts; idleRoundCount++ {
		previousCount := len(remaining)
		if remaining, err = p.refreshRRsets(ctx, remaining); err == nil {
			remaining, err = p.applyRound(ctx, apply, remaining)
		}
		if err != nil {
			return err
		}
		if len(remaining) < previousCount {
			idleRoundCount = 0
		}
	}
	for _, rrset := range remaining {
		if rrset.mayBeApplied {
			return fmt.Errorf("revert %s: its updates have failed in %d rounds", zone.FormatName(rrset.Name), maxAttempts)
		}
		rrset.KeptBecause = "other updates keep using its name: repeat the command"
	}
	return nil
}

// applyRound returns the RRsets of the outdated groups.
func (p *Plan) applyRound(ctx context.Context, apply ApplyFunc, rrsets []*RRset) (outdated []*RRset, _ error) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	groups := p.listGroups(rrsets)
	// Of the updates of one stripe, only one succeeds in a round.
	slices.SortStableFunc(groups, func(a, b *group) int {
		return cmp.Compare(p.stripes[string(a.name)].name, p.stripes[string(b.name)].name)
	})
	var batches [][]*group
	var joined []*group
	for _, current := range groups {
		if current.rrsets[0].isIsolated {
			batches = append(batches, []*group{current})
		} else {
			joined = append(joined, current)
		}
	}
	for _, batch := range slices.AppendSeq(batches, slices.Chunk(joined, groupsPerUpdate)) {
		tasks.Go(func() error { return p.applyGroups(ctx, apply, batch) })
	}
	err := tasks.Wait()
	for _, current := range groups {
		if current.isOutdated {
			outdated = append(outdated, current.rrsets...)
		}
	}
	return outdated, err
}

func (p *Plan) listGroups(rrsets []*RRset) (groups []*group) {
	byName := map[string]*group{}
	for _, rrset := range rrsets {
		top := rrset.Name
		for _, name := range p.listAncestry(rrset.Name) {
			if p.byKey[rrsetKey{string(name), dns.TypeNS}] != nil {
				top = name
			}
		}
		if byName[string(top)] == nil {
			byName[string(top)] = &group{name: top}
			groups = append(groups, byName[string(top)])
		}
		byName[string(top)].rrsets = append(byName[string(top)].rrsets, rrset)
	}
	return groups
}

// applyGroups halves an update with a version conflict, until it has isolated the groups that cause it.
func (p *Plan) applyGroups(ctx context.Context, apply ApplyFunc, groups []*group) error {
	request := update.Request{Update: p.buildUpdate(groups), Conditions: p.listConditions(groups)}
	for attempt := 1; ctx.Err() == nil; attempt++ {
		updateContext, cancel := context.WithTimeout(ctx, updateTimeout)
		result := apply(updateContext, request)
		for _, current := range groups {
			for _, rrset := range current.rrsets {
				rrset.mayBeApplied = rrset.mayBeApplied || result.RCode == dns.RcodeServerFailure
			}
		}
		switch cancel(); {
		case result.RCode == dns.RcodeSuccess:
			return nil
		case errors.Is(result.Err, update.ErrForbidden), errors.Is(result.Err, update.ErrZoneNotServed),
			errors.Is(result.Err, dnssec.ErrCannotSign), errors.Is(result.Err, catalog.ErrZoneFrozen):
			// These concern the whole zone, and are no reason to keep an RRset.
			return result.Err
		case len(groups) > 1 && !isVersionConflict(result.Err):
			// The locks of the failed update have raised the versions, so its parts need another round.
			for _, current := range groups {
				current.isOutdated, current.rrsets[0].isIsolated = true, true
			}
			return nil
		case len(groups) > 1:
			if err := p.applyGroups(ctx, apply, groups[:len(groups)/2]); err != nil {
				return err
			}
			return p.applyGroups(ctx, apply, groups[len(groups)/2:])
		case result.RCode == dns.RcodeNXRrset || result.RCode == dns.RcodeYXRrset:
			groups[0].isOutdated = true
			return nil
		case result.RCode != dns.RcodeServerFailure:
			return p.recordRefusal(ctx, groups[0], &result)
		case attempt == maxAttempts:
			return fmt.Errorf("revert %s: %w", zone.FormatName(groups[0].name), result.Err)
		}
		_ = timeutil.Sleep(ctx, retryDelay) // The loop ends with ctx.
	}
	return ctx.Err()
}

func isVersionConflict(err error) bool {
	refusal, isRefusal := errors.AsType[*update.VerdictError](err)
	return isRefusal && refusal.Reason == zone.ReasonVersionDiffers
}

// recordRefusal ignores the refusal of an update that an earlier attempt, with an unknown outcome, has applied.
func (p *Plan) recordRefusal(ctx context.Context, refused *group, result *update.Result) error {
	records, _, err := p.readRecords(ctx, refused.rrsets)
	for _, rrset := range refused.rrsets {
		if err == nil && !rrset.isRevertedIn(records[rrsetKey{string(rrset.Name), rrset.Type}]) {
			rrset.KeptBecause = "the zone has refused the update: " + result.Reason
		}
	}
	return err
}

// listConditions covers the stripes of the RRsets and of the delegations above them.
func (p *Plan) listConditions(groups []*group) (conditions []update.Condition) {
	isListed := map[string]bool{}
	addCondition := func(name []byte) {
		if stripe := p.stripes[string(name)]; !isListed[stripe.name] {
			isListed[stripe.name], conditions = true, append(conditions, stripe.condition)
		}
	}
	for _, current := range groups {
		for _, rrset := range current.rrsets {
			addCondition(rrset.Name)
			for _, name := range p.listAncestry(rrset.Name) {
				if p.nameServers[string(name)] != nil {
					addCondition(name)
				}
			}
		}
	}
	return conditions
}

func (p *Plan) buildUpdate(groups []*group) *zone.Update {
	message := &zone.Update{Zone: p.served.Layout.Apex, IsStrict: true}
	isRequired := map[rrsetKey]bool{}
	require := func(name []byte, recordType uint16, records []zone.Record) {
		key := rrsetKey{string(name), recordType}
		if isRequired[key] {
			return
		}
		isRequired[key] = true
		if len(records) == 0 {
			message.Prerequisites = append(message.Prerequisites, zone.Prerequisite{Kind: zone.RRsetAbsent, Record: zone.Record{Name: name, Type: recordType}})
		}
		for _, record := range records {
			message.Prerequisites = append(message.Prerequisites, zone.Prerequisite{Kind: zone.RRsetEquals, Record: record})
		}
	}
	// The deletions come first, so that a CNAME record can replace other types.
	var additions []zone.Change
	for _, current := range groups {
		for _, name := range p.listAncestry(current.name) {
			require(name, dns.TypeNS, p.nameServers[string(name)])
		}
		for _, rrset := range current.rrsets {
			require(rrset.Name, rrset.Type, rrset.current)
			message.Changes = append(message.Changes, zone.Change{Kind: zone.DeleteRRset, Record: zone.Record{Name: rrset.Name, Type: rrset.Type}})
			for index, record := range slices.Concat(rrset.current, rrset.Additions) {
				if index >= len(rrset.current) || findRecord(rrset.Removals, &record) < 0 {
					additions = append(additions, zone.Change{Kind: zone.AddRecord, Record: record})
				}
			}
		}
	}
	message.Changes = append(message.Changes, additions...)
	return message
}
