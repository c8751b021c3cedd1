package zoneio

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// loadAttempts is the number of zone IDs under which an import tries to load its stripes.
const loadAttempts = 3

// unsealedSerialMargin exceeds the serials that a frozen zone can still get from a sequencer that is behind: one for
// the round in progress, and one for each further round that its backlog needs.
const unsealedSerialMargin = 32

// Options configures Import and Check. The zero value is valid.
type Options struct {
	// Origin is the zone's name; nil takes it from the source.
	Origin []byte
	// Replace allows the import to replace a zone that is served.
	Replace bool
	// AcceptRisk, if set, makes the import check its input, and compare it with a served zone. It is called with
	// each reason why data may be lost, such as ErrLargeReduction, and its error ends the import.
	AcceptRisk func(risk error) error
	// ExpectedDeletions, unless nil, is the number of records that the input may delete without ErrLargeReduction.
	ExpectedDeletions *uint32
	// AllowsBogus lets an input with wrong or expired signatures replace a zone that resolvers accept. It also
	// allows a chain that lacks a name or a type.
	AllowsBogus bool
	// ExportedAt, unless zero, is when the source was exported. Secondaries may have seen higher
	// serials since, so the serial continues above all that the zone can have reached.
	ExportedAt time.Time
	// CheckReplaced, if set, is called with the frozen zone, or nil. Its error ends the import. Unless earlier is nil,
	// the new serial also exceeds that of earlier.
	CheckReplaced func(replaced *catalog.Zone) (earlier *zone.SOA, err error)
	// ChooseSigning, if set, is called with the frozen zone, or nil. It returns nil to keep the input's DNSSEC records.
	ChooseSigning func(replaced *catalog.Zone) (*Signing, error)
	// Settings, unless nil, take the place of those of the replaced zone.
	Settings *catalog.ZoneSettings
	// InitialLabels is that of catalog.StagedZone.
	InitialLabels catalog.ZoneLabels
	// Primary, unless nil, makes the zone a secondary that keeps its other settings. It excludes Settings.
	Primary *catalog.Primary
	// RefreshedID, unless 0, is the secondary zone of which the source is a newer copy.
	RefreshedID kv.ZoneID
	// PrepareSecondary, if set, is called with the new zone's ID and SOA record before it is served as a secondary.
	PrepareSecondary func(ctx context.Context, id kv.ZoneID, soa *zone.SOA) (isExpired bool, err error)
	// Progress, if set, is called once a second from another goroutine, and not after the return.
	Progress func(Progress)
	// FollowsUpdates lets the zone accept updates during Rebuild, except at its end. It needs a running sequencer.
	FollowsUpdates bool
	// MustFollowUpdates makes Rebuild fail if it cannot apply them, instead of starting again.
	MustFollowUpdates bool
}

func (o *Options) isSecondary() bool {
	return o.RefreshedID != 0 || o.Primary != nil || o.Settings != nil && o.Settings.Primary != nil
}

// Summary describes a valid zone.
type Summary struct {
	Apex                     []byte
	RecordCount, StripeCount int64
	SplitPointCount          int
	// AdjustedTTLCount is the number of records whose TTL was lowered to the lowest of their RRset.
	AdjustedTTLCount int64
	// ClearedTTLCount is the number of records whose TTL exceeded zone.MaxTTL, and so is 0.
	ClearedTTLCount int64
	// SignatureError, unless nil, says why the signatures or the chain that came with the zone do not validate.
	SignatureError error
	// DeletedCount is a lower bound of the served records that a replacement has deleted. It is 0 without Options.AcceptRisk.
	DeletedCount int64
}

func summarize(content *zonefile.Zone) Summary {
	return Summary{
		content.Layout.Apex,
		content.RecordCount,
		content.StripeCount,
		content.Layout.CountSplitPoints(),
		content.AdjustedTTLCount,
		content.ClearedTTLCount.Load(),
		nil,
		0,
	}
}

// Check validates a zone exactly as Import does, without a cluster.
func Check(ctx context.Context, source Source, options Options) (Summary, error) {
	var counters progressCounters
	defer counters.startReporting(options.Progress)()
	content, err := source(ctx, zonefile.Options{Origin: options.Origin, Progress: &counters.Counters})
	if err != nil {
		return Summary{}, err
	}
	if err := verifyChain(ctx, content); err != nil {
		return Summary{}, errors.Join(err, content.Close())
	}
	summary := summarize(content)
	summary.SignatureError = verifySignatures(ctx, content)
	return summary, content.Close()
}

