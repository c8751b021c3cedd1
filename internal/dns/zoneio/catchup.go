package zoneio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// Signing a large zone takes minutes, for which its updates must not stop. A rebuild therefore starts from
// the content of one serial, and then applies the later deltas of the changelog to its new copy. Only the
// last of them need the zone frozen. An update that has waited too long ends the freeze, and the rebuild then
// catches up again. Where the latency of the cluster makes every freeze too long, the rebuild finally takes an
// extended one, which updates do not end. Nothing else uses the copy yet, so it is written without transactions.

const (
	// changesPerStep and bytesPerStep bound the reads, signatures and writes that are in progress at once.
	changesPerStep = 2048
	bytesPerStep   = 16 << 20
	// The zone is frozen after a round that took less than shortRound. If updates outrun the rebuild, it is frozen
	// after maxRounds that were no shorter than the shortest before them.
	shortRound       = 500 * time.Millisecond
	maxRounds        = 8
	finalSealTimeout = 10 * time.Second
	// The updates that have waited for a freeze finish within refreezeDelay. A rebuild fails after maxFreezeCount freezes.
	refreezeDelay  = 3 * time.Second
	maxFreezeCount = 16
	// With a delta applier.freezeLatency of highFreezeLatency or more, the freezes after the first ordinaryFreezeCount are extended.
	// The last step takes at least twice that latency, even with a single change.
	ordinaryFreezeCount = 3
	highFreezeLatency   = 500 * time.Millisecond
)

// errCannotFollow means that a rebuild has to start again from a later serial.
var errCannotFollow = errors.New("cannot apply the updates that arrived during the rebuild")

// deltaApplier is the state of a new copy that follows the served zone.
type deltaApplier struct {
	*importJob
	content *zonefile.Zone
	// The copy has the content of serial in the served zone, and then the changes in unsealed.
	serial   uint32
	unsealed changelog.Delta
	// changedNames holds the stripes below split points that the delta applier has written, since content may lack them.
	changedNames map[string]bool
	// freezeLatency is the shortest time that it took to submit and publish a freeze, or 0 before the first.
	// It depends on the round trips and the disks, but not on the number of changes.
	freezeLatency time.Duration
}

// catchUpAndCommit applies the updates since j.startSerial to the loaded content, and serves the result.
func (j *importJob) catchUpAndCommit(ctx context.Context, content *zonefile.Zone) error {
	c := &deltaApplier{importJob: j, content: content, serial: j.startSerial, changedNames: map[string]bool{}}
	// An update that has waited for the previous rebuild has no time for a second freeze.
	if c.hasUpdates(ctx) {
		if err := j.Store.Sleep(ctx, max(refreezeDelay-time.Since(j.startedAt), 0)); err != nil {
			return err
		}
	}
	for attempt := range maxFreezeCount {
		isExtended := c.needsExtendedFreeze(attempt)
		err := c.catchUp(ctx, isExtended)
		if errors.Is(err, changelog.ErrNoHistory) {
			return fmt.Errorf("%w: %w", errCannotFollow, err)
		}
		if err == nil {
			err = j.staged.Commit(ctx, content.Layout, &content.SOA)
		}
		isUnfrozen := errors.Is(err, catalog.ErrInvalid) && j.staged.IsUnfrozen()
		if !isUnfrozen && !errors.Is(err, changelog.ErrNotSealed) {
			return err
		}
		if isExtended {
			if err := j.staged.UnfreezeOriginal(ctx); err != nil {
				return hideOutcome("resume the updates", err)
			}
		}
		if err := j.Store.Sleep(ctx, refreezeDelay); err != nil {
			return err
		}
	}
	return fmt.Errorf("%d attempts to apply the last updates took too long: repeat the command when the cluster has less load", maxFreezeCount)
}

// needsExtendedFreeze reports whether a further ordinary freeze is unlikely to suffice after failureCount failed ones. An extended freeze
// can fail updates, so a lower latency gets proportionally more attempts. Below 100 ms the cause is load, and it gets all maxFreezeCount.
func (c *deltaApplier) needsExtendedFreeze(failureCount int) bool {
	return time.Duration(failureCount)*min(c.freezeLatency, highFreezeLatency) >= ordinaryFreezeCount*highFreezeLatency
}

// hasUpdates reports whether the served zone may have changed since c.serial.
func (c *deltaApplier) hasUpdates(ctx context.Context) bool {
	if c.GetLog().WaitUntilSealed(ctx, c.replaced.ID, 0) != nil {
		return true
	}
	soa, err := c.ReadSOA(ctx, c.replaced)
	return err != nil || soa.GetSerial(0) != c.serial
}

