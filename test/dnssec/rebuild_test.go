package dnssec_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/test/harness"
)

// interruptedSigner calls interrupt before each signature.
type interruptedSigner struct {
	dnssec.TimedSigner
	interrupt func()
}

func (s interruptedSigner) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	s.interrupt()
	return s.TimedSigner.Sign(ctx, apex, key, messages)
}

// Split points gain and lose their zone cuts after the rebuild has read the zone. A third restart would refuse updates.
func TestRebuildFollowsZoneCutsAtSplitPoints(t *testing.T) {
	t.Parallel()
	text := "$ORIGIN example.\n$TTL 60\n@ SOA ns.invalid. admin 1 60 60 60 60\n@ NS ns.invalid.\nheld NS ns.invalid.\n"
	for _, parent := range []string{"held", "delegated", "nested.delegated"} {
		text += fmt.Sprintf("$GENERATE 1-60 host$.%s A 192.0.2.1\n", parent)
	}
	for _, denial := range []string{"nsec", "nsec3", "nsec3-opt-out"} {
		t.Run(denial, func(t *testing.T) {
			cluster := harness.Start(t, harness.Options{Zones: []string{text}})
			signZone(t, cluster, "--denial", denial, "example.")
			session, err := admin.Connect(t.Context(), cluster.Path())
			require.NoError(t, err)
			defer session.Close()
			removal := new(dns.Msg).SetUpdate("example.")
			removal.RemoveRRset(harness.ParseRecords(t, "held.example. 60 NS ns.invalid.", "host1.held.example. 60 A 192.0.2.1"))
			updates := []*dns.Msg{removal, harness.NewReplacement(t, "example.", "new.held.example. 60 A 192.0.2.2", "delegated.example. 60 NS ns.invalid.")}
			session.Zones.Signer = interruptedSigner{session.Zones.Signer, sync.OnceFunc(func() {
				for _, update := range updates {
					response, err := cluster.Gateways[0].TryUpdate(update.SetEdns0(dns.DefaultMsgSize, false))
					assert.True(t, err == nil && response.Rcode == dns.RcodeSuccess, "update %v, response %v, error %v", update.Ns, response, err)
				}
			})}
			apex, err := zone.ParseName("example.")
			require.NoError(t, err)
			_, err = session.Zones.Rebuild(t.Context(), apex, zoneio.Options{FollowsUpdates: true, Progress: func(progress zoneio.Progress) {
				assert.NoError(t, progress.RestartCause)
			}})
			require.NoError(t, err)
			transferred := transferZone(t, cluster, cluster.Gateways[0].DNS, "example.")
			verifyZone(t, "example.", transferred)
			require.Regexp(t, `(?m)^host2\.held\.example\.\s.*RRSIG`, transferred)
			require.NotRegexp(t, `(?m)^host\d+\.(nested\.)?delegated\.example\.\s.*RRSIG`, transferred)

			// The nested split point has no stripe, and updates must move it into the zone's authority and out again.
			removal = new(dns.Msg).SetUpdate("example.")
			removal.RemoveRRset(harness.ParseRecords(t, "delegated.example. 60 NS ns.invalid."))
			for _, update := range []*dns.Msg{removal, harness.NewReplacement(t, "example.", "delegated.example. 60 NS ns.invalid.")} {
				require.Equal(t, dns.RcodeSuccess, cluster.Gateways[0].Update(update))
				verifyZone(t, "example.", transferZone(t, cluster, cluster.Gateways[0].DNS, "example."))
			}
		})
	}
}
