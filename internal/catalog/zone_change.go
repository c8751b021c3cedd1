package catalog

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// ReservationTimeout is how long a staged zone ID stays reserved without a renewal.
	ReservationTimeout = 2 * time.Minute
	// changeTimeout is how long a change stays pending before the controller aborts it.
	changeTimeout = 20 * time.Second
	// outcomePollCount bounds the delay that a crashed command causes to 100 times pollInterval. That exceeds two rounds of writes on
	// slow disks. An earlier publication by each waiting front end would end after the command has.
	outcomePollCount = 100
	// outcomeTimeout ends that wait where each poll takes a round trip between sites.
	outcomeTimeout = 2 * time.Second
	// A change waits publicationWaitTimeout for each older unpublished one, up to maxPublicationRank of them.
	publicationWaitTimeout  = 250 * time.Millisecond
	maxPublicationRank      = 8
	publicationPollInterval = 20 * time.Millisecond
	// cleanupTimeout bounds the cleanup after an operation whose context is done.
	cleanupTimeout = 2 * time.Second
)

// StagedZone is an import in progress. Load its stripes under ID, then commit or abort it.
type StagedZone struct {
	ID   kv.ZoneID
	Name Name
	// Signing is set before Commit if the cluster has signed the content.
	Signing   *zonekeys.Signing
	KeyOrigin zonekeys.KeyOrigin
	// Settings, unless nil, take the place of the replaced zone's.
	Settings *ZoneSettings
	// Primary, unless nil, takes the place of Settings.Primary, and the replaced zone's other settings stay.
	Primary *Primary
	// InitialLabels are those of a zone that replaces none.
	InitialLabels ZoneLabels
	// IsExpired is Zone.IsExpired.
	IsExpired bool
	// SourceExport is that of the Zone.
	SourceExport SourceExport
	// RefreshedID, unless 0, makes Commit fail unless that zone is still served as a secondary.
	RefreshedID kv.ZoneID
	// OriginalID, unless 0, is the zone that a rebuild has copied. Commit fails if that is or will be replaced.
	OriginalID kv.ZoneID
	// ReplacedID, unless nil, makes Commit fail unless the served zone has this ID. 0 stands for no zone.
	ReplacedID *kv.ZoneID

	catalog    *zoneOperations
	mayReplace bool
}

// StageZone reserves a new zone ID for ReservationTimeout. Unless mayReplace is set, it and Commit return
// ErrExists if the zone is served. A staged zone freezes the served one, but blocks no other command.
func (o *zoneOperations) StageZone(ctx context.Context, name Name, mayReplace bool) (*StagedZone, error) {
	return o.stageZone(ctx, &stageZone{Name: name, MayReplace: mayReplace})
}

func (o *zoneOperations) stageZone(ctx context.Context, command *stageZone) (*StagedZone, error) {
	o.prefetchAgreedTime(ctx) // Commit needs it while updates wait.
	command.Deadline = o.getDeadline(ReservationTimeout)
	version, _, err := o.submitHold(ctx, command)
	if err != nil {
		return nil, err
	}
	return &StagedZone{ID: kv.ZoneID(version), Name: command.Name, catalog: o, mayReplace: command.MayReplace}, nil
}

// KeepAlive renews the reservation until ctx is done and then returns nil. It returns ErrAborted if the
// reservation was lost. Run it in a goroutine during an import.
func (z *StagedZone) KeepAlive(ctx context.Context) error {
	interval := ReservationTimeout / 6
	if z.catalog.GetState().FindZone(z.Name) != nil {
		interval = freezeRenewalInterval
	}
	// Renewals overlap, because between sites or on slow disks a single one can take longer than freezeTimeout.
	renewals, ctx := errgroup.WithContext(ctx)
	renewals.SetLimit(maxConcurrentRenewals)
	for z.catalog.store.Sleep(ctx, interval) == nil {
		renewals.Go(func() error {
			if err := z.Renew(ctx); errors.Is(err, ErrAborted) {
				return err
			}
			return nil
		})
	}
	return renewals.Wait()
}

// Renew extends the reservation to ReservationTimeout from now.
func (z *StagedZone) Renew(ctx context.Context) error {
	_, _, err := z.catalog.submit(ctx, &renewStaging{ID: z.ID, Deadline: z.catalog.getDeadline(ReservationTimeout)})
	return err
}

// IsHeld reports whether the cached State has the reservation.
func (z *StagedZone) IsHeld() bool { return z.catalog.GetState().findStaging(z.ID) >= 0 }

