package zoneio

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A replacement is a large reduction if it deletes more than both of these parts of the served records.
	largeReductionPercent = 1
	largeReductionCount   = 10
	// maxUnexpectedDeletions is the number of records beyond which a reduction of any zone is large.
	maxUnexpectedDeletions = 100
	// An inventory has countersPerRecord counters for each record of the input, within these bounds. The upper one takes 16 MiB.
	countersPerRecord, minCounterCount, maxCounterCount = 16, 1 << 16, 1 << 22
)

// inventory summarizes the input or the served zone for their comparison, in bounded memory. add is safe for concurrent use.
type inventory struct {
	contentDigest
	state        *catalog.State
	unterminated []zonefile.UnterminatedRecord
	// rrsetSizes counts the records by a hash of their name and type. It leaves out those that a signer maintains.
	rrsetSizes []atomic.Int32

	mutex sync.Mutex // guards the fields below
	// childDS holds the DS records of the names that are served as zones.
	childDS map[catalog.Name][]zone.Record
	// matches has an element for each of unterminated.
	matches []unterminatedMatch
}

// unterminatedMatch holds the records of an inventory that resemble a zonefile.UnterminatedRecord.
type unterminatedMatch struct {
	// longerData lists the data in its RRset of which it may be a truncation.
	longerData [][]byte
	// longerHost is that data in the NS record of another name, since many delegations share a host.
	longerHost []byte
	// hasRecord says that its RRset has its data, and hasHost that any NS record does.
	hasRecord, hasHost bool
}

func (j *importJob) newInventory(content *zonefile.Zone) *inventory {
	return &inventory{
		contentDigest: contentDigest{apex: content.Layout.Apex}, state: j.Catalog.GetState(), unterminated: j.unterminated,
		rrsetSizes: make([]atomic.Int32, min(max(countersPerRecord*content.RecordCount, minCounterCount), maxCounterCount)),
		childDS:    map[catalog.Name][]zone.Record{}, matches: make([]unterminatedMatch, len(j.unterminated)),
	}
}

func (i *inventory) add(records []zone.Record) {
	i.contentDigest.add(records)
	for index := range records {
		record := &records[index]
		if dnssec.IsManagedType(record.Type, len(record.Name) == len(i.apex)) {
			continue
		}
		i.rrsetSizes[(xxhash.Sum64(record.Name)+uint64(record.Type))%uint64(len(i.rrsetSizes))].Add(1)
		if record.Type == dns.TypeDS {
			i.addDS(record)
		}
		for lastIndex := range i.unterminated {
			i.matchUnterminated(&i.unterminated[lastIndex], &i.matches[lastIndex], record)
		}
	}
}

func (i *inventory) addDS(record *zone.Record) {
	if child := i.state.FindZone(catalog.Name(record.Name)); child != nil {
		i.mutex.Lock()
		defer i.mutex.Unlock()
		i.childDS[child.Name] = append(i.childDS[child.Name], zone.Record{Name: child.Layout.Apex, Type: dns.TypeDS, Data: slices.Clone(record.Data)})
	}
}

func (i *inventory) matchUnterminated(last *zonefile.UnterminatedRecord, match *unterminatedMatch, record *zone.Record) {
	isSameName := bytes.Equal(record.Name, last.Name)
	if record.Type != last.Type || !isSameName && record.Type != dns.TypeNS {
		return
	}
	isEqual, isLonger := last.CompareData(record)
	if !isEqual && !isLonger {
		return
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	switch {
	case isEqual:
		match.hasRecord, match.hasHost = match.hasRecord || isSameName, true
	case isSameName:
		match.longerData = append(match.longerData, slices.Clone(record.Data))
	case match.longerHost == nil:
		match.longerHost = slices.Clone(record.Data)
	}
}

// comparison holds the inventories of a replacement.
type comparison struct {
	input, served *inventory
	// isComplete is false if served lacks the damaged shards.
	isComplete bool
}

// compareWithServed reads content and the frozen zone.
func (j *importJob) compareWithServed(ctx context.Context, content *zonefile.Zone) (*comparison, error) {
	result := &comparison{input: j.newInventory(content), isComplete: true}
	if err := visitRecords(ctx, content, result.input.add); err != nil {
		return nil, err
	}
	export := func(cluster *Cluster) error {
		result.served = j.newInventory(content)
		_, err := cluster.exportZone(ctx, j.replaced.Layout.Apex, cluster.takeSnapshot, func(records []zone.Record) error { result.served.add(records); return nil })
		return err
	}
	if err := export(j.Cluster); !errors.Is(err, kv.ErrMayBeLost) {
		return result, err
	}
	damaged, err := j.FindDamagedShards(ctx, []*catalog.Zone{j.replaced}, nil)
	if err != nil {
		return nil, err
	}
	skipping, release, err := j.SkipDamagedShards(ctx, damaged, nil)
	if err != nil {
		return nil, err
	}
	defer release()
	result.isComplete = false
	return result, export(skipping)
}

// countDeleted returns by how many records the RRsets shrink. A changed record does not count, and one that is added to another
// RRset offsets no deletion unless the two hashes collide. deletedCount is therefore a lower bound.
func (c *comparison) countDeleted() (deletedCount, servedCount int64) {
	for index := range c.served.rrsetSizes {
		size := c.served.rrsetSizes[index].Load()
		deletedCount += int64(max(size-c.input.rrsetSizes[index].Load(), 0))
		servedCount += int64(size)
	}
	return deletedCount, servedCount
}

func (j *importJob) checkReduction(deletedCount, servedCount int64) error {
	limit := min(max(largeReductionCount, largeReductionPercent*servedCount/100), maxUnexpectedDeletions)
	if j.options.ExpectedDeletions != nil {
		limit = int64(*j.options.ExpectedDeletions)
	}
	if deletedCount > limit {
		return fmt.Errorf("the replacement would delete at least %d of the %d served records, and up to %d are expected, so %w",
			deletedCount, servedCount, limit, ErrLargeReduction)
	}
	return nil
}

// checkUnterminated fails for a last line that is not served, and is the start of a served record that it replaces, or of a served host.
func (c *comparison) checkUnterminated() (err error) {
	for index, last := range c.input.unterminated {
		served, input := &c.served.matches[index], &c.input.matches[index]
		candidates := slices.DeleteFunc(served.longerData, func(data []byte) bool {
			return slices.ContainsFunc(input.longerData, func(kept []byte) bool { return bytes.Equal(kept, data) })
		})
		if !served.hasHost && served.longerHost != nil {
			candidates = append(candidates, served.longerHost)
		}
		if !served.hasRecord && len(candidates) > 0 {
			err = errors.Join(err, fmt.Errorf("%s has no line break, and its data is the start of the served %s, so %w (if it is complete, end the line)",
				last.Location, rdata.AppendText(nil, last.Type, candidates[0]), ErrTruncatedRecord))
		}
	}
	return err
}
