package zoneio

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// An export has two comment lines, by which an import recognizes that it is incomplete or outdated.
const (
	exportStartComment = "; stripedns export begins"
	exportEndFormat    = "; stripedns export ends: zone %016x content %016x"
)

// A replacement is a large reduction if it loses more than both of these parts of the served records.
const (
	largeReductionPercent = 25
	largeReductionCount   = 100
)

// The risks that Options.AcceptRisk decides on.
var (
	ErrIncompleteExport = errors.New("the input is an export without its last line, so it may be truncated")
	ErrOutdatedExport   = errors.New(
		"the zone was updated after the input was exported from it, and the replacement would discard those updates",
	)
	// ErrLowerSerial concerns a signed zone or a secondary, whose serial an import cannot change.
	ErrLowerSerial    = errors.New("secondaries ignore a lower serial")
	ErrLargeReduction = errors.New("the input may be truncated")
)

// contentDigest summarizes a set of records, whatever their order and the SOA serial. It is safe for
// concurrent use.
type contentDigest struct {
	sum         atomic.Uint64
	recordCount atomic.Int64
}

func (d *contentDigest) add(records []zone.Record) {
	d.sum.Add(zone.SumHashes(records))
	d.recordCount.Add(int64(len(records)))
}

// getZoneTag identifies one import of a zone in one cluster. No domain name starts with the byte 0xfe.
func getZoneTag(state *catalog.State, entry *catalog.Zone) uint64 {
	key := state.MakeKey(entry.ID, []byte("\xfeexport"))
	return binary.BigEndian.Uint64(key[8:])
}

// exportComments holds what the comments of a master file say about the export that it came from.
type exportComments struct {
	hasStart, hasEnd bool
	zoneTag, digest  uint64
}

func (e *exportComments) addComment(line []byte) {
	if bytes.HasPrefix(line, []byte(exportStartComment)) {
		e.hasStart = true
	} else if bytes.HasPrefix(line, []byte("; stripedns")) {
		_, err := fmt.Sscanf(string(line), exportEndFormat, &e.zoneTag, &e.digest)
		e.hasEnd = e.hasEnd || err == nil
	}
}

// findRisk returns the reason why importing content, in place of the frozen zone if there is one, probably does harm, or nil.
func (j *importJob) findRisk(ctx context.Context, content *zonefile.Zone) error {
	if j.comments.hasStart && !j.comments.hasEnd {
		return ErrIncompleteExport
	}
	if j.replaced == nil {
		return nil
	}
	if j.replaced.Layout.Chain != nil && content.Layout.Chain == nil {
		return ErrRemovesSignatures
	}
	if now := time.Now().Unix(); j.replacedSOA != nil && zone.IsSerialNewer(j.replacedSOA.GetSerial(now), content.SOA.GetSerial(now)) {
		return fmt.Errorf(
			"the serial would go from %d to %d, and %w",
			j.replacedSOA.GetSerial(now),
			content.SOA.GetSerial(now),
			ErrLowerSerial,
		)
	}
	var served contentDigest
	isComplete, err := j.digestServed(ctx, &served)
	if err != nil {
		return hideOutcome("the input cannot be compared with the served zone", err)
	}
	isOwnExport := j.comments.hasEnd && j.comments.zoneTag == getZoneTag(j.Catalog.GetState(), j.replaced)
	if isOwnExport && !isComplete {
		return errors.New("the zone is damaged, so it may have been updated after the input was exported from it")
	} else if isOwnExport && j.comments.digest != served.sum.Load() {
		return ErrOutdatedExport
	}
	servedCount := served.recordCount.Load()
	if lostCount := servedCount - content.RecordCount; lostCount > largeReductionCount &&
		100*lostCount > largeReductionPercent*servedCount {
		return fmt.Errorf("the zone would shrink from %d to %d records, so %w", servedCount, content.RecordCount, ErrLargeReduction)
	}
	return nil
}

// digestServed adds the records of the frozen zone to digest. isComplete is false if it has left out damaged shards.
func (j *importJob) digestServed(ctx context.Context, digest *contentDigest) (isComplete bool, _ error) {
	export := func(cluster *Cluster) error {
		*digest = contentDigest{}
		_, err := cluster.exportZone(ctx, j.replaced.Layout.Apex, cluster.takeSnapshot, func(records []zone.Record) error { digest.add(records); return nil })
		return err
	}
	if err := export(j.Cluster); !errors.Is(err, kv.ErrMayBeLost) {
		return true, err
	}
	damaged, err := j.FindDamagedShards(ctx, []*catalog.Zone{j.replaced}, nil)
	if err != nil {
		return false, err
	}
	skipping, release, err := j.SkipDamagedShards(ctx, damaged, nil)
	if err != nil {
		return false, err
	}
	defer release()
	return false, export(skipping)
}
