package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/kv/transaction"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// indexGap puts the new log beyond any index that only the lost disks reached, so that no version
// which a client has seen is used again.
const indexGap = 1 << 24

// fenceTimeout bounds the wait for a server that the recovery does not need.
const fenceTimeout = 3 * time.Second

// ErrNotNeeded means that the shard has a quorum, and rebuilds its other members by itself.
var ErrNotNeeded = errors.New("the shard has a quorum of current members")

// ErrUndecided means that the shard does not serve, although a quorum of its servers have their Raft IDs. They may be
// electing a leader, or one may yet find that its disk was restored.
var ErrUndecided = errors.New("3 or more disks look intact, but the shard does not serve; see `stripedns status`")

// ErrEarlierRelease means that a server ignores RestartRequest.ReceiptFloor and RestartRequest.Cells.
var ErrEarlierRelease = errors.New("an earlier release, whose recovery neither refuses the copies of DNS updates nor waits for the cells: " +
	"install this release there, and repeat the command")

// Assessment describes a shard before its recovery.
type Assessment struct {
	// Current lists the servers whose disks are intact. The others are empty or older.
	Current []kv.ServerID
	// Applied is the highest index that a current member has applied, or that the recovery applies. Later updates are lost.
	Applied kv.Index
	// RecordCount is the most records that any server holds. Of these, FullCopyCount are certain
	// to be recovered; the others need fragments from an older disk.
	RecordCount, FullCopyCount int
	// Stranded lists the servers that an interrupted recovery has left frozen, if it has restarted a quorum. Nothing is lost then.
	Stranded []kv.ServerID
	// waiting lists the servers that the interrupted recovery has restarted, if any has rebooted since and waits for Stranded.
	waiting []kv.ServerID
	// logSource is the server whose whole log the recovery applies, or 0.
	logSource kv.ServerID
	// raftIDs is indexed by slot.
	raftIDs [kv.GroupSize]shard.RaftID
}

// Report describes a finished recovery.
type Report struct {
	RecoveredCount int
	// LostByZone counts the stripes that are known to have existed, but had too few fragments left.
	LostByZone map[kv.ZoneID]int
	// Applied is the index whose state was recovered. Later updates are lost, in unknown number.
	Applied kv.Index
	// Thawed is Assessment.Stranded. Unless it is empty, the shard was not restarted.
	Thawed []kv.ServerID
	// Group is that of the restarted shard.
	Group kv.Group
}

// Group reaches the servers that are to hold the shard, indexed by slot. All must be running.
type Group struct {
	Peer    *transport.Peer
	Shard   kv.ShardID
	Targets [kv.GroupSize]transport.Target
	// IsSubstitute marks the slots whose target stands in for a server that is gone. Another run may choose other targets for them.
	IsSubstitute [kv.GroupSize]bool
	// PlannedEpoch is that of the group from which Targets was derived.
	PlannedEpoch kv.Epoch
	// FrozenServers lists the servers, in or outside Targets, on which another run has frozen a replica.
	FrozenServers []kv.ServerID
	// Epoch and CatalogVersion are the highest that the caller knows.
	Epoch          kv.Epoch
	CatalogVersion kv.CatalogVersion
	// Cells lists the generations that may answer from the former log; see shard.Host.Restart.
	Cells cellfeed.State
	// MaxMessageLifetime is the most by which the expiry of a message can have exceeded the time of its write. The restarted
	// shard refuses every message that may precede the freeze, unless this is 0.
	MaxMessageLifetime time.Duration
	// ExtraItem, unless nil, is stored in the restarted shard beside the recovered records.
	ExtraItem *kv.Item
	// AfterFreeze, unless nil, runs once the targets can no longer continue the former log. Its reader returns the values
	// that the shard is about to restart with.
	AfterFreeze func(context.Context, FrozenReader) error
	// GetTarget finds a server that is leaving the shard, and is not among Targets.
	GetTarget func(kv.ServerID) (transport.Target, bool)
}

