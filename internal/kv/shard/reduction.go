package shard

import (
	"bytes"
	"slices"
)

const (
	// minParallelReductions is the least work for which a replica gets a goroutine. One log entry of an import has more.
	minParallelReductions = 512
	// backlogReductions is the work of a replica with Tuning.ParallelBacklog.
	backlogReductions = 2048
)

// writeRecorder is a Disk that records Set and Delete, so that a goroutine other than the loop's can make them.
type writeRecorder struct {
	Disk
	// data holds the keys and values one after the other, and writes their sizes. A deletion has no value.
	data   []byte
	writes []struct{ keySize, valueSize int }
}

// Set implements Disk for a value that is not empty.
func (w *writeRecorder) Set(key, value []byte) {
	w.data = append(append(w.data, key...), value...)
	w.writes = append(w.writes, struct{ keySize, valueSize int }{len(key), len(value)})
}

// Delete implements Disk.
func (w *writeRecorder) Delete(key []byte) { w.Set(key, nil) }

func (w *writeRecorder) replay() {
	data := bytes.NewBuffer(w.data)
	for _, write := range w.writes {
		if key, value := data.Next(write.keySize), data.Next(write.valueSize); len(value) == 0 {
			w.Disk.Delete(key)
		} else {
			w.Disk.Set(key, value)
		}
	}
}

// reduceAll replaces full copies by fragments, and drops tombstones, once every member has them. Each
// replica reduces at least as many records as this flush has applied, so that no backlog grows.
func (h *Host) reduceAll() (hasMoreWork bool) {
	if h.getBackgroundPause(h.tuning.getTick()) == 0 {
		h.backgroundAt = 0
		h.reduceAtFullSpeed()
	} else {
		h.reduceInBackground()
	}
	for _, r := range h.active {
		r.store.addedCount, r.isReducing = 0, r.raft != nil && r.hasReducible()
	}
	if !slices.ContainsFunc(h.active, func(r *replica) bool { return r.isReducing }) {
		return false
	}
	h.hedgeAt = min(h.hedgeAt, max(h.backgroundAt, h.now))
	return h.backgroundAt <= h.now
}

// reduceInBackground keeps up with the writes, and goes beyond that if background work is due.
func (h *Host) reduceInBackground() {
	isDue := h.now >= h.backgroundAt
	for _, r := range h.active {
		if r.raft == nil || !r.hasReducible() {
			continue
		}
		r.store.reduce(r.store.addedCount)
		if isDue {
			// Short steps share a wake-up.
			isDue = h.runBackground(func() { r.store.reduce(reductionsPerStep) }) < h.tuning.getTick()/10
		}
	}
}

// areReducible reports whether the oldest count records are.
func (s *recordStore) areReducible(count int) bool {
	return len(s.unreduced) >= count && s.getUnreduced()[count-1].version <= s.reducible
}

func (h *Host) reduceAtFullSpeed() {
	var backlogged []*replica
	for _, r := range h.active {
		switch {
		case r.raft == nil || !r.hasReducible():
		case len(r.store.unreduced) >= h.tuning.ParallelBacklog || r.store.areReducible(minParallelReductions):
			backlogged = append(backlogged, r)
		default:
			r.store.reduce(r.store.addedCount + reductionsPerStep)
		}
	}
	recorders := make([]writeRecorder, len(backlogged))
	if len(backlogged) > 0 {
		h.options.RunAll(len(backlogged), func(index int) {
			store, shared := &backlogged[index].store.recordStore, backlogged[index].store.disk
			recorders[index].Disk = shared.Disk
			store.disk = shardDisk{Disk: &recorders[index], shard: shared.shard, scratch: &scratch{}}
			count := minParallelReductions
			if len(store.unreduced) >= h.tuning.ParallelBacklog {
				count = backlogReductions
			}
			store.reduce(max(store.addedCount, count) + reductionsPerStep)
			store.disk = shared
		})
	}
	for index := range recorders {
		recorders[index].replay()
	}
}