// Import validates the whole zone, stores it, and makes it visible all at once. After an error nothing
// has changed, unless it wraps kv.ErrUnknownOutcome: then the zone is served wholly or not at all.
// Without Options.Replace, the error for a served zone wraps catalog.ErrExists.
//
// A served zone is frozen as soon as the source has named it, so the replacement discards no update
// that was acknowledged after that.
func (c *Cluster) Import(ctx context.Context, source Source, options Options) (Summary, error) {
	job := &importJob{Cluster: c, options: options, isNewInput: options.ExportedAt.IsZero()}
	job.abandonsRepairs = job.isNewInput && options.RefreshedID == 0
	return job.runOrAbort(ctx, source)
}

func (j *importJob) runOrAbort(ctx context.Context, source Source) (Summary, error) {
	defer j.counters.startReporting(j.options.Progress)()
	ctx, j.cancel = context.WithCancelCause(ctx)
	defer j.renewals.Wait()
	defer j.cancel(nil)
	summary, err := j.run(ctx, source)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, catalog.ErrAborted) && !errors.Is(err, kv.ErrUnknownOutcome) {
		err = cause
	}
	if j.staged != nil && err != nil && !errors.Is(err, kv.ErrUnknownOutcome) {
		_ = j.staged.Abort(ctx) // If this fails too, the reservation expires, with the same effect.
	}
	return summary, err
}

// importJob is the state of one Import.
type importJob struct {
	*Cluster
	options  Options
	counters progressCounters
	comments exportComments
	// unterminated holds at most one record for each file of the input.
	unterminated []zonefile.UnterminatedRecord
	// isNewInput is false if the source is a backup or the served zone, whose content a cluster has accepted before.
	isNewInput bool
	// abandonsRepairs says that an operator replaces the zone, if it is damaged, by other means than a restore.
	abandonsRepairs bool
	// cancel ends the import when it loses its reservation.
	cancel context.CancelCauseFunc
	// staged is the present reservation, whose renewal stopRenewing ends.
	staged       *catalog.StagedZone
	stopRenewing context.CancelFunc
	renewals     sync.WaitGroup
	// replaced is the frozen zone, or nil.
	replaced    *catalog.Zone
	replacedSOA *zone.SOA
	// signing is nil if the input's DNSSEC records stay.
	signing *Signing
	// originalID is the ID of replaced if the source has its content, and otherwise 0.
	originalID kv.ZoneID
	// replacedID is catalog.StagedZone.ReplacedID.
	replacedID *kv.ZoneID
	// isFollowing says that replaced is not frozen, and that the source has the content of startSerial.
	isFollowing bool
	startSerial uint32
	// startedAt is set if isFollowing is.
	startedAt time.Time
	// useCounts is nil if the staged zone takes no use counts from replaced.
	useCounts *update.UseCountCopier
}

func (j *importJob) run(ctx context.Context, source Source) (Summary, error) {
	readOptions, err := j.prepareCluster(ctx)
	if err != nil {
		return Summary{}, err
	}
	content, err := source(ctx, readOptions)
	if err != nil {
		return Summary{}, err
	}
	defer content.Close()
	if j.signing != nil {
		if content, err = j.replaceSignatures(ctx, content); err != nil {
			return Summary{}, err
		}
		defer content.Close()
	}
	summary := summarize(content)
	if j.signing == nil {
		summary.SignatureError, err = j.verifyInput(ctx, content)
	}
	if err == nil && j.options.AcceptRisk != nil {
		summary.DeletedCount, err = j.acceptRisks(ctx, content)
	}
	// A restore and the acceptance of a loss do this once for all their zones.
	if err == nil && j.isNewInput {
		err = j.refuseUpdatesIfDamaged(ctx, j.replaced)
	}
	if err == nil && j.abandonsRepairs && j.replaced != nil {
		err = j.Catalog.AbandonRepairs(ctx, j.replaced.ID)
	}
	if err == nil {
		err = j.storeZone(ctx, content)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("import zone %s: %w", zone.FormatName(content.Layout.Apex), err)
	}
	return summary, nil
}

// makeReadOptions returns options that collect what the safeguards need to know of the input.
func (j *importJob) makeReadOptions() zonefile.Options {
	options := zonefile.Options{Origin: j.options.Origin, Progress: &j.counters.Counters, OnComment: j.comments.addComment}
	options.OnUnterminated = func(record zonefile.UnterminatedRecord) { j.unterminated = append(j.unterminated, record) }
	return options
}

