package dnssec

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// chainDelta holds what changes of stripes do to the chain records, by chain key.
type chainDelta struct {
	*zone.Layout
	oldLinks, newLinks map[string]nsec.Link
	// alteredKeys holds the keys whose record is removed or gets another bitmap. The value is true once a changed stripe accounts for that.
	alteredKeys map[string]bool
}

// stripeChange is a decoded zone.ValueChange.
type stripeChange struct{ before, after zone.Stripe }

// chainRequirement is a name of stripe whose chain record must be checked.
type chainRequirement struct {
	zonefile.ChainName
	key, stripe []byte
}

// VerifyChainChanges is VerifyChain for another signer's changes of stripes. It assumes that the chain was complete, and that zone.IndexChanges
// has accepted changes. Its error wraps zone.ErrDeltaMismatch if the chain denies a name or a type, and also if that depends on unchanged
// stripes. readPages returns the pages as they are before the changes. isHidden reports whether a stripe is occluded after them.
func VerifyChainChanges(layout *zone.Layout, changes []zone.ValueChange, readPages zone.ReadFunc, isHidden func(stripe []byte) (bool, error)) error {
	delta := chainDelta{Layout: layout, oldLinks: map[string]nsec.Link{}, newLinks: map[string]nsec.Link{}, alteredKeys: map[string]bool{}}
	stripes := make([]stripeChange, len(changes))
	for index, change := range changes {
		before, oldErr := zone.DecodeStripe(change.Old, change.Name, layout.Apex)
		after, newErr := zone.DecodeStripe(change.New, change.Name, layout.Apex)
		if err := errors.Join(oldErr, newErr); err != nil {
			return err
		}
		stripes[index] = stripeChange{before, after}
		delta.addLinks(delta.oldLinks, before.Records)
		delta.addLinks(delta.newLinks, after.Records)
	}
	for key, oldLink := range delta.oldLinks {
		if newLink, exists := delta.newLinks[key]; !exists || !bytes.Equal(oldLink.Bitmap, newLink.Bitmap) {
			delta.alteredKeys[key] = false
		}
	}
	if err := delta.checkUnchangedStripes(stripes); err != nil {
		return fmt.Errorf("%w: %w", err, zone.ErrDeltaMismatch)
	}
	var requirements []chainRequirement
	for index := range stripes {
		requirements = delta.appendRequirements(requirements, &stripes[index])
	}
	var unmet []chainRequirement
	pages := zone.NewValueSet(readPages)
	err := pages.RunUntilComplete(func() error {
		editor := nsec.NewPageEditor(layout.Chain, layout.Apex, pages.Get)
		unmet = slices.DeleteFunc(slices.Clone(requirements), func(requirement chainRequirement) bool { return delta.isMet(&requirement, editor) })
		return nil
	})
	for index := 0; index < len(unmet) && err == nil; index++ {
		var isExempt bool
		if isExempt, err = isHidden(unmet[index].stripe); err == nil && !isExempt {
			err = fmt.Errorf("the %s chain lacks the name %s or one of its types: %w",
				dns.Type(layout.Chain.GetType()), zone.FormatName(unmet[index].Name), zone.ErrDeltaMismatch)
		}
	}
	return err
}

func (d *chainDelta) addLinks(links map[string]nsec.Link, records []zone.Record) {
	for _, entry := range zone.AppendChainEntries(nil, d.Chain, records, d.Apex) {
		links[string(entry.Key)], _ = d.Chain.GetLink(entry)
	}
}

// checkUnchangedStripes returns an error if the changes may make the chain deny a name of a stripe that is not among stripes.
func (d *chainDelta) checkUnchangedStripes(stripes []stripeChange) error {
	if hasChangedInterval(d.oldLinks, d.newLinks, true) && hasChangedInterval(d.newLinks, d.oldLinks, false) {
		return errors.New("an interval of the NSEC3 chain may have lost its opt-out flag")
	}
	for index := range stripes {
		change := &stripes[index]
		route := d.Route(change.after.Name)
		hasChildren := route.IsSplitPoint() && !change.after.IsChildless
		if hasChildren && d.occludesChildren(&change.before) && !d.occludesChildren(&change.after) {
			return fmt.Errorf("the names below %s are no longer occluded", zone.FormatName(change.after.Name))
		}
		if d.Chain.IsHashed && len(d.alteredKeys) > 0 {
			d.accountForKeys(&change.before, hasChildren)
		}
	}
	// An NSEC record is in the stripe of its name. A hash does not give the name.
	for key, isAccountedFor := range d.alteredKeys {
		if d.Chain.IsHashed && !isAccountedFor {
			return fmt.Errorf("the NSEC3 record at %s changes without its name", zone.FormatName(d.Chain.AppendOwner(nil, []byte(key), d.Apex)))
		}
	}
	return nil
}

