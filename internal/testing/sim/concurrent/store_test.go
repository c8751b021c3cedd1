package concurrent

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing/synctest"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// tickInterval is the virtual time between two exchanges of the world with the goroutines.
const tickInterval = 2 * time.Millisecond

var errProcessKilled = errors.New("the process was killed")

// bridge passes work from goroutines to the world, which is not safe for concurrent use.
type bridge struct {
	world *world.World
	mutex sync.Mutex
	queue []func()
}

// post runs callback in the world at the next tick.
func (b *bridge) post(callback func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.queue = append(b.queue, callback)
}

// runTick advances the bubble's clock, and schedules itself again.
func (b *bridge) runTick() {
	time.Sleep(tickInterval)
	synctest.Wait()
	b.mutex.Lock()
	queue := b.queue
	b.queue = nil
	b.mutex.Unlock()
	for _, callback := range queue {
		callback()
	}
	b.world.After(tickInterval, b.runTick)
}

// store is one process of a world.FrontEnd as a kv.Store and kv.Scanner that are safe for concurrent use.
type store struct {
	*bridge
	frontEnd *world.FrontEnd
	process  *event.Process
	// killed is closed after process has been killed.
	killed <-chan struct{}
}

// runTask returns the result of operation, which runs in a task of the process and continues after ctx has ended.
func runTask[T any](ctx context.Context, s *store, operation func() T) (result T, err error) {
	results := make(chan T, 1)
	s.post(func() {
		if !s.process.IsKilled() {
			s.process.Go(func() { results <- operation() })
		}
	})
	select {
	case result = <-results:
		return result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	case <-s.killed:
		return result, errProcessKilled
	}
}

func (s *store) Read(ctx context.Context, keys ...kv.Key) ([]kv.ReadResult, error) {
	keys = slices.Clone(keys)
	var results []kv.ReadResult
	readErr, err := runTask(ctx, s, func() (err error) {
		results, err = s.frontEnd.Read(ctx, keys...)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", kv.ErrNoQuorum, err)
	}
	return results, readErr
}

func (s *store) Write(ctx context.Context, writes ...kv.Write) []kv.WriteResult {
	if err := ctx.Err(); err != nil {
		return slices.Repeat([]kv.WriteResult{{Err: fmt.Errorf("%w: write not sent: %w", kv.ErrOverloaded, err)}}, len(writes))
	}
	writes = slices.Clone(writes)
	for index := range writes {
		writes[index].Data = bytes.Clone(writes[index].Data)
	}
	results, err := runTask(ctx, s, func() []kv.WriteResult {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			for index := range writes {
				writes[index].Deadline = time.Unix(0, int64(s.world.Now()+time.Until(deadline)))
			}
		}
		return s.frontEnd.Write(ctx, writes...)
	})
	if err != nil {
		return slices.Repeat([]kv.WriteResult{{Err: fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, err)}}, len(writes))
	}
	return results
}

func (*store) Sleep(ctx context.Context, duration time.Duration) error {
	return timeutil.Sleep(ctx, duration)
}

func (*store) NewID() (id kv.RequestID) {
	_, _ = rand.Read(id[:]) // It never fails.
	return id
}

func (s *store) ScanPinned(ctx context.Context, id kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	return s.ScanPinnedZones(ctx, id, pin, zone, zone, visit)
}

func (s *store) ScanPinnedZones(ctx context.Context, id kv.ShardID, pin kv.PinID, first, last kv.ZoneID, visit func([]kv.Item) error) error {
	var items []kv.Item
	scanErr, err := runTask(ctx, s, func() error {
		return s.frontEnd.ScanPinnedZones(ctx, id, pin, first, last, func(page []kv.Item) error {
			items = append(items, page...)
			return nil
		})
	})
	if err != nil || scanErr != nil {
		return errors.Join(err, scanErr)
	}
	return visit(items)
}

func (s *store) ReleasePin(ctx context.Context, pin kv.PinID) {
	s.post(func() { s.frontEnd.ReleasePin(ctx, pin) })
}
