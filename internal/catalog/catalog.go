package catalog

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// pollInterval separates the attempts of a caller that waits for another process.
	pollInterval = 10 * time.Millisecond
	// limitedRefreshInterval bounds the reads that unauthenticated clients cause to 50 a second.
	limitedRefreshInterval = 20 * time.Millisecond
	// followInterval is the mean time between the refreshes of an idle process.
	followInterval = 30 * time.Second
	// publishAttempts is the number of times that a shard is asked to apply a version.
	publishAttempts = 3
	// maxAttachmentSize bounds the commands that a publication carries to every data shard.
	maxAttachmentSize = 16 << 10
	// maxQueuedAttachments exceeds the number of shards of a server. Further ones are dropped.
	maxQueuedAttachments = 64
)

// Source fetches the catalog from other servers, for when the metadata group is unreachable.
type Source interface {
	// FetchState returns the result of State.EncodeSince(knownVersion) on some server. It prefers
	// a server whose State has at least minimumVersion.
	FetchState(ctx context.Context, knownVersion, minimumVersion kv.CatalogVersion) ([]byte, error)
}

// Options configures a Catalog. The zero value is valid.
type Options struct {
	// IsGateway says that the process has a gateway's certificate, which allows only some commands.
	IsGateway bool
	// IsInCell says that the process is a cell server, which gets new versions from its cell and is far from the metadata group.
	IsInCell bool
	// ReadThroughCore is set in a cell, which may not read the log. It returns what a State at knownVersion lacks of the current one.
	ReadThroughCore func(ctx context.Context, knownVersion kv.CatalogVersion) ([]byte, error)
	// Source is optional.
	Source Source
	// Attachments is nil only if every process is trusted, as in the simulator.
	Attachments AttachmentSigner
	// Now returns the local time, on which timeouts are measured; the default is time.Now.
	Now func() time.Time
	// DisableSharing makes every caller perform its own reads and publications. The Catalog then
	// starts no goroutine and blocks only in the Store, as the simulator requires.
	DisableSharing bool
}

// Catalog reads and changes the catalog. It is safe for concurrent use.
// An error that wraps kv.ErrUnknownOutcome leaves open whether the change takes effect.
//
// It is assembled from parts in three layers, and a part can use only those below it. The commandLog
// reads and appends commands. The publisher brings a version into force on every shard. Each of the
// others performs the operations on one subject.
type Catalog struct {
	*publisher
	credentialOperations
	fleetOperations
	zoneOperations
	splitRecords zone.SplitRecordCache
}

// credentialOperations changes keys and tokens.
type credentialOperations struct{ *publisher }

// fleetOperations changes the servers, their groups and secrets, and the cluster's format.
type fleetOperations struct{ *publisher }

// zoneOperations creates, replaces, deletes, configures and pins zones.
type zoneOperations struct{ *publisher }

// NewCatalog returns a Catalog that installs whatever it reads in cache.
func NewCatalog(store kv.Store, cache *Cache, options Options) *Catalog {
	if options.Now == nil {
		options.Now = time.Now
	}
	p := newPublisher(newCommandLog(store, cache, options))
	return &Catalog{publisher: p, credentialOperations: credentialOperations{p}, fleetOperations: fleetOperations{p}, zoneOperations: zoneOperations{p}}
}

func raiseVersion[Version ~uint64](maximum *atomic.Uint64, version Version) {
	for current := maximum.Load(); current < uint64(version) && !maximum.CompareAndSwap(current, uint64(version)); {
		current = maximum.Load()
	}
}

// GetTime returns the result of Options.Now.
func (c *Catalog) GetTime() time.Time { return c.options.Now() }
