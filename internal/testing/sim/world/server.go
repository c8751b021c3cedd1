package world

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/dns/journal"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/memdisk"
)

// minFlushInterval is the virtual time that one iteration of a server's loop takes at least.
const minFlushInterval = 10 * time.Microsecond

const clusterID kv.ClusterID = "simulated"

// ErrDisk is the injected disk error.
var ErrDisk = errors.New("injected disk error")

// ErrCorruptDisk is an injected disk error after which the server rewrites its disk from memory.
var ErrCorruptDisk = fmt.Errorf("%w: corrupt block", ErrDisk)

// Server is a machine with a disk, and at most one process. Its host and its syncs run as
// tasks, while fragment reads are served from its tables.
type Server struct {
	machine
	Disk memdisk.Disk
	// OnDiskStep, if set, is called in the host's task at each disk step. It may sleep or call
	// CrashFromTask, and its error fails the disk operation.
	OnDiskStep func(memdisk.Step) error
	// OnExit, if set, is called after a crash from the task and after a disk error.
	OnExit func()
	// IsOverloaded makes the server report that lookups leave it no capacity.
	IsOverloaded bool
	// LacksMemory makes the server report that no import or shard fits, HasNoMemory that no further value does, and
	// HasNoLogMemory that not even a log entry does.
	LacksMemory, HasNoMemory, HasNoLogMemory bool
	// DropsDatagrams drops the pings of Config.PingsInDatagrams and their responses when they arrive at the server.
	DropsDatagrams bool
	// ClockOffset is added to the server's wall clock.
	ClockOffset time.Duration

	// host is nil until shard.Open has returned.
	host  *shard.Host
	inbox []func(*shard.Host)
	// idleTask is the host's task while it waits for input.
	idleTask *event.Task
	// upgradeAt is the time at which the server learns of kv.LatestFormat.
	upgradeAt   time.Duration
	hasRebooted bool
	// wasRestored says that the data directory has ever been emptied or replaced by a backup.
	wasRestored bool
	// restoredIncarnation is that of the last backup that was restored with its marker and without --stale.
	restoredIncarnation shard.Incarnation
	// startIDs holds the Raft ID with which the current process started each shard.
	startIDs map[kv.ShardID]shard.RaftID
	// isStale is the --stale option, which is passed until a start succeeds.
	isStale bool
	// stored caches the decoded synced image of storedGeneration.
	stored           *shard.StoredState
	storedGeneration uint64
}

func newServer(w *World, id kv.ServerID) *Server {
	s := &Server{machine: newMachine(w, id, kv.Slot((id-1)%kv.GroupSize))}
	if s.upgradeAt = w.Config.UpgradeAt; s.upgradeAt > 0 {
		s.upgradeAt += w.DrawDuration(4 * w.Config.Tuning.ElectionTimeout)
	}
	groups := map[kv.ShardID]kv.Group{}
	for index, group := range w.Config.Groups {
		if group.Servers[s.Slot] == id {
			groups[kv.ShardID(index)] = group
		}
	}
	w.Fail(shard.Bootstrap(&s.Disk, clusterID, id, shard.Incarnation(id), groups))
	s.Disk.OnStep = s.handleDiskStep
	return s
}

// Start starts a process unless there is one.
func (s *Server) Start() {
	if !s.IsUp() {
		s.startProcess(0)
		s.process.Go(s.runHost)
		s.startLeases(s.leadsCatalog)
		s.watchGates()
		s.scheduleTopology()
		s.schedulePurge()
	}
}

// Crash kills the process and keeps a random prefix of the unsynced batches.
func (s *Server) Crash() { s.crash(s.world.Random.IntN(s.Disk.GetUnsyncedCount() + 1)) }

// CutPower kills the process, drops every unsynced batch and reboots the machine.
func (s *Server) CutPower() {
	s.crash(0)
	s.Reboot()
}

// Reboot kills the process and erases the runtime marker.
func (s *Server) Reboot() {
	s.Crash()
	s.Disk.Reboot()
	s.hasRebooted = true
}

// ConfirmNotRestored is the operator's command. It returns false and does nothing unless the
// machine has been rebooted and holds no undetected restore.
func (s *Server) ConfirmNotRestored() bool {
	if !s.hasRebooted || s.hasUndetectedRestore() {
		return false
	}
	s.Call(func(host *shard.Host) { _, _ = host.ConfirmNotRestored() }) // It fails only after a disk error.
	return true
}

func (s *Server) hasUndetectedRestore() bool {
	return s.GetStored().Marker.Incarnation == s.restoredIncarnation
}

