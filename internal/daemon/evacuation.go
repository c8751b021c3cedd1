package daemon

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/base/memory"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// bytesPerRecord estimates the memory of a shard that a server takes over; see docs/sizing.md.
	bytesPerRecord = 150
	// stopAnnouncementDelay lets the announcement of a stop leave before the connections close.
	stopAnnouncementDelay = 100 * time.Millisecond
	// groupRecordDelay lets the moves of one failure share a catalog command, and separates its attempts.
	groupRecordDelay = time.Second
)

// followReceivers returns shard.Options.ListReceivers.
func (s *storage) followReceivers() func(kv.Slot) []kv.ServerID {
	if s.config.Storage.DeadServerTimeout.Duration == 0 {
		return nil
	}
	var receivers atomic.Pointer[[kv.GroupSize][]kv.ServerID]
	s.session.Catalog.GetCache().Subscribe(func(state *catalog.State) {
		var domains [kv.GroupSize][]kv.ServerID
		for _, server := range state.Servers {
			if !server.IsDraining {
				domains[server.Domain] = append(domains[server.Domain], server.ID)
			}
		}
		receivers.Store(&domains)
	})
	return func(slot kv.Slot) []kv.ServerID { return receivers.Load()[slot] }
}

func (s *storage) sendPing(to kv.ServerID, payload []byte) {
	if target, found := s.session.Routes.GetTarget(to); found {
		s.pings.Send(target, payload)
	}
}

func hasMemoryFor(recordCount, reserveBytes int) bool {
	return memory.MeasureAvailable() >= int64(reserveBytes+recordCount*bytesPerRecord)
}

// runUntilAnnouncedStop runs the storage loop. When ctx ends, it first tells the partners that the stop is no failure.
func (s *storage) runUntilAnnouncedStop(ctx context.Context) error {
	loopContext, stopLoop := context.WithCancel(context.WithoutCancel(ctx))
	defer stopLoop()
	defer context.AfterFunc(ctx, func() {
		s.runner.AnnounceStop()
		time.AfterFunc(stopAnnouncementDelay, stopLoop)
	})()
	return s.runner.Run(loopContext)
}

// handleGroup is called by the storage loop with each new group of a local shard.
func (s *storage) handleGroup(shard kv.ShardID, group kv.Group) {
	s.session.Routes.UpdateGroup(shard, group)
	select {
	case s.groupChanged <- struct{}{}:
	default:
	}
}

// recordJoinedGroups stores the groups that this server has joined in the catalog.
func (s *storage) recordJoinedGroups(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.groupChanged:
		}
		for s.session.Sleep(ctx, groupRecordDelay) == nil {
			groups := s.listJoinedGroups()
			if len(groups) == 0 {
				break
			}
			if err := s.session.Catalog.RecordGroups(ctx, groups); err != nil {
				s.logger.Debug("cannot record the new groups yet", "error", err)
			}
		}
	}
}

// listJoinedGroups returns the groups that include this server, where the recorded ones do not.
func (s *storage) listJoinedGroups() map[kv.ShardID]kv.Group {
	id, groups := kv.ServerID(s.config.ID), map[kv.ShardID]kv.Group{}
	for shard, recorded := range s.session.Catalog.GetState().Groups {
		group, _ := s.session.Routes.GetGroup(kv.ShardID(shard))
		if slot, isMember := group.FindSlot(id); isMember && group.Epoch > recorded.Epoch && recorded.Servers[slot] != id {
			groups[kv.ShardID(shard)] = group
		}
	}
	return groups
}
