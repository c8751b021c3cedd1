package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/tsig"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/recovery"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// reseedTimeout bounds the wait for the recovered shards to elect their leaders.
const reseedTimeout = time.Minute

// historyTimeout bounds the wait for the recovered shards to start a new generation of the histories.
const historyTimeout = 30 * time.Second

// maxStatusAge is how long one status confirms the plans of successive shards.
const maxStatusAge = 5 * time.Second

// parallelRepairCount limits the zones that AcceptLoss imports at once.
const parallelRepairCount = 16

// A shard that does not serve is assessed every assessmentInterval, until it serves, is found lost, or
// assessmentTimeout has passed for all shards together.
const (
	assessmentInterval = 100 * time.Millisecond
	assessmentTimeout  = 15 * time.Second
)

// RecoveryPlan lists what Recover does.
type RecoveryPlan struct {
	// Undecided names the selected shards that neither serve nor can be recovered. It is nil if there are none.
	Undecided error
	// MaxClockLead is the most by which the clock of a DNS client can have been ahead. PlanRecovery sets tsig.MaxClockLead.
	MaxClockLead time.Duration
	groups       []*recovery.Group
	// needsReseed says that the catalog log restarts from the newest copy that a server has cached.
	needsReseed bool
	// leavesShards says that a shard without a quorum is not in groups.
	leavesShards bool
	// gone lists the servers that the operator never starts again.
	gone []kv.ServerID
	// deferredServers lists the servers that only the catalog of the session has so far.
	deferredServers []catalog.Server
	// cachedState is the newest catalog of any server, which lacks deferredServers.
	cachedState *catalog.State
}

// IsEmpty reports whether nothing needs a recovery.
func (p RecoveryPlan) IsEmpty() bool { return len(p.groups) == 0 && !p.needsReseed }

// PlanRecovery finds the shards among ids that have lost a quorum of their disks, and writes what
// their recovery may lose to output. An empty ids selects every shard. Other servers take the slots of those in gone.
// It changes nothing in the cluster. After a call with gone, the session is fit only for Recover.
func (s *Session) PlanRecovery(ctx context.Context, ids []kv.ShardID, gone []kv.ServerID, output io.Writer) (RecoveryPlan, error) {
	if err := s.FetchNewestCatalog(ctx); err != nil {
		return RecoveryPlan{}, err
	}
	cached := s.Catalog.GetState()
	deferredServers, err := s.addDeferredServers(ctx, cached, gone)
	if err != nil {
		return RecoveryPlan{}, err
	}
	plan, err := s.assessShards(ctx, ids, gone, output)
	if err != nil {
		return RecoveryPlan{}, err
	}
	if plan.deferredServers, plan.cachedState = deferredServers, cached; len(deferredServers) > 0 && !plan.needsReseed {
		return RecoveryPlan{}, errors.Join(plan.Undecided, fmt.Errorf("servers %v were created without the metadata group, and only a recovery "+
			"of shard 0 adds them, but that shard is not selected or not lost: select it, or stop these servers", listServerIDs(deferredServers)))
	}
	plan.gone, plan.MaxClockLead = gone, tsig.MaxClockLead
	// An earlier recovery may have been interrupted.
	plan.needsReseed = plan.needsReseed || s.Catalog.NeedsReseed(ctx)
	if plan.needsReseed {
		fmt.Fprintf(output, "catalog: servers have cached version %d; later changes of zones, keys and servers may be lost\n", cached.Version)
	}
	return plan, nil
}

