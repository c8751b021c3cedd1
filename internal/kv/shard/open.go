package shard

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/evacuation"
	"github.com/stripedns/stripedns/internal/kv/failuredetector"
	"github.com/stripedns/stripedns/internal/kv/leadership"
)

// initialIndex is the index of a new group's state. It is above 0 so that a learner, whose log is
// empty, can never be served from the log alone.
const initialIndex = 1

// Bootstrap writes the initial Raft state of a new cluster's server to its empty disk. groups
// holds the shards that the server is a member of.
func Bootstrap(disk Disk, cluster kv.ClusterID, server kv.ServerID, incarnation Incarnation, groups map[kv.ShardID]kv.Group) error {
	if existing, err := readServerState(disk); err != nil {
		return err
	} else if existing.Server != 0 {
		return fmt.Errorf("the data directory already holds the state of server %d", existing.Server)
	}
	for _, shard := range slices.Sorted(maps.Keys(groups)) {
		group := groups[shard]
		membership := Membership{Version: initialIndex, Epoch: group.Epoch}
		for slot, id := range group.Servers {
			membership.Voters[slot] = Member{ID: RaftID(slot + 1), Server: id}
		}
		slot, found := group.FindSlot(server)
		if !found {
			return fmt.Errorf("server %d is not in the group %v of shard %d", server, group.Servers, shard)
		}
		disk.Set(makeShardKey(prefixReplica, shard), encode(new(makeInitialState(membership, slot))))
	}
	state := serverState{Cluster: cluster, Server: server, Marker: Marker{Incarnation: incarnation, Counter: 1}}
	disk.Set([]byte{prefixServer}, encode(&state))
	if err := disk.Commit(); err != nil {
		return err
	}
	return disk.Sync(state.Marker)
}

// makeInitialState returns the state of a member of a new Raft group whose log starts after the
// version of membership.
func makeInitialState(membership Membership, slot kv.Slot) replicaState {
	index := membership.Version
	return replicaState{
		Phase: Following, ID: membership.Voters[slot].ID, Membership: membership,
		Term: 1, Commit: index, Applied: index, LogStart: index, LogStartTerm: 1,
	}
}

func readServerState(reader Reader) (state serverState, err error) {
	err = scanEntries(reader, []byte{prefixServer}, formatKey, func(_, value []byte) (bool, error) {
		stored, err := decode[serverState](value)
		if err == nil {
			state = *stored
		}
		return false, err
	})
	return state, err
}

// Open loads the disk into options.Tables. No shard is served until its member has caught up.
func Open(options Options) (*Host, error) {
	h := &Host{
		environment: environment{
			options: options, now: options.Now(), standbySelectors: map[[kv.GroupSize]kv.ServerID]*standbySelector{},
		},
		formerMemberships: map[kv.ShardID]Membership{}, startIDs: map[kv.ShardID]RaftID{},
	}
	h.serverStore = serverStore{env: &h.environment, disk: options.Disk}
	h.countLeaders = h.countLedShards
	h.tuning, h.nextTick = &h.options.Tuning, h.now
	h.roundTrips = roundTripMeter{tuning: h.tuning, peers: map[kv.ServerID]*peerRoundTrip{}}
	h.failures = failuredetector.New(options.Server, h.tuning.getSlowTick(), h.now)
	h.demotion = leadership.NewDemotion(h.tuning.getSlowTick())
	h.cellPaths = leadership.NewCellPaths(h.tuning.getSlowTick())
	h.pageLink = pageLink{tuning: h.tuning, unanswered: map[kv.ServerID]unansweredRequests{}}
	h.cellSender = cellfeed.NewSender(&h.tuning.Cells, options.Send)
	h.evacuator.rounds = evacuation.Rounds{}
	h.scanner = scanner{host: h, nextScrubAt: h.now + h.tuning.ScrubPause}
	if h.fail(h.load()) || h.fail(h.checkMarker()) {
		h.Close()
		return nil, h.err
	}
	h.rollbackDetector.start(h)
	return h, nil
}

func (h *Host) load() (err error) {
	if err := h.loadFormat(); err != nil {
		return err
	}
	if h.state, err = readServerState(h.disk); err != nil {
		return err
	}
	if err := h.rollbackDetector.load(h.disk); err != nil {
		return err
	}
	err = scanStates(h.disk, prefixFormerMembership, func(suffix []byte, membership *Membership) {
		h.formerMemberships[kv.ShardID(binary.BigEndian.Uint32(suffix))] = *membership
	})
	if err != nil {
		return err
	}
	err = scanStates(h.disk, prefixReplica, func(suffix []byte, state *replicaState) {
		h.addReplica(kv.ShardID(binary.BigEndian.Uint32(suffix))).store.replicaState = *state
	})
	if err != nil {
		return err
	}
	if err := h.checkOwner(); err != nil {
		return err
	}
	h.state.Cluster, h.state.Server = h.options.Cluster, h.options.Server
	h.options.Tables.RaiseCatalogFloor(h.state.CatalogFloor)
	for _, r := range h.replicas {
		if err := r.store.load(); err != nil {
			return fmt.Errorf("shard %d: %w", r.store.shard, err)
		}
	}
	return h.loadDamage()
}