func callAll[Request, Response any](
	ctx context.Context, g *Group, method transport.Method[Request, Response], request Request,
) (responses [kv.GroupSize]Response, err error) {
	for slot, target := range g.Targets {
		if responses[slot], err = transport.Call(ctx, g.Peer, target, method, request); err != nil {
			return responses, g.explainError(target, err)
		}
	}
	return responses, nil
}

func (g *Group) explainError(target transport.Target, err error) error {
	if errors.Is(err, shard.ErrConcurrentChange) {
		return fmt.Errorf("shard %d: %w", g.Shard, err)
	}
	return fmt.Errorf("recovery needs all %d servers of shard %d running, if need be on an empty disk, "+
		"or listed in --gone: %s: %w", kv.GroupSize, g.Shard, target, err)
}

// Assess changes nothing. It returns ErrNotNeeded or ErrUndecided for a shard that must not be recovered. It counts
// what each server says of itself, because an idle leader still counts members that have lost their disks.
func (g *Group) Assess(ctx context.Context) (Assessment, error) {
	var assessment Assessment
	statuses, err := callAll(ctx, g, storagerpc.GetStatus, struct{}{})
	if err != nil {
		return assessment, err
	}
	var memberships []shard.Membership
	var frozen []kv.ServerID
	var newestLog shard.ReplicaStatus
	isLive, servingCount := map[shard.Member]bool{}, 0
	for slot, status := range statuses {
		replica, member := g.findReplica(&status)
		if g.isSupersededBy(&replica.Membership) {
			return assessment, fmt.Errorf("shard %d now has the servers %v: %w", g.Shard, replica.Membership.GetGroup().Servers, shard.ErrConcurrentChange)
		}
		assessment.raftIDs[slot] = member.ID
		if replica.Phase == shard.Frozen {
			frozen = append(frozen, status.Server)
		}
		assessment.RecordCount = max(assessment.RecordCount, replica.RecordCount)
		assessment.FullCopyCount = max(assessment.FullCopyCount, replica.UnreducedCount)
		if member.ID == 0 || !slices.Contains(replica.Membership.Voters[:], member) {
			continue
		}
		isLive[member], memberships = true, append(memberships, replica.Membership)
		assessment.Current = append(assessment.Current, status.Server)
		assessment.Applied = max(assessment.Applied, replica.Applied)
		if replica.Serving {
			servingCount++
		}
		if cmp.Or(cmp.Compare(replica.LastTerm, newestLog.LastTerm), cmp.Compare(replica.LastIndex, newestLog.LastIndex)) > 0 {
			newestLog, assessment.logSource = replica, status.Server
		}
	}
	// A data shard is marked as damaged, but nothing shows that the catalog lacks a command. It therefore takes the log that
	// would win an election. An interrupted recovery has frozen that one first, and any other can conflict with it.
	if g.Shard != kv.CatalogShard || len(frozen) > 0 || newestLog.LastIndex <= assessment.Applied {
		assessment.logSource = 0
	} else {
		assessment.Applied = newestLog.LastIndex
	}
	switch {
	case len(assessment.Current) < kv.Quorum:
		return assessment, nil
	case !slices.ContainsFunc(memberships, func(m shard.Membership) bool { return g.hasOutgoingQuorum(ctx, &m, isLive) }):
		return assessment, nil
	case servingCount < kv.Quorum && g.awaitsOnlyFrozen(&statuses):
		assessment.Stranded, assessment.waiting = frozen, assessment.Current
		return assessment, nil
	case servingCount < kv.Quorum:
		return assessment, fmt.Errorf("shard %d, servers %v: %w", g.Shard, assessment.Current, ErrUndecided)
	case len(frozen) > 0:
		assessment.Stranded = frozen
		return assessment, nil
	default:
		return assessment, fmt.Errorf("shard %d, servers %v: %w", g.Shard, assessment.Current, ErrNotNeeded)
	}
}

