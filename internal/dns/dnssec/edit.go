package dnssec

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

var (
	// ErrInconsistentRead means that the values were read before and after a concurrent change. Read them again.
	ErrInconsistentRead = errors.New("the chain or the keys changed while they were read")
	// ErrOccludingChange means that a change would move other stripes into or out of the zone's authority.
	ErrOccludingChange = errors.New("a signed zone cannot gain or lose a DNAME record " +
		"at its apex by an update: import the changed zone")
)

// Editor completes the changes of a zone that the cluster signs.
type Editor struct {
	Keys
	Layout *zone.Layout
	Read   zone.ReadFunc
	// SOA, unless nil, gives its negative TTL to the chain records of the touched stripes (RFC 9077).
	SOA *zone.SOA
	// RaiseMaxTTL is called before SignChanges returns signatures that Signing.MaxTTL does not cover.
	RaiseMaxTTL func(ttl uint32) error
}

// SignChanges returns the changes that keep the zone valid: first one for each of changes, in order, and then
// those of other stripes and of pages. It ignores what changes do to records of a managed type, and it
// renews the signatures that are due in every stripe that it touches. changes must include every stripe below each
// split point for which ChangesOcclusion holds.
func (e *Editor) SignChanges(ctx context.Context, changes []zone.ValueChange) ([]zone.ValueChange, error) {
	values := zone.NewValueSet(e.Read)
	splitPoints := map[string]zone.ValueChange{}
	for _, change := range changes {
		if route := e.Layout.Route(change.Name); route.IsSplitPoint() {
			splitPoints[string(change.Name)] = change
		}
	}
	var current *edit
	err := values.RunUntilComplete(func() error {
		current = &edit{Editor: e, values: values, stripesByName: map[string]*stripeEdit{}, links: map[string]linkChange{}}
		current.splitPoints, current.pages, current.ownedByKey = splitPoints, nsec.NewPageEditor(e.Layout.Chain, e.Layout.Apex, values.Get), map[string]*stripeEdit{}
		for _, change := range changes {
			if err := current.addChange(change); err != nil {
				return err
			}
		}
		err := errors.Join(current.listRenewedRecords(changes), current.relink())
		return cmp.Or(current.pages.GetError(), err)
	})
	if err != nil {
		return nil, err
	}
	signed, owned, err := current.signStripes(ctx)
	if err != nil {
		return nil, err
	}
	pages, err := values.IndexChanges(e.Layout, signed, owned)
	return slices.Concat(signed, pages, current.listConditions()), err
}

// edit is one run of SignChanges over the values that have been read so far.
type edit struct {
	*Editor
	values *zone.ValueSet
	// stripes lists the stripes to write.
	stripes       []*stripeEdit
	stripesByName map[string]*stripeEdit
	// ownedByKey holds, by chain key, those of the edited records that a leaf owns.
	ownedByKey map[string]*stripeEdit
	pages      *nsec.PageEditor
	// links maps a chain key to what becomes of its record.
	links map[string]linkChange
	// splitPoints holds the changes of split points by name, and readSplitPoints the other split points whose records decided an occlusion.
	splitPoints     map[string]zone.ValueChange
	readSplitPoints []zone.ValueChange
}

type stripeEdit struct {
	// Stripe has the new records, sorted, without signatures.
	zone.Stripe
	oldValue   []byte
	oldRecords []zone.Record
	// isOccluded says that a split point above the stripe is a zone cut or has a DNAME record.
	isOccluded bool
	isListed   bool
	// isOwnedByLeaf says that this is no stored stripe, and stands for one entry of an owning leaf.
	isOwnedByLeaf bool
}

type linkChange struct {
	bitmap    []byte
	isRemoved bool
	// isAncestor says that the name lies in another stripe. It must be in the chain, with whatever bitmap it has.
	isAncestor bool
}

