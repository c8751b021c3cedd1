package query

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxSharedAge is the age beyond which an answer waits for a new read of a shared value.
	maxSharedAge = time.Second
	// sharedRefreshInterval leaves a round trip between sites before maxSharedAge, so that under load no answer waits.
	sharedRefreshInterval = 700 * time.Millisecond
	// sharedIdleTimeout ends the refreshes of a value that no answer uses.
	sharedIdleTimeout = 10 * time.Second
	// sharedRetryDelay is how long after a failed read no answer waits for the next one.
	sharedRetryDelay = 3 * time.Second
	// maxOutageAge is how long a value stays in use while it cannot be read. It is far below the remaining
	// validity at which other signers renew signatures.
	maxOutageAge = time.Hour
	// maxSharedValueCount bounds the shared values of one zone.
	maxSharedValueCount = 256
)

// timestamp is a Unix time in nanoseconds. It only decides when a cached value is read again.
type timestamp int64

func (t timestamp) getSeconds() int64 { return int64(t) / int64(time.Second) }

// isWithin reports whether t is at most age after earlier. It is false if earlier is 0, or if the clock has stepped back.
func (t timestamp) isWithin(age time.Duration, earlier timestamp) bool {
	return earlier != 0 && uint64(t-earlier) < uint64(age)
}

// sharedValues holds the values of one zone that answers need as zone.Shared: the SOA record, and the proofs that
// the negative answers of a split point share. Without it, each would be a hot key.
type sharedValues struct {
	zone   kv.ZoneID
	values []*sharedValue
	byName map[string]*sharedValue
	// refreshedAt is the start of the last lookup that has read the values in use.
	refreshedAt timestamp
	// lacksOptOut says that the last shared proof had no opt-out flag, so that each answer has to read it.
	lacksOptOut bool
	// templates were cut from answers of templateZone, whose values were read at or after templatesReadAt. That is 0 if they are invalid.
	templates       zone.DenialTemplates
	templateZone    *catalog.Zone
	templatesReadAt timestamp
	// templateSnapshot is that of the names' stripes in those answers.
	templateSnapshot kv.SnapshotID
}

type sharedValue struct {
	owner   *sharedValues
	name    string
	key     kv.Key
	version kv.Index
	// value is immutable, and was read from snapshot unless that is 0.
	value    []byte
	snapshot kv.SnapshotID
	// readAt is 0 until the first read.
	readAt, usedAt, failedAt timestamp
	// signingVersion is the version of the zone's zonekeys.Signing at the last read. After it has risen, value may hold
	// a signature whose key is about to be removed.
	signingVersion kv.CatalogVersion
}

func getSigningVersion(served *catalog.Zone) kv.CatalogVersion {
	if served.Signing == nil {
		return 0
	}
	return served.Signing.Version
}

// findSharedValues returns nil if no answer of the zone has needed one.
func (w *workspace) findSharedValues(id kv.ZoneID) *sharedValues {
	if shared := w.shared[int(id)%len(w.shared)]; shared != nil && shared.zone == id {
		return shared
	}
	return nil
}

func (r *resolution) getOrAddSharedValue(name []byte) *sharedValue {
	id := r.route.Zone.ID
	shared := r.work.findSharedValues(id)
	if shared == nil {
		shared = &sharedValues{zone: id, byName: map[string]*sharedValue{}, refreshedAt: r.work.now}
		r.work.shared[int(id)%len(r.work.shared)] = shared
	}
	if entry := shared.byName[string(name)]; entry != nil {
		return entry
	}
	if len(shared.values) == maxSharedValueCount {
		oldest := slices.MinFunc(shared.values, func(a, b *sharedValue) int { return cmp.Compare(a.usedAt, b.usedAt) })
		delete(shared.byName, oldest.name)
		shared.values = slices.DeleteFunc(shared.values, func(entry *sharedValue) bool { return entry == oldest })
	}
	entry := &sharedValue{owner: shared, name: string(name), key: r.state.MakeKey(id, name)}
	shared.values, shared.byName[entry.name] = append(shared.values, entry), entry
	return entry
}

// getSharedValue is stripeSource.GetStripe for the needs zone.Shared and zone.SharedOptional.
func (r *resolution) getSharedValue(name []byte, need zone.Need) (value []byte, isRead bool) {
	entry, now := r.getOrAddSharedValue(name), r.work.now
	entry.usedAt = now
	isUsable := need == zone.SharedOptional || !r.isStrict && now.isWithin(maxOutageAge, entry.readAt) &&
		(!r.isDNSSECOK || entry.signingVersion >= getSigningVersion(r.route.Zone)) && !r.mayHaveOtherKeys(entry.snapshot)
	if isUsable && (now.isWithin(maxSharedAge, entry.readAt) || now.isWithin(sharedRetryDelay, entry.failedAt)) {
		entry.owner.templatesReadAt = min(entry.owner.templatesReadAt, entry.readAt)
		return entry.value, true
	}
	entry.owner.templatesReadAt = 0
	read := r.getOrAddStripe(entry.key)
	if read.shared != entry && read.isRead() {
		entry.store(read, r)
	}
	read.shared = entry
	if !isUsable || read.isRead() && r.mayHaveOtherKeys(read.snapshot) {
		return r.requireValue(read)
	}
	if read.await(zone.Optional) {
		return read.value, true
	}
	return entry.value, true
}

func (e *sharedValue) store(read *stripeRead, r *resolution) {
	if read.location != mirror.Primary {
		e.version, e.value = 0, bytes.Clone(read.value)
	} else if e.version < read.version || e.snapshot != read.snapshot {
		e.version, e.value = read.version, bytes.Clone(read.value)
	}
	e.readAt, e.failedAt, e.signingVersion = r.work.now, 0, getSigningVersion(r.route.Zone)
	e.snapshot, e.owner.templatesReadAt = read.snapshot, 0
}

// getTemplates returns zone.Query.Templates. It holds only what getSharedValue would return at once.
func (r *resolution) getTemplates() *zone.DenialTemplates {
	if len(r.stripeHash) == 0 || r.isStrict {
		return nil
	}
	shared := r.work.findSharedValues(r.route.Zone.ID)
	if shared == nil {
		return nil
	}
	if shared.templateZone != r.route.Zone || shared.templateSnapshot != r.stripes[0].snapshot || !r.work.now.isWithin(maxSharedAge, shared.templatesReadAt) {
		shared.templates.Clear()
		shared.templateZone, shared.templateSnapshot, shared.templatesReadAt = r.route.Zone, r.stripes[0].snapshot, r.work.now
	}
	return &shared.templates
}

// refreshSharedValues lets one lookup in each sharedRefreshInterval read the values in use. It does not wait for them.
func (r *resolution) refreshSharedValues(shared *sharedValues) {
	now := r.work.now
	if now.isWithin(sharedRefreshInterval, shared.refreshedAt) {
		return
	}
	shared.refreshedAt = now
	for _, entry := range shared.values {
		if now.isWithin(sharedIdleTimeout, entry.usedAt) {
			r.getOrAddStripe(entry.key).shared = entry
		}
	}
}
