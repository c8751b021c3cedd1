package query

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/valuecache"
)

// interiorRefreshInterval separates the reads of an interior page in use. An outdated one only costs further reads.
const interiorRefreshInterval = time.Second

// totalPageCacheSize is shared by the drivers of a process.
const totalPageCacheSize = 32 << 20

// getPageCacheSize returns a power of two.
func getPageCacheSize(driverCount int) int {
	return max(totalPageCacheSize>>bits.Len(uint(max(driverCount, 1)-1)), valuecache.MappedSize)
}

// getPage is stripeSource.GetStripe for the need zone.Proof.
func (r *resolution) getPage(name []byte) (value []byte, isRead bool) {
	key := r.state.MakeKey(r.route.Zone.ID, name)
	if !r.isStrict {
		if page := r.work.pages.Find(key, 0); page != nil && nsec.IsInteriorPage(page.GetValue()) {
			r.refreshInteriorPage(key, page)
			return page.GetValue(), true
		}
	}
	read := r.getOrAddStripe(key)
	read.isPage = true
	return r.requireValue(read)
}

// requireValue awaits a page or a shared value. Only a strict lookup validates it like a stripe.
func (r *resolution) requireValue(read *stripeRead) (value []byte, isRead bool) {
	// An absent page is a fault of the zone, which no further read resolves.
	read.isUsed = read.isUsed || r.isStrict && len(read.value) > 0
	return read.value, read.await(zone.Required)
}

func (r *resolution) refreshInteriorPage(key kv.Key, page valuecache.Record) {
	if !r.work.now.isWithin(interiorRefreshInterval, timestamp(page.GetStamp())) {
		page.SetStamp(uint64(r.work.now))
		r.getOrAddStripe(key).isPage = true
	}
}

// cachePage keeps a page that has been read, if it is an interior page or replaces a cached one.
func (r *resolution) cachePage(read *stripeRead) {
	if pages := &r.work.pages; nsec.IsInteriorPage(read.value) || pages.Find(read.key, 0) != nil {
		pages.Store(read.key, 0, uint64(r.work.now), read.value)
	}
}

func (r *resolution) makeRootKey(chainKey []byte) kv.Key {
	r.work.pageName = r.route.Zone.Layout.Chain.AppendRootName(r.work.pageName[:0], chainKey)
	return r.state.MakeKey(r.route.Zone.ID, r.work.pageName)
}

// locateRootPage reports whether the answer will probably have a proof from a hashed chain, and then sets stripeHash and rootKey.
func (r *resolution) locateRootPage() bool {
	served := r.route.Zone
	if len(r.stripeHash) > 0 || !r.isDNSSECOK || served == nil || served.Layout.Chain == nil || !served.Layout.Chain.IsHashed {
		return len(r.stripeHash) > 0
	}
	if r.expectedProofs = r.work.proofHistory.getExpected(r.stripes[0].key, r.recordType); r.expectedProofs == zone.NoProof {
		return false
	}
	r.stripeHash = served.Layout.Chain.AppendKey(r.stripeHash, r.route.Stripe, served.Layout.Apex)
	r.rootKey = r.makeRootKey(r.stripeHash)
	r.work.pages.PrefetchIndex(r.rootKey)
	return true
}

// findLeaf follows the cached interior pages from rootKey toward chainKey, and returns the key of the page at which they end.
func (r *resolution) findLeaf(rootKey kv.Key, chainKey []byte) kv.Key {
	work, key := r.work, rootKey
	for range nsec.MaxPageVisits {
		page := work.pages.Find(key, 0)
		if page == nil || !nsec.IsInteriorPage(page.GetValue()) {
			break
		}
		var isValid bool
		work.entryBody = work.entryBody[:0]
		_, work.pageName, isValid = nsec.SearchPage(page.GetValue(), chainKey, work.pageName[:0], &work.entryBody)
		if !isValid || len(work.pageName) == 0 {
			break
		}
		r.refreshInteriorPage(key, page)
		key = r.state.MakeKey(r.route.Zone.ID, work.pageName)
	}
	return key
}

// prefetchProofs lets the usual proofs of a hashed chain arrive in the same round as the stripe: that for the
// stripe's name and, without opt-out, those for its split point. shared may be nil.
func (r *resolution) prefetchProofs(shared *sharedValues) {
	layout := &r.route.Zone.Layout
	r.getOrAddStripe(r.findLeaf(r.rootKey, r.stripeHash)).isPage = true
	if r.expectedProofs == zone.SplitPointProofs && shared != nil && shared.lacksOptOut {
		r.work.nameBuffer = zone.AppendWildcard(r.work.nameBuffer[:0], r.route.SplitPoint)
		for _, name := range [...][]byte{r.route.SplitPoint, r.work.nameBuffer} {
			r.work.chainKey = layout.Chain.AppendKey(r.work.chainKey[:0], name, layout.Apex)
			r.getOrAddStripe(r.findLeaf(r.makeRootKey(r.work.chainKey), r.work.chainKey)).isPage = true
		}
	}
}

// proofHistory remembers the stripes and types whose last answer needed fewer proofs than NXDOMAIN, such as positive
// answers and referrals with DS records. Their lookups read fewer pages ahead. A wrong entry costs a round.
// An entry is a fingerprint of 14 bits and a zone.ProofKind.
type proofHistory [16384]uint16

const proofKindMask = 3

// locate returns a fingerprint other than 0.
func (h *proofHistory) locate(key kv.Key, recordType uint16) (entry *uint16, fingerprint uint16) {
	hash := binary.BigEndian.Uint64(key[8:]) + uint64(recordType)
	return &h[hash%uint64(len(h))], max(uint16(hash>>32)&^proofKindMask, proofKindMask+1)
}

func (h *proofHistory) getExpected(key kv.Key, recordType uint16) zone.ProofKind {
	if entry, fingerprint := h.locate(key, recordType); *entry&^proofKindMask == fingerprint {
		return zone.ProofKind(*entry & proofKindMask)
	}
	return zone.SplitPointProofs
}

// record evicts nothing for zone.SplitPointProofs, so that a flood of absent names leaves the entries.
func (h *proofHistory) record(key kv.Key, recordType uint16, kind zone.ProofKind) {
	if entry, fingerprint := h.locate(key, recordType); kind != zone.SplitPointProofs {
		*entry = fingerprint | uint16(kind)
	} else if *entry&^proofKindMask == fingerprint {
		*entry = 0
	}
}