func (e *edit) openStripe(name, value []byte) (*stripeEdit, error) {
	decoded, err := zone.DecodeStripe(value, name, e.Apex)
	stripe := newStripeEdit(decoded)
	e.stripesByName[string(name)], stripe.oldValue = stripe, value
	return stripe, err
}

func newStripeEdit(decoded zone.Stripe) *stripeEdit {
	stripe := &stripeEdit{Stripe: decoded, oldRecords: decoded.Records}
	stripe.Records = filterRecords(decoded.Records, func(record *zone.Record) bool { return record.Type != dns.TypeRRSIG })
	return stripe
}

func (e *edit) listStripe(stripe *stripeEdit) {
	if !stripe.isListed {
		e.stripes, stripe.isListed = append(e.stripes, stripe), true
	}
}

// ChangesOcclusion reports whether the change of a split point moves the stripes below it into or out of the zone's authority.
func ChangesOcclusion(change zone.ValueChange, apex []byte) bool {
	before, after, err := getOcclusion(change, apex)
	return err == nil && before != after
}

// getOcclusion reports whether a split point occludes its children before and after change.
func getOcclusion(change zone.ValueChange, apex []byte) (before, after bool, err error) {
	oldRecords, oldErr := zone.ListRecords(change.Old, apex)
	newRecords, newErr := zone.ListRecords(change.New, apex)
	return occludesChildren(oldRecords, change.Name, apex), occludesChildren(newRecords, change.Name, apex), errors.Join(oldErr, newErr)
}

// findOcclusion reports whether a split point above the stripe of route occludes it before and after the edit.
func (e *edit) findOcclusion(route *zone.Route) (wasOccluded, isOccluded bool, err error) {
	for _, splitPoint := range route.AppendFlagged(nil) {
		change, isChanged := e.splitPoints[string(splitPoint)]
		if !isChanged {
			value, _ := e.values.Get(splitPoint)
			change = zone.ValueChange{Name: splitPoint, Old: value, New: value}
			isKnown := slices.ContainsFunc(e.readSplitPoints, func(read zone.ValueChange) bool { return bytes.Equal(read.Name, splitPoint) })
			// The apex needs no condition, because of ErrOccludingChange.
			if !isKnown && len(splitPoint) > len(e.Apex) {
				e.readSplitPoints = append(e.readSplitPoints, change)
			}
		}
		before, after, err := getOcclusion(change, e.Apex)
		if err != nil {
			return false, false, err
		}
		wasOccluded, isOccluded = wasOccluded || before, isOccluded || after
	}
	return wasOccluded, isOccluded, nil
}

// listConditions returns the split points that must not change before the edit commits, except those that it writes.
// An unflagged one needs no condition, because its flag is a change of the catalog, which precedes any zone cut.
func (e *edit) listConditions() []zone.ValueChange {
	return slices.DeleteFunc(e.readSplitPoints, func(read zone.ValueChange) bool {
		stripe := e.stripesByName[string(read.Name)]
		return stripe != nil && stripe.isListed
	})
}

func (e *edit) addChange(change zone.ValueChange) error {
	stripe, oldErr := e.openStripe(change.Name, change.Old)
	updated, newErr := zone.DecodeStripe(change.New, change.Name, e.Apex)
	route := e.Layout.Route(change.Name)
	wasOccluded, isOccluded, splitPointErr := e.findOcclusion(&route)
	if err := errors.Join(oldErr, newErr, splitPointErr); err != nil {
		return err
	}
	e.listStripe(stripe)
	chainRecords := filterRecords(stripe.Records, func(record *zone.Record) bool { return isChainType(record.Type) })
	wasChildless := stripe.IsChildless
	stripe.Stripe, stripe.isOccluded = updated, isOccluded && !holdsNSEC3(chainRecords)
	stripe.Records = append(e.replaceManaged(&updated, e.Layout.Chain), chainRecords...)
	sortRecords(stripe.Records)
	if wasOccluded && isOccluded {
		return nil
	}
	isSplitPoint, isApex := route.IsSplitPoint(), len(change.Name) == len(e.Apex)
	wasParent := isSplitPoint && !occludesChildren(stripe.oldRecords, change.Name, e.Apex)
	isParent := isSplitPoint && !occludesChildren(stripe.Records, change.Name, e.Apex)
	if wasParent != isParent && isApex {
		return fmt.Errorf("%s: %w", zone.FormatName(change.Name), ErrOccludingChange)
	}
	var before, after map[string][]byte
	if !wasOccluded {
		before = e.collectBitmaps(stripe.Name, stripe.oldRecords, wasParent && !isApex && !wasChildless)
	}
	if !isOccluded {
		after = e.collectBitmaps(stripe.Name, stripe.Records, isParent && !isApex && !stripe.IsChildless)
	}
	e.compareChainNames(stripe, before, after)
	return nil
}

