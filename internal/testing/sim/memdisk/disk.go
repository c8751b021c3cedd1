// Package memdisk implements shard.Disk in memory, with crashes, backups and injected errors.
package memdisk

import (
	"bytes"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/kv/shard"
)

// Step is a point in a disk operation at which the process can block, crash or get an error.
type Step uint8

// The steps of a synced commit and its marker come in this order.
const (
	// BeforeCommit precedes a non-empty batch.
	BeforeCommit Step = iota
	// BeforeSync follows a batch that is applied but not durable yet.
	BeforeSync
	// BeforeMarker lies between a synced batch and its marker.
	BeforeMarker
	// AfterMarker follows the write of the marker, before the host learns of it.
	AfterMarker
	// BeforeScan precedes a read.
	BeforeScan
)

type entry struct {
	key string
	// value is immutable, so that images share it.
	value []byte
}

// Image is the content of a data directory, sorted by key. It implements shard.Snapshot.
type Image []entry

// change sets key to value, or if upper is not empty deletes the keys from key to before upper.
type change struct {
	entry
	upper string
}

func (image Image) search(key string) (int, bool) {
	return slices.BinarySearchFunc(image, key, func(e entry, key string) int { return strings.Compare(e.key, key) })
}

func (image Image) applyBatch(batch []change) Image {
	for _, c := range batch {
		switch index, found := image.search(c.key); {
		case c.upper != "":
			end, _ := image.search(c.upper)
			image = slices.Delete(image, index, max(index, end))
		case found:
			image[index] = c.entry
		default:
			image = slices.Insert(image, index, c.entry)
		}
	}
	return image
}

// Scan implements shard.Reader. It overwrites the arguments of visit afterwards, so that a caller
// that retains them reads wrong data.
func (image Image) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	index, _ := image.search(string(lower))
	var buffer []byte
	for more := true; more && index < len(image) && image[index].key < string(upper); index++ {
		e := image[index]
		buffer = append(append(buffer[:0], e.key...), e.value...)
		more = visit(buffer[:len(e.key):len(e.key)], buffer[len(e.key):])
		clear(buffer)
	}
	return nil
}

// Close implements shard.Snapshot.
func (Image) Close() error { return nil }

// Disk is a data directory with its marker. The zero value is an empty disk.
type Disk struct {
	// Pressure is the result of GetPressure.
	Pressure shard.DiskPressure
	// OnStep, if set, is called at each Step. It may block; its error fails the operation.
	OnStep func(Step) error
	// Marker is the content of the marker file.
	Marker shard.Marker
	// syncedMarker is the first one of its incarnation. Later ones are written without a sync.
	syncedMarker shard.Marker
	// writtenCounter is that of the last marker that the present process has written.
	writtenCounter uint64
	// runtimeMarker and provenIDs last until Reboot.
	runtimeMarker shard.Marker
	provenIDs     []shard.ReplicaID

	// current is synced with the unsynced batches applied.
	current, synced Image
	unsynced        [][]change
	batch           []change
	syncedCount     int
	generation      uint64
}

func (d *Disk) reachStep(step Step) error {
	if d.OnStep == nil {
		return nil
	}
	return d.OnStep(step)
}

// Scan implements shard.Disk.
func (d *Disk) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if err := d.reachStep(BeforeScan); err != nil {
		return err
	}
	return d.current.Scan(lower, upper, visit)
}

// Set implements shard.Disk.
func (d *Disk) Set(key, value []byte) {
	d.batch = append(d.batch, change{entry: entry{string(key), bytes.Clone(value)}})
}

// Delete implements shard.Disk.
func (d *Disk) Delete(key []byte) {
	upper := string(key) + "\x00"
	d.batch = append(d.batch, change{entry: entry{key: upper[:len(key)]}, upper: upper})
}

// DeleteRange implements shard.Disk.
func (d *Disk) DeleteRange(lower, upper []byte) {
	d.batch = append(d.batch, change{entry: entry{key: string(lower)}, upper: string(upper)})
}

// Commit implements shard.Disk.
func (d *Disk) Commit() error {
	if len(d.batch) > 0 {
		if err := d.reachStep(BeforeCommit); err != nil {
			return err
		}
		d.current = d.current.applyBatch(d.batch)
		d.unsynced, d.batch = append(d.unsynced, d.batch), nil
	}
	return nil
}

