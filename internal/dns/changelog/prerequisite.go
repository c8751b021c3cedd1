package changelog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// prerequisiteTimeout leaves an update time to be written after the wait for a serial.
const prerequisiteTimeout = 2 * time.Second

// Updater is an update.Coordinator for which a prerequisite on the SOA record's data means that the zone
// has not changed since that serial.
type Updater struct {
	Coordinator *update.Coordinator
	Log         *Log
}

// Apply is update.Coordinator.Apply.
func (u *Updater) Apply(ctx context.Context, request update.Request) update.Result {
	for {
		prepared := request
		if err := u.Log.PrepareSOAPrerequisite(ctx, &prepared); err != nil {
			return update.Result{RCode: dns.RcodeServerFailure, Reason: err.Error(), Err: err}
		}
		if result := u.Coordinator.Apply(ctx, prepared); !errors.Is(result.Err, update.ErrStripesMoved) {
			return result
		}
	}
}

// PrepareSOAPrerequisite closes the four ways in which a change could escape an SOA prerequisite:
//
//   - An earlier update has no serial yet, even if another has reverted it. It waits for that serial, so the prerequisite fails.
//   - An earlier update belongs to a serial that lookups showed before it. It waits for the next serial.
//   - A concurrent update changes one of the request's stripes. It adds a condition on their records.
//   - A concurrent update has the same prerequisite. It makes the request raise the serial itself.
func (l *Log) PrepareSOAPrerequisite(ctx context.Context, request *update.Request) error {
	if request.Update.FindSOAPrerequisite() == nil {
		return nil
	}
	for {
		if err := l.tryPrepareSOAPrerequisite(ctx, request); !errors.Is(err, errReplaced) {
			return err
		}
	}
}

func (l *Log) tryPrepareSOAPrerequisite(ctx context.Context, request *update.Request) error {
	state, err := l.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	served := state.FindZone(catalog.Name(request.Update.Zone))
	if served == nil || state.CheckConverted() != nil {
		return nil
	}
	names := listNames(request.Update)
	routed, err := update.ReadRouted(ctx, l.Store, l.Catalog, served, names...)
	if err != nil {
		return err
	}
	var keys []kv.Key
	for _, name := range names {
		keys = append(keys, state.MakeKey(served.ID, routed.Layout.Route(name).Stripe))
	}
	if err = cmp.Or(l.getJournals().WaitUntilVisible(ctx, keys), l.WaitUntilSealed(ctx, served.ID, prerequisiteTimeout)); err != nil {
		return err
	}
	soa, err := zone.ExtractSOA(routed.GetResult(names[0]).Value, served.Layout.Apex)
	if err != nil || soa.FollowsClock() {
		return err
	}
	if err := l.waitWhileAmbiguous(ctx, served.ID, &soa); err != nil {
		return err
	}
	request.SerialValues = make(map[kv.Key][]byte, len(keys))
	for index, key := range keys {
		request.SerialValues[key] = routed.GetResult(names[index]).Value
	}
	request.NextSOA = new(soa.WithSerial(served.Layout.Apex, soa.GetNextSerial(0)))
	return nil
}

// waitWhileAmbiguous returns once the serial of soa is replaced, or at once if lookups have shown only one content with it.
func (l *Log) waitWhileAmbiguous(ctx context.Context, id kv.ZoneID, soa *zone.SOA) error {
	state, err := l.readCursorAndHead(ctx, id)
	if err != nil || !state.head.IsSerialAmbiguous {
		return err
	}
	return l.WaitForSeal(ctx, id, soa.GetNextSerial(0), prerequisiteTimeout)
}

// listNames returns the apex, and then the other names of the zone that the update mentions.
func listNames(message *zone.Update) [][]byte {
	names := [][]byte{message.Zone}
	for _, prerequisite := range message.Prerequisites {
		names = append(names, prerequisite.Name)
	}
	for _, change := range message.Changes {
		names = append(names, change.Name)
	}
	names = slices.DeleteFunc(names, func(name []byte) bool { return !zone.IsSubdomain(name, message.Zone) })
	return slices.CompactFunc(names, slices.Equal)
}
