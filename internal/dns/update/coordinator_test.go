package update

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestRoundCount(t *testing.T) {
	for expected, labels := range map[int64][]string{1: {"a"}, 2: {"a", "b", "new"}} {
		f := newFixture(t)
		front := f.startFrontEnd()
		result, _ := f.execute(front, setText("1", labels...)...)
		if writeCount, readCount := front.view.WriteCalls.Load(), front.view.ReadCalls.Load(); writeCount != expected || readCount != expected-1 {
			t.Errorf("%v: %d rounds of writes and %d of reads, expected %d and %d", labels, writeCount, readCount, expected, expected-1)
		}
		f.requireText("1", labels...)
		if _, version := f.readText(
			f.store,
			"a",
		); result.Version.Index != uint64(version) ||
			result.Version.Catalog != uint64(f.getZone().Version) {
			t.Errorf("%v: result = %+v, expected index %d", labels, result, version)
		}
	}
}

func TestRefusalsChangeNothing(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	f.requireRCode(front, dns.RcodeYXDomain, append(setText("1", "a"), "nxdomain a")...)
	f.requireRCode(front, dns.RcodeNameError, append(setText("1", "a", "b"), "yxdomain missing", "nxdomain c")...)
	f.requireRCode(front, dns.RcodeYXDomain, append(setText("1", "a", "b"), `yxrrset a TXT "9"`, "nxdomain c")...)
	f.requireRCode(front, dns.RcodeNotZone, setText("1", "a", "www.example.")...)
	tooMany := parseUpdate(t, setText("1", "a")...)
	for index := range MaxStripes {
		tooMany.Changes = append(tooMany.Changes, parseUpdate(t, fmt.Sprintf("delete n%d", index)).Changes...)
	}
	if result := front.Apply(
		t.Context(),
		Request{Update: tooMany, Credential: front.credential},
	); !errors.Is(
		result.Err,
		ErrTooManyStripes,
	) {
		t.Errorf("result for %d stripes = %+v", MaxStripes+1, result)
	}
	f.requireText("0", "a", "b", "c")
	if count := f.countGarbage(); count != 0 {
		t.Errorf("%d intents and status records remain", count)
	}
}

func TestUnknownOutcomeIsSERVFAIL(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	crashAtWrite(front, 1, kvtest.LoseResponse)
	f.requireRCode(front, dns.RcodeServerFailure, setText("1", "a")...)
	if count := front.view.WriteCalls.Load(); count != 1 {
		t.Errorf("%d writes, expected no resubmission", count)
	}
}

func TestOutdatedFrontEnd(t *testing.T) {
	f := newFixture(t)
	beforeDeletion := f.startFrontEnd()
	f.requireSuccess(f.admin.DeleteZone(t.Context(), f.apex))
	afterDeletion, isolated := f.startFrontEnd(), f.startFrontEnd()
	f.requireRCode(beforeDeletion, dns.RcodeNotAuth, setText("1", "a")...)
	f.importZone()
	f.requireRCode(afterDeletion, dns.RcodeSuccess, setText("1", "a")...)
	f.requireText("1", "a")
	isolated.view.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum }
	f.requireRCode(isolated, dns.RcodeServerFailure, setText("2", "a")...)
}

func TestZoneReplacedDuringUpdate(t *testing.T) {
	for writeNumber := 1; writeNumber <= decisionWrite; writeNumber++ {
		f := newFixture(t)
		labels, front := f.addNamesInShards(1, 2), f.startFrontEnd()
		runBeforeWrite(front, writeNumber, f.importZone)
		f.requireRCode(front, dns.RcodeSuccess, setText("1", labels...)...)
		f.requireText("1", labels...)
	}
}

func TestScope(t *testing.T) {
	f := newFixture(t)
	scope := access.Scope{Subtrees: []catalog.Name{catalogtest.ParseName(t, "a.test.")}, Types: []uint16{dns.TypeTXT}}
	startWithKey := func(name string, scope access.Scope) *frontEnd {
		f.requireSuccess(f.admin.CreateCredential(t.Context(), access.NewTSIGKey(name, scope)))
		front := f.startFrontEnd()
		front.credential = f.admin.GetState().FindCredential(access.TSIGKey, name)
		return front
	}
	owner := startWithKey("owner.", scope)
	f.requireRCode(owner, dns.RcodeSuccess, append(setText("1", "a"), "yxdomain b")...)
	for _, command := range []string{"delete a", "add a 60 A 192.0.2.1", "delete b TXT"} {
		f.requireRCode(owner, dns.RcodeRefused, append(setText("2", "a"), command)...)
	}
	f.requireRCode(startWithKey("reader.", access.Scope{IsReadOnly: true}), dns.RcodeRefused, setText("2", "a")...)
	f.requireRCode(startWithKey("other.", access.Scope{Zones: scope.Subtrees}), dns.RcodeRefused, setText("2", "a")...)
	f.requireText("1", "a")
}

func TestKeyRevokedDuringUpdate(t *testing.T) {
	for writeNumber, shards := range map[int][]kv.ShardID{1: {1}, 2: {1, 2}, decisionWrite: {1, 2}} {
		f := newFixture(t)
		labels, front := f.addNamesInShards(shards...), f.startFrontEnd()
		runBeforeWrite(
			front,
			writeNumber,
			func() { f.requireSuccess(f.admin.RevokeCredential(t.Context(), access.TSIGKey, "admin.")) },
		)
		f.requireRCode(front, dns.RcodeRefused, setText("1", labels...)...)
		f.requireText("0", labels...)
	}
}

