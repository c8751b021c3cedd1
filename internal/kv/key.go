package kv

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/dchest/siphash"
)

// KeySize is the length of a Key in bytes.
const KeySize = 16

// Key addresses one stored value: a big-endian ZoneID, then 96 bits of a keyed hash of the zone
// and the name. The zone comes first so that a zone is one key range in every shard.
type Key [KeySize]byte

// HashSecret keys the hash, so that an outsider cannot choose names that fall in one shard.
type HashSecret [16]byte

// ClusterID tells the files of different clusters apart. It is not secret.
type ClusterID string

// GetClusterID returns the ID of the cluster that has this secret.
func (s *HashSecret) GetClusterID() ClusterID {
	digest := sha256.Sum256(append([]byte("stripedns cluster ID\x00"), s[:]...))
	return ClusterID(hex.EncodeToString(digest[:8]))
}

// MakeKey returns the key of name, a lower-case wire-format name, in zone.
func (s *HashSecret) MakeKey(zone ZoneID, name []byte) Key {
	high, low := siphash.Hash128(binary.LittleEndian.Uint64(s[:])^uint64(zone), binary.LittleEndian.Uint64(s[8:]), name)
	key := FirstKey(zone)
	binary.BigEndian.PutUint64(key[4:], high)
	binary.BigEndian.PutUint32(key[12:], uint32(low))
	return key
}

// MakeKeyAtPosition is MakeKey with the shard that position selects. Adjacent positions share a shard, and the secret decides which.
func (s *HashSecret) MakeKeyAtPosition(zone ZoneID, name []byte, position uint32) Key {
	key := s.MakeKey(zone, name)
	binary.BigEndian.PutUint32(key[4:], position+s.GetPositionOffset(zone))
	return key
}

// GetPositionOffset returns what MakeKeyAtPosition adds to each position. It is not 0.
func (s *HashSecret) GetPositionOffset(zone ZoneID) uint32 {
	return uint32(siphash.Hash(binary.LittleEndian.Uint64(s[:])^uint64(zone), binary.LittleEndian.Uint64(s[8:]), nil)) | 1
}

// The first 32 bits of a hash select the shard. A narrow key divides their range into NarrowShardCount spans, and shifts the
// offset within the span right by NarrowShift. With 120 shards, each span thereby shrinks to a part of its first shard.
const (
	NarrowShardCount = 2 * GroupSize
	NarrowSpan       = 1<<32/NarrowShardCount + 1
	NarrowShift      = 4
)

// MakeNarrowKey is MakeKey for a zone that uses only NarrowShardCount equally spaced shards.
func (s *HashSecret) MakeNarrowKey(zone ZoneID, name []byte) Key {
	key := s.MakeKey(zone, name)
	hash := binary.BigEndian.Uint32(key[4:])
	offset := hash % NarrowSpan
	binary.BigEndian.PutUint32(key[4:], hash-offset+offset>>NarrowShift)
	return key
}

// ListNarrowShards returns the shards of the keys that MakeNarrowKey returns.
func ListNarrowShards(shardCount int) (shards [NarrowShardCount]ShardID) {
	for index := range shards {
		shards[index] = ShardID(index*shardCount/NarrowShardCount + 1)
	}
	return shards
}

// FirstKey returns the lowest key of zone.
func FirstKey(zone ZoneID) Key {
	var key Key
	binary.BigEndian.PutUint32(key[:], uint32(zone))
	return key
}

// LastKey returns the highest key of zone.
func LastKey(zone ZoneID) Key {
	key := MaxKey
	binary.BigEndian.PutUint32(key[:], uint32(zone))
	return key
}

// MaxKey is the highest key of all.
var MaxKey = Key(bytes.Repeat([]byte{0xff}, KeySize))

// Zone returns the zone that the key belongs to.
func (k Key) Zone() ZoneID { return ZoneID(binary.BigEndian.Uint32(k[:])) }

// Shard returns the shard that holds the key, in a cluster of shardCount hash ranges.
func (k Key) Shard(shardCount int) ShardID {
	if k.Zone() == CatalogZone {
		return CatalogShard
	}
	return ShardID(uint64(binary.BigEndian.Uint32(k[4:]))*uint64(shardCount)>>32) + 1
}

// FragmentIndex returns the fragment of this key's values that the member in slot stores.
// Indexes below DataFragments are data; the rotation spreads parity evenly over a group.
func (k Key) FragmentIndex(slot Slot) int {
	return (int(slot) + int(binary.BigEndian.Uint16(k[14:]))) % GroupSize
}

// Compare orders keys bytewise.
func (k Key) Compare(other Key) int { return bytes.Compare(k[:], other[:]) }

// Next returns the key after k. The key after MaxKey is the zero key.
func (k Key) Next() Key {
	for i := KeySize - 1; i >= 0; i-- {
		if k[i]++; k[i] != 0 {
			break
		}
	}
	return k
}

// String returns the key in hexadecimal.
func (k Key) String() string { return hex.EncodeToString(k[:]) }

// MakeShardKey returns a key of zone in the chosen data shard. The keys of one zone and shard sort
// by suffix. A hashed key equals one of them with a probability of 2^-96.
func MakeShardKey(zone ZoneID, shard ShardID, shardCount int, suffix uint64) Key {
	key := FirstKey(zone)
	firstHash := (uint64(shard-1)<<32 + uint64(shardCount) - 1) / uint64(shardCount)
	binary.BigEndian.PutUint32(key[4:], uint32(firstHash))
	return key.WithSuffix(suffix)
}

// WithSuffix returns the key of the same zone and shard whose last 8 bytes are suffix.
func (k Key) WithSuffix(suffix uint64) Key {
	binary.BigEndian.PutUint64(k[8:], suffix)
	return k
}