// assessShards returns the groups that need a recovery, in the order of their shards.
func (s *Session) assessShards(ctx context.Context, ids []kv.ShardID, gone []kv.ServerID, output io.Writer) (plan RecoveryPlan, err error) {
	status := s.GetStatus(ctx)
	if len(ids) > 0 && int(slices.Max(ids)) > status.ShardCount {
		return plan, fmt.Errorf("shard %d does not exist, expected 0 to %d", slices.Max(ids), status.ShardCount)
	}
	slices.SortFunc(status.UnhealthyShards, func(a, b clusterstatus.ShardStatus) int { return cmp.Compare(a.Shard, b.Shard) })
	substitutes, err := chooseSubstitutes(s.Catalog.GetState(), status, gone)
	if err != nil {
		return plan, err
	}
	deadline := time.Now().Add(assessmentTimeout)
	for _, shard := range status.UnhealthyShards {
		hasQuorum := kv.GroupSize-len(shard.Missing) >= kv.Quorum
		if len(ids) > 0 && !slices.Contains(ids, shard.Shard) {
			plan.leavesShards = plan.leavesShards || !hasQuorum
			continue
		}
		if hasQuorum && !shard.HasFrozenMember {
			continue
		}
		group, err := s.findRecoveryGroup(shard, status.CatalogVersion, substitutes)
		if err != nil {
			return plan, err
		}
		assessment, err := group.Assess(ctx)
		for errors.Is(err, recovery.ErrUndecided) && time.Now().Before(deadline) {
			time.Sleep(assessmentInterval)
			assessment, err = group.Assess(ctx)
		}
		switch {
		case errors.Is(err, recovery.ErrNotNeeded):
			continue
		case errors.Is(err, recovery.ErrUndecided):
			plan.Undecided, plan.leavesShards = errors.Join(plan.Undecided, err), true
			continue
		case err != nil:
			return plan, err
		case len(assessment.Stranded) > 0:
			fmt.Fprintf(output, "shard %s: an interrupted recovery has left out servers %v; nothing more is lost\n",
				formatShard(shard.Shard), assessment.Stranded)
			plan.groups = append(plan.groups, group)
			continue
		}
		plan.needsReseed = plan.needsReseed || shard.Shard == kv.CatalogShard
		fmt.Fprintf(output, "shard %s: intact disks on servers %v of %v; updates after index %d are lost; "+
			"%d of %d records have a full copy, the others need fragments from older disks\n",
			formatShard(shard.Shard), assessment.Current, shard.Nodes, assessment.Applied, assessment.FullCopyCount, assessment.RecordCount)
		plan.groups = append(plan.groups, group)
	}
	return plan, checkReleases(status, plan)
}

// checkReleases fails if plan has a data shard, and one of its servers would ignore the receipt floor and the retired generations.
func checkReleases(status *clusterstatus.Status, plan RecoveryPlan) error {
	var outdated []kv.ServerID
	for _, server := range status.Servers {
		isTarget := func(group *recovery.Group) bool {
			return slices.ContainsFunc(group.Targets[:], func(target transport.Target) bool { return target.ID == server.ID })
		}
		if server.State != clusterstatus.ServerUnreachable && server.LatestFormat < kv.Format5 && slices.ContainsFunc(plan.groups, isTarget) {
			outdated = append(outdated, server.ID)
		}
	}
	if len(outdated) == 0 || len(plan.listDataShards()) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was changed: servers %v run %w", outdated, recovery.ErrEarlierRelease)
}

// chooseSubstitutes returns, for each of gone, a running server of its failure domain: its replacement, or else the newest.
// One with a stalled disk or too little space is the last choice.
func chooseSubstitutes(state *catalog.State, status *clusterstatus.Status, gone []kv.ServerID) (map[kv.ServerID]kv.ServerID, error) {
	isReachable, isImpaired := map[kv.ServerID]bool{}, map[kv.ServerID]bool{}
	for _, node := range status.Servers {
		isReachable[node.ID] = node.State != clusterstatus.ServerUnreachable
		isImpaired[node.ID] = node.IsDiskStalled || node.DiskPressure != 0 || node.IsShortOfMemory
	}
	substitutes := map[kv.ServerID]kv.ServerID{}
	for _, id := range gone {
		if err := state.CheckCoreServer(id); err != nil {
			return nil, err
		}
		lost := state.FindServer(id)
		if isReachable[id] {
			return nil, fmt.Errorf("server %d is running, so it is not gone", id)
		}
		candidates := slices.DeleteFunc(slices.Clone(state.Servers), func(server catalog.Server) bool {
			return server.Domain != lost.Domain || !isReachable[server.ID] || server.IsDraining
		})
		if slices.ContainsFunc(candidates, func(server catalog.Server) bool { return !isImpaired[server.ID] }) {
			candidates = slices.DeleteFunc(candidates, func(server catalog.Server) bool { return isImpaired[server.ID] })
		}
		for _, server := range candidates {
			if substitutes[id] = server.ID; server.Replaces == id {
				break
			}
		}
		if substitutes[id] == 0 {
			return nil, fmt.Errorf("no other server of failure domain %q runs, so none can take the shards of server %d", state.FailureDomains[lost.Domain], id)
		}
	}
	return substitutes, nil
}

func (s *Session) findRecoveryGroup(
	shard clusterstatus.ShardStatus, version kv.CatalogVersion, substitutes map[kv.ServerID]kv.ServerID,
) (*recovery.Group, error) {
	known, _ := s.Routes.GetGroup(shard.Shard)
	group := &recovery.Group{Peer: s.Peer, Shard: shard.Shard, Epoch: known.Epoch, CatalogVersion: version, GetTarget: s.Routes.GetTarget}
	group.PlannedEpoch, group.FrozenServers = shard.Epoch, shard.FrozenServers
	if shard.Shard == kv.CatalogShard {
		group.ExtraItem = &catalog.ReseedFlag
	}
	for slot, id := range shard.Nodes {
		var isKnown bool
		group.IsSubstitute[slot] = substitutes[id] != 0
		if group.Targets[slot], isKnown = s.Routes.GetTarget(cmp.Or(substitutes[id], id)); !isKnown {
			return nil, fmt.Errorf("the address of server %d, a member of shard %d, is unknown", id, shard.Shard)
		}
	}
	return group, nil
}

