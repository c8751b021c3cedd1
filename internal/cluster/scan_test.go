package cluster

import (
	"context"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/stripedns/stripedns/internal/model"
	"github.com/stripedns/stripedns/internal/noderpc"
	"github.com/stripedns/stripedns/internal/rebuild"
	"github.com/stripedns/stripedns/internal/shard"
	"github.com/stripedns/stripedns/internal/stripe"
	"github.com/stripedns/stripedns/internal/transport"
)

// buildPage returns the fragments of slot. The page size differs between slots.
func buildPage(items []model.Item, slot model.Slot, request noderpc.ScanRequest, isCorrupt bool) *rebuild.Page {
	page := &rebuild.Page{Last: request.Last}
	start, _ := slices.BinarySearchFunc(items, request.First, func(item model.Item, key model.Key) int { return item.Key.Compare(key) })
	items = items[start:]
	if size := 20 + int(slot); len(items) > size {
		items, page.Last = items[:size], items[size-1].Key
	}
	for _, item := range items {
		fragment := stripe.AppendFragment(nil, stripe.Seal(item.Key, 1, item.Value), item.Key.FragmentIndex(slot))
		if isCorrupt {
			fragment[0]++
		}
		page.Records = page.Records.Append(item.Key, model.Record{Kind: model.Fragment, Version: 1, Data: fragment})
	}
	return page
}

func TestScanToleratesTwoFaultyMembers(t *testing.T) {
	var expected []model.Item
	for i := range 100 {
		write := makeWrite(i)
		expected = append(expected, model.Item{Key: write.Key, Value: write.Data})
	}
	slices.SortFunc(expected, func(a, b model.Item) int { return a.Key.Compare(b.Key) })
	for _, faults := range [][model.GroupSize]string{{}, {"silent", "silent"}, {1: "unpinned", 4: "corrupt"}, {2: "corrupt", 3: "silent"}} {
		t.Run(fmt.Sprint(faults), func(t *testing.T) {
			c := newFakeCluster(t, model.GroupSize)
			for slot, server := range c.servers {
				transport.Handle(server.peer, noderpc.ScanPinned, func(ctx context.Context, request noderpc.ScanRequest) (*rebuild.Page, error) {
					switch faults[slot] {
					case "silent":
						<-ctx.Done()
						return nil, ctx.Err()
					case "unpinned":
						return nil, shard.ErrNotPinned
					}
					return buildPage(expected, model.Slot(slot), request, faults[slot] == "corrupt"), nil
				})
			}
			var actual []model.Item
			err := c.connect(t).ScanPinned(t.Context(), 1, 7, 1, func(items []model.Item) error {
				actual = append(actual, items...)
				return nil
			})
			if err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("scan = %d items, %v, expected the %d stored items", len(actual), err, len(expected))
			}
		})
	}
}
