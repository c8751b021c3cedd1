package update

import (
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// checkZone refuses a request that the zone's settings, its signatures or its kind of serial exclude.
// The caller confirms that served is current before it returns the refusal.
func (r *Request) checkZone(served *catalog.Zone) error {
	switch {
	case served.IsSecondary():
		return fmt.Errorf("%w: zone %s is a secondary, so only its primary can change it", ErrForbidden, served.Name)
	case r.Client.IsValid() && !served.GetSettings().Access.AllowsUpdate(r.Client):
		return fmt.Errorf("%w: zone %s accepts no update from %s", ErrForbidden, served.Name, r.Client)
	case r.NextSOA == nil && r.Update.FindSOAPrerequisite() != nil:
		return fmt.Errorf("%w: until `stripedns cluster upgrade` the serial follows a clock, so it cannot detect a change", ErrForbidden)
	case slices.ContainsFunc(r.Update.Changes, func(c zone.Change) bool { return c.Kind == zone.AddRecord && c.IsZoneDigest(r.Update.Zone) }):
		return fmt.Errorf("%w: the next serial of zone %s would invalidate a ZONEMD record at its apex", ErrForbidden, served.Name)
	case served.Layout.Chain != nil:
		return checkSignedUpdate(served, r.Update)
	default:
		return nil
	}
}

// addNextSOA returns update with a change that stores NextSOA, or nil if it needs none.
func (r *Request) addNextSOA(update *zone.Update) *zone.Update {
	if r.NextSOA == nil || len(update.Changes) == 0 || slices.ContainsFunc(update.Changes, func(change zone.Change) bool {
		return change.Kind == zone.AddRecord && change.Type == dns.TypeSOA && len(change.Name) == len(update.Zone) &&
			!zone.IsSerialNewer(r.NextSOA.GetSerial(), change.GetSerial())
	}) {
		return nil
	}
	raised := *update
	raised.Changes = append(slices.Clip(update.Changes), zone.Change{Kind: zone.AddRecord, Record: *r.NextSOA})
	return &raised
}

// checkSerialValues returns the failure of the SOA prerequisite if a stripe's records differ from those in SerialValues. stored starts with
// the stripes of routed. Versions would not do, because the release of any lock raises them.
func (r *Request) checkSerialValues(routed *plan, stored []kv.ReadResult) (failure *VerdictError, _ error) {
	if r.NextSOA == nil {
		return nil, nil
	}
	for index, key := range routed.keys {
		expected, isListed := r.SerialValues[key]
		actual := stored[index].Value
		if !isListed || zone.GetSplitRecord(expected).Exists != zone.GetSplitRecord(actual).Exists {
			return nil, ErrStripesMoved
		}
		expected, actual = zone.OmitCommonRRsets(expected, actual)
		removed, removedErr := zone.ListRecords(expected, routed.layout.Apex)
		added, addedErr := zone.ListRecords(actual, routed.layout.Apex)
		if err := errors.Join(removedErr, addedErr); err != nil {
			return nil, err
		}
		if len(removed)+len(added) > 0 {
			failure = &VerdictError{Verdict: zone.Verdict{RCode: dns.RcodeNXRrset, Reason: zone.ReasonRRsetDiffers}, Stripe: routed.layout.Apex}
		}
	}
	return failure, nil
}