// isSupersededBy reports whether m is newer than the plan and has a voter outside Targets, whose disk an assessment would not count.
func (g *Group) isSupersededBy(m *shard.Membership) bool {
	return m.Epoch > g.PlannedEpoch && !slices.EqualFunc(m.Voters[:], g.Targets[:], func(voter shard.Member, target transport.Target) bool {
		return voter.Server == target.ID
	})
}

// awaitsOnlyFrozen reports whether the restore check of a restarted member awaits only replicas that were frozen before that
// restart. Those have acknowledged nothing since, and can never answer as members.
func (g *Group) awaitsOnlyFrozen(statuses *[kv.GroupSize]storagerpc.Status) bool {
	frozenVersions := map[kv.ServerID]kv.Index{}
	for _, status := range statuses {
		if replica, _ := g.findReplica(&status); replica.Phase == shard.Frozen {
			frozenVersions[status.Server] = replica.Membership.Version
		}
	}
	for _, status := range statuses {
		replica, _ := g.findReplica(&status)
		mayAnswer := func(server kv.ServerID) bool {
			version, isFrozen := frozenVersions[server]
			return !isFrozen || version+indexGap > replica.Membership.Version
		}
		if len(replica.AwaitedServers) > 0 && !slices.ContainsFunc(replica.AwaitedServers, mayAnswer) {
			return true
		}
	}
	return false
}

// findReplica returns zero values if the server has no replica of the shard.
func (g *Group) findReplica(status *storagerpc.Status) (shard.ReplicaStatus, shard.Member) {
	for _, replica := range status.Replicas {
		if replica.Shard == g.Shard {
			return replica, shard.Member{ID: replica.ID, Server: status.Server}
		}
	}
	return shard.ReplicaStatus{}, shard.Member{}
}

// hasOutgoingQuorum reports whether a quorum of the voters that preceded a joint configuration is left. Without it no leader
// can be elected, however many of the new voters are intact. It is true for any other configuration.
func (g *Group) hasOutgoingQuorum(ctx context.Context, m *shard.Membership, isLive map[shard.Member]bool) bool {
	if m.Outgoing.ID == 0 {
		return true
	}
	liveCount := 0
	for slot, voter := range m.Voters {
		if kv.Slot(slot) != m.ChangingSlot && isLive[voter] {
			liveCount++
		}
	}
	if target, isKnown := g.GetTarget(m.Outgoing.Server); liveCount == kv.Quorum-1 && isKnown {
		status, err := transport.Call(ctx, g.Peer, target, storagerpc.GetStatus, struct{}{})
		_, member := g.findReplica(&status)
		return err == nil && member == m.Outgoing
	}
	return liveCount >= kv.Quorum
}

// thawServers ends the wait for the stranded servers, and lets them rebuild.
func (g *Group) thawServers(ctx context.Context, stranded, waiting []kv.ServerID) error {
	request := storagerpc.AdoptRequest{Shard: g.Shard, Group: kv.Group{Epoch: g.Epoch}}
	for slot, target := range g.Targets {
		request.Group.Servers[slot] = target.ID
		if slices.Contains(waiting, target.ID) {
			if _, err := transport.Call(ctx, g.Peer, target, storagerpc.ConfirmRecovered, g.Shard); err != nil {
				return fmt.Errorf("let %s resume shard %d: %w", target, g.Shard, err)
			}
		}
	}
	for _, target := range g.Targets {
		if slices.Contains(stranded, target.ID) {
			if _, err := transport.Call(ctx, g.Peer, target, storagerpc.Thaw, request); err != nil {
				return fmt.Errorf("let %s rejoin shard %d: %w", target, g.Shard, err)
			}
		}
	}
	return nil
}

