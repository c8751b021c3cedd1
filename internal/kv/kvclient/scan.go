package kvclient

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// pageHedgeDelay is how long a page waits for a member before it asks a further one.
	pageHedgeDelay = 100 * time.Millisecond
	// A page is attempted, with pageRetryDelay in between, until pageTimeout has passed.
	pageAttemptTimeout = 5 * time.Second
	pageRetryDelay     = 100 * time.Millisecond
	pageTimeout        = 10 * time.Second
	// releaseTimeout is short, because a pin that is not released expires.
	releaseTimeout = 300 * time.Millisecond
	maxLargePages  = 32
	// latenessLifetime exceeds the time between the pages of a paced scan.
	latenessLifetime = time.Second
)

// largePages bounds the pages of the full size that the scans of this process hold. A scan holds its page for as long as
// its consumer waits for a slow client, so further scans read small ones.
var largePages = semaphore.NewWeighted(maxLargePages)

// scan reads one pinned shard.
type scan struct {
	client  *Client
	request storagerpc.ScanRequest
	// slots is the order in which members are asked. Those that supplied the last page come first.
	slots []int
}

// mergedPage is the verified content of a key range.
type mergedPage struct {
	items []kv.Item
	last  kv.Key
}

// latenessReport is the highest pagemerge.Page.LookupLateness among the sources of one page.
type latenessReport struct {
	lateness   time.Duration
	receivedAt time.Time
}

// GetLateness returns the time that lookups wait for a processor, in this process or at the sources of its last scanned page.
func (c *Client) GetLateness() time.Duration {
	lateness := c.reads.GetLateness()
	if report := c.sourceLateness.Load(); report != nil && time.Since(report.receivedAt) < latenessLifetime {
		return max(lateness, report.lateness)
	}
	return lateness
}

func (c *Client) recordLateness(pages *pagemerge.Pages) {
	report := &latenessReport{receivedAt: time.Now()}
	for _, page := range pages {
		if page != nil {
			report.lateness = max(report.lateness, page.LookupLateness)
		}
	}
	c.sourceLateness.Store(report)
}

// ScanPinned implements kv.Scanner. Each page is decoded from a quorum of members.
func (c *Client) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	return c.ScanPinnedZones(ctx, shard, pin, zone, zone, visit)
}

// ScanPinnedZones implements kv.Scanner.
func (c *Client) ScanPinnedZones(
	ctx context.Context, shard kv.ShardID, pin kv.PinID, first, last kv.ZoneID, visit func([]kv.Item) error,
) error {
	return c.scanPages(ctx, storagerpc.ScanRequest{Pin: storagerpc.Pin{Shard: shard, ID: pin}, First: kv.FirstKey(first), Last: kv.LastKey(last)}, visit)
}

// ScanPinnedFrom implements kv.SeekingScanner.
func (c *Client) ScanPinnedFrom(ctx context.Context, shard kv.ShardID, pin kv.PinID, first kv.Key, visit func([]kv.Item) error) error {
	return c.scanPages(ctx, storagerpc.ScanRequest{Pin: storagerpc.Pin{Shard: shard, ID: pin}, First: first, Last: kv.LastKey(first.Zone())}, visit)
}

// ScanSurvivors implements kv.SurvivorScanner.
func (c *Client) ScanSurvivors(ctx context.Context, shard kv.ShardID, pin kv.PinID, zone kv.ZoneID, visit func([]kv.Item) error) error {
	request := storagerpc.ScanRequest{Pin: storagerpc.Pin{Shard: shard, ID: pin}, First: kv.FirstKey(zone), Last: kv.LastKey(zone), AcceptsDamage: true}
	return c.scanPages(ctx, request, visit)
}

func (c *Client) scanPages(ctx context.Context, request storagerpc.ScanRequest, visit func([]kv.Item) error) error {
	s := scan{client: c, slots: rand.Perm(kv.GroupSize), request: request}
	for {
		page, err := s.visitPage(ctx, visit)
		if err != nil || page.last.Compare(s.request.Last) >= 0 {
			return err
		}
		s.request.First = page.last.Next()
	}
}

func (s *scan) visitPage(ctx context.Context, visit func([]kv.Item) error) (mergedPage, error) {
	if s.request.IsSmall = !largePages.TryAcquire(1); !s.request.IsSmall {
		defer largePages.Release(1)
	}
	page, err := s.readPage(ctx)
	if err != nil {
		return page, fmt.Errorf("scan shard %d from key %s: %w", s.request.Shard, s.request.First, err)
	}
	return page, visit(page.items)
}