// holdsNSEC3 reports whether a stripe has an NSEC3 record, which even a DNAME record at the apex does not occlude.
func holdsNSEC3(records []zone.Record) bool {
	return slices.ContainsFunc(records, func(record zone.Record) bool { return record.Type == dns.TypeNSEC3 })
}

// replaceManaged returns the records of stripe without those of a managed type, and with the key records if it is the apex.
func (k *Keys) replaceManaged(stripe *zone.Stripe, chain *nsec.Chain) []zone.Record {
	records := RemoveManaged(stripe.Records, k.Apex)
	if len(stripe.Name) > len(k.Apex) {
		return records
	}
	if records = append(records, ListKeyRecords(k.Signing, k.Apex)...); chain.IsHashed {
		records = append(records, zone.Record{Name: k.Apex, Type: dns.TypeNSEC3PARAM, Data: chain.AppendParameters(nil)})
	}
	sortRecords(records)
	return records
}

// collectBitmaps returns the bitmap of each name that the records of a stripe put into the chain. hasChildren says that
// authoritative names lie in other stripes below it. Its name is then in an NSEC3 chain even without records.
func (e *edit) collectBitmaps(stripeName []byte, records []zone.Record, hasChildren bool) map[string][]byte {
	bitmaps := map[string][]byte{}
	if hasChildren && e.Layout.Chain.IsHashed {
		bitmaps[string(stripeName)] = nil
	}
	visitChainNames(records, e.Layout, e.Signing.Policy.IsOptOut, func(name, bitmap []byte) {
		if bitmaps[string(name)] == nil {
			bitmaps[string(name)] = bitmap
		}
	})
	return bitmaps
}

// compareChainNames notes how the stripe's change affects the chain, given two results of collectBitmaps.
func (e *edit) compareChainNames(stripe *stripeEdit, before, after map[string][]byte) {
	getKey := func(name string) string { return string(e.Layout.Chain.AppendKey(nil, []byte(name), e.Apex)) }
	for name, bitmap := range after {
		if old, wasPresent := before[name]; !wasPresent || !bytes.Equal(old, bitmap) {
			key, isAncestor := getKey(name), len(name) < len(stripe.Name)
			if _, isNoted := e.links[key]; !isNoted || !isAncestor {
				e.links[key] = linkChange{bitmap: bitmap, isAncestor: isAncestor}
			}
		}
	}
	for name := range before {
		if _, isPresent := after[name]; !isPresent && len(name) >= len(stripe.Name) {
			e.links[getKey(name)] = linkChange{isRemoved: true}
		}
	}
}

// chainRecord is a record of the chain as its owner's stripe or its owning leaf holds it.
type chainRecord struct {
	stripe          *stripeEdit
	nextKey, bitmap []byte
	ttl             uint32
	exists          bool
}