func TestCatalogChangeIsPublishedFirst(t *testing.T) {
	for command, isAnnounced := range map[string]func(*catalog.Zone) bool{
		`add * 60 TXT "1"`:                     func(served *catalog.Zone) bool { return served.Layout.SplitPoints[string(served.Name)] },
		"add @ 60 SOA ns hostmaster 9 2 3 4 5": func(served *catalog.Zone) bool { return served.SOA == nil },
	} {
		f := newFixture(t)
		// The first writer records the change and crashes. The second sees the record.
		crashed, front := f.startFrontEnd(), f.startFrontEnd()
		crashAtWrite(crashed, 2, kvtest.LoseRequest)
		f.requireRCode(crashed, dns.RcodeServerFailure, command)
		state, err := front.catalog.Refresh(t.Context())
		f.requireSuccess(err)
		publishedCount, writeCount := 0, 0
		front.view.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WritePublish {
				publishedCount++
			} else if write.Key.Zone() != kv.CatalogZone || write.Shard != kv.CatalogShard {
				if writeCount++; publishedCount != state.ShardCount {
					t.Errorf("%s: written after publication on %d shards, expected %d", command, publishedCount, state.ShardCount)
				}
			}
			return kvtest.NoFault
		}
		result, _ := front.Execute(t.Context(), Request{Update: parseUpdate(t, command), Credential: front.credential})
		require.Equal(t, dns.RcodeSuccess, result.RCode)
		expectedCount := 1
		if served := state.FindZone(f.apex); mirror.IsMirroredStripe(served, served.Layout.Apex) {
			expectedCount = 1 + 2*mirror.Count + 1 // The locks of the apex and its mirrors, the preparations of the mirrors, and the decision.
		}
		if !isAnnounced(state.FindZone(f.apex)) || writeCount != expectedCount {
			t.Errorf("%s: zone = %+v after %d writes", command, state.FindZone(f.apex), writeCount)
		}
	}
}

func TestConditionalWriteAfterTransaction(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	request := Request{Update: parseUpdate(t, setText("1", "a", "b")...), Credential: front.credential, NeedsStableVersions: true}
	written := front.Apply(t.Context(), request).Versions[0]
	front.WaitForCleanups()
	request.Update = parseUpdate(t, setText("2", "a")...)
	request.Update.Prerequisites = []zone.Prerequisite{
		{Kind: zone.VersionEquals, Record: zone.Record{Name: written.Stripe}, Version: kv.Index(written.Version.Index)},
	}
	for _, expected := range []int{dns.RcodeSuccess, dns.RcodeNXRrset} {
		if result := front.Apply(t.Context(), request); result.RCode != expected {
			t.Errorf("result = %+v, expected RCODE %d", result, expected)
		}
	}
}

// TestUpdateWaitsForAPendingChange would otherwise write to a zone that the change then discards.
func TestUpdateWaitsForAPendingChange(t *testing.T) {
	f := newFixture(t)
	crashed, front := f.startFrontEnd(), f.startFrontEnd()
	crashAtWrite(crashed, 2+f.admin.GetState().ShardCount, kvtest.LoseRequest)
	if err := crashed.catalog.DeleteZone(t.Context(), f.apex); !errors.Is(err, kv.ErrUnknownOutcome) {
		t.Fatalf("error = %v, expected an unknown outcome", err)
	}
	f.requireRCode(front, dns.RcodeNotAuth, setText("1", "a")...)
}

// FuzzEvaluate starts from the operations of an update and of a transaction, on the values that each of them met.
func FuzzEvaluate(f *testing.F) {
	cluster := newFixture(f)
	front := cluster.startFrontEnd()
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		for _, item := range append(slices.Clone(write.Items), kv.Item{Key: write.Key, Value: write.Data}) {
			results, _ := cluster.store.Read(f.Context(), item.Key)
			f.Add(results[0].Value, item.Value)
		}
		return kvtest.NoFault
	}
	cluster.requireRCode(front, dns.RcodeSuccess, setText("1", "a")...)
	cluster.requireRCode(front, dns.RcodeSuccess, setText("2", "a", "b")...)
	key := kv.FirstKey(kv.TransactionZone).WithSuffix(1)
	f.Fuzz(func(t *testing.T, value, operation []byte) {
		store := kvtest.NewStore(1, Evaluate)
		store.Write(t.Context(), kv.Write{Kind: kv.WriteCompareAndSwap, Key: key, Data: value})
		require.NotPanics(t, func() { store.Write(t.Context(), kv.Write{Kind: kv.WriteEvaluate, Key: key, Data: operation}) })
	})
}

func TestLargeOperationIsEvaluatedAtTheFrontEnd(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		require.Less(t, len(write.Data)+measureItems(write.Items), zone.MaxStripeSize)
		return kvtest.NoFault
	}
	apply := func(getLabel func(index int) string) Result {
		update := &zone.Update{Zone: []byte(f.apex)}
		for index := range 2 * kv.MaxWriteSize / 40_000 {
			record := zone.Record{Name: []byte(catalogtest.ParseName(t, getLabel(index)+".big."+testOrigin)), Type: 65280, Data: make([]byte, 40_000)}
			update.Changes = append(update.Changes, zone.Change{Kind: zone.AddRecord, Record: record})
		}
		defer front.WaitForCleanups()
		return front.Apply(t.Context(), Request{Update: update, Credential: front.credential})
	}
	result := apply(func(index int) string { return fmt.Sprint("n", index) })
	require.Equal(t, dns.RcodeRefused, result.RCode, result.Reason)
	require.NoError(t, apply(func(int) string { return "same" }).Err)
}

func measureItems(items []kv.Item) (size int) {
	for _, item := range items {
		size += len(item.Value)
	}
	return size
}
