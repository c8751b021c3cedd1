//go:build knownbugs

package zoneio_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

func TestKnownBugN113RetryOfACreationAppliesTwice(t *testing.T) {
	runDamageTest(t, "", func(f *damageFixture) {
		f.requireCreation(dns.RcodeSuccess, dnswire.Version{}, "new")
		require.NoError(f.t, f.Transfer.DeleteZone(f.t.Context(), damagedApex))
		f.Import(damagedZoneHeader)
		f.requireCreation(dns.RcodeNXRrset, dnswire.Version{}, "new")
	})
}
