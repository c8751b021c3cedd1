package workload

import (
	"context"
	"fmt"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// ApplyChanges updates the parent zone with changes in the syntax of zonetest.MakeUpdate, and reports
// whether that succeeded. It is for scenarios that check their own results: the history omits it.
func (z *Zones) ApplyChanges(f *world.FrontEnd, changes ...string) bool {
	return z.SendMessage(f, kv.IdempotencyKey{}, changes...) == dns.RcodeSuccess
}

// MakeIdempotencyKey returns the identity of a message that is signed now, by the clock of f.
func (z *Zones) MakeIdempotencyKey(f *world.FrontEnd) kv.IdempotencyKey {
	now := z.getGateway(f).getTime().Unix()
	return kv.IdempotencyKey{Fingerprint: z.world.Random.Uint64(), Expiry: now + 300, ReceivedAt: now}
}

// SendMessage is ApplyChanges for a copy of the signed message once. It returns the RCODE.
func (z *Zones) SendMessage(f *world.FrontEnd, idempotencyKey kv.IdempotencyKey, changes ...string) int {
	rcode, _ := z.TimeMessage(f, idempotencyKey, changes...)
	return rcode
}

// TimeMessage is SendMessage, and also returns the time until the response, which precedes the cleanup.
func (z *Zones) TimeMessage(f *world.FrontEnd, idempotencyKey kv.IdempotencyKey, changes ...string) (rcode int, latency time.Duration) {
	message := require(zonetest.MakeUpdate(apexes[history.ParentZone], changes...))
	if idempotencyKey.Expiry != 0 {
		idempotencyKey.ReceivedAt = z.getGateway(f).getTime().Unix()
	}
	request := update.Request{
		Update: require(zone.ParseUpdate(require(message.Pack()))), Credential: z.genesis.FindCredential(access.TSIGKey, keyName),
		IdempotencyKey: idempotencyKey,
	}
	startedAt := z.world.Now()
	result, cleanup := z.getGateway(f).coordinator.Execute(context.Background(), request)
	if latency = z.world.Now() - startedAt; cleanup != nil && cleanup(context.Background()) != nil {
		return dns.RcodeServerFailure, latency
	}
	return result.RCode, latency
}

// DeleteZone deletes the parent zone through a new process whose clock is ahead by skew, and reports whether that succeeded.
func (z *Zones) DeleteZone(f *world.FrontEnd, skew time.Duration) bool {
	options := catalog.Options{Now: func() time.Time { return z.getGateway(f).getTime().Add(skew) }, DisableSharing: true}
	return catalog.NewCatalog(f, z.getGateway(f).catalog.GetCache(), options).DeleteZone(context.Background(), getApex(history.ParentZone)) == nil
}

// Resolve returns the response to a query for the addresses of name, or nil if the lookup fails. The history omits it.
func (z *Zones) Resolve(f *world.FrontEnd, name string) *dns.Msg {
	response, err := z.getGateway(f).runLookup(name, dns.TypeA, false)
	if err != nil {
		return nil
	}
	return &response.Msg
}

// FindNameInShard returns a name of the parent zone that starts with prefix, and whose stripe is in shard.
func (z *Zones) FindNameInShard(prefix string, shard kv.ShardID) string {
	return z.FindChildInShard(prefix, apexes[history.ParentZone], shard)
}

// FindChildInShard is FindNameInShard for a child of the split point parent.
func (z *Zones) FindChildInShard(prefix, parent string, shard kv.ShardID) string {
	served := z.states[len(z.states)-1].FindZone(getApex(history.ParentZone))
	for index := 0; ; index++ {
		name := fmt.Sprintf("%s%d.%s", prefix, index, parent)
		if z.genesis.MakeKey(served.ID, require(zone.ParseName(name))).Shard(z.genesis.ShardCount) == shard {
			return name
		}
	}
}

// SweepServers finishes the abandoned transactions of the shards that servers lead.
func (z *Zones) SweepServers(f *world.FrontEnd, servers []*world.Server) {
	for _, server := range servers {
		z.getGateway(f).sweepServer(server)
	}
}

// ExportStripeNames returns the names of the stripes in an export of the parent zone, or nil if that fails.
func (z *Zones) ExportStripeNames(f *world.FrontEnd) (names []string) {
	g := z.getGateway(f)
	served, pin, err := g.catalog.PinZone(context.Background(), getApex(history.ParentZone))
	if err != nil {
		return nil
	}
	values, err := g.scanStripes(served.ID, pin)
	if err != nil {
		return nil
	}
	for _, value := range values {
		names = append(names, zone.FormatName(zone.GetValueName(value, served.Layout.Apex)))
	}
	return names
}