// prepareCluster starts the changelog if the format has one, and returns how to read the source.
func (j *importJob) prepareCluster(ctx context.Context) (zonefile.Options, error) {
	options := j.makeReadOptions()
	options.FindReplaced = func(apex []byte) (soa *zone.SOA, err error) {
		if j.replacedSOA, err = j.freezeReplaced(ctx, apex); err != nil {
			return nil, err
		}
		if j.replacedID = new(kv.ZoneID); j.replaced != nil {
			*j.replacedID = j.replaced.ID
		}
		var earlier *zone.SOA
		if j.options.CheckReplaced != nil {
			if earlier, err = j.options.CheckReplaced(j.replaced); err != nil {
				return nil, err
			}
		}
		if j.options.isSecondary() {
			return nil, nil // Only the primary chooses serials and signs.
		}
		return SelectNewerSOA(j.replacedSOA, earlier), j.chooseSigning()
	}
	// A secondary stores whatever its primary has, since one refused record would make the whole zone expire.
	options.IsRestore = j.options.isSecondary()
	options.IgnoresSignatures = func() bool { return j.signing != nil }
	_, err := j.Catalog.Refresh(ctx)
	if err != nil {
		return options, fmt.Errorf("read the zone catalog: %w", err)
	}
	options.ReadTime = func() time.Time { return j.Catalog.ReadAgreedTime(ctx) }
	err = hideOutcome("start the journal", j.GetLog().Start(ctx))
	if !j.options.ExportedAt.IsZero() && !j.options.isSecondary() {
		// An earlier release took ExportedAt from the local clock. A larger increment is always safe.
		elapsed := max(j.Catalog.ReadAgreedTime(ctx).Sub(j.options.ExportedAt), time.Since(j.options.ExportedAt))
		options.SerialIncrement = changelog.GetSerialIncrement(elapsed)
	}
	return options, err
}

// SelectNewerSOA returns second if first is nil or has an older serial, and otherwise first.
func SelectNewerSOA(first, second *zone.SOA) *zone.SOA {
	if now := time.Now().Unix(); first == nil || second != nil && zone.IsSerialNewer(second.GetSerial(now), first.GetSerial(now)) {
		return second
	}
	return first
}

// hideOutcome describes the failure of a step that precedes the commit, and so leaves no outcome open.
func hideOutcome(step string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %s", step, strings.ReplaceAll(err.Error(), "outcome unknown: ", ""))
}

// freezeReplaced freezes the served zone, if any, and returns its SOA record. Without Options.Replace
// it refuses that zone before a large file is read; the catalog repeats the check.
func (j *importJob) freezeReplaced(ctx context.Context, apex []byte) (*zone.SOA, error) {
	name := catalog.Name(apex)
	switch served := j.Catalog.GetState().FindZone(name); {
	case served == nil && !j.options.ExportedAt.IsZero():
		deletions, err := j.GetLog().ReadDeletions(ctx, name)
		if len(deletions) == 0 {
			return nil, err
		}
		return &deletions[len(deletions)-1].SOA, err
	case served == nil:
		return nil, nil
	case !j.options.Replace:
		return nil, fmt.Errorf("zone %s %w", name, catalog.ErrExists)
	case served.IsSecondary() && !j.options.isSecondary():
		return nil, newSecondaryError(name)
	case j.staged == nil:
		err := j.stageZone(ctx, name)
		if err == nil && !j.isFollowing {
			err = j.staged.Freeze(ctx)
		}
		// The serial must exceed that of a replacement that is already proposed.
		if change := j.Catalog.GetState().FindPendingChange(name); err == nil && change != nil {
			err = j.Catalog.WaitForOutcome(ctx, change)
		}
		if err != nil {
			return nil, hideOutcome("pause the updates of zone "+name.String(), err)
		}
	}
	if j.replaced = j.Catalog.GetState().FindZone(name); j.replaced != nil && j.replaced.IsSecondary() && !j.options.isSecondary() {
		return nil, newSecondaryError(name)
	}
	if j.replaced == nil || j.isFollowing {
		return nil, nil
	}
	// The last updates still get a serial, which the new zone must not repeat.
	mayRise := j.GetLog().WaitUntilSealed(ctx, j.replaced.ID, sealTimeout/4) != nil || j.GetLog().MayRaiseSerial(ctx, j.replaced.ID)
	soa, err := j.ReadSOA(ctx, j.replaced)
	switch {
	case errors.Is(err, zone.ErrCorruptStripe) || errors.Is(err, kv.ErrMayBeLost):
		return j.GetLog().EstimateSOA(ctx, j.replaced, true) // A replacement must be able to repair a zone that has lost its apex.
	case err == nil && mayRise:
		soa.Data = zone.CopyWithSerial(soa.Data, soa.GetSerial(0)+unsealedSerialMargin)
	}
	return &soa, err
}

