package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// The receipt of a signed update (kv.IdempotencyKey) lies in the shard of the changed name, and the zone's ID selects
// that shard. A copy of the message that arrives after the zone was replaced therefore goes to another
// shard. The catalog keeps the former ID for as long as such a copy can be valid.
//
// To keep new messages from asking the former shards too, each shard answers a publication with the highest
// expiry among its receipts. No message that expires later was applied before that publication.

const (
	// retiredZoneSlack keeps a RetiredZone past its ReceiptExpiry, for front ends whose clocks are behind.
	retiredZoneSlack = time.Minute
	// firstCopyDelay is the time after its signing within which the first copy of a message is expected.
	firstCopyDelay = 3 * time.Second
)

// RetiredZone is an import of a zone that has been replaced or deleted. The ID kv.ProbeZone stands for the
// time in which the zone was not served, and its updates were refused.
type RetiredZone struct {
	Name Name
	ID   kv.ZoneID
	// ReceiptExpiry is at least the expiry of every message that was applied under ID.
	ReceiptExpiry int64
}

// Receipts says where the receipts of earlier messages are. Its times are in Unix seconds.
type Receipts struct {
	// PublishedExpiry is at least the expiry of every message that was applied before State.PublishedVersion was published.
	PublishedExpiry int64 `cbor:",omitempty"`
	// RetiredZones is sorted by ReceiptExpiry.
	RetiredZones []RetiredZone `cbor:",omitempty"`
	// ExpiryFloor is the highest ReceiptExpiry that was dropped from RetiredZones, or that the cluster of a restored backup had.
	ExpiryFloor int64 `cbor:",omitempty"`
	// MinSigningTime excludes the messages that may have been applied without a receipt in this cluster:
	// before the upgrade to kv.Format2, or in the cluster that made a restored backup.
	MinSigningTime int64 `cbor:",omitempty"`
	// NeedsSigningTime says that the format has risen, and that MinSigningTime does not cover that yet.
	NeedsSigningTime bool `cbor:",omitempty"`
}

// IsComplete reports whether the receipt of a message with these times can be found if there is one.
func (r *Receipts) IsComplete(signedAt, expiry int64) bool {
	return signedAt >= r.MinSigningTime && expiry > r.ExpiryFloor
}

// HasCompleteReceipts is Receipts.IsComplete, but false until CompleteConversion. Below kv.Format5, NeedsSigningTime
// may be left from an earlier release, which accepted updates regardless.
func (s *State) HasCompleteReceipts(signedAt, expiry int64) bool {
	return s.Receipts.IsComplete(signedAt, expiry) && (!s.Receipts.NeedsSigningTime || s.GetFormat() < kv.Format5)
}

// ListRetiredIDs returns the former IDs of the zone name under which a message with this expiry may have been applied.
func (r *Receipts) ListRetiredIDs(name Name, expiry int64) (ids []kv.ZoneID) {
	for _, retired := range slices.Backward(r.RetiredZones) {
		if retired.ReceiptExpiry < expiry {
			break
		}
		if retired.Name == name {
			ids = append(ids, retired.ID)
		}
	}
	return ids
}

// retireZone records previous, whose pending change is published, and drops the entries that have expired at
// now. A wrong now affects no safety property, because ExpiryFloor covers what is dropped.
func (r *Receipts) retireZone(previous *Zone, now UnixMilli) {
	retired := append(slices.Clip(r.RetiredZones), RetiredZone{previous.Name, previous.ID, r.PublishedExpiry})
	limit := max(time.UnixMilli(int64(now)).Add(-retiredZoneSlack).Unix(), 0)
	for ; len(retired) > 0 && retired[0].ReceiptExpiry <= limit; retired = retired[1:] {
		r.ExpiryFloor = max(r.ExpiryFloor, retired[0].ReceiptExpiry)
	}
	if r.RetiredZones = nil; len(retired) > 0 {
		r.RetiredZones = retired
	}
}

// retireAbsence records that the zone name, whose pending change is published, was not served before.
func (s *State) retireAbsence(name Name, now UnixMilli) {
	s.Receipts.retireZone(&Zone{Name: name, ID: kv.ProbeZone}, now)
}

// RefuseOlderSignatures makes every front end answer SERVFAIL to the updates that were signed up to
// signedAt, or up to now if that is earlier or signedAt is zero. It first waits until their first copies have arrived.
func (o *fleetOperations) RefuseOlderSignatures(ctx context.Context, signedAt time.Time) error {
	return o.RefuseEarlierMessages(ctx, signedAt, 0)
}

// RefuseEarlierMessages is RefuseOlderSignatures for clients whose clocks may be up to clockLead ahead. It also refuses
// the new updates of other clients until clockLead after signedAt.
func (o *fleetOperations) RefuseEarlierMessages(ctx context.Context, signedAt time.Time, clockLead time.Duration) error {
	// A wrong clock in this process must not block updates, so the time is the median of the shards' leaders.
	results, err := o.writeEveryShard(ctx, kv.Write{Kind: kv.WritePublish, CatalogVersion: GenesisVersion})
	if err != nil {
		return fmt.Errorf("read the clocks of the shards: %w", err)
	}
	slices.SortFunc(results, func(a, b kv.WriteResult) int { return a.Publication.Time.Compare(b.Publication.Time) })
	now := results[len(results)/2].Publication.Time
	if signedAt.IsZero() || signedAt.After(now) {
		signedAt = now
	}
	signedAt = signedAt.Add(clockLead)
	if err := o.store.Sleep(ctx, min(max(signedAt.Add(firstCopyDelay).Sub(now), 0), firstCopyDelay)); err != nil {
		return err
	}
	_, err = o.submitAndPublish(ctx, &raiseSigningTime{MinSigningTime: signedAt.Unix() + 1})
	return err
}

// GetReceiptExpiry returns at least the expiry of every message that was applied before a publication that this process knows of.
// That includes the messages in the zones that it has pinned.
func (p *publisher) GetReceiptExpiry() int64 {
	return max(p.getReceiptExpiry(), p.GetState().Receipts.ExpiryFloor)
}

// RefuseEarlierExpiries makes every front end answer SERVFAIL to the updates whose signatures expire up to expiry, which
// is a result of GetReceiptExpiry in another cluster. Unlike RefuseOlderSignatures it depends on no clock.
func (o *fleetOperations) RefuseEarlierExpiries(ctx context.Context, expiry int64) error {
	_, err := o.submitAndPublish(ctx, &raiseSigningTime{ExpiryFloor: expiry})
	return err
}

type raiseSigningTime struct {
	MinSigningTime int64
	// ExpiryFloor, unless 0, is raised in place of MinSigningTime.
	ExpiryFloor int64 `cbor:",omitempty"`
}

func (c *raiseSigningTime) apply(state *State) error {
	if c.ExpiryFloor != 0 {
		state.Receipts.ExpiryFloor = max(state.Receipts.ExpiryFloor, c.ExpiryFloor)
		return nil
	}
	state.Receipts.MinSigningTime, state.Receipts.NeedsSigningTime = max(state.Receipts.MinSigningTime, c.MinSigningTime), false
	return nil
}
