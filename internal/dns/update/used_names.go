package update

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// The key of a use count is a hash that differs in each import. So that the next import can give the same names a count, each shard
// lists the names that have one there. The list only grows. Its head has the newest names, and the number of full pages before them:
//
//	head = TagUseCount page_count:uvarint (count_key name)...
//	page = TagUseCount page_index:uvarint (count_key name)...
//
// A transaction lists a name when it takes its locks, so a listed name may lack a count, and may be listed twice.

const (
	// usedNamesHeadSuffix is the suffix of the shard key of the head. Those of the pages follow it.
	usedNamesHeadSuffix = uint64(kv.TagUseCount) << 56
	// usedNamesPageSize is the size in bytes at which a head becomes a page.
	usedNamesPageSize = 512
	// copierReadCount is the number of keys that a UseCountCopier reads at once.
	copierReadCount = 512
)

// usedName is one element of a list.
type usedName struct {
	countKey kv.Key
	name     string
}

func getUsedNamesPageSuffix(pageIndex uint64) uint64 { return usedNamesHeadSuffix + 1 + pageIndex }

// parseUsedNames parses a head or a page, which may be absent.
func parseUsedNames(value []byte) (pageIndex uint64, names []usedName) {
	if len(value) == 0 {
		return 0, nil
	}
	pageIndex, size := binary.Uvarint(value[1:])
	for rest := value[1+max(size, 0):]; len(rest) > kv.KeySize; {
		end := kv.KeySize + zone.MeasureName(rest[kv.KeySize:])
		names, rest = append(names, usedName{kv.Key(rest), string(rest[kv.KeySize:end])}), rest[end:]
	}
	return pageIndex, names
}

// appendUsedName returns the next value of head, and calls putPage if a page has become full.
func appendUsedName(head []byte, used usedName, putPage func(suffix uint64, page []byte)) []byte {
	pageCount, names := parseUsedNames(head)
	switch head = bytes.Clone(head); {
	case slices.Contains(names, used):
		return head
	case len(head) >= usedNamesPageSize:
		putPage(getUsedNamesPageSuffix(pageCount), head)
		head = binary.AppendUvarint([]byte{byte(kv.TagUseCount)}, pageCount+1)
	case len(head) == 0:
		head = []byte{byte(kv.TagUseCount), 0}
	}
	return append(append(head, used.countKey[:]...), used.name...)
}

// recordUsedName adds name, whose count is at countKey, to the list of the entry's shard.
func recordUsedName(entry kv.Entry, countKey kv.Key, name []byte) {
	putValue := func(suffix uint64, value []byte) { entry.Put(entry.MakeKey(countKey.Zone(), suffix), value) }
	head, _ := entry.Get(entry.MakeKey(countKey.Zone(), usedNamesHeadSuffix))
	putValue(usedNamesHeadSuffix, appendUsedName(head, usedName{countKey, string(name)}, putValue))
}

// getSiblingKey maps the key of a use count to that of its mutationRecordUse, which never has a value, and back.
func getSiblingKey(key kv.Key) kv.Key {
	key[kv.KeySize-1] ^= 1
	return key
}

// UseCountCopier gives a staged zone a use count for each name that has one in the zone that it replaces. The count is the
// staged zone's ID times 2^32. It thus equals no version that the name has had, and later increments need not be copied.
type UseCountCopier struct {
	store  kv.Store
	state  *catalog.State
	source kv.ZoneID
	target catalog.Zone
	// nextPages has, for each shard of source, the index of the first page that was not read.
	nextPages map[kv.ShardID]uint64
	// uncounted has the listed names that had no count at the last call.
	uncounted []usedName
	isListed  map[usedName]bool
	isCopied  map[string]bool
	// heads has the head of each shard of target.
	heads map[kv.ShardID][]byte
}

// NewUseCountCopier returns a copier from the zone source to the zone target, which has layout and is staged in state.
func NewUseCountCopier(store kv.Store, state *catalog.State, source, target kv.ZoneID, layout zone.Layout) *UseCountCopier {
	return &UseCountCopier{
		store: store, state: state, source: source, target: catalog.Zone{ID: target, Layout: layout},
		nextPages: map[kv.ShardID]uint64{}, isListed: map[usedName]bool{}, isCopied: map[string]bool{}, heads: map[kv.ShardID][]byte{},
	}
}

