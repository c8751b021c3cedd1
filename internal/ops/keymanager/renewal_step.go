package keymanager

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A step starts no batch after stepDuration.
	stepDuration = time.Second
	// A batch is one call of the signers and one write. It is full with either limit.
	valuesPerBatch, bytesPerBatch = 128, 64 << 10
	concurrentBatchCount          = 3
	// valuesPerScanPause is the number of scanned values that share a pause.
	valuesPerScanPause = 512
	// scanDuration is the CPU time for reading one value, and signingDuration that for renewing it. They give a paced step at least
	// 100,000 and 1,000 values a second on each server.
	scanDuration, signingDuration = 500 * time.Nanosecond, 50 * time.Microsecond
)

// stepRequest asks for the renewal of the next part of a pinned shard. Any server can perform it, and several may.
type stepRequest struct {
	Shard kv.ShardID
	Pin   kv.PinID
	// First has the ID of the zone.
	First          kv.Key
	CatalogVersion kv.CatalogVersion
	// Now is update.ScannedRenewal.Now.
	Now int64
	// MaxValueCount, unless 0, bounds the values that the step scans.
	MaxValueCount int
	IsPaced       bool
	// IsPartial says that other shards are unavailable.
	IsPartial bool
}

type stepResult struct {
	Scan dnssec.ScanSummary
	// Next is stepRequest.First for the rest of the shard, or nil at its end.
	Next *kv.Key
	// DueCount is the number of values with a signature to renew.
	DueCount int
	// DueMirrors lists mirrors, which the step leaves to the renewal of their primaries.
	DueMirrors []kv.Key
}

var errStepEnded = errors.New("the step has ended")

// step is the state of one runStep.
type step struct {
	*Maintainer
	stepRequest
	served *catalog.Zone
	keys   *dnssec.Keys
	// pacer is nil unless IsPaced.
	pacer   *overload.Pacer
	batches errgroup.Group

	mutex sync.Mutex // guards the fields below
	// failureCount counts the batches that have failed since the last success.
	failureCount int
	lastErr      error
}

// runStep returns a result unless it could not finish its scan. It continues after a failed batch, whose error it returns too.
func (m *Maintainer) runStep(ctx context.Context, request stepRequest) (*stepResult, error) {
	state, err := m.Zones.Catalog.WaitForVersion(ctx, request.CatalogVersion)
	if err != nil {
		return nil, err
	}
	s := &step{Maintainer: m, stepRequest: request, served: state.FindZoneByID(request.First.Zone())}
	if s.served == nil || s.served.Signing == nil {
		return nil, fmt.Errorf("the zone with ID %d was replaced or deleted: %w", request.First.Zone(), catalog.ErrConflict)
	}
	if s.keys = (&dnssec.Keys{Apex: s.served.Layout.Apex, Signing: s.served.Signing, Now: request.Now}); request.IsPaced {
		s.pacer = m.getPacer()
	}
	s.batches.SetLimit(concurrentBatchCount)
	result, err := s.scanValues(ctx)
	_ = s.batches.Wait() // No batch returns an error.
	if err != nil {
		return nil, err
	}
	return result, s.lastErr
}

// getPacer returns the Pacer that all steps on this server share.
func (m *Maintainer) getPacer() *overload.Pacer {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.pacer = cmp.Or(m.pacer, &overload.Pacer{GetLateness: m.Zones.GetLateness})
	return m.pacer
}