// catchUp freezes the zone, and makes the copy equal to it for as long as that freeze lasts.
func (c *deltaApplier) catchUp(ctx context.Context, isExtended bool) error {
	// With a high latency, even a round with a single change takes longer than shortRound.
	roundLimit := shortRound
	if c.freezeLatency >= highFreezeLatency {
		roundLimit = 2 * c.freezeLatency
	}
	for stalledCount, shortest := 0, time.Duration(math.MaxInt64); stalledCount < maxRounds && shortest >= roundLimit; {
		start := time.Now()
		if err := c.applyDeltas(ctx); err != nil {
			return err
		}
		if err := c.copyUseCounts(ctx, nil); err != nil {
			return err
		}
		if duration := time.Since(start); duration < shortest {
			shortest = duration
		} else {
			stalledCount++
		}
	}
	if err := c.freezeOriginal(ctx, isExtended); err != nil {
		return hideOutcome("pause the updates", err)
	}
	// The two steps run concurrently, because updates wait for them.
	copyResult := make(chan error, 1)
	go func() { copyResult <- c.copyUseCounts(ctx, nil) }()
	err := c.applyLastDeltas(ctx)
	return cmp.Or(<-copyResult, err)
}

// freezeOriginal freezes the served zone, and updates c.freezeLatency.
func (c *deltaApplier) freezeOriginal(ctx context.Context, isExtended bool) error {
	freeze, start := c.staged.FreezeOriginal, time.Now()
	if isExtended {
		freeze = c.staged.FreezeOriginalExtended
	}
	err := freeze(ctx, c.replaced.ID)
	if latency := time.Since(start); c.freezeLatency == 0 || latency < c.freezeLatency {
		c.freezeLatency = latency
	}
	return err
}

// applyLastDeltas makes the copy equal the frozen zone, with the next serial.
func (c *deltaApplier) applyLastDeltas(ctx context.Context) error {
	history, unsealed, err := c.GetLog().ReadLastChanges(ctx, c.replaced, c.serial, finalSealTimeout)
	if err != nil {
		return err
	}
	soa, err := c.ReadSOA(ctx, c.replaced)
	if err != nil {
		return err
	}
	// Beside updates, unsealed can hold part of a transaction.
	if _, err := c.Catalog.Refresh(ctx); err != nil || c.staged.IsUnfrozen() {
		return cmp.Or(err, changelog.ErrNotSealed)
	}
	record := soa.WithSerial(c.content.Layout.Apex, soa.GetNextSerial(time.Now().Unix()))
	if record.GetSerial() == c.content.SOA.GetSerial(0) {
		return c.advanceCopy(ctx, history, unsealed) // An earlier attempt has stored this record.
	}
	c.content.SOA.TTL, c.content.SOA.Data = record.TTL, record.Data
	return c.advanceCopy(ctx, history, unsealed, zone.Change{Kind: zone.AddRecord, Record: record})
}

func (c *deltaApplier) applyDeltas(ctx context.Context) error {
	// A zone that has never changed has no history.
	soa, err := c.ReadSOA(ctx, c.replaced)
	if err != nil || soa.GetSerial(0) == c.serial {
		return err
	}
	history, err := c.openNewDeltas(ctx, c.replaced, c.serial, &soa)
	if err != nil {
		return err
	}
	return c.advanceCopy(ctx, history, changelog.Delta{})
}

// advanceCopy reverts c.unsealed, and then applies history, unsealed and lastChanges.
func (c *deltaApplier) advanceCopy(ctx context.Context, history *changelog.History, unsealed changelog.Delta, lastChanges ...zone.Change) error {
	var pending []zone.Change
	// addChanges applies each full step, and leaves the rest in pending.
	addChanges := func(removed, added []zone.Record) error {
		pending = c.appendChanges(c.appendChanges(pending, zone.DeleteRecord, removed), zone.AddRecord, added)
		for count := countFullStep(pending); count > 0; count = countFullStep(pending) {
			if err := c.applyChanges(ctx, pending[:count]); err != nil {
				return err
			}
			pending = pending[count:]
		}
		return nil
	}
	err := addChanges(c.unsealed.Added, c.unsealed.Removed)
	if err == nil {
		err = history.Visit(ctx, func(delta *changelog.Delta) error {
			c.serial = delta.Added[0].GetSerial()
			return addChanges(delta.Removed, delta.Added)
		})
	}
	if c.unsealed = unsealed; err == nil {
		err = addChanges(unsealed.Removed, unsealed.Added)
	}
	if pending = append(pending, lastChanges...); err != nil || len(pending) == 0 {
		return err
	}
	return c.applyChanges(ctx, pending)
}

// countFullStep returns the number of the first changes that fill a step, or 0 if all of them do not.
func countFullStep(changes []zone.Change) int {
	size := 0
	for index := range changes {
		if size += len(changes[index].Data); index+1 == changesPerStep || size >= bytesPerStep {
			return index + 1
		}
	}
	return 0
}

func (c *deltaApplier) appendChanges(changes []zone.Change, kind zone.ChangeKind, records []zone.Record) []zone.Change {
	if c.signing != nil {
		records = dnssec.RemoveManaged(records, c.content.Layout.Apex)
	}
	for _, record := range records {
		if record.Type != dns.TypeSOA {
			changes = append(changes, zone.Change{Kind: kind, Record: record})
		}
	}
	return changes
}

