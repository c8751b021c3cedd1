package cellfill

import (
	"slices"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// keysPerPrefetch is the number of keys whose cache misses overlap.
const keysPerPrefetch = 32

// Source is a table that has exactly the state of Log at Applied.
type Source struct {
	Log       cellwire.Log
	Table     *ramtable.Table
	Deletions *Deletions
	// TableID is not 0, and changes whenever the table starts again.
	TableID      uint64
	Slot         kv.Slot
	Applied      kv.Index
	CatalogFloor kv.CatalogVersion
	// PageBytes ends a page.
	PageBytes int
}

// Serve answers request. source is nil if the server has no such table. The caller is the table's writer.
func Serve(source *Source, request *cellwire.FillRequest) *cellwire.FillReply {
	refusal := &cellwire.FillReply{Log: request.Log, Nonce: request.Nonce, Status: cellwire.FillRefused}
	if source == nil || source.Log != request.Log || request.Cursor.Table != 0 && request.Cursor.Table != source.TableID {
		return refusal
	}
	if request.ListsDeletions && !source.Deletions.hasAll(request.Since, source.Applied) {
		refusal.Status = cellwire.FillLacksDeletions
		return refusal
	}
	if source.Applied < max(request.Base, request.Digest.MinApplied) {
		refusal.Status = cellwire.FillBehind
		return refusal
	}
	reply := &cellwire.FillReply{
		Log: request.Log, Nonce: request.Nonce, Applied: source.Applied, CatalogFloor: source.CatalogFloor, KeyCount: uint64(source.Table.Len()),
		TableBytes: uint64(source.Table.GetLiveSize()),
	}
	page := cellwire.FragmentWriter{Fragments: make([]byte, 0, estimateReplySize(source, request))}
	var fragment []byte
	isRefused, visitedSize := false, 0
	// toFragment reports whether the reply covers record.
	toFragment := func(key kv.Key, record *kv.Record) bool {
		if !record.HasValue() || record.Version > request.Base || !key.IsInCells() {
			return false
		}
		if record.Kind == kv.Full {
			if _, err := erasure.Open(key, record.Version, record.Data); err != nil {
				isRefused = true
				return false
			}
			fragment = erasure.AppendFragment(fragment[:0], record.Data, key.FragmentIndex(source.Slot))
			record.Data = fragment
		}
		return true
	}
	addRecord := func(key kv.Key, record kv.Record) {
		if visitedSize += kv.KeySize; record.Version <= request.Since {
			return
		}
		if visitedSize += len(record.Data); toFragment(key, &record) {
			page.Add(key, record.Version, record.Data)
		}
	}
	var batch prefetch.Batch
	for keys := range slices.Chunk(request.Keys, keysPerPrefetch) {
		for _, load := range []func(kv.Key, *prefetch.Batch){source.Table.PrefetchIndex, source.Table.PrefetchEntry} {
			for _, key := range keys {
				load(key, &batch)
			}
			batch.Flush()
		}
		for _, key := range keys {
			addRecord(key, source.Table.Get(key))
		}
		if len(page.Fragments) > sizeFactor*source.Table.GetLiveSize() {
			// The request repeats its keys.
			return refusal
		}
	}
	if digest := &request.Digest; digest.FirstBin < digest.EndBin {
		binCount := max(digestPageFactor*source.PageBytes*ramtable.BinCount/(source.Table.GetLiveSize()+1), ramtable.BinCount/(source.Table.Len()+1), 1)
		reply.EndBin = min(digest.FirstBin+binCount, digest.EndBin)
		hasher, omitted := recordHasher{secret: digest.Secret}, slices.SortedFunc(slices.Values(request.Keys), kv.Key.Compare)
		if !source.Table.VisitBins(digest.FirstBin, reply.EndBin, func(key kv.Key, record kv.Record) {
			if _, isOmitted := slices.BinarySearchFunc(omitted, key, kv.Key.Compare); !isOmitted && toFragment(key, &record) {
				reply.Sum += hasher.hashRecord(key, record)
			}
		}) {
			return refusal
		}
	} else if len(request.Keys) == 0 && request.ListsDeletions {
		reply.IsLast = source.Deletions.readPage(request.Since, request.Base, source.PageBytes, &page)
	} else if len(request.Keys) == 0 {
		reply.Next = cellwire.Cursor{Table: source.TableID, ScanCursor: request.Cursor.ScanCursor}
		for !reply.IsLast && visitedSize < source.PageBytes {
			reply.IsLast = !source.Table.ScanRecords(&reply.Next.ScanCursor, addRecord)
		}
	}
	if isRefused {
		return refusal
	}
	reply.Records = page.Fragments
	return reply
}

// estimateReplySize only sizes an allocation. A page passes its limit by part of one step of the scan.
func estimateReplySize(source *Source, request *cellwire.FillRequest) int {
	tableSize := source.Table.GetLiveSize()
	size := source.PageBytes
	if len(request.Keys) > 0 || request.Digest.EndBin > 0 {
		size = min(size, tableSize/(source.Table.Len()+1)*len(request.Keys))
	}
	return min(size+size/8, tableSize)
}