// scanValues starts a batch whenever it has found enough due values.
func (s *step) scanValues(ctx context.Context) (*stepResult, error) {
	var result stepResult
	var decoder zone.Decoder
	var due []kv.Item
	scan, startedAt, scannedCount, dueSize := s.keys.NewScan(), time.Now(), 0, 0
	err := s.Zones.ScanValues(ctx, s.Shard, s.Pin, s.First, func(item kv.Item) (err error) {
		if scannedCount > 0 && (scannedCount == s.MaxValueCount || time.Since(startedAt) >= stepDuration) {
			result.Next = new(item.Key)
			return errStepEnded
		}
		decoder.Reset()
		records, err := mirror.ListRecords(&decoder, item.Value, &s.served.Layout)
		switch {
		case err != nil:
			return fmt.Errorf("key %s: %w", item.Key, err)
		case len(scan.AddRecords(records)) == 0:
		case mirror.IsMirror(item.Value):
			result.DueMirrors = append(result.DueMirrors, item.Key)
		default:
			due, dueSize = append(due, kv.Item{Key: item.Key, Value: bytes.Clone(item.Value)}), dueSize+len(item.Value)
			result.DueCount++
		}
		if len(due) == valuesPerBatch || dueSize >= bytesPerBatch {
			err, due, dueSize = s.startBatch(ctx, due), nil, 0
		}
		if scannedCount++; err == nil && scannedCount%valuesPerScanPause == 0 {
			err = s.pacer.WaitForStep(ctx, valuesPerScanPause*scanDuration)
		}
		return err
	})
	if err == nil || errors.Is(err, errStepEnded) {
		err = s.startBatch(ctx, due)
	}
	result.Scan = scan.ScanSummary
	return &result, err
}

// startBatch blocks while concurrentBatchCount batches are in progress.
func (s *step) startBatch(ctx context.Context, items []kv.Item) error {
	if len(items) == 0 {
		return nil
	}
	if err := s.pacer.WaitForStep(ctx, time.Duration(len(items))*signingDuration); err != nil {
		return err
	}
	s.batches.Go(func() error {
		err := s.renewBatch(ctx, items)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.failureCount++; err == nil {
			s.failureCount = 0
		}
		s.lastErr = cmp.Or(err, s.lastErr)
		return nil
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// While shards are unavailable, a lock can last, and fail one value of many batches.
	if s.failureCount >= maxFailureCount && !s.IsPartial {
		return s.lastErr
	}
	return nil
}

// renewBatch renews most values with one write. The others are read again, and may need a transaction.
func (s *step) renewBatch(ctx context.Context, items []kv.Item) error {
	var others []kv.Item
	if index := slices.IndexFunc(items, func(item kv.Item) bool { return zone.IsApexStripe(item.Value) }); index >= 0 {
		others = append(others, items[index]) // Its key records may have to change too.
		items = slices.Delete(items, index, index+1)
	}
	renewal := update.ScannedRenewal{Zone: s.served.ID, Now: s.Now, Items: items, SkipsMirrors: s.IsPartial}
	err := s.runRenewal(ctx, getRenewalTimeout(s.IsPartial), func(ctx context.Context) error {
		remaining, err := s.Coordinator.RenewScanned(ctx, renewal)
		for _, index := range remaining {
			others = append(others, items[index])
		}
		return err
	})
	names, keys := s.listNamesAndKeys(others)
	if err != nil && len(others) == 0 {
		return err
	}
	return cmp.Or(err, s.renewNames(ctx, s.served.ID, names), s.renewValues(ctx, keys, getRenewalTimeout(s.IsPartial)))
}

// listNamesAndKeys lists the due records of stripes and owning leaves by name if no shard is unavailable, and every other value by key.
func (s *step) listNamesAndKeys(items []kv.Item) (names [][]byte, keys []kv.Key) {
	for _, item := range items {
		if s.IsPartial || !zone.HoldsRecords(item.Value) {
			keys = append(keys, item.Key)
			continue
		}
		records, _ := s.served.Layout.ListValueRecords(new(zone.Decoder), item.Value) // scanValues has decoded it.
		for _, name := range s.keys.NewScan().AddRecords(records) {
			if nsec.IsCopiedEntry(item.Value, name, s.served.Layout.Apex) {
				keys = append(keys, item.Key)
			} else {
				names = append(names, name)
			}
		}
	}
	return names, keys
}