// Recover restarts the shards of plan, and writes what each has lost to output.
func (s *Session) Recover(ctx context.Context, plan RecoveryPlan, output io.Writer) error {
	hasDamage, getStatus := false, cacheStatus(s.GetStatus)
	needsRenewal := len(s.ListCellServers(plan)) > 0
	for _, group := range plan.groups {
		if group.Shard == kv.CatalogShard {
			if err := s.prepareRegistration(ctx, &plan, group); err != nil {
				return err
			}
		} else if needsRenewal {
			if err := s.renewCellGenerations(ctx, plan); err != nil {
				return err
			}
			needsRenewal = false
		}
		if slices.Contains(group.IsSubstitute[:], true) {
			confirmPlanAfterFreeze(group, getStatus)
		}
		if group.Shard != kv.CatalogShard {
			group.MaxMessageLifetime = plan.MaxClockLead + tsig.MaxFudgeSeconds*time.Second
		}
		report, err := group.Recover(ctx)
		if err != nil {
			return err
		}
		if len(report.Thawed) > 0 {
			fmt.Fprintf(output, "shard %s: servers %v rebuild from the others\n", formatShard(group.Shard), report.Thawed)
			// The metadata group may have had no quorum to show the flag of the interrupted recovery until now.
			plan.needsReseed = plan.needsReseed || group.Shard == kv.CatalogShard && s.Catalog.NeedsReseed(ctx)
			continue
		}
		s.Routes.UpdateGroup(group.Shard, report.Group)
		hasDamage = hasDamage || group.Shard != kv.CatalogShard
		fmt.Fprintf(output, "shard %s: recovered %s as of index %d\n", formatShard(group.Shard),
			FormatCount(report.RecoveredCount, "record"), report.Applied)
		for _, id := range slices.Sorted(maps.Keys(report.LostByZone)) {
			if zone := s.Catalog.GetState().FindZoneByID(id); zone != nil {
				fmt.Fprintf(output, "  lost %s of zone %s: import it again, or restore a backup\n", FormatCount(report.LostByZone[id], "name"),
					zone.Name)
			}
		}
	}
	if hasDamage {
		fmt.Fprintln(output, damageAdvice)
		if plan.MaxClockLead > 0 {
			fmt.Fprintf(output, "For %s, the recovered shards refuse DNS updates, which may be copies of those that they had applied.\n", plan.MaxClockLead)
		}
	}
	if silentCells := s.listSilentCells(ctx, plan); len(silentCells) > 0 {
		fmt.Fprintf(output, silentCellAdvice, silentCells)
		// Each further step ends with a publication, which waits for those cells.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, silentCellTimeout)
		defer cancel()
	}
	if plan.needsReseed {
		if err := s.restoreCatalog(ctx, plan.gone, output); err != nil {
			return err
		}
	}
	if hasDamage && !plan.leavesShards {
		ctx, cancel := context.WithTimeout(ctx, historyTimeout)
		defer cancel()
		// After a failure the sequencer does this itself, once it finds that a journal is lost.
		_ = s.Zones.GetLog().DiscardHistories(ctx)
		// This refuses a copy before it takes locks. After a failure the receipt floor still refuses it.
		_ = s.Catalog.RefuseOlderSignatures(ctx, time.Time{})
	}
	return nil
}

type statusSource func(context.Context) *clusterstatus.Status

// cacheStatus calls source once in maxStatusAge, because each call waits for the servers that are gone.
func cacheStatus(source statusSource) statusSource {
	var status *clusterstatus.Status
	var requestedAt time.Time
	return func(ctx context.Context) *clusterstatus.Status {
		// Only the wall clock advances while the machine is suspended.
		if now := time.Now().Round(0); now.Sub(requestedAt).Abs() > maxStatusAge {
			requestedAt, status = now, source(ctx)
		}
		return status
	}
}