// fenceOtherSubstitutes keeps another run from restarting the replicas that it has frozen outside Targets. If the whole group
// is gone, no server that both runs use would stop it. A server that fails to answer must not prevent the recovery.
func (g *Group) fenceOtherSubstitutes(ctx context.Context, id shard.RecoveryID) {
	if slices.Contains(g.IsSubstitute[:], false) {
		return
	}
	for _, server := range g.FrozenServers {
		if target, isKnown := g.GetTarget(server); isKnown && !slices.Contains(g.Targets[:], target) {
			callContext, cancel := context.WithTimeout(ctx, fenceTimeout)
			_, _ = transport.Call(callContext, g.Peer, target, storagerpc.FreezeAssessed, shard.FreezeRequest{Shard: g.Shard, Recovery: id})
			cancel()
		}
	}
}

// freezeReplicas fails at the first replica that has joined a Raft group since assessment.
func (g *Group) freezeReplicas(ctx context.Context, id shard.RecoveryID, assessment *Assessment) (states [kv.GroupSize]shard.FrozenState, err error) {
	if slot := slices.IndexFunc(g.Targets[:], func(target transport.Target) bool { return target.ID == assessment.logSource }); slot >= 0 {
		request := shard.FreezeRequest{Shard: g.Shard, Recovery: id, AssessedID: assessment.raftIDs[slot], AppliesLog: true}
		if _, err := transport.Call(ctx, g.Peer, g.Targets[slot], storagerpc.FreezeAssessed, request); err != nil {
			return states, fmt.Errorf("apply the log of shard %d on %s: %w", g.Shard, g.Targets[slot], err)
		}
	}
	for slot, target := range g.Targets {
		request := shard.FreezeRequest{Shard: g.Shard, Recovery: id, AssessedID: assessment.raftIDs[slot]}
		if states[slot], err = transport.Call(ctx, g.Peer, target, storagerpc.FreezeAssessed, request); err != nil {
			return states, g.explainError(target, err)
		}
		if g.MaxMessageLifetime != 0 && states[slot].FrozenAt == 0 {
			return states, fmt.Errorf("shard %d: %s runs %w", g.Shard, target, ErrEarlierRelease)
		}
	}
	return states, nil
}

// Recover gives all five servers a full copy of every value that can still be decoded, and starts
// a new Raft group on them. After an interruption it can be run again.
func (g *Group) Recover(ctx context.Context) (Report, error) {
	report := Report{LostByZone: map[kv.ZoneID]int{}}
	assessment, err := g.Assess(ctx)
	if err != nil {
		return report, err
	}
	if report.Thawed = assessment.Stranded; len(report.Thawed) > 0 {
		return report, g.thawServers(ctx, report.Thawed, assessment.waiting)
	}
	id := shard.RecoveryID(rand.Uint64() | 1)
	g.fenceOtherSubstitutes(ctx, id)
	states, err := g.freezeReplicas(ctx, id, &assessment)
	if err != nil {
		return report, err
	}
	restart := storagerpc.RestartRequest{Shard: g.Shard, Recovery: id, CatalogVersion: g.CatalogVersion, Membership: shard.Membership{Epoch: g.Epoch + 1}}
	restart.Cells, restart.ReceiptFloor = g.Cells, g.computeReceiptFloor(&states)
	newest := 0
	for slot, state := range states {
		if state.Applied > states[newest].Applied {
			newest = slot
		}
		restart.CatalogVersion = max(restart.CatalogVersion, state.CatalogVersion)
		restart.Membership.Epoch = max(restart.Membership.Epoch, state.Epoch+1)
		restart.Membership.Version = max(restart.Membership.Version, state.HighestIndex+indexGap)
		restart.Membership.Voters[slot] = shard.Member{ID: shard.RaftID(rand.Uint64()>>2 | 1<<62), Server: g.Targets[slot].ID}
	}
	report.Applied, report.Group = states[newest].Applied, restart.Membership.GetGroup()
	if g.AfterFreeze != nil {
		if err := g.AfterFreeze(ctx, FrozenReader{group: g, newestSlot: newest, applied: report.Applied}); err != nil {
			return report, err
		}
	}
	for first, last := (kv.Key{}), (kv.Key{}); last != kv.MaxKey; first = last.Next() {
		if last, err = g.recoverPage(ctx, id, first, newest, &report); err != nil {
			return report, err
		}
	}
	if extraItem, version := g.ExtraItem, restart.Membership.Version; extraItem != nil {
		records := pagemerge.Packed(nil).Append(extraItem.Key, kv.Record{Kind: kv.Full, Version: version, Data: erasure.Seal(extraItem.Key, version, extraItem.Value)})
		if _, err := callAll(ctx, g, storagerpc.WriteFrozen, storagerpc.WriteFrozenRequest{Shard: g.Shard, Recovery: id, Records: records}); err != nil {
			return report, err
		}
	}
	return report, g.restartReplicas(ctx, restart)
}

