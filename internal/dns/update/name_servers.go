package update

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// nameServerCacheTTL keeps the updates of a zone from all reading its apex. A new name server is protected after this time.
const nameServerCacheTTL = time.Second

// nameServerCache holds the targets of the NS records at each zone's apex.
type nameServerCache struct {
	mutex   sync.Mutex
	entries map[catalog.Name]nameServerEntry
}

type nameServerEntry struct {
	zoneID kv.ZoneID
	readAt time.Time
	hosts  []catalog.Name
	// hasFailed says that the read at readAt has failed, so that hosts is older.
	hasFailed bool
}

func (c *nameServerCache) getEntry(name catalog.Name) nameServerEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[name]
}

func (c *nameServerCache) putEntry(name catalog.Name, entry nameServerEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[catalog.Name]nameServerEntry{}
	}
	c.entries[name] = entry
}

// listNameServers keeps a list in use while every read of the apex since has failed, so that the loss of its shard does not stop the
// updates of the others. One call then reads it again, and the others do not wait. After a gap between the reads, the apex may have changed.
func (c *Coordinator) listNameServers(ctx context.Context, state *catalog.State, served *catalog.Zone) ([]catalog.Name, error) {
	cached, now := c.nameServers.getEntry(served.Name), c.now()
	isCached := cached.zoneID == served.ID
	if isCached && now.Sub(cached.readAt).Abs() < nameServerCacheTTL {
		return cached.hosts, nil
	}
	isRecent := isCached && now.Sub(cached.readAt).Abs() < 2*nameServerCacheTTL
	if isRecent && cached.hasFailed {
		c.nameServers.putEntry(served.Name, nameServerEntry{served.ID, now, cached.hosts, true})
	}
	result, err := ReadStripe(ctx, c.store, state.MakeKey(served.ID, served.Layout.Apex))
	if err != nil && isRecent {
		c.nameServers.putEntry(served.Name, nameServerEntry{served.ID, c.now(), cached.hosts, true})
		return cached.hosts, nil //nolint:nilerr // The next interval reads the apex again.
	} else if err != nil {
		return nil, fmt.Errorf("read the name servers of zone %s: %w", served.Name, err)
	}
	records, err := zone.ListRecords(result.Value, served.Layout.Apex)
	if err != nil {
		return nil, err
	}
	var hosts []catalog.Name
	for _, record := range records {
		if record.Type == dns.TypeNS && len(record.Name) == len(served.Name) {
			hosts = append(hosts, catalog.Name(dnswire.AppendLower(nil, record.Data)))
		}
	}
	c.nameServers.putEntry(served.Name, nameServerEntry{served.ID, now, hosts, false})
	return hosts, nil
}

// checkNameServers keeps a credential that manages delegations from changing a name server of the zone itself, or a name above one.
func (c *Coordinator) checkNameServers(ctx context.Context, routed *plan, request *Request) error {
	credential := request.Credential
	if !credential.Scope.IsLimitedToDelegations() {
		return nil
	}
	hosts, err := c.listNameServers(ctx, routed.state, routed.zone)
	for _, change := range request.Update.Changes {
		name := catalog.Name(change.Name)
		if index := slices.IndexFunc(hosts, func(host catalog.Name) bool { return host.IsWithin(name) }); index >= 0 {
			return fmt.Errorf("%w: %s %q cannot change %s, because %s is a name server of the zone",
				ErrForbidden, credential.Kind, credential.Name, name, hosts[index])
		}
	}
	return err
}
