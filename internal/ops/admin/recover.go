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

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/recovery"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// reseedTimeout bounds the wait for the recovered shards to elect their leaders.
const reseedTimeout = time.Minute

// catalogFetchTimeout bounds the wait for the servers to fetch a catalog change.
const catalogFetchTimeout = 5 * time.Second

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
	groups    []*recovery.Group
	// needsReseed says that the catalog log restarts from the newest copy that a server has cached.
	needsReseed bool
}

// IsEmpty reports whether nothing needs a recovery.
func (p RecoveryPlan) IsEmpty() bool { return len(p.groups) == 0 && !p.needsReseed }

// PlanRecovery finds the shards among ids that have lost a quorum of their disks, and writes what
// their recovery may lose to output. An empty ids selects every shard. It changes nothing.
func (s *Session) PlanRecovery(ctx context.Context, ids []kv.ShardID, output io.Writer) (RecoveryPlan, error) {
	if err := s.FetchNewestCatalog(ctx); err != nil {
		return RecoveryPlan{}, err
	}
	plan, err := s.assessShards(ctx, ids, output)
	if err != nil {
		return RecoveryPlan{}, err
	}
	plan.needsReseed = len(plan.groups) > 0 && plan.groups[0].Shard == kv.CatalogShard
	if !plan.needsReseed { // An earlier recovery may have been interrupted.
		_, err := s.Catalog.Refresh(ctx)
		plan.needsReseed = errors.Is(err, catalog.ErrLogLost)
	}
	if plan.needsReseed {
		fmt.Fprintf(output, "catalog: servers have cached version %d; later changes of zones, keys and servers may be lost\n",
			s.Catalog.GetState().Version)
	}
	return plan, nil
}

// assessShards returns the groups that need a recovery, in the order of their shards.
func (s *Session) assessShards(ctx context.Context, ids []kv.ShardID, output io.Writer) (plan RecoveryPlan, err error) {
	status := s.GetStatus(ctx)
	if len(ids) > 0 && int(slices.Max(ids)) > status.ShardCount {
		return plan, fmt.Errorf("shard %d does not exist, expected 0 to %d", slices.Max(ids), status.ShardCount)
	}
	slices.SortFunc(status.UnhealthyShards, func(a, b clusterstatus.ShardStatus) int { return cmp.Compare(a.Shard, b.Shard) })
	deadline := time.Now().Add(assessmentTimeout)
	for _, shard := range status.UnhealthyShards {
		if kv.GroupSize-len(shard.Missing) >= kv.Quorum || len(ids) > 0 && !slices.Contains(ids, shard.Shard) {
			continue
		}
		group, err := s.findRecoveryGroup(shard, status.CatalogVersion)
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
			plan.Undecided = errors.Join(plan.Undecided, err)
			continue
		case err != nil:
			return plan, err
		}
		fmt.Fprintf(output, "shard %s: intact disks on servers %v of %v; updates after index %d are lost; "+
			"%d of %d records have a full copy, the others need fragments from older disks\n",
			formatShard(shard.Shard), assessment.Current, shard.Nodes, assessment.Applied, assessment.FullCopyCount, assessment.RecordCount)
		plan.groups = append(plan.groups, group)
	}
	return plan, nil
}

func (s *Session) findRecoveryGroup(shard clusterstatus.ShardStatus, version kv.CatalogVersion) (*recovery.Group, error) {
	known, _ := s.Routes.GetGroup(shard.Shard)
	group := &recovery.Group{Peer: s.Peer, Shard: shard.Shard, Epoch: known.Epoch, CatalogVersion: version}
	for slot, id := range shard.Nodes {
		var isKnown bool
		if group.Targets[slot], isKnown = s.Routes.GetTarget(id); !isKnown {
			return nil, fmt.Errorf("the address of server %d, a member of shard %d, is unknown", id, shard.Shard)
		}
	}
	return group, nil
}

// Recover restarts the shards of plan, and writes what each has lost to output.
func (s *Session) Recover(ctx context.Context, plan RecoveryPlan, output io.Writer) error {
	for _, group := range plan.groups {
		report, err := group.Recover(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "shard %s: recovered %s as of index %d\n", formatShard(group.Shard),
			FormatCount(report.RecoveredCount, "record"), report.Applied)
		for _, id := range slices.Sorted(maps.Keys(report.LostByZone)) {
			if zone := s.Catalog.GetState().FindZoneByID(id); zone != nil {
				fmt.Fprintf(output, "  lost %s of zone %s: import it again, or restore a backup\n", FormatCount(report.LostByZone[id], "name"),
					zone.Name)
			}
		}
	}
	if slices.ContainsFunc(plan.groups, func(group *recovery.Group) bool { return group.Shard != kv.CatalogShard }) {
		fmt.Fprintln(output, damageAdvice)
	}
	if !plan.needsReseed {
		return nil
	}
	return s.restoreCatalog(ctx, output)
}

// AcceptLoss is Catalog.AcceptLoss, and returns once the reachable servers act on it.
func (s *Session) AcceptLoss(ctx context.Context, ids []kv.ZoneID) error {
	if err := s.Catalog.AcceptLoss(ctx, ids); err != nil {
		return err
	}
	callContext, cancel := context.WithTimeout(ctx, catalogFetchTimeout)
	defer cancel()
	state := s.Catalog.GetState()
	var calls sync.WaitGroup
	for _, server := range state.Servers {
		// A server that misses this call fetches the catalog by itself, and until then fails lookups as before.
		calls.Go(func() {
			_, _ = kvclient.Call(callContext, s.Routes, server.ID, storagerpc.ConfirmVersion, state.Version)
		})
	}
	calls.Wait()
	zones := slices.DeleteFunc(state.ListZones(), func(served *catalog.Zone) bool { return len(ids) > 0 && !slices.Contains(ids, served.ID) })
	return s.Zones.GetLog().RepairAfterLoss(ctx, zones)
}

const damageAdvice = "The names of the recovered shards get SERVFAIL, and transfers are refused, until each zone\n" +
	"is restored from a backup or its loss is accepted with `stripedns shard accept-loss`."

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
func (s *Session) restoreCatalog(ctx context.Context, output io.Writer) error {
	cachedVersion := s.Catalog.GetState().Version
	reseedErr := s.reseedCatalog(ctx)
	state, err := s.Catalog.Refresh(ctx)
	if err != nil || state.Version <= cachedVersion {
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

// reseedCatalog retries while the metadata group has no quorum; each attempt waits for one.
func (s *Session) reseedCatalog(ctx context.Context) error {
	for deadline := time.Now().Add(reseedTimeout); ; {
		if err := s.Catalog.Reseed(ctx); !errors.Is(err, kv.ErrNoQuorum) || time.Now().After(deadline) {
			return err
		}
	}
}