func (s *Server) crash(keptCount int) {
	if !s.IsUp() {
		return
	}
	s.world.Tracef("node %d: == crash, keeping %d of %d unsynced batches", s.ID, keptCount, s.Disk.GetUnsyncedCount())
	s.world.Counts["dropped unsynced batches"] += uint64(s.Disk.GetUnsyncedCount() - keptCount)
	s.process.Kill()
	s.Disk.Crash(keptCount)
	if s.host != nil {
		s.collectCounters(&s.host.Counters)
	}
	for _, id := range s.world.Shards {
		s.tables.Drop(id)
	}
	s.host, s.inbox, s.idleTask, s.OnDiskStep = nil, nil, nil, nil
}

// CrashFromTask crashes the server from the host's own task. It does not return.
func (s *Server) CrashFromTask() {
	s.process.After(0, func() {
		s.Crash()
		if s.OnExit != nil {
			s.OnExit()
		}
	})
	s.world.GetTask().Wait()
}

func (s *Server) collectCounters(c *shard.Counters) {
	for name, counter := range map[string]*atomic.Uint64{
		"elections": &c.Elections, "leadership transfers": &c.LeadershipTransfers, "stale disks detected": &c.StaleDisks,
		"bytes of fills from the core": &c.FillBytesSent,
		"catch-ups":                    &c.CatchUps, "evacuations": &c.Evacuations,
		"rebuilt pages": &c.RebuiltPages, "scrubbed pages": &c.ScrubbedPages, "repaired records": &c.RepairedRecords,
		"catch-up pages before the last": &c.CatchUpPages, "log truncations": &c.Truncations, "removed learners": &c.RemovedLearners,
	} {
		s.world.Counts[name] += counter.Load()
	}
}

// Call runs operation in the host's loop. It is dropped if the server is down or crashes first.
func (s *Server) Call(operation func(*shard.Host)) {
	s.process.Run(func() {
		s.inbox = append(s.inbox, operation)
		if task := s.idleTask; task != nil {
			s.idleTask = nil
			task.Wake()
		}
	})
}

// GetStatus returns the status of the server's replica of id; the zero value if it has none.
func (s *Server) GetStatus(id kv.ShardID) (status shard.ReplicaStatus, found bool) {
	if s.host != nil {
		for _, status := range s.host.GetStatus() {
			if status.Shard == id {
				return status, true
			}
		}
	}
	return status, false
}

// GetCounters returns the counters of the running server.
func (s *Server) GetCounters() *shard.Counters { return &s.host.Counters }

// GetStored returns what a power loss would leave on the disk.
func (s *Server) GetStored() *shard.StoredState {
	if image, generation := s.Disk.GetSynced(); s.stored == nil || generation != s.storedGeneration {
		stored, err := shard.InspectDisk(image)
		if err != nil {
			panic(fmt.Sprintf("inspect the disk of server %d: %v", s.ID, err))
		}
		s.stored, s.storedGeneration = stored, generation
	}
	return s.stored
}

func (s *Server) runHost() {
	w, task := s.world, s.world.GetTask()
	getTime, clockRate := s.newClock()
	stored, allowedStaleCount := Backup{stored: *s.GetStored()}, uint64(0)
	marker, markerErr := s.Disk.ReadMarker()
	// A stale disk gets its marker after the sync of its first learner IDs. A crash between the two leaves it stale.
	isStillStale := markerErr == nil && marker.Incarnation != stored.stored.Marker.Incarnation && !stored.hasVoterID()
	host, err := shard.Open(s.makeOptions(getTime))
	if err == nil {
		// A disk without Raft IDs gets a new incarnation at each start. A crash before its marker makes it stale, at no cost.
		if !stored.hasRaftID() || isStillStale {
			allowedStaleCount = host.Counters.StaleDisks.Load()
		}
		s.host, s.isStale, s.startIDs = host, false, map[kv.ShardID]shard.RaftID{}
		for _, status := range host.GetStatus() {
			s.startIDs[status.Shard] = status.ID
		}
	}
	for err == nil {
		inbox := s.inbox
		s.inbox = nil
		for _, operation := range inbox {
			operation(host)
		}
		if !s.wasRestored && host.Counters.StaleDisks.Load() > allowedStaleCount {
			w.Fail(fmt.Errorf("%w: server %d", ErrIntactDiskRetired, s.ID))
		}
		var next time.Duration
		if next, err = host.Flush(); err == nil && len(s.inbox) == 0 {
			s.idleTask = task
			task.Sleep(time.Duration(float64(next-getTime())/clockRate) + minFlushInterval)
			s.idleTask = nil
		}
	}
	if !errors.Is(err, ErrDisk) {
		w.Fail(fmt.Errorf("%w: server %d stopped: %w", ErrLiveness, s.ID, err))
	}
	if errors.Is(err, ErrCorruptDisk) && host != nil {
		var replacement memdisk.Disk
		w.Fail(host.Rewrite(&replacement))
		image, _ := replacement.GetSynced()
		s.Disk.Restore(image)
	}
	s.CrashFromTask()
}