// readPage retries, because a member may restart or apply the pin late.
func (s *scan) readPage(ctx context.Context) (mergedPage, error) {
	for deadline := time.Now().Add(pageTimeout); ; {
		page, err := s.attemptPage(ctx)
		if err == nil || errors.Is(err, kv.ErrMayBeLost) || time.Now().After(deadline) {
			return page, err
		}
		s.client.routes.ReportStaleRoute(s.request.Shard, 0, 0)
		if err := s.client.Sleep(ctx, pageRetryDelay); err != nil {
			return page, err
		}
	}
}

type memberPage struct {
	slot int
	page *pagemerge.Page
	err  error
}

// attemptPage asks a quorum, and a further member whenever one fails, is slow or sends damaged data.
func (s *scan) attemptPage(ctx context.Context) (mergedPage, error) {
	ctx, cancel := context.WithTimeout(ctx, pageAttemptTimeout)
	defer cancel()
	var pages pagemerge.Pages
	var lastErr error
	responses := make(chan memberPage, kv.GroupSize)
	for requiredCount, startedCount, finishedCount := kv.Quorum, 0, 0; finishedCount < kv.GroupSize; requiredCount++ {
		for ; startedCount < min(requiredCount, kv.GroupSize); startedCount++ {
			go s.client.fetchPage(ctx, s.slots[startedCount], s.request, responses)
		}
		select {
		case <-time.After(pageHedgeDelay):
		case response := <-responses:
			finishedCount++
			if errors.Is(response.err, kv.ErrMayBeLost) {
				return mergedPage{}, kv.ErrMayBeLost
			}
			if pages[response.slot] = response.page; response.err != nil {
				lastErr = response.err
			} else if pages.Count() < kv.Quorum {
				requiredCount--
			} else if merged, err := mergePages(&pages); err != nil {
				lastErr = err
			} else {
				s.preferSlots(&pages)
				s.client.recordLateness(&pages)
				return merged, nil
			}
		}
	}
	return mergedPage{}, fmt.Errorf("%w: %d sent a page; last error: %v", kv.ErrNoQuorum, pages.Count(),
		lastErr) //nolint:errorlint // A member's timeout is not the caller's.
}

func (s *scan) preferSlots(pages *pagemerge.Pages) {
	others := slices.DeleteFunc(slices.Clone(s.slots), func(slot int) bool { return pages[slot] != nil })
	s.slots = append(slices.DeleteFunc(s.slots, func(slot int) bool { return pages[slot] == nil }), others...)
}

func (c *Client) fetchPage(ctx context.Context, slot int, request storagerpc.ScanRequest, responses chan<- memberPage) {
	response := memberPage{slot: slot}
	group, _ := c.routes.GetGroup(request.Shard)
	if target, ok := c.routes.GetTarget(group.Servers[slot]); ok {
		response.page, response.err = transport.Call(ctx, c.routes.peer, target, storagerpc.ScanPinned, request)
	} else {
		response.err = fmt.Errorf("server %d has no known address", target.ID)
	}
	responses <- response
}

func mergePages(pages *pagemerge.Pages) (mergedPage, error) {
	stripes, last, err := pagemerge.Merge(pages, pagemerge.AnyVersion)
	if err != nil {
		return mergedPage{}, err
	}
	merged := mergedPage{items: make([]kv.Item, 0, len(stripes)), last: last}
	for _, s := range stripes {
		if s.Kind != kv.Full {
			continue
		}
		value, err := erasure.Open(s.Key, s.Version, s.Data)
		if err != nil {
			return mergedPage{}, err
		}
		merged.items = append(merged.items, kv.Item{Key: s.Key, Value: s.Key.RemoveHint(value)})
	}
	return merged, nil
}

// ReleasePin asks the members of every data shard to drop pin, even if ctx has ended. It ignores
// failures.
func (c *Client) ReleasePin(ctx context.Context, pin kv.PinID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancel()
	targets := map[transport.Target]bool{}
	for shard := kv.ShardID(1); int(shard) <= c.routes.GetShardCount(); shard++ {
		group, _ := c.routes.GetGroup(shard)
		for _, target := range c.routes.appendTargets(nil, group.Servers[:]...) {
			targets[target] = true
		}
	}
	var calls sync.WaitGroup
	for target := range targets {
		calls.Go(func() { _, _ = transport.Call(ctx, c.routes.peer, target, storagerpc.ReleasePin, pin) })
	}
	calls.Wait()
}
