package catalog

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/kv"
)

// publisher writes catalog versions to every data shard, and receives the commands that come with them.
type publisher struct {
	*commandLog
	// publishedVersion is the highest version that this process has published.
	publishedVersion atomic.Uint64
	// receiptExpiry is the highest that a shard has reported. It is raised before publishedVersion.
	receiptExpiry atomic.Uint64
	publications  sharedRounds
	// attachments leads from DeliverAttachment to Follow.
	attachments   chan []byte
	lastRedaction atomic.Pointer[attachmentPair]
}

func newPublisher(log *commandLog) *publisher {
	p := &publisher{commandLog: log, attachments: make(chan []byte, maxQueuedAttachments)}
	p.publications = sharedRounds{execute: p.publishCached, isDisabled: log.options.DisableSharing}
	return p
}

// IsPublished reports whether version is known to be published, without I/O.
func (p *publisher) IsPublished(version kv.CatalogVersion) bool {
	return version <= p.getPublishedVersion()
}

func (p *publisher) getPublishedVersion() kv.CatalogVersion {
	return max(p.GetState().PublishedVersion, kv.CatalogVersion(p.publishedVersion.Load()))
}

// getReceiptExpiry covers every publication that an earlier call of getPublishedVersion has reported.
func (p *publisher) getReceiptExpiry() int64 {
	return max(p.GetState().Receipts.PublishedExpiry, int64(p.receiptExpiry.Load()))
}

// Publish returns once a quorum of every data shard has applied at least version, which must not
// exceed the version of the cached State.
func (p *publisher) Publish(ctx context.Context, version kv.CatalogVersion) error {
	if p.IsPublished(version) {
		return nil
	}
	return p.publications.join(ctx)
}

func (p *publisher) publishCached(ctx context.Context) error {
	state := p.GetState()
	version := state.Version
	if p.IsPublished(version) {
		return nil
	}
	p.counters.publications.Add(1)
	write := kv.Write{Kind: kv.WritePublish, CatalogVersion: version, Scope: state.getScope(min(p.getPublishedVersion(), version))}
	write.Data = p.getAttachment(ctx, state)
	results, err := p.writeEveryShard(ctx, write)
	if err != nil {
		return fmt.Errorf("publish catalog version %d: %w", version, err)
	}
	for index := range results {
		raiseVersion(&p.receiptExpiry, uint64(results[index].Publication.ReceiptExpiry))
	}
	raiseVersion(&p.publishedVersion, version)
	return nil
}

// writeEveryShard submits an idempotent write to every data shard, and returns their results in no particular order.
func (p *publisher) writeEveryShard(ctx context.Context, template kv.Write) (results []kv.WriteResult, err error) {
	writes := make([]kv.Write, p.GetState().ShardCount)
	for index := range writes {
		writes[index] = template
		writes[index].Shard = kv.ShardID(index + 1)
	}
	for attempt := 1; ; attempt++ {
		var failed []kv.Write
		var cause error
		for index, result := range p.store.Write(ctx, writes...) {
			if result.Err != nil {
				failed, cause = append(failed, writes[index]), result.Err
			} else {
				results = append(results, result)
			}
		}
		if len(failed) == 0 {
			return results, nil
		}
		if attempt == publishAttempts || p.store.Sleep(ctx, pollInterval) != nil {
			return nil, fmt.Errorf("%d shards did not acknowledge, among them shard %d: %w", len(failed), failed[0].Shard, cause)
		}
		writes = failed
	}
}

// submitAndPublish applies entry and returns once no front end can read or write without seeing it.
func (p *publisher) submitAndPublish(ctx context.Context, entry command) (kv.CatalogVersion, error) {
	version, _, err := p.submit(ctx, entry)
	if err != nil {
		return 0, err
	}
	if err := p.Publish(ctx, version); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnpublished, err)
	}
	return version, nil
}

// notePublication records that version is published. That only saves other processes from publishing again, so a failure does not matter.
func (p *publisher) notePublication(ctx context.Context, version kv.CatalogVersion) {
	_, _, _ = p.submit(ctx, &recordPublication{Version: version, ReceiptExpiry: p.getReceiptExpiry()})
}

// DeliverAttachment takes the Data of a kv.WritePublish that a local shard has applied. It holds
// the published commands, so that a version which replies show can be fetched from servers while the
// metadata group is unavailable. It does not block; Follow installs the commands.
func (p *publisher) DeliverAttachment(data []byte) {
	select {
	case p.attachments <- data:
	default:
		p.counters.skippedAttachments.Add(1)
	}
}

// Follow installs delivered attachments until ctx is done. It also refreshes the cache about twice a
// minute, so that an idle process learns of new datagram secrets and revoked certificates.
func (p *publisher) Follow(ctx context.Context) {
	var refresher sync.WaitGroup
	defer refresher.Wait()
	refresher.Go(func() {
		for p.store.Sleep(ctx, followInterval/2+rand.N(followInterval)) == nil { //nolint:gosec // Jitter.
			if _, err := p.Refresh(ctx); err != nil {
				p.counters.followFailures.Add(1)
			}
		}
	})
	for {
		select {
		case data := <-p.attachments:
			p.installAttachment(data)
		case <-ctx.Done():
			return
		}
	}
}

// announce applies a command whose safety does not depend on publication. It publishes only to
// spread the command quickly, so that a shard without a quorum does not block the repair of a fleet.
func (p *publisher) announce(ctx context.Context, entry command) error {
	version, _, err := p.submit(ctx, entry)
	if err == nil {
		_ = p.Publish(ctx, version) // Follow delivers the command otherwise.
	}
	return err
}