func (c *deltaApplier) applyChanges(ctx context.Context, changes []zone.Change) error {
	layout, now := &c.content.Layout, time.Now().Unix()
	operations, err := (&zone.Update{Zone: layout.Apex, Changes: changes, IsStrict: true}).Split(layout, now)
	if err != nil {
		return fmt.Errorf("%w: %s", errCannotFollow, err.Error())
	}
	names := make([][]byte, len(operations))
	var flagged [][]byte
	for index, operation := range operations {
		if names[index] = operation.Stripe; operation.NeedsFlag {
			flagged = append(flagged, operation.Stripe)
		}
	}
	*layout = layout.WithFlag(flagged...)
	state := c.Catalog.GetState()
	readKeys := func(keys []kv.Key) ([][]byte, error) { return c.readCopy(ctx, keys) }
	read := func(names [][]byte) ([][]byte, error) { return readKeys(state.MakeKeys(c.staged.ID, names)) }
	values, err := read(names)
	if err != nil {
		return err
	}
	changed := make([]zone.ValueChange, len(operations))
	for index, operation := range operations {
		changed[index] = zone.ValueChange{Name: operation.Stripe, Old: values[index], New: values[index]}
		if evaluation := zone.Evaluate(values[index], 0, operation.Data); len(evaluation.Output) > 0 {
			return fmt.Errorf("%w: %s", errCannotFollow, zone.ParseVerdict(evaluation.Output).Reason)
		} else if evaluation.Changed {
			changed[index].New = evaluation.Value
		}
	}
	changed, counters, err := childcount.Zone{State: state, ID: c.staged.ID, Layout: layout}.Propagate(changed, readKeys)
	if err != nil {
		return err
	}
	if layout.Chain != nil {
		keys, err := dnssec.NewKeys(ctx, c.Signer, layout.Apex, c.signing.Keys)
		if err != nil {
			return err
		}
		if changed, err = c.addOccludedStripes(ctx, changed, read); err != nil {
			return err
		}
		editor := dnssec.Editor{Keys: *keys, Layout: layout, Read: read, RaiseMaxTTL: func(ttl uint32) error {
			keys.Signing.MaxTTL = ttl
			return nil
		}}
		if changed, err = editor.SignChanges(ctx, changed); errors.Is(err, dnssec.ErrOccludingChange) || errors.Is(err, zone.ErrTooLarge) {
			return fmt.Errorf("%w: %w", errCannotFollow, err)
		} else if err != nil {
			return err
		}
	}
	l, ctx := newLoader(ctx, c.Store, state, c.staged.ID, new(progressCounters))
	for _, change := range changed {
		l.addValue(ctx, state.MakeKey(c.staged.ID, change.Name), change.New)
	}
	for _, change := range counters {
		l.addValue(ctx, change.Key, change.New)
	}
	return l.finish(ctx)
}

// addOccludedStripes appends, unchanged, the stripes below each split point that gains or loses a zone cut or a DNAME record.
// It then scans the temporary file of c.content.
func (c *deltaApplier) addOccludedStripes(ctx context.Context, changed []zone.ValueChange, read zone.ReadFunc) ([]zone.ValueChange, error) {
	layout, isSplitPoint, isListed := &c.content.Layout, map[string]bool{}, map[string]bool{}
	for _, change := range changed {
		if isListed[string(change.Name)] = true; len(change.Name) == len(layout.Apex) {
			continue
		}
		if len(zone.TrimLabel(change.Name)) > len(layout.Apex) {
			c.changedNames[string(change.Name)] = true
		}
		if route := layout.Route(change.Name); route.IsSplitPoint() && dnssec.ChangesOcclusion(change, layout.Apex) {
			isSplitPoint[string(change.Name)] = true
		}
	}
	if len(isSplitPoint) == 0 {
		return changed, nil
	}
	var names [][]byte
	addIfOccluded := func(name []byte) {
		for parent := name; len(parent) > len(layout.Apex) && !isListed[string(name)]; parent = zone.TrimLabel(parent) {
			if isSplitPoint[string(parent)] {
				names, isListed[string(name)] = append(names, bytes.Clone(name)), true
			}
		}
	}
	if err := c.content.VisitValues(ctx, func(name, _ []byte) error { addIfOccluded(name); return nil }); err != nil {
		return nil, err
	}
	for name := range c.changedNames {
		addIfOccluded([]byte(name))
	}
	// A split point that the catalog lists may have no stripe.
	for name := range layout.SplitPoints {
		addIfOccluded([]byte(name))
	}
	values, err := read(names)
	for index, value := range values {
		if _, isListedSplitPoint := layout.SplitPoints[string(names[index])]; zone.Exists(value, isListedSplitPoint, true) {
			changed = append(changed, zone.ValueChange{Name: names[index], Old: value, New: value})
		}
	}
	return changed, err
}

func (c *deltaApplier) readCopy(ctx context.Context, keys []kv.Key) (values [][]byte, err error) {
	for part := range slices.Chunk(keys, changesPerStep/4) {
		partValues, err := update.ReadValues(ctx, c.Store, part)
		if err != nil {
			return nil, err
		}
		values = append(values, partValues...)
	}
	return values, nil
}