// Abort releases the ID, so that the servers purge what was loaded. It works when ctx is done, and
// has no effect after a successful Commit.
func (z *StagedZone) Abort(ctx context.Context) error {
	if err := z.catalog.submitCleanup(ctx, &abortStaging{ID: z.ID}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	// Without this publication the servers free the space at their next refresh.
	_ = z.catalog.Publish(ctx, z.catalog.GetState().Version)
	return nil
}

// Commit makes the zone visible, all at once, through every front end. soa may be nil.
func (z *StagedZone) Commit(ctx context.Context, layout zone.Layout, soa *zone.SOA) error {
	entry := &Zone{
		Name: z.Name, ID: z.ID, Layout: layout, SOA: soa, Signing: z.Signing, Settings: z.Settings, IsExpired: z.IsExpired,
		SourceExport: z.SourceExport, Labels: z.InitialLabels, KeyBackup: z.KeyOrigin.Backup,
	}
	proposal := &proposeChange{
		Name: z.Name, Zone: entry, MayReplace: z.mayReplace, IsKeyCommand: z.KeyOrigin.IsCommand,
		RefreshedID: z.RefreshedID, OriginalID: z.OriginalID, ReplacedID: z.ReplacedID,
	}
	if z.Primary != nil {
		entry.Settings, proposal.SetsOnlyPrimary = &ZoneSettings{Primary: z.Primary}, true
	}
	return z.catalog.changeZone(ctx, proposal)
}

// DeleteZone stops serving a zone through every front end. It returns ErrNotFound if there is none, or ErrProtected.
func (o *zoneOperations) DeleteZone(ctx context.Context, name Name) error {
	return o.changeZone(ctx, &proposeChange{Name: name})
}

// DeleteZoneIfID is DeleteZone that returns ErrAborted if the zone of that name has another ID. Before kv.Format5 it cannot tell.
func (o *zoneOperations) DeleteZoneIfID(ctx context.Context, name Name, id kv.ZoneID) error {
	proposal := &proposeChange{Name: name}
	if o.GetState().GetFormat() >= kv.Format5 {
		proposal.ReplacedID = &id
	}
	return o.changeZone(ctx, proposal)
}

// CheckZoneID returns ErrAborted if the zone name is served with another ID than id.
func (s *State) CheckZoneID(name Name, id kv.ZoneID) error {
	if served := s.FindZone(name); served != nil && served.ID != id {
		return fmt.Errorf("another command has replaced zone %s during this one: %w", name, ErrAborted)
	}
	return nil
}

// changeZone proposes, publishes and commits a change. It first waits for the outcome of any
// change that is pending on the same name.
func (o *zoneOperations) changeZone(ctx context.Context, proposal *proposeChange) error {
	for {
		// The commit derives Zone.ImportedAt and the expiry of Receipts.RetiredZones from Deadline.
		proposal.Deadline = UnixMilli(o.ReadAgreedTime(ctx).Add(changeTimeout).UnixMilli())
		version, _, err := o.submitHold(ctx, proposal)
		if err == nil {
			return o.completeOrAbortChange(ctx, proposal.Name, version)
		}
		if !errors.Is(err, ErrConflict) {
			return err
		}
		if blocking := o.GetState().FindPendingChange(proposal.Name); blocking != nil {
			if err := o.WaitForOutcome(ctx, blocking); err != nil {
				return err
			}
		}
	}
}

// WaitForOutcome returns once the cached State shows change as committed or aborted. If the change's
// author does not complete it within a second, or two between sites, WaitForOutcome does.
func (o *zoneOperations) WaitForOutcome(ctx context.Context, change *PendingChange) error {
	for count, waited := 0, time.Duration(0); count < outcomePollCount && waited < outcomeTimeout; count++ {
		startedAt := o.options.Now()
		state, err := o.Refresh(ctx)
		if err != nil {
			return err
		}
		if current := state.FindPendingChange(change.Name); current == nil || current.Version != change.Version {
			return nil
		}
		if err := o.store.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		waited += o.measurePoll(startedAt, pollInterval)
	}
	if _, err := o.completeChange(ctx, change.Name, change.Version); err != nil && !errors.Is(err, ErrAborted) {
		return fmt.Errorf("complete an earlier change of zone %s: %w", change.Name, err)
	}
	return nil
}

// completeChange returns a version that includes the commit.
func (o *zoneOperations) completeChange(ctx context.Context, name Name, version kv.CatalogVersion) (kv.CatalogVersion, error) {
	if err := o.Publish(ctx, version); err != nil {
		return 0, err
	}
	commitVersion, _, err := o.submit(ctx, &commitChange{
		Name: name, Version: version, PublishedVersion: o.getPublishedVersion(), ReceiptExpiry: o.getReceiptExpiry(),
	})
	return commitVersion, err
}

// waitForEarlierPublications lets the commands of several processes share a publication. The author of
// the oldest unpublished change publishes the newest version, and its commit records that. The others
// wait for this, each a little longer than the one before it, in case that one has crashed.
func (o *zoneOperations) waitForEarlierPublications(ctx context.Context, version kv.CatalogVersion) {
	for waited := time.Duration(0); !o.IsPublished(version); waited += publicationPollInterval {
		rank, publishedVersion := 0, o.getPublishedVersion()
		for change := range o.GetState().changes.visitValues {
			if publishedVersion < change.Version && change.Version < version {
				rank++
			}
		}
		if waited >= time.Duration(min(rank, maxPublicationRank))*publicationWaitTimeout || o.store.Sleep(ctx, publicationPollInterval) != nil {
			return
		}
		if _, err := o.Refresh(ctx); err != nil {
			return
		}
		if o.getPublishedVersion() > publishedVersion {
			waited = 0
		}
	}
}

func (o *zoneOperations) completeOrAbortChange(ctx context.Context, name Name, version kv.CatalogVersion) error {
	o.waitForEarlierPublications(ctx, version)
	commitVersion, err := o.completeChange(ctx, name, version)
	switch {
	case err == nil:
		o.publishCommit(ctx, version, commitVersion)
		return nil
	case errors.Is(err, ErrAborted):
		return err
	default:
		return o.abortProposal(ctx, name, version, err)
	}
}

// publishCommit tells the data shards that the change of proposalVersion is no longer pending, so that lookups in its zone need no
// metadata group. Of several concurrent commands, the last one publishes for all. A failure leaves the commit valid.
func (o *zoneOperations) publishCommit(ctx context.Context, proposalVersion, commitVersion kv.CatalogVersion) {
	if !o.options.DisableSharing {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(withoutAuthor(ctx), cleanupTimeout)
		defer cancel()
	}
	for waited := time.Duration(0); waited < publicationWaitTimeout && !o.IsPublished(commitVersion); waited += publicationPollInterval {
		if state := o.GetState(); state.Version == commitVersion && len(state.ListPendingChanges()) == 0 {
			break
		}
		if o.store.Sleep(ctx, publicationPollInterval) != nil {
			return
		}
		_, _ = o.Refresh(ctx) // If it fails, the publication is all the more needed.
	}
	if !o.IsPublished(commitVersion) && o.Publish(ctx, commitVersion) == nil && commitVersion > proposalVersion+1 {
		o.notePublication(ctx, o.getPublishedVersion())
	}
}

// abortProposal aborts the pending change of version because of err, and returns its outcome.
func (o *zoneOperations) abortProposal(ctx context.Context, name Name, version kv.CatalogVersion, err error) error {
	if o.submitCleanup(ctx, &abortChange{Name: name, Version: version}) != nil {
		return fmt.Errorf("change of zone %s: %w: %w", name, kv.ErrUnknownOutcome, err)
	}
	// The change is decided now, and another process may have committed it.
	if result := o.GetState().getCommandResult(version); !errors.Is(result, ErrAborted) {
		return result
	}
	return fmt.Errorf("change of zone %s: %w: %s", name, ErrAborted, err.Error())
}

// submitHold is submit for a command that delays updates until the caller submits another. It outlasts the end of ctx by
// cleanupTimeout, because a caller that does not learn the version cannot release the hold.
func (o *zoneOperations) submitHold(ctx context.Context, entry command) (kv.CatalogVersion, *State, error) {
	if o.options.DisableSharing || ctx.Err() != nil {
		return o.submit(ctx, entry)
	}
	detached, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(cleanupTimeout, cancel) })()
	return o.submit(detached, entry)
}

