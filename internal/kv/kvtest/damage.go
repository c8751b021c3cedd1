package kvtest

import (
	"maps"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// DamageShard leaves a shard as an operator's recovery does. It deletes the keys for which isLost holds. Reads, scans and
// evaluations of a zone then fail with kv.ErrMayBeLost while isDamaged holds for it.
func (s *Store) DamageShard(id kv.ShardID, isDamaged func(kv.ZoneID) bool, isLost func(kv.Key) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.shards[id].isDamaged = isDamaged
	maps.DeleteFunc(s.shards[id].values, func(key kv.Key, _ kv.ReadResult) bool { return isLost(key) })
}

func (c *cluster) isZoneDamaged(id kv.ShardID, zone kv.ZoneID) bool {
	c.mutex.Lock()
	isDamaged := c.shards[id].isDamaged
	c.mutex.Unlock()
	return isDamaged != nil && isDamaged(zone)
}

func (c *cluster) isKeyDamaged(key kv.Key) bool {
	return c.isZoneDamaged(key.Shard(len(c.shards)-1), key.Zone())
}

func (c *cluster) evaluatesDamagedKey(write *kv.Write) bool {
	return write.Kind == kv.WriteEvaluate && c.isKeyDamaged(write.Key) ||
		write.Kind == kv.WriteBatch && slices.ContainsFunc(write.Items, func(item kv.Item) bool { return c.isKeyDamaged(item.Key) })
}