func (s *Server) makeOptions(getTime func() time.Duration) shard.Options {
	w := s.world
	getWallTime := w.NewWallClock()
	options := shard.Options{
		Cluster: clusterID, Server: s.ID, Slot: s.Slot, Stale: s.isStale, Disk: &s.Disk, Tables: s.tables, Send: s.sendToPeer,
		Evaluate: w.Config.Evaluate, MakeHint: w.Config.MakeHint, AbridgeTail: journal.AbridgeTail, IsUndecided: w.Config.IsUndecided,
		StartSync: s.startSync,
		Now:       getTime, Random: w.NewRandom(), Logger: s.newLogger(), Tuning: w.Config.Tuning,
		RunAll: func(count int, task func(int)) {
			for index := range count {
				task(index)
			}
		},
		GetWallTime:   func() time.Time { return time.Unix(0, int64(getWallTime()+s.ClockOffset)) },
		ShardCount:    w.GetShardCount(),
		GetFormat:     s.getFormat,
		SharesLeaders: func() bool { return w.Config.SharesLeaders },
		HasMemory: func(_, reserveBytes int) bool {
			return !s.HasNoLogMemory && (!s.HasNoMemory || reserveBytes < shard.GrowthMemoryReserve) &&
				(!s.LacksMemory || reserveBytes < shard.ImportMemoryReserve)
		},
		OnCatalogVersion: func(kv.CatalogVersion) {},
		OnGroup: func(id kv.ShardID, group kv.Group) {
			if !slices.Contains(w.groups[id], group) {
				w.groups[id] = append(w.groups[id], group)
				w.Counts["new epochs"]++
				w.recordHomeGroup(id, group)
			}
		},
	}
	if w.Config.PingsInDatagrams {
		options.SendDatagram = s.sendPing
	}
	if s.ID%2 == 1 {
		options.GetBackgroundPause = func(time.Duration) time.Duration { return w.Config.BackgroundPause }
	}
	if w.Config.Evacuates {
		var domains [kv.GroupSize][]kv.ServerID
		for _, server := range w.Servers {
			domains[server.Slot] = append(domains[server.Slot], server.ID)
		}
		options.ListReceivers = func(slot kv.Slot) []kv.ServerID { return domains[slot] }
		options.IsOverloaded = func() bool { return s.IsOverloaded }
	}
	for _, group := range w.Config.Groups {
		if group.Servers[s.Slot] == s.ID {
			options.Peers = append(options.Peers, group.Servers[:]...)
		}
	}
	if len(w.Cells) > 0 {
		options.GetCellPlan = func(id kv.ShardID) kv.CellPlan { return s.topology.getPlan(id) }
	}
	return options
}

func (s *Server) getFormat() kv.Format { return getFormatAt(s.world.Now(), s.upgradeAt) }

func (s *Server) startSync(marker shard.Marker) {
	s.process.Go(func() {
		err := s.Disk.Sync(marker)
		s.Call(func(host *shard.Host) { host.FinishSync(marker, err) })
	})
}

func (s *Server) handleDiskStep(step memdisk.Step) error {
	if s.OnDiskStep != nil {
		if err := s.OnDiskStep(step); err != nil {
			return err
		}
	}
	if w := s.world; step == memdisk.BeforeSync || step == memdisk.BeforeMarker {
		w.GetTask().Sleep(w.DrawDuration(w.Config.SyncDelay / 2))
	}
	return nil
}

func (s *Server) receive(from kv.ServerID, payload []byte) {
	s.Call(func(host *shard.Host) { s.passPayload(from, payload, host.Receive) })
}

func (s *Server) sendPing(to kv.ServerID, payload []byte) {
	send := func(sender, receiver *Server, handle func(*shard.Host)) {
		s.world.Network.send(sender.GetNode(), receiver.GetNode(), nil, func() {
			if !receiver.DropsDatagrams {
				receiver.Call(handle)
			}
		})
	}
	request, err := shard.DecodeRequest(bytes.Clone(payload))
	s.world.Fail(err)
	partner := s.world.GetServer(to)
	send(s, partner, func(host *shard.Host) {
		host.Submit(request, func(response *shard.Response) {
			send(partner, s, func(host *shard.Host) { host.ReceiveDatagram(to, response) })
		})
	})
}

func (s *Server) schedulePurge() {
	if w, known := s.world, s.world.purge; known.version > 0 {
		w.afterCatalogDelay(s.process, func() {
			s.Call(func(host *shard.Host) { host.PurgeZones(known.version, known.isDead) })
		})
	}
}
