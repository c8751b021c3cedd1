package update

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// nameServerCacheTTL keeps the updates of a zone from all reading its apex. A new name server is protected after this time.
const nameServerCacheTTL = time.Second

// mirrorRequestInterval spaces the requests for mirrors of one apex, which fail slowly during an outage.
const mirrorRequestInterval = time.Minute

// nameServerCache holds the targets of the NS records at each zone's apex.
type nameServerCache = zoneCache[nameServerEntry]

type nameServerEntry struct {
	zoneID kv.ZoneID
	readAt time.Time
	hosts  []catalog.Name
	// location is the copy of the apex that was read. The next read starts there, so that it does not wait for a failed group.
	location mirror.Location
	// mirrorsRequestedAt is the last time at which this process asked the catalog for mirrors of the apex.
	mirrorsRequestedAt time.Time
}

// listNameServers returns a list that was current less than nameServerCacheTTL before the call. A failed read does not show that the
// apex is unchanged, because its group may have a quorum that this process cannot reach.
func (e *execution) listNameServers(ctx context.Context, state *catalog.State, served *catalog.Zone) ([]catalog.Name, error) {
	entry, now := e.nameServers.getEntry(served.Name), e.now()
	if entry.zoneID != served.ID {
		entry = nameServerEntry{zoneID: served.ID}
	} else if now.Sub(entry.readAt).Abs() < nameServerCacheTTL {
		return entry.hosts, nil
	}
	value, location, err := e.readApex(ctx, state, served, entry.location)
	if err != nil {
		return nil, fmt.Errorf("read the name servers of zone %s: %w", served.Name, err)
	}
	records, err := zone.ListRecords(value, served.Layout.Apex)
	if err != nil {
		return nil, err
	}
	entry.readAt, entry.location, entry.hosts = now, location, nil
	for _, record := range records {
		if record.Type == dns.TypeNS && len(record.Name) == len(served.Name) {
			entry.hosts = append(entry.hosts, catalog.Name(dnswire.AppendLower(nil, record.Data)))
		}
	}
	if !isApexMirrored(served) && now.Sub(entry.mirrorsRequestedAt).Abs() >= mirrorRequestInterval {
		// Without mirrors, an outage of the apex's group would stop these updates in every other group.
		entry.mirrorsRequestedAt = now
		e.writer.AddCleanup(func(ctx context.Context) error { return e.catalog.MirrorSplitRecord(ctx, served.ID, served.Name) })
	}
	e.nameServers.putEntry(served.Name, entry)
	return entry.hosts, nil
}

func isApexMirrored(served *catalog.Zone) bool {
	return mirror.IsEnabled(served) && mirror.IsMirroredStripe(served, served.Layout.Apex)
}

// readApex returns the stripe of the apex from the first copy that can be read, starting at the location first.
func (e *execution) readApex(
	ctx context.Context, state *catalog.State, served *catalog.Zone, first mirror.Location,
) (value []byte, location mirror.Location, err error) {
	primaryKey := state.MakeKey(served.ID, served.Layout.Apex)
	for offset := range mirror.Location(mirror.Count + 1) {
		if location = (first + offset) % (mirror.Count + 1); location != mirror.Primary && !isApexMirrored(served) {
			continue
		}
		result, readErr := ReadStripe(ctx, e.store, location.GetKey(primaryKey))
		if value, isUsable := mirror.Open(result.Value); readErr == nil && (isUsable || location == mirror.Primary) {
			return value, location, nil
		}
		err = cmp.Or(err, readErr)
	}
	return nil, mirror.Primary, err
}

// checkNameServers keeps a credential that manages delegations from changing a name server of the zone itself, or a name above one.
func (e *execution) checkNameServers(ctx context.Context, routed *plan, request *Request) error {
	credential := request.Credential
	if !credential.Scope.IsLimitedToDelegations() {
		return nil
	}
	hosts, err := e.listNameServers(ctx, routed.state, routed.zone)
	for _, change := range request.Update.Changes {
		name := catalog.Name(change.Name)
		if index := slices.IndexFunc(hosts, func(host catalog.Name) bool { return host.IsWithin(name) }); index >= 0 {
			return fmt.Errorf("%w: %s %q cannot change %s, because %s is a name server of the zone",
				ErrForbidden, credential.Kind, credential.Name, name, hosts[index])
		}
	}
	return err
}