func newSecondaryError(name catalog.Name) error {
	return fmt.Errorf("zone %s is a secondary: promote it first, or follow a primary again: %w", name, catalog.ErrInvalid)
}

// stageZone takes a new zone ID and keeps its reservation. It releases the previous reservation only afterwards,
// so that a replaced zone stays frozen.
func (j *importJob) stageZone(ctx context.Context, name catalog.Name) (err error) {
	var staged *catalog.StagedZone
	if j.isFollowing {
		staged, err = j.Catalog.StageCopy(ctx, name)
	} else {
		staged, err = j.Catalog.StageZone(ctx, name, j.options.Replace)
	}
	if err != nil {
		return err
	}
	staged.Settings, staged.Primary, staged.RefreshedID = j.options.Settings, j.options.Primary, j.options.RefreshedID
	staged.InitialLabels = j.options.InitialLabels
	previous := j.staged
	if j.staged = staged; previous != nil {
		j.stopRenewing()
		isHeld := previous.IsHeld()
		_ = previous.Abort(ctx) // If this fails, the reservation expires.
		if !isHeld && j.replaced != nil {
			return fmt.Errorf("the reservation of the import expired: %w", catalog.ErrAborted)
		}
	}
	ctx, j.stopRenewing = context.WithCancel(ctx)
	j.renewals.Go(func() {
		if err := staged.KeepAlive(ctx); err != nil && ctx.Err() == nil {
			j.cancel(err)
		}
	})
	return nil
}

func (j *importJob) storeZone(ctx context.Context, content *zonefile.Zone) (err error) {
	j.counters.stripeCount.Store(content.StripeCount)
	for attempt := 1; attempt == 1 || errors.Is(err, ErrLoadFailed) && attempt <= loadAttempts; attempt++ {
		if attempt > 1 {
			j.counters.restartCause.Store(new(err))
		}
		if j.staged == nil || attempt > 1 {
			if err := j.stageZone(ctx, catalog.Name(content.Layout.Apex)); err != nil {
				return err
			}
		}
		if content.Layout.HasOwningLeaves && j.Catalog.GetState().ShouldColocate(j.staged.ID, j.signing.Keys.Policy.Colocation, content.Layout.Chain) {
			// ErrInvalid means that another import has reached the limit meanwhile, which ShouldColocate would not treat as an error.
			if err := j.staged.Colocate(ctx, content.Layout.Chain); err != nil && !errors.Is(err, catalog.ErrInvalid) {
				return hideOutcome("colocate the zone", err)
			}
		}
		j.counters.loadedStripes.Store(0)
		if err = j.loadStripes(ctx, j.staged.ID, content, &j.counters); err == nil {
			err = j.loadUseCounts(ctx, content)
		}
	}
	if err != nil {
		return err
	}
	// This only lengthens the zone's history, and each full transfer repeats it.
	_ = j.GetLog().RecordZoneSize(ctx, j.staged.ID, j.counters.loadedBytes.Load())
	if j.options.PrepareSecondary != nil && j.options.isSecondary() {
		if j.staged.IsExpired, err = j.options.PrepareSecondary(ctx, j.staged.ID, &content.SOA); err != nil {
			return hideOutcome("store the time of the last refresh", err)
		}
	}
	if j.staged.SourceExport, err = j.getSourceExport(ctx, content); err != nil {
		return err
	}
	if j.staged.OriginalID, j.staged.ReplacedID = j.originalID, j.replacedID; j.signing != nil {
		j.staged.Signing, j.staged.KeyOrigin = j.signing.Keys, j.signing.Origin
	}
	if j.isFollowing {
		return j.catchUpAndCommit(ctx, content)
	}
	j.stopRenewing()
	return j.staged.Commit(ctx, content.Layout, &content.SOA)
}
