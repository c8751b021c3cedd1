package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
)

// growSubtree adds enough hosts below parent, 20 at a time, that its stripe is split.
func growSubtree(writer *querytest.Process, parent string) (records []string) {
	for index := range 400 {
		records = append(records, fmt.Sprintf("host%d.%s 300 A 192.0.2.7", index, parent))
		if index%20 == 19 {
			writer.Update("example.", strings.Split("add "+strings.Join(records[index-19:], ",add "), ",")...)
		}
	}
	writer.Coordinator.WaitForCleanups()
	return records
}

func TestSplitSubtreeTakesOneRead(t *testing.T) {
	runBothWays(t, makeZone("example.", "first.deep.co A 192.0.2.1"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		before := reader.expect("first.deep.co.example.", dns.TypeA, "NOERROR A 192.0.2.1").version
		growSubtree(writer, "deep.co.example.")
		// This fetches the catalog that lists the split records for their mirrors, and reads none of them.
		reader.expect("absent.example.", dns.TypeA, "NXDOMAIN")
		reader.expectReadCount("host1.deep.co.example.", "NOERROR A 192.0.2.7", 3)
		reader.expectReadCount("host2.deep.co.example.", "NOERROR A 192.0.2.7", 1)
		reader.expectReadCount("other.deep.co.example.", "NXDOMAIN", 1)
		require.Greater(t, reader.expect("first.deep.co.example.", dns.TypeA, "NOERROR A 192.0.2.1").version.Index, before.Index)
		for _, item := range writer.Store.ListItems(writer.GetKey("example.").Zone()) {
			require.LessOrEqual(t, len(item.Value), zone.SplitSize)
		}
		// The reader knows the split record as unflagged.
		writer.NewProcess().Update("example.", "add *.deep.co.example. 300 A 192.0.2.8")
		reader.expect("other.deep.co.example.", dns.TypeA, "NOERROR A 192.0.2.8")
	})
}

// TestSplitsChangeNoAnswer compares a zone that is split by its growth with one that holds whole subtrees.
func TestSplitsChangeNoAnswer(t *testing.T) {
	records := []string{
		"* A 192.0.2.2", "a TXT own", "*.a A 192.0.2.3", "www.b.a A 192.0.2.4", "alias.a CNAME www.b.a", "alias CNAME none.b.a",
		"child.a NS ns.b.c", "child.a NS ns.child.a", "ns.child.a A 192.0.2.5", "ns.b.c A 192.0.2.6", "d DNAME b.a", "old.d A 192.0.2.9",
	}
	names := strings.Fields("a none.a x.none.a b.a www.b.a none.b.a alias.a alias x.child.a c b.c none.c ns.b.c host5.b.c www.d d host5.d *.a none")
	runBothWays(t, makeZone("example.", records...), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		grown := records
		for _, parent := range []string{"b.a", "b.c", "d"} {
			grown = append(grown[:len(grown):len(grown)], growSubtree(writer, parent+".example.")...)
		}
		result, err := writer.Store.Read(t.Context(), writer.GetKey("d.example."))
		require.NoError(t, err)
		require.Equal(t, zone.SplitRecord{Exists: true, IsFlagged: true}, zone.GetSplitRecord(result[0].Value))

		unsplit := zonetest.Load(t, makeZone("example.", grown...), kv.MaxValueSize)
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(2 * len(names)) {
			name := names[index/2] + ".example."
			expected := describeMessage(unsplit.Answer(t, new(dns.Msg).SetQuestion(name, dns.TypeA), 1232))
			reader.expect(name, dns.TypeA, expected)
			newDriverFrontEnd(t, writer.NewProcess()).expect(name, dns.TypeA, expected)
		}
	})
}

func TestReferralReadsOnlyItsHostsOfALargeDelegation(t *testing.T) {
	records := []string{"provider NS host1.provider", "customer NS host2.provider", "customer NS host3.provider"}
	imported := querytest.NewCluster(t, makeZone("example.", records...)+querytest.FormatSplitPoint("provider"))
	grown := querytest.NewCluster(t, makeZone("example.", records...))
	growSubtree(grown, "provider.example.")
	for _, process := range []*querytest.Process{imported, grown} {
		resolver := process.NewProcess().NewResolver()
		for name, glueCount := range map[string]int{"www.customer.example.": 2, "www.provider.example.": 1, "provider.example.": 1} {
			start := dnswire.AppendStart(nil, 1, dnswire.FlagResponse, []byte(catalogtest.ParseName(t, name)), dns.TypeA, dns.ClassINET)
			answer, err := resolver.Resolve(t.Context(), query.Question{Start: start, SizeLimit: 1232}, 1)
			require.NoError(t, err)
			var response dns.Msg
			require.NoError(t, response.Unpack(answer.Message))
			require.Len(t, response.Extra, glueCount, name)
			require.Less(t, answer.ReadBytes, len(answer.Message)+100, name)
		}
	}
}