// checkOwner refuses the disk of another server or cluster. Retiring it would not be enough: its memberships and
// its catalog floor would spread to the other servers.
func (h *Host) checkOwner() error {
	const remedy = "mount this server's own disk, or empty data_dir"
	stored, options := &h.state, &h.options
	switch {
	case stored.Server == 0:
		return nil
	case stored.Server != options.Server:
		return fmt.Errorf("the data directory belongs to server %d, not to server %d", stored.Server, options.Server)
	case stored.Cluster == options.Cluster:
		return nil
	case stored.Cluster != "":
		return fmt.Errorf("the data directory belongs to cluster %s, not to cluster %s: %s", stored.Cluster, options.Cluster, remedy)
	case !options.PredatesClusterIDs:
		return fmt.Errorf("the data directory belongs to an older cluster than cluster %s: %s", options.Cluster, remedy)
	}
	// The incarnations are random, so one that both the marker and the disk know shows that they belong together. A disk
	// without Raft IDs can have an incarnation that its marker lacks.
	marker, err := h.disk.ReadMarker()
	isRelated := marker.Incarnation == stored.Marker.Incarnation || marker.Displaced.Incarnation == stored.Marker.Incarnation ||
		h.rollbackDetector.records[marker.Incarnation] != nil
	if err == nil && !isRelated && marker != (Marker{}) && h.hasRaftID() && !options.Stale {
		return fmt.Errorf("the data directory names no cluster and does not match the marker in state_dir, so it may belong to another cluster: "+
			"%s, or start once with --stale if it is from cluster %s", remedy, options.Cluster)
	}
	return err
}

// maxUnfinishedSyncs is how far a crash can leave the data directory's counter ahead of the
// markers: by one sync outside the loop, and by one that blocks it.
const maxUnfinishedSyncs = 2

// checkMarker retires the Raft IDs of a disk that is behind one of its markers. Otherwise it starts
// the restore check.
func (h *Host) checkMarker() error {
	marker, err := h.disk.ReadMarker()
	if err != nil {
		return err
	}
	runtimeMarker, provenIDs, err := h.disk.ReadRuntimeMarker()
	if err != nil {
		return err
	}
	stored := h.state.Marker
	if runtimeMarker.Incarnation == marker.Incarnation {
		marker.Counter = max(marker.Counter, runtimeMarker.Counter)
	}
	// The directory that the marker names may only be unmounted, so it must stay acceptable whatever happens to this one.
	if stored.Displaced = marker.Displaced; stored.Incarnation != marker.Incarnation || marker.Counter > stored.Counter {
		stored.Displaced = DisplacedDisk{marker.Incarnation, marker.Counter}
	}
	h.state.Marker = stored
	// A start before the disk was mounted may have joined some shards. To those, this disk is a member that was replaced.
	if displaced := marker.Displaced; displaced.Incarnation == stored.Incarnation && stored.Incarnation != 0 && stored.Counter >= displaced.Counter {
		marker = Marker{Incarnation: displaced.Incarnation, Counter: displaced.Counter}
	}
	// A runtime marker that is far behind was not kept during some run, so it may have missed later ones.
	if runtimeMarker.Incarnation != stored.Incarnation || runtimeMarker.Counter+maxUnfinishedSyncs < stored.Counter {
		provenIDs = nil
	}
	// The list must be right before any sync brings the runtime marker up to date.
	if err := h.disk.WriteProvenIDs(provenIDs); err != nil {
		return err
	}
	h.provenIDs = provenIDs
	switch {
	case h.options.Stale:
		h.retireDisk("the server was started with --stale", marker.Counter)
	case marker == Marker{}:
		h.retireDisk("the disk marker is missing", 0)
	case stored.Incarnation != marker.Incarnation || stored.Counter < marker.Counter:
		h.retireDisk(fmt.Sprintf("the data directory has counter %d, its marker %d", stored.Counter, marker.Counter), marker.Counter)
	case !h.hasRaftID():
		// No peer is asked whether this disk was rolled back. Their records of its later states must
		// not retire, at some later start, the Raft IDs that it takes from now on.
		h.state.Marker.Incarnation = Incarnation(h.newNonce())
		h.commitDurably()
	default:
		h.syncer.synced = stored
		h.startRestoreChecks(provenIDs)
		return h.disk.Sync(stored)
	}
	return h.err
}

func (h *Host) hasRaftID() bool {
	return slices.ContainsFunc(h.replicaStores, (*replicaStore).hasRaftID)
}

// retireDisk gives up every Raft ID, because the disk may have forgotten a vote or an entry.
// The records stay until a rebuild overwrites them.
func (h *Host) retireDisk(reason string, knownCounter uint64) {
	h.options.Logger.Warn("disk is stale; rebuilding every shard from its peers", "reason", reason)
	h.Counters.StaleDisks.Add(1)
	for _, r := range h.replicas {
		r.retireRaftID(r.store.Membership)
	}
	h.outbox = outbox{}
	h.state.Marker = Marker{
		Incarnation: Incarnation(h.newNonce()), Counter: max(h.state.Marker.Counter, knownCounter), IsProvisional: true, Displaced: h.state.Marker.Displaced,
	}
	h.commitDurably()
}