// submitCleanup is submit for a command that should run even if ctx is done.
func (o *zoneOperations) submitCleanup(ctx context.Context, entry command) error {
	if !o.options.DisableSharing {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
	}
	_, _, err := o.submit(withoutAuthor(ctx), entry)
	return err
}

// AbortExpired aborts the pending changes, staged imports and export barriers of the cached State
// that this process has seen, without a renewal, for longer than their timeout.
func (o *zoneOperations) AbortExpired(ctx context.Context) error {
	state := o.GetState()
	var commands []command
	for _, change := range state.ListPendingChanges() {
		if o.observeAge(change.Version, change.Deadline) > changeTimeout {
			commands = append(commands, &abortChange{Name: change.Name, Version: change.Version})
		}
	}
	for _, staging := range state.Stagings {
		if age := o.observeAge(kv.CatalogVersion(staging.ID), staging.Deadline); age > ReservationTimeout {
			commands = append(commands, &abortStaging{ID: staging.ID, IfDeadline: staging.Deadline})
		} else if state.IsSerialFrozen(staging.Name) && age > idleFreezeTimeout {
			commands = append(commands, &unfreezeOriginal{ID: staging.ID})
		}
	}
	for _, served := range state.zones.listValuesWhere(func(served *Zone) bool { return len(served.Barriers) > 0 }) {
		commands = append(commands, o.listExpiredBarriers(served)...)
	}
	return o.submitReleases(ctx, commands)
}

// submitReleases submits commands for which ErrAborted means that another process was first.
func (o *zoneOperations) submitReleases(ctx context.Context, commands []command) error {
	for _, entry := range commands {
		if _, _, err := o.submit(ctx, entry); err != nil && !errors.Is(err, ErrAborted) {
			return err
		}
	}
	return nil
}