// confirmPlanAfterFreeze checks the plan again if no target has a replica, which would have shown another run's recovery.
// A run that starts after the freeze fences this one instead.
func confirmPlanAfterFreeze(group *recovery.Group, getStatus statusSource) {
	next := group.AfterFreeze
	group.AfterFreeze = func(ctx context.Context, reader recovery.FrozenReader) error {
		isUnchanged := func(current clusterstatus.ShardStatus) bool {
			return current.Shard == group.Shard && current.Epoch <= group.PlannedEpoch
		}
		if reader.IsEmpty() && !slices.ContainsFunc(getStatus(ctx).UnhealthyShards, isUnchanged) {
			return fmt.Errorf("shard %d: %w", group.Shard, shard.ErrConcurrentChange)
		}
		if next == nil {
			return nil
		}
		return next(ctx, reader)
	}
}

// AcceptLoss replaces each damaged one of zones by what is left of it, and writes the results to output. A zone that fails does
// not stop the others. After an interruption it can be run again.
func (s *Session) AcceptLoss(ctx context.Context, zones []*catalog.Zone, output io.Writer) error {
	damaged, err := s.Zones.SelectDamagedZones(ctx, zones, nil)
	if err != nil {
		return err
	}
	if len(damaged) == 0 {
		fmt.Fprintln(output, "nothing to accept: no selected zone is damaged")
		return nil
	}
	// The recovered shards may have lost the receipt of any earlier update.
	if err := s.Catalog.RefuseOlderSignatures(ctx, time.Time{}); err != nil {
		return fmt.Errorf("refuse the updates that were signed before the recovery: %w", err)
	}
	var repairs errgroup.Group
	repairs.SetLimit(parallelRepairCount)
	var mutex sync.Mutex
	errs := make([]error, len(damaged))
	for index, served := range damaged {
		repairs.Go(func() error {
			hasApexNS, err := s.Zones.AcceptLoss(ctx, served, s)
			mutex.Lock()
			defer mutex.Unlock()
			if s.Zones.IsRefreshedMeanwhile(served, err) {
				fmt.Fprintf(output, "zone %s: transferred from its primary meanwhile\n", served.Name)
				return nil
			} else if err != nil {
				errs[index] = fmt.Errorf("zone %s: %w", served.Name, err)
				return nil
			}
			fmt.Fprintf(output, "zone %s: accepted: the lost names get NXDOMAIN\n", served.Name)
			if served.IsSecondary() {
				fmt.Fprintln(output, "  it differs from its primary: copy it again with `stripedns zone import --replace --follow --from-primary`")
			} else if !hasApexNS {
				fmt.Fprintln(output, "  its apex has lost every record but the SOA record: add the NS records again")
			}
			return nil
		})
	}
	_ = repairs.Wait() // errs holds the errors.
	return errors.Join(errs...)
}

const damageAdvice = "The names of the recovered shards get SERVFAIL, and transfers are refused, until each zone\n" +
	"is repaired with `stripedns restore --repair` or its loss is accepted with `stripedns shard accept-loss`."

func writeDamagedZones(output io.Writer, zones []string, isComplete bool) {
	if len(zones) == 0 {
		return
	}
	if !isComplete && len(zones) > maxListedRows {
		zones = append(zones[:maxListedRows:maxListedRows], "and more (list them with --all)")
	}
	fmt.Fprintf(output, "\nDamaged zones: %s\n%s\n", strings.Join(zones, " "), damageAdvice)
}

// restoreCatalog succeeds once the log has restarted, even if a data shard that still awaits its
// own recovery keeps the result from being published: that recovery gives it the new version.
func (s *Session) restoreCatalog(ctx context.Context, gone []kv.ServerID, output io.Writer) error {
	cachedVersion := s.Catalog.GetState().Version
	reseedErr := retryWithoutQuorum(ctx, func() error { return s.Catalog.Reseed(ctx, gone...) })
	state, err := s.Catalog.GetState(), error(nil)
	if ctx.Err() == nil {
		state, err = s.Catalog.Refresh(ctx)
	}
	if err != nil || !state.IsReseededSince(cachedVersion) {
		return fmt.Errorf("restore the catalog: %w", cmp.Or(reseedErr, err))
	}
	fmt.Fprintf(output, "catalog: restored with %s\n", FormatCount(state.CountZones(), "zone"))
	if reseedErr != nil {
		fmt.Fprintf(output, "  the cluster still needs a repair, see `stripedns status`: %v\n", reseedErr)
	}
	for _, change := range state.ListPendingChanges() {
		fmt.Fprintf(output, "  the last import or deletion of zone %s may be lost: repeat it\n", change.Name)
	}
	return nil
}

// retryWithoutQuorum repeats operation while the metadata group has no quorum; each attempt waits for one.
func retryWithoutQuorum(ctx context.Context, operation func() error) error {
	for deadline := time.Now().Add(reseedTimeout); ; {
		if err := operation(); !errors.Is(err, kv.ErrNoQuorum) || time.Now().After(deadline) || ctx.Err() != nil {
			return err
		}
	}
}
