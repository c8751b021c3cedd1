package shard

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
)

// Reader reads an ordered key-value store.
type Reader interface {
	// Scan calls visit for each key from lower up to but excluding upper, until it returns false.
	// The arguments of visit are valid only during the call.
	Scan(lower, upper []byte, visit func(key, value []byte) bool) error
}

// Snapshot is a point-in-time view of a Disk. It is safe for concurrent use.
type Snapshot interface {
	Reader
	Close() error
}

// Disk is a server's data directory and its marker. Changes collect in one batch, which reads do
// not see. A crash keeps a prefix of the committed batches that includes every synced one.
type Disk interface {
	Reader
	// Set, Delete and DeleteRange copy their arguments.
	Set(key, value []byte)
	Delete(key []byte)
	DeleteRange(lower, upper []byte)
	// Reclaim is DeleteRange for a range that may be large. It also frees the range's space soon.
	Reclaim(lower, upper []byte)
	// GetPressure returns the result of a recent measurement of the free space.
	GetPressure() DiskPressure
	// GetBatchSize returns about the number of bytes in the batch.
	GetBatchSize() int
	// Commit applies the batch atomically.
	Commit() error
	NewSnapshot() Snapshot
	// ReadMarker returns the zero Marker if there is no valid one.
	ReadMarker() (Marker, error)
	// ReadRuntimeMarker returns the copy of the marker that lasts until the machine reboots, and the
	// last argument of WriteProvenIDs. It returns zero values for what is missing.
	ReadRuntimeMarker() (marker Marker, provenIDs []ReplicaID, err error)
	// WriteProvenIDs replaces the list in the runtime marker.
	WriteProvenIDs(ids []ReplicaID) error
	// Sync makes every committed batch durable. It then writes marker and copies it to the runtime
	// marker, unless it is provisional or this process has written a higher counter. A reboot may take
	// the marker back to a lower counter of its incarnation. Sync may run concurrently with any method.
	Sync(marker Marker) error
}

// shardDisk is the Disk as the parts of one replica use it.
type shardDisk struct {
	Disk
	shard kv.ShardID
	*scratch
}

// scratch holds buffers that all replicas of a host share. Their content lasts for one call.
type scratch struct{ keyBuffer, valueBuffer, fragmentBuffer []byte }

// Incarnation identifies a disk's history. It changes whenever the disk is found stale.
type Incarnation uint64

// Marker is the position of a disk in its history. It is stored in every synced batch and, after
// it, outside the data directory, so that an emptied or restored directory is behind its marker.
type Marker struct {
	Incarnation Incarnation `cbor:"1,keyasint"`
	Counter     uint64      `cbor:"2,keyasint"`
	// IsProvisional says that no Raft ID has been taken since the disk was found stale. The marker
	// outside the data directory then keeps its value, so that a data directory which was only
	// unmounted is still current when it returns.
	IsProvisional bool `cbor:"-"`
	// Displaced is the last position of the directory that was missing when this incarnation began, or zero. Its Raft IDs
	// have not been used since, so it is still current if it returns. Only the marker outside the data directory stores it.
	Displaced DisplacedDisk `cbor:"-"`
}

// DisplacedDisk is the incarnation and the counter of an earlier Marker.
type DisplacedDisk struct {
	Incarnation Incarnation
	Counter     uint64
}

// ReplicaID names one Raft ID of one shard.
type ReplicaID struct {
	Shard kv.ShardID
	ID    RaftID
}

// The first byte of a disk key; 0 is left to the Disk. Integers in keys are big-endian. Host.Rewrite must cover each prefix.
const (
	// prefixServer: serverState. formatKey starts with it too.
	prefixServer = 'a'
	// prefixReplica, shard: replicaState.
	prefixReplica = 'b'
	// prefixPeerPosition, incarnation: highestPositions.
	prefixPeerPosition = 'c'
	// prefixFormerMembership, shard: the last Membership of a shard whose replica was deleted.
	prefixFormerMembership = 'f'
	// prefixDamage, shard: the catalog version at which the shard lost records.
	prefixDamage = 'g'
	// prefixLog, shard, index: the entries of one append (decodeLogValue).
	prefixLog = 'l'
	// prefixReceipt, shard, expiry, index: a packed part of a receiptBucket.
	prefixReceipt = 'o'
	// prefixRecord, shard, key: pagemerge.AppendRecord.
	prefixRecord = 'r'

	shardPrefixSize = 5
)

