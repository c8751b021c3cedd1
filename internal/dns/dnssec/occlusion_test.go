package dnssec_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Nested split points gain and lose zone cuts and DNAME records while other writers create and delete their children.
func TestOcclusionChangesAtSplitPoints(t *testing.T) {
	changes := []string{
		"add hoster 60 NS ns.invalid.", "delete hoster NS", "delete hoster", "add in.hoster 60 NS ns.invalid.", "delete in.hoster",
		"add in.hoster 60 DNAME invalid.", "add new.hoster 60 A 192.0.2.1", "delete new.hoster", "add new.in.hoster 60 A 192.0.2.1",
		"delete new.in.hoster", "add cut.hoster 60 NS ns.invalid.", "delete cut.hoster", "add h1.hoster 60 TXT a", "delete h1.hoster",
	}
	for seed, denial := range denials {
		t.Run(string(denial), func(t *testing.T) {
			t.Parallel()
			text := "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n"
			for index := range 20 {
				text += fmt.Sprintf("h%d.hoster A 192.0.2.1\nh%d.in.hoster A 192.0.2.1\n", index, index)
			}
			first := querytest.NewCluster(t, text)
			first.Sign(origin, denial)
			nested := []byte("\x02h1\x02in\x06hoster\x07example\x00")
			routed, err := update.ReadRouted(t.Context(), first.Store, first.Catalog, first.Catalog.GetState().ListZones()[0], nested)
			require.NoError(t, err)
			require.Equal(t, "in.hoster.example.", zone.FormatName(routed.Layout.Route(nested).SplitPoint))
			random := rand.New(rand.NewPCG(uint64(seed), 0))
			for range 30 {
				var writers sync.WaitGroup
				for range 3 {
					writer, order := first.NewProcess(), random.Perm(len(changes))
					commands := []string{changes[order[0]], changes[order[1]]}[:1+random.IntN(2)]
					writers.Go(func() {
						defer writer.Coordinator.WaitForCleanups()
						assert.Equal(t, dns.RcodeSuccess, writer.TryUpdate(origin, commands...), "%q", commands)
					})
				}
				writers.Wait()
				requireEqualToRebuild(t, first)
			}
		})
	}
}