// hasChangedInterval reports whether a record of links with the flag isOptOut has no equal in others, apart from its bitmap.
func hasChangedInterval(links, others map[string]nsec.Link, isOptOut bool) bool {
	for key, link := range links {
		if other := others[key]; link.IsOptOut == isOptOut && (other.IsOptOut != isOptOut || !bytes.Equal(other.Next, link.Next)) {
			return true
		}
	}
	return false
}

func (d *chainDelta) occludesChildren(stripe *zone.Stripe) bool {
	for first := range listNodes(stripe.Records, d.Apex) {
		return len(first.name) == len(stripe.Name) && first.occludes()
	}
	return false
}

// accountForKeys marks the altered keys of the names that stripe alone decides, including empty non-terminals and occluded names.
func (d *chainDelta) accountForKeys(stripe *zone.Stripe, hasChildren bool) {
	markName := func(name []byte, mayBeRemoved bool) {
		key := string(d.Chain.AppendKey(nil, name, d.Apex))
		_, isAltered := d.alteredKeys[key]
		if _, exists := d.newLinks[key]; isAltered && (exists || mayBeRemoved) {
			d.alteredKeys[key] = true
		}
	}
	markName(stripe.Name, !hasChildren)
	for run := range groupRecords(stripe.Records, haveSameName) {
		for name := run[0].Name; len(name) > len(stripe.Name); name = zone.TrimLabel(name) {
			markName(name, true)
		}
	}
}

// collectNames returns the names that the chain needs for records. With NSEC3, those include their ancestors.
func (d *chainDelta) collectNames(records []zone.Record) map[string]zonefile.ChainName {
	names := map[string]zonefile.ChainName{}
	// A name precedes its descendants.
	for current := range listChainNames(records, d.Apex) {
		names[string(current.Name)] = current
		for name := zone.TrimLabel(current.Name); d.Chain.IsHashed && len(name) > len(d.Apex); name = zone.TrimLabel(name) {
			if known, exists := names[string(name)]; !exists || known.IsInsecureDelegation {
				names[string(name)] = zonefile.ChainName{Name: name, IsInsecureDelegation: current.IsInsecureDelegation}
			}
		}
	}
	return names
}

// appendRequirements leaves out the names of which neither the types nor the chain record change.
func (d *chainDelta) appendRequirements(requirements []chainRequirement, change *stripeChange) []chainRequirement {
	oldNames := d.collectNames(change.before.Records)
	for name, current := range d.collectNames(change.after.Records) {
		key := d.Chain.AppendKey(nil, current.Name, d.Apex)
		old, existed := oldNames[name]
		_, isAltered := d.alteredKeys[string(key)]
		_, hadLink := d.oldLinks[string(key)]
		_, hasLink := d.newLinks[string(key)]
		if !existed || isAltered || hasLink && !hadLink || old.IsInsecureDelegation != current.IsInsecureDelegation || !slices.Equal(old.Types, current.Types) {
			requirements = append(requirements, chainRequirement{current, key, change.after.Name})
		}
	}
	return requirements
}

// isMet reads the pages only if no changed stripe has the chain record. checkUnchangedStripes has shown that opt-out in them still applies.
func (d *chainDelta) isMet(requirement *chainRequirement, pages *nsec.PageEditor) bool {
	link, hasRecord := d.newLinks[string(requirement.key)]
	if !hasRecord {
		entry, isFound := pages.FindEntry(requirement.key)
		if !isFound {
			return false
		}
		_, isRemoved := d.oldLinks[string(requirement.key)]
		link, _ = d.Chain.GetLink(entry)
		hasRecord = !isRemoved && bytes.Equal(entry.Key, requirement.key)
	}
	if !hasRecord {
		return requirement.IsInsecureDelegation && link.IsOptOut
	}
	return !slices.ContainsFunc(requirement.Types, func(recordType uint16) bool { return !link.HasType(recordType) })
}
