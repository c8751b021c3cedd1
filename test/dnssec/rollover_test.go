package dnssec_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

const rolloverZone = `$ORIGIN example.
$TTL 2
@          SOA ns hostmaster 1 7200 3600 1209600 2
@          NS  ns
ns         A   192.0.2.53
alias      CNAME ns
*.wildcard A   192.0.2.9
`

// A validator behind a cache that does not validate can get an old signature together with the new DNSKEY records.
func TestNoAnswerIsBogusThroughAZSKRollover(t *testing.T) {
	t.Parallel()
	const origin, loweredName = "example.", "lowered.example."
	cluster := harness.Start(t, harness.Options{Zones: []string{rolloverZone}})
	gateway, anchor := cluster.Gateways[0], signZone(t, cluster, origin)
	oldTag := listKeyTags(showKeys(t, cluster, origin), "ZSK", "active")[0]
	direct := startUnbound(t, cluster.Gateways, []string{origin}, anchor)
	cache := launchUnbound(t, formatStubZones(cluster.Gateways, []string{origin}))
	harness.WaitUntil(t, "the cache answers", func() error {
		_, err := queryWithDO(cache, origin, dns.TypeSOA)
		return err
	})
	behindCache := startValidator(t,
		fmt.Sprintf("  cache-max-ttl: 1\nforward-zone:\n  name: \".\"\n  forward-addr: %s\n", strings.Replace(cache, ":", "@", 1)), anchor)

	gateway.SetRecords(origin, loweredName+" 22 A 192.0.2.1")
	require.Len(t, queryOverTCP(t, cache, loweredName, dns.TypeA, true).Answer, 2)
	gateway.SetRecords(origin, loweredName+" 2 A 192.0.2.1")
	cluster.Run("zone", "keys", "roll", origin, "zsk")

	// validateAll reports whether the resolver still has the old key or one of its signatures.
	validateAll := func(resolver string) (hasOldKey bool) {
		for _, question := range []dns.Question{
			{Name: origin, Qtype: dns.TypeDNSKEY}, {Name: loweredName, Qtype: dns.TypeA}, {Name: "alias.example.", Qtype: dns.TypeA},
			{Name: "any.wildcard.example.", Qtype: dns.TypeA}, {Name: "absent.example.", Qtype: dns.TypeA}, {Name: "ns.example.", Qtype: dns.TypeMX},
		} {
			response := queryOverTCP(t, resolver, question.Name, question.Qtype, true)
			require.True(t, response.AuthenticatedData, "%s", response)
			hasOldKey = hasOldKey || slices.ContainsFunc(slices.Concat(response.Answer, response.Ns), func(record dns.RR) bool {
				key, isKey := record.(*dns.DNSKEY)
				signature, isSignature := record.(*dns.RRSIG)
				return isKey && key.KeyTag() == oldTag || isSignature && signature.KeyTag == oldTag
			})
		}
		return hasOldKey
	}
	harness.WaitUntil(t, "no resolver has the old ZSK", func() error {
		time.Sleep(250 * time.Millisecond) // Unbound counts TTLs in whole seconds.
		if isInDirect, isBehindCache := validateAll(direct), validateAll(behindCache); isInDirect || isBehindCache {
			return fmt.Errorf("key %d or one of its signatures is still served", oldTag)
		}
		return nil
	})
	verifyZone(t, origin, transferZone(t, cluster, gateway.DNS, origin))
}

func TestRolloverTiming(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	gateway := cluster.Gateways[0]
	getNextStepDelay := func(t *testing.T, origin, description string) time.Duration {
		waitUntilNextStep(t, cluster, origin, description)
		_, date, _ := strings.Cut(showKeys(t, cluster, origin).NextStep, ", at ")
		dueAt, err := time.Parse(time.RFC3339, date)
		require.NoError(t, err)
		return time.Until(dueAt)
	}

	t.Run("a new ZSK waits for the refresh of the secondaries", func(t *testing.T) {
		t.Parallel()
		const origin = "refresh.example."
		cluster.ImportZone(strings.Replace(formatSmallZone(origin), " 7200 ", " 86400 ", 1))
		cluster.Run("zone", "sign", origin)
		cluster.Run("zone", "keys", "roll", origin, "zsk")
		require.Greater(t, getNextStepDelay(t, origin, "sign with ZSK"), 24*time.Hour)
		// The secondaries learn of a lower REFRESH only after the old one.
		gateway.SetRecords(origin, origin+" 2 SOA ns."+origin+" hostmaster."+origin+" 100000 60 60 1209600 2")
		require.Greater(t, getNextStepDelay(t, origin, "sign with ZSK"), 24*time.Hour)
	})

	t.Run("both keys roll after a compromise", func(t *testing.T) {
		t.Parallel()
		const origin = "compromise.example."
		cluster.ImportZone(formatSmallZone(origin))
		signZone(t, cluster, origin)
		exposed := listKeyTags(showKeys(t, cluster, origin), "ZSK", "active", "pending")
		gateway.SetRecords(origin, "high."+origin+" 2000000 A 192.0.2.1")
		gateway.SetRecords(origin, "high."+origin+" 2 A 192.0.2.1")
		cluster.Run("zone", "keys", "roll", origin, "zsk")
		require.Greater(t, getNextStepDelay(t, origin, "remove ZSK"), 13*24*time.Hour)
		successor := listKeyTags(showKeys(t, cluster, origin), "ZSK", "active")[0]
		require.NotContains(t, exposed, successor)

		// Neither a KSK rollover nor the next ZSK rollover waits for the high TTL.
		cluster.Run("zone", "keys", "roll", origin, "ksk")
		cluster.Run("zone", "keys", "roll", origin, "zsk")
		anchor := waitUntilReady(t, gateway, origin)
		waitUntilKeyRemoved(t, gateway, origin, successor)
		requireRefusal(t, cluster.Execute("zone", "keys", "remove", origin, fmt.Sprint(exposed[0])), "--force")
		cluster.Run("zone", "keys", "remove", "--force", origin, fmt.Sprint(exposed[0]))
		waitUntilKeyRemoved(t, gateway, origin, exposed[0])
		requireUpdatable(t, cluster, anchor, "new")
	})
}