// openHolder returns the stripe that holds, or would hold, the chain record with key and owner. It is empty if a value is unread.
func (e *edit) openHolder(key, owner []byte) (*stripeEdit, error) {
	if holder := e.ownedByKey[string(key)]; holder != nil {
		return holder, nil
	}
	if e.Layout.Chain.IsHashed {
		if entry, isOwned, isRead := e.pages.FindOwnedEntry(key); isOwned || !isRead {
			records := zone.ListOwnedRecords(entry, e.Apex)
			holder := newStripeEdit(zone.Stripe{Name: owner, Records: records})
			e.ownedByKey[string(key)], holder.isOwnedByLeaf = holder, true
			return holder, nil
		}
	}
	name := e.Layout.Route(owner).Stripe
	if holder := e.stripesByName[string(name)]; holder != nil {
		return holder, nil
	}
	value, _ := e.values.Get(name)
	return e.openStripe(name, value)
}

// listRenewedRecords makes an unchanged stripe with a hashed name stand for the NSEC3 record of that name, wherever it is stored.
func (e *edit) listRenewedRecords(changes []zone.ValueChange) error {
	for _, change := range changes {
		if !e.Layout.Chain.IsHashed || !bytes.Equal(change.Old, change.New) {
			continue
		}
		if key, isOwner := e.Layout.Chain.AppendKeyOfOwner(nil, change.Name, e.Apex); isOwner {
			record, err := e.loadChainRecord(key)
			if err != nil {
				return err
			}
			if record.exists {
				e.listStripe(record.stripe)
			}
		}
	}
	return nil
}

// loadChainRecord returns the record with key. If its stripe or page is unread, it is reported as absent.
func (e *edit) loadChainRecord(key []byte) (*chainRecord, error) {
	chain := e.Layout.Chain
	owner := chain.AppendOwner(nil, key, e.Apex)
	holder, err := e.openHolder(key, owner)
	if err != nil {
		return nil, err
	}
	loaded := &chainRecord{stripe: holder}
	for _, record := range findRRset(loaded.stripe.oldRecords, owner, chain.GetType()) {
		if link, isValid := chain.ParseLink(record.Data); isValid {
			loaded.nextKey, loaded.bitmap, loaded.ttl, loaded.exists = chain.GetKeyOfNext(link, e.Apex), link.Bitmap, record.TTL, true
		}
	}
	return loaded, nil
}

// loadPredecessor returns the key and the record that precede key. The page only locates the record.
// It is taken from its stripe or its owning leaf, on whose value the write is conditional.
func (e *edit) loadPredecessor(key []byte, isInChain bool) ([]byte, *chainRecord, error) {
	entry, isFound := e.pages.FindPredecessor(key)
	if !isFound {
		return nil, nil, ErrInconsistentRead
	}
	e.pages.RequestRoots(entry.Key, e.Layout.Chain.GetNextKey(entry, e.Apex))
	previous, err := e.loadChainRecord(entry.Key)
	if err != nil {
		return nil, nil, err
	}
	if !previous.exists || isInChain && !bytes.Equal(previous.nextKey, key) ||
		!isInChain && !nsec.IsBetween(entry.Key, key, previous.nextKey) {
		return nil, nil, ErrInconsistentRead
	}
	return entry.Key, previous, nil
}

// relink applies links. Every record that it loads names its successor, so the surviving and added keys
// and those successors, in sorted order, give each of the records its new successor.
func (e *edit) relink() (err error) {
	records := map[string]*chainRecord{}
	for _, key := range slices.Sorted(maps.Keys(e.links)) {
		// An error does not end the loop, so that one round reads whatever the keys lack.
		err = errors.Join(err, e.loadAffected([]byte(key), records))
	}
	if err != nil {
		return err
	}
	var keys []string
	for key, record := range records {
		if keys = append(keys, key); record.exists {
			keys = append(keys, string(record.nextKey))
		}
	}
	keys = slices.DeleteFunc(keys, func(key string) bool { return e.links[key].isRemoved })
	slices.Sort(keys)
	keys = slices.Compact(keys)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		record, owner := records[key], e.Layout.Chain.AppendOwner(nil, []byte(key), e.Apex)
		stripe := record.stripe
		e.listStripe(stripe)
		stripe.Records = slices.DeleteFunc(stripe.Records, func(old zone.Record) bool {
			return isChainType(old.Type) && bytes.Equal(old.Name, owner)
		})
		if index, isKept := slices.BinarySearch(keys, key); isKept {
			if change, isChanged := e.links[key]; isChanged && !change.isAncestor {
				record.bitmap = change.bitmap
			}
			nextKey := []byte(keys[(index+1)%len(keys)])
			stripe.Records = append(stripe.Records, makeChainRecord(e.Layout, []byte(key), nextKey, record.bitmap, e.Signing.Policy.IsOptOut,
				record.ttl))
		}
	}
	return nil
}