// Every referral needs the glue of the delegation's own name servers, so a split would only add reads.
func TestDelegationStaysWholeWithItsOwnNameServers(t *testing.T) {
	var records []string
	for index := range 40 {
		records = append(records, fmt.Sprintf("child NS server%d.child", index), fmt.Sprintf("server%d.child AAAA 2001:db8::1", index))
	}
	process := querytest.NewCluster(t, makeZone("example.", records...))
	require.Len(t, process.Store.ListItems(process.GetKey("example.").Zone()), 2)
}

func TestReferralWithManySmallHostsNeedsOnlyTheShardOfItsDelegation(t *testing.T) {
	var records []string
	for index := range 200 {
		if records = append(records, fmt.Sprintf("host%d.child 300 A 192.0.2.1", index)); index < 4 {
			records = append(records, fmt.Sprintf("child 300 NS host%d.child.example.", index))
		}
	}
	imported, grown := querytest.NewCluster(t, makeZone("example.", records...)), querytest.NewCluster(t, makeZone("example."))
	for _, record := range records {
		grown.Update("example.", "add "+record)
	}
	grown.Coordinator.WaitForCleanups()
	for _, writer := range []*querytest.Process{imported, grown} {
		process, shardCount := writer.NewProcess(), writer.Store.GetShardCount()
		healthyShard := writer.GetKey("child.example.").Shard(shardCount)
		process.Store.ReadHook = func(key kv.Key) error {
			if key.Shard(shardCount) != healthyShard {
				return kv.ErrNoQuorum
			}
			return nil
		}
		start := dnswire.AppendStart(nil, 1, dnswire.FlagResponse, []byte(catalogtest.ParseName(t, "www.child.example.")), dns.TypeA, dns.ClassINET)
		answer, err := process.NewResolver().Resolve(t.Context(), query.Question{Start: start, SizeLimit: 1232}, 1)
		require.NoError(t, err)
		var response dns.Msg
		require.NoError(t, response.Unpack(answer.Message))
		require.Len(t, response.Extra, 4)
	}
}

// A new front end has to read the split record of a split point, and every lookup then reads its wildcard.
func TestNamesResolveWithoutTheShardOfTheirSplitPoint(t *testing.T) {
	writer := querytest.NewCluster(t, makeZone("example.", "*.co A 192.0.2.1"))
	growSubtree(writer, "co.example.")
	shardCount, splitKey := writer.Store.GetShardCount(), writer.GetKey("co.example.")
	require.NoError(t, writer.Coordinator.RepairMirrors(t.Context(), writer.Catalog.GetState().FindZoneByID(splitKey.Zone())))
	writer.Update("example.", "delete *.co A", "add *.co 300 A 192.0.2.2")
	writer.Coordinator.WaitForCleanups()

	process := writer.NewProcess()
	process.Store.ReadHook = func(key kv.Key) error {
		if key.Shard(shardCount) == splitKey.Shard(shardCount) {
			return kv.ErrNoQuorum
		}
		return nil
	}
	reader := newDriverFrontEnd(t, process)
	for index := range 20 {
		for label, expected := range map[string]string{"host": "NOERROR A 192.0.2.7", "absent": "NOERROR A 192.0.2.2"} {
			if name := fmt.Sprintf("%s%d.co.example.", label, index); process.Store.ReadHook(writer.GetKey(name)) == nil {
				reader.expect(name, dns.TypeA, expected)
			}
		}
	}
}

func TestSplitDelegationKeepsGlueThatANestedZoneCovers(t *testing.T) {
	records := []string{"child NS ns.nested.child", "ns.nested.child A 192.0.2.5"}
	process := querytest.NewCluster(t, makeZone("example.", records...)+querytest.FormatSplitPoint("child"))
	process.Import(makeZone("nested.child.example.", "ns A 192.0.2.6"))
	start := dnswire.AppendStart(nil, 1, dnswire.FlagResponse, []byte(catalogtest.ParseName(t, "www.child.example.")), dns.TypeA, dns.ClassINET)
	answer, err := process.NewProcess().NewResolver().Resolve(t.Context(), query.Question{Start: start, SizeLimit: 1232}, 1)
	require.NoError(t, err)
	var response dns.Msg
	require.NoError(t, response.Unpack(answer.Message))
	require.Len(t, response.Extra, 1)
	require.Equal(t, "192.0.2.5", response.Extra[0].(*dns.A).A.String())
}

func TestVersionBelowAnOccludingSplitPointIsTheSameEverywhere(t *testing.T) {
	const name, expected = "leaf.middle.top.example.", "NOERROR DNAME target.invalid. CNAME leaf.middle.target.invalid."
	runBothWays(t, makeZone("example.", "leaf.middle.top A 192.0.2.1"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		growSubtree(writer, "middle.top.example.")
		reader.expect(name, dns.TypeA, "NOERROR A 192.0.2.1")
		writer.Update("example.", "add top 300 DNAME target.invalid.")
		fresh := newDriverFrontEnd(t, writer.NewProcess())
		require.Equal(t, reader.expect(name, dns.TypeA, expected).version, fresh.expect(name, dns.TypeA, expected).version)
	})
}