// serverState is the record that describes the whole disk.
type serverState struct {
	Server kv.ServerID `cbor:"1,keyasint"`
	Marker Marker      `cbor:"2,keyasint"`
	// CatalogFloor is a catalog version at which every purged zone was dead.
	CatalogFloor kv.CatalogVersion `cbor:"3,keyasint"`
	// Cluster is empty if a build that supports no format above kv.Format2 wrote the record.
	Cluster kv.ClusterID `cbor:"4,keyasint,omitzero"`
}

func makeShardKey(prefix byte, shard kv.ShardID) []byte {
	return appendShardKey(make([]byte, 0, shardPrefixSize+kv.KeySize+1), prefix, shard)
}

func appendShardKey(buffer []byte, prefix byte, shard kv.ShardID) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, prefix), uint32(shard))
}

func makeLogKey(shard kv.ShardID, index kv.Index) []byte { return appendLogKey(nil, shard, index) }

func appendLogKey(buffer []byte, shard kv.ShardID, index kv.Index) []byte {
	return binary.BigEndian.AppendUint64(appendShardKey(buffer, prefixLog, shard), uint64(index))
}

// makeRecordRange returns the disk key bounds of the records from first to last, inclusive.
func makeRecordRange(shard kv.ShardID, first, last kv.Key) (lower, upper []byte) {
	return append(makeShardKey(prefixRecord, shard), first[:]...), append(append(makeShardKey(prefixRecord, shard), last[:]...), 0)
}

// scanEntries is Reader.Scan with a visitor that can fail.
func scanEntries(reader Reader, lower, upper []byte, visit func(key, value []byte) (more bool, err error)) error {
	var visitErr error
	err := reader.Scan(lower, upper, func(key, value []byte) (more bool) {
		if more, visitErr = visit(key, value); visitErr != nil {
			visitErr = fmt.Errorf("disk key %x: %w", key, visitErr)
		}
		return more && visitErr == nil
	})
	if err != nil {
		return err
	}
	return visitErr
}

// scanStates decodes each value under prefix.
func scanStates[T any](reader Reader, prefix byte, visit func(keySuffix []byte, state *T)) error {
	return scanEntries(reader, []byte{prefix}, []byte{prefix + 1}, func(key, value []byte) (bool, error) {
		state, err := decode[T](value)
		if err == nil {
			visit(key[1:], state)
		}
		return true, err
	})
}

func scanRecords(reader Reader, shard kv.ShardID, first, last kv.Key, visit func(kv.Key, kv.Record) bool) error {
	lower, upper := makeRecordRange(shard, first, last)
	return scanEntries(reader, lower, upper, func(key, value []byte) (bool, error) {
		record, err := pagemerge.ParseRecord(value)
		if err != nil {
			return false, err
		}
		return visit(kv.Key(key[shardPrefixSize:]), record), nil
	})
}

// ReadPage returns the page of shard that starts at first and ends at last or at the page limit.
// scale multiplies that limit.
func ReadPage(reader Reader, shard kv.ShardID, first, last kv.Key, scale int) (*pagemerge.Page, error) {
	return readLimitedPage(reader, shard, first, last, scale*pagemerge.PageRecords, scale*pagemerge.PageBytes)
}

// pageBuffers spares the garbage of a growing page. Its collections delayed lookups more than the pages did.
var pageBuffers = sync.Pool{New: func() any { return new(pagemerge.Packed) }}

func readLimitedPage(reader Reader, shard kv.ShardID, first, last kv.Key, maxRecords, maxBytes int) (*pagemerge.Page, error) {
	buffer := pageBuffers.Get().(*pagemerge.Packed)
	defer pageBuffers.Put(buffer)
	page := &pagemerge.Page{Last: last, Records: (*buffer)[:0]}
	recordCount := 0
	err := scanRecords(reader, shard, first, last, func(key kv.Key, record kv.Record) bool {
		page.Records = page.Records.Append(key, record)
		recordCount++
		isFull := recordCount >= maxRecords || len(page.Records) >= maxBytes
		if isFull {
			page.Last = key
		}
		return !isFull
	})
	*buffer, page.Records = page.Records, append(pagemerge.Packed(nil), page.Records...)
	return page, err
}
