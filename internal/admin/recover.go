package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/control"
	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/recovery"
)

// PlanRecovery returns the shards among ids that have lost a quorum of their disks, and writes what
// their recovery may lose to output. An empty ids selects every shard. It changes nothing.
func (s *Session) PlanRecovery(ctx context.Context, ids []model.ShardID, output io.Writer) ([]*recovery.Group, error) {
	status := s.GetStatus(ctx)
	if len(ids) > 0 && int(slices.Max(ids)) > status.ShardCount {
		return nil, fmt.Errorf("shard %d does not exist, expected 0 to %d", slices.Max(ids), status.ShardCount)
	}
	slices.SortFunc(status.UnhealthyShards, func(a, b control.ShardStatus) int { return cmp.Compare(a.Shard, b.Shard) })
	var groups []*recovery.Group
	for _, shard := range status.UnhealthyShards {
		if model.GroupSize-len(shard.Missing) >= model.Quorum || len(ids) > 0 && !slices.Contains(ids, shard.Shard) {
			continue
		}
		group, err := s.findRecoveryGroup(shard, status.CatalogVersion)
		if err != nil {
			return nil, err
		}
		assessment, err := group.Assess(ctx)
		if errors.Is(err, recovery.ErrNotNeeded) {
			continue
		} else if err != nil {
			return nil, err
		}
		fmt.Fprintf(output, "shard %s: intact disks on servers %v of %v; updates after index %d are lost; %d of %d records have a full copy, the others need fragments from older disks\n",
			FormatShard(shard.Shard), assessment.Current, shard.Nodes, assessment.Applied, assessment.FullCopyCount, assessment.RecordCount)
		groups = append(groups, group)
	}
	return groups, nil
}

func (s *Session) findRecoveryGroup(shard control.ShardStatus, version model.CatalogVersion) (*recovery.Group, error) {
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

// Recover restarts the shards that PlanRecovery returned, and writes what each has lost to output.
func (s *Session) Recover(ctx context.Context, groups []*recovery.Group, output io.Writer) error {
	for _, group := range groups {
		report, err := group.Recover(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "shard %s: recovered %s as of index %d\n", FormatShard(group.Shard), FormatCount(report.RecoveredCount, "record"), report.Applied)
		for _, id := range slices.Sorted(maps.Keys(report.LostByZone)) {
			if zone := s.Catalog.GetState().FindZoneByID(id); zone != nil {
				fmt.Fprintf(output, "  lost %s of zone %s: import it again, or restore a backup\n", FormatCount(report.LostByZone[id], "name"), zone.Name)
			} else if id == model.MetaZone {
				fmt.Fprintf(output, "  lost %s\n", FormatCount(report.LostByZone[id], "metadata record"))
			}
		}
	}
	return nil
}
