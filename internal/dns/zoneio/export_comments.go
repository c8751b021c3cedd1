package zoneio

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// An export has two comment lines, by which an import recognizes that it is incomplete or outdated.
const (
	ExportStartComment = "; stripedns export begins"
	exportEndFormat    = "; stripedns export ends: zone %016x content %016x id %016x name %016x"
)

// contentDigest summarizes a set of records, whatever their order and the SOA serial. It is safe for
// concurrent use.
type contentDigest struct {
	apex []byte
	// unmanagedSum leaves out the types that the cluster maintains in a zone that it signs.
	sum, unmanagedSum atomic.Uint64
	recordCount       atomic.Int64
}

func (d *contentDigest) add(records []zone.Record) {
	sum := zone.SumHashes(records)
	d.sum.Add(sum)
	d.recordCount.Add(int64(len(records)))
	if slices.ContainsFunc(records, func(record zone.Record) bool {
		return dnssec.IsManagedType(record.Type, len(record.Name) == len(d.apex))
	}) {
		sum = zone.SumHashes(dnssec.RemoveManaged(records, d.apex))
	}
	d.unmanagedSum.Add(sum)
}

// getSum covers the records that users control, so that signing, renewals and rollovers do not change it.
func (d *contentDigest) getSum(isSignedByCluster bool) uint64 {
	if isSignedByCluster {
		return d.unmanagedSum.Load()
	}
	return d.sum.Load()
}

func digestContent(ctx context.Context, content *zonefile.Zone) (*contentDigest, error) {
	digest := &contentDigest{apex: content.Layout.Apex}
	return digest, visitRecords(ctx, content, digest.add)
}

// visitRecords passes the records of each stripe to visit, from several goroutines. They are valid only during the call.
func visitRecords(ctx context.Context, content *zonefile.Zone, visit func([]zone.Record)) error {
	return content.ShareRecords(ctx, runtime.GOMAXPROCS(0), func(batches iter.Seq[zonefile.Batch]) error {
		for batch := range batches {
			visit(batch.Records)
		}
		return nil
	})
}

// getZoneTag identifies a zone's ID in one cluster.
func getZoneTag(state *catalog.State, served *catalog.Zone) uint64 {
	return hashTag(state, served.ID, "")
}

// getNameTag identifies a zone's name in one cluster.
func getNameTag(state *catalog.State, served *catalog.Zone) uint64 {
	return hashTag(state, kv.CatalogZone, served.Name)
}

// hashTag returns the end of a key that no record has, since no domain name starts with the byte 0xfe.
func hashTag(state *catalog.State, id kv.ZoneID, name catalog.Name) uint64 {
	key := state.HashSecret.MakeKey(id, []byte("\xfeexport"+name))
	return binary.BigEndian.Uint64(key[8:])
}

// exportComments holds what the comments of a master file say about the export that it came from.
type exportComments struct {
	hasStart, hasEnd bool
	// zoneTag identifies the zone's ID. The exports of earlier releases may have only these two fields.
	zoneTag, digest uint64
	// id is random, so that it tells exports of equal content apart.
	id uint64
	// nameTag identifies the zone's name, which outlasts an import or a rebuild.
	nameTag uint64
}

func (e *exportComments) addComment(line []byte) {
	if bytes.HasPrefix(line, []byte(ExportStartComment)) {
		e.hasStart = true
	} else if bytes.HasPrefix(line, []byte("; stripedns")) {
		fieldCount, _ := fmt.Sscanf(string(line), exportEndFormat, &e.zoneTag, &e.digest, &e.id, &e.nameTag)
		e.hasEnd = e.hasEnd || fieldCount >= 2
	}
}

func (e *exportComments) isExportOf(state *catalog.State, served *catalog.Zone) bool {
	return e.hasEnd && (e.nameTag == getNameTag(state, served) || e.zoneTag == getZoneTag(state, served))
}

// isOutdated reports whether the zone has changed since the export, other than by imports of edited copies of that export.
func (e *exportComments) isOutdated(served *catalog.Zone, digest *contentDigest) bool {
	sum := digest.getSum(served.Signing != nil)
	return e.digest != sum && e.digest != digest.sum.Load() && served.SourceExport != catalog.SourceExport{ID: e.id, Digest: sum}
}

// getSourceExport returns catalog.Zone.SourceExport for content.
func (j *importJob) getSourceExport(ctx context.Context, content *zonefile.Zone) (catalog.SourceExport, error) {
	state := j.Catalog.GetState()
	if j.originalID != 0 {
		return j.replaced.SourceExport, nil
	}
	if !j.comments.isExportOf(state, &catalog.Zone{Name: catalog.Name(content.Layout.Apex)}) {
		return catalog.SourceExport{}, nil
	}
	digest, err := digestContent(ctx, content)
	return catalog.SourceExport{ID: j.comments.id, Digest: digest.getSum(j.signing != nil && j.signing.Keys != nil)}, err
}
