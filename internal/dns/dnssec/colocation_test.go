package dnssec_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// newColocatedZone has the delegations d1 to d40, and hostCount other names.
func newColocatedZone(t *testing.T, hostCount int) *querytest.Process {
	t.Helper()
	process := querytest.NewCluster(t, fmt.Sprintf("$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n"+
		"$GENERATE 1-%d n$ TXT text\n$GENERATE 1-40 d$ NS ns.\n", hostCount))
	process.Sign(origin, dnssec.NSEC3OptOut)
	_, err := process.Transfer.Rebuild(t.Context(), apex, zoneio.Options{ChooseSigning: func(served *catalog.Zone) (*zoneio.Signing, error) {
		signing := served.Signing.Clone()
		signing.Policy.Colocation = zonekeys.ColocationAlways
		return &zoneio.Signing{Keys: signing, Chain: dnssec.NSEC3OptOut.NewChain(), Origin: zonekeys.KeyOrigin{IsCommand: true}}, nil
	}})
	require.NoError(t, err)
	require.True(t, process.Catalog.GetState().IsColocatedZone(findServed(process).ID))
	return process
}

func formatDSChange(index int, isAdded bool) string {
	if isAdded {
		return fmt.Sprintf("add d%d 60 DS 1 13 2 %s", index, strings.Repeat("ab", 32))
	}
	return fmt.Sprintf("delete d%d DS", index)
}

// A change takes a transaction only at the boundary of a shard, or beside the mirrored proofs of the apex.
func TestColocatedChangeOfDSRecordsIsOneWrite(t *testing.T) {
	process := newColocatedZone(t, 2000)
	var writeCount atomic.Int64
	process.Store.WriteHook = func(kv.Write) kvtest.Fault { writeCount.Add(1); return kvtest.NoFault }
	singleCount := 0
	for index := range 80 {
		process.Update(origin, formatDSChange(1+index%40, index < 40))
		if process.Coordinator.WaitForCleanups(); writeCount.Swap(0) == 1 {
			singleCount++
		}
	}
	require.GreaterOrEqual(t, singleCount, 60)
}

func TestContendedColocatedZoneStaysValid(t *testing.T) {
	process := newColocatedZone(t, 150)
	startSequencer(t, process)
	secondary := transferWhole(t, process)
	var clients sync.WaitGroup
	var singleEntryCount atomic.Uint64
	for index := range uint64(4) {
		client, random := process.NewProcess(), rand.New(rand.NewPCG(1, index))
		clients.Go(func() {
			resolver := client.NewResolver()
			for range 150 {
				change := formatDSChange(1+random.IntN(10), random.IntN(2) == 0)
				assert.Equal(t, dns.RcodeSuccess, client.TryUpdate(origin, change), change)
				_, err := resolveWithDO(t.Context(), resolver, fmt.Sprintf("d%d.example.", 1+random.IntN(10)), dns.TypeDS, 1)
				assert.NoError(t, err)
			}
			client.Coordinator.WaitForCleanups()
			singleEntryCount.Add(client.Coordinator.Counters.SingleEntries.Load())
		})
	}
	clients.Wait()
	require.Positive(t, singleEntryCount.Load())
	secondary.requireIXFRMatchesAXFR(t, process)
	requireEqualToRebuild(t, process)
}

func TestReplacementOfAColocatedZoneIsColocated(t *testing.T) {
	process := newColocatedZone(t, 1)
	// More replacements than the catalog lists colocated zones.
	for range 40 {
		process.Import("example. 60 SOA ns. admin. 1 1 1 1 60\nexample. 60 NS ns.\n")
	}
	require.True(t, process.Catalog.GetState().IsColocatedZone(findServed(process).ID))
	requireEqualToRebuild(t, process)
}

// The receipt of a message lies in the shard that the replaced zone gave its name.
func TestRepeatedMessageFindsItsReceiptInARetiredColocatedZone(t *testing.T) {
	process := newColocatedZone(t, 1)
	now := time.Now().Unix()
	sendMessages := func() {
		for index := range 20 {
			message, err := zonetest.MakeUpdate(origin, fmt.Sprintf("add once%d 60 TXT first", index))
			require.NoError(t, err)
			parsed, err := zone.ParseUpdate(testutil.RequireValue(message.Pack()))
			require.NoError(t, err)
			process.Coordinator.Apply(t.Context(), update.Request{
				Update: parsed, Credential: process.Catalog.GetState().FindCredential(access.TSIGKey, process.Key.Name),
				SignedAt: now, IdempotencyKey: kv.IdempotencyKey{Fingerprint: uint64(index + 1), Expiry: now + 300, ReceivedAt: now},
			})
		}
		process.Coordinator.WaitForCleanups()
	}
	sendMessages()
	require.Contains(t, exportVerified(t, process), "once19.example.\t60\tIN\tTXT\t\"first\"")
	for range 2 {
		process.Import("example. 60 SOA ns. admin. 1 1 1 1 60\nexample. 60 NS ns.\n")
	}
	expected := exportVerified(t, process)
	sendMessages()
	require.Equal(t, expected, exportVerified(t, process))
}