// loadAffected adds to records the record with key, and its predecessor if key enters or leaves the chain.
func (e *edit) loadAffected(key []byte, records map[string]*chainRecord) error {
	own, err := e.loadChainRecord(key)
	change := e.links[string(key)]
	if err != nil || own.exists && change.isAncestor {
		return err
	}
	if own.exists {
		e.pages.RequestRoots(key, own.nextKey)
	}
	if records[string(key)] = own; own.exists && !change.isRemoved {
		return nil
	}
	previousKey, previous, err := e.loadPredecessor(key, own.exists)
	if err == nil {
		records[string(previousKey)], own.ttl = previous, previous.ttl
	}
	return err
}

func (e *edit) setChainTTL(records []zone.Record) {
	for index := range records {
		if e.SOA != nil && isChainType(records[index].Type) {
			records[index].TTL = e.SOA.GetNegativeTTL()
		}
	}
}

// signStripes signs and encodes the listed stripes.
func (e *edit) signStripes(ctx context.Context) (changes []zone.ValueChange, owned nsec.EntryChange, _ error) {
	pending, signatures := batch{Keys: &e.Keys}, make([][]zone.Record, len(e.stripes))
	for index, stripe := range e.stripes {
		e.setChainTTL(stripe.Records)
		if sortRecords(stripe.Records); !stripe.isOccluded {
			pending.addStripe(&signatures[index], stripe.Records, stripe.oldRecords)
		}
	}
	if err := pending.finish(ctx); err != nil {
		return nil, owned, err
	}
	var maxTTL uint32
	for _, records := range signatures {
		maxTTL = max(maxTTL, e.findMaxTTL(records))
	}
	if maxTTL > e.Signing.MaxTTL {
		// Each raise is a command of the catalog. Doubling bounds their number for a client whose TTLs keep rising.
		maxTTL = max(maxTTL, uint32(min(2*int64(e.Signing.MaxTTL), e.Signing.Policy.ValiditySeconds)))
		if err := e.RaiseMaxTTL(maxTTL); err != nil {
			return nil, owned, fmt.Errorf("record the TTL %d as the zone's highest: %w", maxTTL, err)
		}
	}
	for index, stripe := range e.stripes {
		stripe.Records = append(stripe.Records, signatures[index]...)
		if sortRecords(stripe.Records); stripe.isOwnedByLeaf {
			owned.Removed = zone.AppendChainEntries(owned.Removed, e.Layout.Chain, stripe.oldRecords, e.Apex)
			owned.Added = zone.AppendChainEntries(owned.Added, e.Layout.Chain, stripe.Records, e.Apex)
			continue
		}
		value, err := e.encodeStripe(stripe)
		if err != nil {
			return nil, owned, err
		}
		changes = append(changes, zone.ValueChange{Name: stripe.Name, Old: stripe.oldValue, New: value})
	}
	return changes, owned, nil
}

func (e *edit) encodeStripe(stripe *stripeEdit) ([]byte, error) {
	// An emptied split point keeps a value, as in zone.Evaluate.
	if route := e.Layout.Route(stripe.Name); len(stripe.Records) == 0 && !stripe.IsChildless && (!route.IsSplitPoint() || len(stripe.oldValue) == 0) {
		return nil, nil
	}
	return stripe.AppendValue(nil, e.Apex)
}
