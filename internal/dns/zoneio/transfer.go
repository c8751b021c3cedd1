// Package zoneio moves whole zones into and out of a cluster.
//
// An import never changes a served zone. It validates the whole input, loads it under a new zone ID that no lookup uses, and
// then switches the catalog to that ID (import.go). A failure at any earlier step therefore leaves nothing visible. Signing
// and rebuilding are imports whose source is the served zone (sign.go, catchup.go).
//
// An export scans pinned shards, in one of two ways (snapshot.go). A master file shows one instant, so the zone's updates
// pause while the shards are pinned. A zone transfer shows one serial: it pauses nothing, and undoes the changes that
// package changelog has recorded since that serial.
package zoneio

import (
	"context"
	"io"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// Cluster imports and exports zones. It is safe for concurrent use.
type Cluster struct {
	Store kv.Store
	// Scanner is needed only for export.
	Scanner kv.Scanner
	Catalog *catalog.Catalog
	// Signer is needed only to import a zone that the cluster signs.
	Signer dnssec.TimedSigner
	// GetLateness, unless nil, is the signal of the overload.Pacer of each scan of a zone.
	GetLateness func() time.Duration

	// exportCounters is set by ReportExports.
	exportCounters *progressCounters
	// shared is set by ShareSnapshot.
	shared *sharedSnapshot
	// partial is set by SkipShards.
	partial *partialSnapshot
	// early is set by TransferCurrentZone.
	early *earlySOA
}

// Source reads and validates a zone. A fault in the content is a *zonefile.Error.
type Source func(context.Context, zonefile.Options) (*zonefile.Zone, error)

// FromFile reads the master file at path.
func FromFile(path string) Source {
	return func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		return zonefile.ReadFile(ctx, path, options)
	}
}

// FromReader reads a master file in which $INCLUDE is an error.
func FromReader(reader io.Reader) Source {
	return func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		return zonefile.Read(ctx, reader, options)
	}
}

// FromRecords reads records. Without Options.Origin, the first record's owner is the zone's name.
func FromRecords(records []zone.Record) Source {
	return func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		return zonefile.ReadRecords(ctx, func(yield func(zone.Record, error) bool) {
			for _, record := range records {
				if !yield(record, nil) {
					return
				}
			}
		}, options)
	}
}

// FromBackup reads the export of a zone. It accepts records that are stored but no longer valid as input.
func FromBackup(reader io.Reader) Source {
	return func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		options.IsRestore = true
		return zonefile.Read(ctx, reader, options)
	}
}
