package update

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

const (
	testOrigin = "test."
	testZone   = `$ORIGIN test.
@ 60 SOA ns hostmaster 1 2 3 4 5
@ 60 NS ns.example.
a 60 TXT "0"
b 60 TXT "0"
c 60 TXT "0"
`
)

// fixture is a cluster that serves testZone. Its clock advances with each reading and each sleep.
type fixture struct {
	testing.TB
	store       *kvtest.Store
	admin       *catalog.Catalog
	apex        catalog.Name
	nanoseconds atomic.Int64
}

// frontEnd is one process of a fixture.
type frontEnd struct {
	*Coordinator
	view       *kvtest.Store
	credential *access.Credential
}

func newFixture(t testing.TB) *fixture {
	return newClusterFixture(t, catalogtest.DescribeGenesis(5))
}

func newClusterFixture(t testing.TB, cluster catalog.Genesis) *fixture {
	cluster.Credentials = []access.Credential{access.NewTSIGKey("admin.", access.Scope{})}
	genesis, err := catalog.NewGenesis(cluster)
	require.NoError(t, err)
	genesis.HashSecret = kv.HashSecret{1}
	f := &fixture{TB: t, store: kvtest.NewStore(genesis.ShardCount, Evaluate), apex: catalogtest.ParseName(t, testOrigin)}
	f.admin = catalog.NewCatalog(f.store, catalog.NewCache(genesis), catalog.Options{Now: f.getTime, DisableSharing: true})
	f.advanceClock(time.Hour)
	f.importZone()
	return f
}

func (f *fixture) getTime() time.Time { return time.Unix(0, f.nanoseconds.Add(1)) }

func (f *fixture) advanceClock(duration time.Duration) { f.nanoseconds.Add(int64(duration)) }

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) importZone() { f.importZoneText(testZone) }

func (f *fixture) importZoneText(text string) {
	content := zonetest.Load(f, text, 0)
	staged, err := f.admin.StageZone(f.Context(), f.apex, true)
	f.requireSuccess(err)
	for name, value := range content.Values {
		key := f.admin.GetState().MakeKey(staged.ID, []byte(name))
		f.store.Write(f.Context(), kv.Write{Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, Data: value})
	}
	soa, err := zone.ExtractSOA(content.Values[string(f.apex)], []byte(f.apex))
	f.requireSuccess(err)
	f.requireSuccess(staged.Commit(f.Context(), content.Layout, &soa))
}

func (f *fixture) startFrontEnd() *frontEnd {
	view, state := f.store.NewView(), f.admin.GetState()
	view.SleepHook = f.advanceClock
	zoneCatalog := catalog.NewCatalog(view, catalog.NewCache(state), catalog.Options{Now: f.getTime, DisableSharing: true})
	return &frontEnd{NewCoordinator(view, zoneCatalog, Options{Now: f.getTime}), view, state.FindCredential(access.TSIGKey, "admin.")}
}

// replaceInputs restarts the front end's Coordinator with another store and clock.
func (front *frontEnd) replaceInputs(store kv.Store, now func() time.Time) {
	front.Coordinator = NewCoordinator(store, front.catalog, Options{Now: now})
}

// parseUpdate takes commands in the syntax of nsupdate.
func parseUpdate(t testing.TB, commands ...string) *zone.Update {
	t.Helper()
	message, err := zonetest.MakeUpdate(testOrigin, commands...)
	require.NoError(t, err)
	packed, err := message.Pack()
	require.NoError(t, err)
	update, err := zone.ParseUpdate(packed)
	require.NoError(t, err)
	return update
}

func (f *fixture) execute(front *frontEnd, commands ...string) (Result, func(context.Context) error) {
	return front.Execute(f.Context(), Request{Update: parseUpdate(f, commands...), Credential: front.credential})
}

// requireRCode performs an update and its cleanup.
func (f *fixture) requireRCode(front *frontEnd, expected int, commands ...string) {
	f.Helper()
	result, cleanup := f.execute(front, commands...)
	if result.RCode != expected {
		f.Fatalf("%q: %s (%s), expected %s", commands, dns.RcodeToString[result.RCode], result.Reason, dns.RcodeToString[expected])
	}
	if cleanup != nil {
		f.requireSuccess(cleanup(f.Context()))
	}
}

// setText returns the commands that give each label one TXT record.
func setText(text string, labels ...string) (commands []string) {
	for _, label := range labels {
		commands = append(commands, "delete "+label+" TXT", fmt.Sprintf("add %s 60 TXT %q", label, text))
	}
	return commands
}