// CopyNewCounts passes to put the values for the names that have got a count in one of shards since the last call, each key once.
// It misses no name if the source is frozen. After an error, the copier must be discarded.
func (c *UseCountCopier) CopyNewCounts(ctx context.Context, shards []kv.ShardID, put func(kv.Key, []byte)) error {
	if err := c.readLists(ctx, shards); err != nil {
		return err
	}
	candidates, isChanged := c.uncounted, map[kv.ShardID]bool{}
	c.uncounted = nil
	for part := range slices.Chunk(candidates, copierReadCount) {
		hasCount, err := c.checkCounts(ctx, part)
		if err != nil {
			return err
		}
		for index, used := range part {
			if !hasCount[index] {
				c.uncounted = append(c.uncounted, used)
			} else if !c.isCopied[used.name] {
				isChanged[c.copyCount(used.name, put)] = true
			}
		}
	}
	for shard := range isChanged {
		put(kv.MakeShardKey(c.target.ID, shard, c.state.ShardCount, usedNamesHeadSuffix), c.heads[shard])
	}
	return nil
}

// readLists appends the names that shards have listed since the last call to c.uncounted.
func (c *UseCountCopier) readLists(ctx context.Context, shards []kv.ShardID) error {
	var headKeys, pageKeys []kv.Key
	for _, shard := range shards {
		headKeys = append(headKeys, kv.MakeShardKey(c.source, shard, c.state.ShardCount, usedNamesHeadSuffix))
	}
	err := c.readListValues(ctx, headKeys, func(shard kv.ShardID, pageCount uint64) {
		for pageIndex := c.nextPages[shard]; pageIndex < pageCount; pageIndex++ {
			pageKeys = append(pageKeys, kv.MakeShardKey(c.source, shard, c.state.ShardCount, getUsedNamesPageSuffix(pageIndex)))
		}
	})
	if err != nil {
		return err
	}
	return c.readListValues(ctx, pageKeys, func(shard kv.ShardID, pageIndex uint64) {
		// A read can miss a page until the write that it shares with the head is acknowledged. The next call then reads it again.
		if pageIndex == c.nextPages[shard] {
			c.nextPages[shard]++
		}
	})
}

// readListValues adds the new names of the heads or pages at keys to c.uncounted, and calls visit for each value that exists.
func (c *UseCountCopier) readListValues(ctx context.Context, keys []kv.Key, visit func(shard kv.ShardID, pageIndex uint64)) error {
	for part := range slices.Chunk(keys, copierReadCount) {
		results, err := c.store.Read(ctx, part...)
		if err != nil {
			return err
		}
		for index, result := range results {
			pageIndex, names := parseUsedNames(result.Value)
			if len(names) > 0 {
				visit(part[index].Shard(c.state.ShardCount), pageIndex)
			}
			for _, used := range names {
				if !c.isListed[used] && zone.IsSubdomain([]byte(used.name), c.target.Layout.Apex) {
					c.isListed[used], c.uncounted = true, append(c.uncounted, used)
				}
			}
		}
	}
	return nil
}

// checkCounts reports which of names have a count. Like a repair, it takes an increment whose decision is lost for committed.
func (c *UseCountCopier) checkCounts(ctx context.Context, names []usedName) (hasCount []bool, err error) {
	keys := make([]kv.Key, len(names))
	for index, used := range names {
		keys[index] = used.countKey
	}
	results, err := transaction.Read(ctx, c.store, keys...)
	switch {
	case !errors.Is(err, kv.ErrMayBeLost):
		for _, result := range results {
			hasCount = append(hasCount, len(result.Value) > 0)
		}
		return hasCount, err
	case len(names) == 1:
		return []bool{true}, nil
	}
	first, err := c.checkCounts(ctx, names[:len(names)/2])
	if err != nil {
		return nil, err
	}
	second, err := c.checkCounts(ctx, names[len(names)/2:])
	return append(first, second...), err
}

// copyCount returns the shard of the target whose head it has changed.
func (c *UseCountCopier) copyCount(name string, put func(kv.Key, []byte)) kv.ShardID {
	key := listUseCountKeys(c.state, &c.target, &c.target.Layout, []byte(name))[0]
	put(key, encodeUseCount(uint64(c.target.ID)<<32))
	shard := key.Shard(c.state.ShardCount)
	c.isCopied[name] = true
	c.heads[shard] = appendUsedName(c.heads[shard], usedName{key, name}, func(suffix uint64, page []byte) {
		put(kv.MakeShardKey(c.target.ID, shard, c.state.ShardCount, suffix), page)
	})
	return shard
}