// computeReceiptFloor takes the median of the members' clocks, so that two wrong ones neither admit a copy nor prolong the refusal.
func (g *Group) computeReceiptFloor(states *[kv.GroupSize]shard.FrozenState) int64 {
	var times []int64
	for _, state := range states {
		if state.FrozenAt != 0 {
			times = append(times, state.FrozenAt)
		}
	}
	if len(times) == 0 || g.MaxMessageLifetime == 0 {
		return 0
	}
	slices.Sort(times)
	return times[len(times)/2] + int64(g.MaxMessageLifetime/time.Second)
}

// restartReplicas takes the substitutes last. A run that was overtaken thus fails before it restarts any, and
// a later run finds the version of every restarted substitute on the other servers, and exceeds it.
func (g *Group) restartReplicas(ctx context.Context, request storagerpc.RestartRequest) error {
	for _, isSubstitute := range [...]bool{false, true} {
		for slot, target := range g.Targets {
			if g.IsSubstitute[slot] != isSubstitute {
				continue
			}
			if _, err := transport.Call(ctx, g.Peer, target, storagerpc.Restart, request); err != nil {
				return g.explainError(target, err)
			}
		}
	}
	return nil
}

func (g *Group) recoverPage(ctx context.Context, id shard.RecoveryID, first kv.Key, newest int, report *Report) (kv.Key, error) {
	pages, err := callAll(ctx, g, storagerpc.ReadFrozen, storagerpc.ScanRequest{Pin: storagerpc.Pin{Shard: g.Shard}, First: first})
	if err != nil {
		return first, err
	}
	var recovered pagemerge.Packed
	last, err := pagemerge.Align((*pagemerge.Pages)(&pages), func(key kv.Key, records [kv.GroupSize]kv.Record) error {
		recovered = recovered.Append(key, recoverRecord(key, records, newest, report))
		return nil
	})
	if err == nil {
		_, err = callAll(ctx, g, storagerpc.WriteFrozen, storagerpc.WriteFrozenRequest{Shard: g.Shard, Recovery: id, Records: recovered})
	}
	return last, err
}

// recoverRecord decodes the version that the newest disk has. An older version is never used in
// its place: it could bring back an address or a name that was removed.
func recoverRecord(key kv.Key, records [kv.GroupSize]kv.Record, newest int, report *Report) kv.Record {
	latest := records[newest]
	for _, record := range records {
		if record.Version > max(report.Applied, latest.Version) {
			latest = record
		}
	}
	if !latest.HasValue() {
		return latest
	}
	sealed, err := erasure.RecoverValue(key, latest.Version, &records)
	if err != nil {
		report.LostByZone[key.Zone()]++
		return kv.Record{}
	}
	if key.Zone() == kv.TransactionZone {
		if value, err := erasure.Open(key, latest.Version, sealed); err != nil || transaction.IsPendingStatus(key, key.RemoveHint(value)) {
			return kv.Record{}
		}
	}
	report.RecoveredCount++
	return kv.Record{Kind: kv.Full, Version: latest.Version, Data: sealed}
}