func (f *fixture) getZone() *catalog.Zone { return f.admin.GetState().FindZone(f.apex) }

func (f *fixture) makeKey(label string) kv.Key {
	return f.admin.GetState().MakeKey(f.getZone().ID, []byte(catalogtest.ParseName(f, label+"."+testOrigin)))
}

// decodeText returns the first label and the TXT data of a stripe; the label is empty if it has none.
func (f *fixture) decodeText(value []byte) (label, text string) {
	if value == nil {
		return "", ""
	}
	records, err := zone.ListRecords(value, []byte(f.apex))
	f.requireSuccess(err)
	if records[0].Type != dns.TypeTXT {
		return "", ""
	}
	label, _, _ = strings.Cut(zone.FormatName(records[0].Name), ".")
	return label, string(records[0].Data[1:])
}

func (f *fixture) readText(store kv.Store, label string) (string, kv.Index) {
	result, err := ReadStripe(f.Context(), store, f.makeKey(label))
	f.requireSuccess(err)
	_, text := f.decodeText(result.Value)
	return text, result.Version
}

func (f *fixture) requireText(expected string, labels ...string) {
	f.Helper()
	for _, label := range labels {
		if actual, _ := f.readText(f.store, label); actual != expected {
			f.Fatalf("%s = %q, expected %q", label, actual, expected)
		}
	}
}

// countGarbage counts the locks and the records of transactions.
func (f *fixture) countGarbage() int {
	items := slices.Concat(f.store.ListItems(f.getZone().ID), f.store.ListItems(kv.TransactionZone))
	return len(slices.DeleteFunc(items, func(item kv.Item) bool {
		tag := kv.ValueTag(item.Value[0])
		return !transaction.IsIntent(item.Value) && tag != kv.TagStatus && tag != kv.TagParticipant
	}))
}

// sweep does what the servers do once every transaction has exceeded its timeout.
func (f *fixture) sweep() {
	f.advanceClock(time.Minute)
	front := f.startFrontEnd()
	for _, item := range f.store.ListItems(kv.TransactionZone) {
		if transaction.IsParticipantKey(item.Key) {
			f.requireSuccess(front.FinishAbandoned(f.Context(), item.Key))
		}
	}
}

// exportTexts returns the TXT data of each label in a pinned snapshot.
func (f *fixture) exportTexts(front *frontEnd) (map[string]string, error) {
	served, pin, err := front.catalog.PinZone(f.Context(), f.apex)
	if err != nil {
		return nil, err
	}
	var snapshot transaction.Snapshot
	var values [][]byte
	for shard := range front.catalog.GetState().ShardCount {
		f.requireSuccess(f.store.ScanPinned(f.Context(), kv.ShardID(shard+1), pin, served.ID, func(items []kv.Item) error {
			for _, item := range items {
				if item.Value[0] == byte(kv.TagStripe) {
					values = append(values, item.Value)
				} else {
					f.requireSuccess(snapshot.Add(item))
				}
			}
			return nil
		}))
	}
	locked, err := snapshot.ListStripes(f.Context(), f.store, pin, front.catalog.GetState().ShardCount)
	f.requireSuccess(err)
	texts := map[string]string{}
	for _, value := range append(values, locked...) {
		if label, text := f.decodeText(value); label != "" {
			texts[label] = text
		}
	}
	return texts, nil
}

// runBeforeWrite calls action once, before the write with this number, counted from 1.
func runBeforeWrite(front *frontEnd, number int, action func()) {
	front.view.WriteHook = func(kv.Write) kvtest.Fault {
		if number--; number == 0 {
			action()
		}
		return kvtest.NoFault
	}
}

// crashAtWrite gives the write with this number the fault, and loses every later one.
func crashAtWrite(front *frontEnd, number int, fault kvtest.Fault) {
	front.view.WriteHook = func(kv.Write) kvtest.Fault {
		switch number--; {
		case number > 0:
			return kvtest.NoFault
		case number == 0:
			return fault
		default:
			return kvtest.LoseRequest
		}
	}
}

// findLabelInShard returns a label that testZone lacks, and whose stripe is in shard.
func (f *fixture) findLabelInShard(shard kv.ShardID) string {
	for index := 0; ; index++ {
		if label := fmt.Sprint("n", index); f.makeKey(label).Shard(f.admin.GetState().ShardCount) == shard {
			return label
		}
	}
}