// syncBatches makes the first batchCount unsynced batches durable.
func (d *Disk) syncBatches(batchCount int) {
	for _, batch := range d.unsynced[:batchCount] {
		d.synced = d.synced.applyBatch(batch)
	}
	d.unsynced = d.unsynced[batchCount:]
	d.syncedCount += batchCount
	d.generation++
}

// NewSnapshot implements shard.Disk.
func (d *Disk) NewSnapshot() shard.Snapshot { return slices.Clone(d.current) }

// ReadMarker implements shard.Disk.
func (d *Disk) ReadMarker() (shard.Marker, error) { return d.Marker, nil }

// ReadRuntimeMarker implements shard.Disk.
func (d *Disk) ReadRuntimeMarker() (shard.Marker, []shard.ReplicaID, error) {
	return d.runtimeMarker, d.provenIDs, nil
}

// WriteProvenIDs implements shard.Disk.
func (d *Disk) WriteProvenIDs(ids []shard.ReplicaID) error {
	d.provenIDs = slices.Clone(ids)
	return nil
}

// Reboot erases the runtime marker, and the unsynced writes of the marker.
func (d *Disk) Reboot() {
	d.runtimeMarker, d.provenIDs = shard.Marker{}, nil
	if d.Marker.Incarnation == d.syncedMarker.Incarnation {
		d.Marker.Counter = min(d.Marker.Counter, d.syncedMarker.Counter)
	}
}

// Sync implements shard.Disk. Batches that are committed while it blocks stay unsynced.
func (d *Disk) Sync(marker shard.Marker) error {
	committedCount := d.syncedCount + len(d.unsynced)
	if err := d.reachStep(BeforeSync); err != nil {
		return err
	}
	d.syncBatches(max(committedCount-d.syncedCount, 0))
	if err := d.reachStep(BeforeMarker); err != nil {
		return err
	}
	if !marker.IsProvisional && marker.Counter >= d.writtenCounter {
		d.Marker, d.runtimeMarker, d.writtenCounter = marker, marker, marker.Counter
		if marker.Incarnation != d.syncedMarker.Incarnation {
			d.syncedMarker = marker
		}
	}
	return d.reachStep(AfterMarker)
}

// GetUnsyncedCount returns the number of committed batches that a crash may drop.
func (d *Disk) GetUnsyncedCount() int { return len(d.unsynced) }

// IsSynced reports whether a crash would lose nothing.
func (d *Disk) IsSynced() bool { return len(d.unsynced) == 0 && len(d.batch) == 0 }

// Crash keeps the first keptCount unsynced batches, and drops the others and the open batch.
func (d *Disk) Crash(keptCount int) {
	d.syncBatches(keptCount)
	d.current, d.batch, d.unsynced, d.writtenCounter = slices.Clone(d.synced), nil, nil, 0
}

// GetSynced returns what a power loss would leave. It is valid until the generation changes.
func (d *Disk) GetSynced() (image Image, generation uint64) { return d.synced, d.generation }

// Restore replaces the data directory by a copy of image; nil empties it. The marker stays.
func (d *Disk) Restore(image Image) {
	d.synced = slices.Clone(image)
	d.Crash(0)
}

// Corrupt inverts the last byte of the value of the key that ends with keySuffix. It returns false
// if there is no such key, or while any batch is unsynced.
func (d *Disk) Corrupt(keySuffix []byte) bool {
	index := slices.IndexFunc(d.synced, func(e entry) bool { return strings.HasSuffix(e.key, string(keySuffix)) })
	if index < 0 || !d.IsSynced() {
		return false
	}
	value := bytes.Clone(d.synced[index].value)
	value[len(value)-1] ^= 0xff
	d.synced[index].value, d.current[index].value = value, value
	d.generation++
	return true
}

// GetBatchSize implements shard.Disk. It takes every change for a large one, so that batches also end by size.
func (d *Disk) GetBatchSize() int { return len(d.batch) << 15 }

// Reclaim implements shard.Disk.
func (d *Disk) Reclaim(lower, upper []byte) { d.DeleteRange(lower, upper) }

// GetPressure implements shard.Disk.
func (d *Disk) GetPressure() shard.DiskPressure { return d.Pressure }

// Clone returns a copy that shares no mutable state with d.
func (d *Disk) Clone() Disk {
	copied := *d
	copied.current, copied.synced = slices.Clone(d.current), slices.Clone(d.synced)
	copied.unsynced, copied.batch = slices.Clone(d.unsynced), slices.Clone(d.batch)
	return copied
}
