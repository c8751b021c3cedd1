package placement

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// copyCount is the number of equally spaced places in the hash range that hold a mirrored value.
	copyCount = 3
	// maxSwapCandidates bounds the search for each shard, since not every placement can be separated.
	maxSwapCandidates = 64
)

// separateCopies swaps the servers of pairs of data shards, until no group holds a value and both of its mirrors. That
// changes neither the set of groups nor any server's share. Ranges of consecutive shards need no swap.
func separateCopies(groups []kv.Group) []kv.Group {
	groups = slices.Clone(groups)
	data := groups[1:]
	swap := func(a, b int) { data[a].Servers, data[b].Servers = data[b].Servers, data[a].Servers }
	for hasImproved := CountDistinct(data) > 1; hasImproved; {
		hasImproved = false
		for index := range data {
			for step := 1; step <= min(maxSwapCandidates, len(data)-1) && countSharedCopies(data, index) > 0; step++ {
				other := (index + step*max(len(data)/maxSwapCandidates, 1)) % len(data)
				countBefore := countSharedCopies(data, index, other)
				if swap(index, other); countSharedCopies(data, index, other) < countBefore {
					hasImproved = true
				} else {
					swap(index, other)
				}
			}
		}
	}
	return groups
}

// countSharedCopies returns the number of thirds of a shard whose values have all copies in one group, among those with a copy
// in the data shards at indexes. The third at a position has its other copies at a distance of len(data) thirds.
func countSharedCopies(data []kv.Group, indexes ...int) int {
	var shared []int
	for _, index := range indexes {
		for third := range copyCount {
			position, isShared := (copyCount*index+third)%len(data), true
			for copyIndex := range copyCount {
				isShared = isShared && data[(position+copyIndex*len(data))/copyCount].Servers == data[index].Servers
			}
			if isShared && !slices.Contains(shared, position) {
				shared = append(shared, position)
			}
		}
	}
	return len(shared)
}
