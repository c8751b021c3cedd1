package undo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// groupsPerUpdate keeps the locks of one update short, so that the zone's other updates continue.
	groupsPerUpdate = 64
	concurrency     = 4
	updateTimeout   = 10 * time.Second
	maxAttempts     = 10
	retryDelay      = 500 * time.Millisecond
)

// group holds the RRsets that are reverted atomically: those of a name, or of a delegation with its glue.
type group struct {
	name   []byte
	rrsets []*RRset
}

// ApplyFunc performs an update with an administrator's credential.
type ApplyFunc func(context.Context, *zone.Update) update.Result

// Apply reverts the RRsets that are not kept. It sets KeptBecause of those that have changed since the plan, or that the zone
// refuses. After an error, a new Plan for the same range holds what is left.
func (p *Plan) Apply(ctx context.Context, apply ApplyFunc) error {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(concurrency)
	for groups := range slices.Chunk(p.listGroups(), groupsPerUpdate) {
		tasks.Go(func() error { return p.applyGroups(ctx, apply, groups) })
	}
	return tasks.Wait()
}

func (p *Plan) listGroups() (groups []*group) {
	byName := map[string]*group{}
	for _, rrset := range p.RRsets {
		if rrset.KeptBecause != "" {
			continue
		}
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

// applyGroups halves an update that fails, until it has isolated the groups that cause it.
func (p *Plan) applyGroups(ctx context.Context, apply ApplyFunc, groups []*group) error {
	message := p.buildUpdate(groups)
	for attempt := 1; ctx.Err() == nil; attempt++ {
		updateContext, cancel := context.WithTimeout(ctx, updateTimeout)
		result := apply(updateContext, message)
		switch cancel(); {
		case result.RCode == dns.RcodeSuccess:
			return nil
		case errors.Is(result.Err, update.ErrForbidden), errors.Is(result.Err, update.ErrZoneNotServed):
			return result.Err
		case len(groups) > 1:
			if err := p.applyGroups(ctx, apply, groups[:len(groups)/2]); err != nil {
				return err
			}
			return p.applyGroups(ctx, apply, groups[len(groups)/2:])
		case result.RCode != dns.RcodeServerFailure:
			return p.recordRefusal(ctx, groups[0], &result)
		case attempt == maxAttempts:
			return fmt.Errorf("revert %s: %w", zone.FormatName(groups[0].name), result.Err)
		}
		_ = timeutil.Sleep(ctx, retryDelay) // The loop ends with ctx.
	}
	return ctx.Err()
}

// recordRefusal ignores the refusal of an update that an earlier attempt, with an unknown outcome, has applied.
func (p *Plan) recordRefusal(ctx context.Context, refused *group, result *update.Result) error {
	records, err := p.readRecords(ctx, refused.rrsets)
	for _, rrset := range refused.rrsets {
		if err == nil && !rrset.isRevertedIn(records[rrsetKey{string(rrset.Name), rrset.Type}]) {
			rrset.KeptBecause = "the zone has refused the update: " + result.Reason
		}
	}
	return err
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
