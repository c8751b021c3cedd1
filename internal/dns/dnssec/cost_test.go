package dnssec_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// With -v, the test prints the mean cost of each kind of update.
func TestCostOfRegistryUpdates(t *testing.T) {
	const nameCount, ds = 200, "1 13 2 0000000000000000000000000000000000000000000000000000000000000000"
	process := querytest.NewCluster(t, "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n$GENERATE 0-3000 n$ TXT text\n")
	process.Sign(origin, dnssec.NSEC3OptOut)
	var readCount, writeCount, arbitratedCount atomic.Int64
	store := process.Store.NewView()
	store.ReadHook = func(kv.Key) error {
		readCount.Add(1)
		return nil
	}
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if writeCount.Add(1); !write.SkipsArbiter {
			arbitratedCount.Add(1)
		}
		return kvtest.NoFault
	}
	process.Coordinator = update.NewCoordinator(store, process.Catalog, update.Options{Signer: process.Transfer.Signer})
	for _, kind := range []struct {
		command                                 string
		maxReadRounds, maxWrites, maxArbitrated float64
	}{
		{"add new%d 60 NS first.test.", 0, 1, 1},
		{"add new%d 60 NS second.test.", 0, 1, 1},
		{"add new%d 60 DS " + ds, 1.4, 7.6, 3.4},
		{"delete new%d DS", 1.4, 7.6, 3.4},
		{"delete new%d NS", 0, 1, 1},
		{"add secure%[1]d 60 NS first.test.\nadd secure%[1]d 60 DS " + ds, 1.4, 7.6, 3.4},
		// The first write is the leader's refusal.
		{"delete secure%d", 1.4, 8.6, 4.4},
	} {
		for index := range nameCount {
			process.Update(origin, strings.Split(fmt.Sprintf(kind.command, index), "\n")...)
			process.Coordinator.WaitForCleanups()
		}
		takeMean := func(counter *atomic.Int64) float64 { return float64(counter.Swap(0)) / nameCount }
		readRounds, writes, arbitrated := takeMean(&store.ReadCalls), takeMean(&writeCount), takeMean(&arbitratedCount)
		t.Logf("%.20s: %.1f reads in %.1f rounds, %.1f writes of which %.1f ask the arbiter",
			kind.command, takeMean(&readCount), readRounds, writes, arbitrated)
		require.LessOrEqual(t, readRounds, kind.maxReadRounds, kind.command)
		require.LessOrEqual(t, writes, kind.maxWrites, kind.command)
		require.LessOrEqual(t, arbitrated, kind.maxArbitrated, kind.command)
	}
}
