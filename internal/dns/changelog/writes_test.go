package changelog_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

func TestUnwrittenConditionOnTheApexIgnoresOnlyNewSerials(t *testing.T) {
	for name, testCase := range map[string]struct {
		commands      []string
		expectedRCode int
	}{
		"another name":     {[]string{"add b 60 TXT other"}, dns.RcodeSuccess},
		"a change":         {[]string{"add @ 60 TXT other"}, dns.RcodeNXRrset},
		"without a change": {[]string{"delete @ MX"}, dns.RcodeNXRrset},
	} {
		t.Run(name, func(t *testing.T) {
			c := changelogtest.NewCluster(t)
			apex := c.Zone.Layout.Apex
			c.SetText("first", "a")()
			c.RunRounds(3)
			start, err := c.GetLog().ReadEnd(t.Context(), c.Zone)
			require.NoError(t, err)
			routed, err := update.ReadRouted(t.Context(), c.Store, c.Catalog, c.Zone, apex)
			require.NoError(t, err)
			journalEnds, err := c.GetLog().VisitLatestWrites(t.Context(), c.Zone, &start, func([]zone.Record) error { return nil })
			require.NoError(t, err)
			request, serial := c.NewRequest("add @ 60 MX 10 mail."), readSerial(t, c)
			request.Conditions = []update.Condition{update.MakeUnwrittenCondition(c.Catalog.GetState(), c.Zone, routed, apex, journalEnds)}

			require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest(testCase.commands...)).Err)
			c.SetText("second", "a")()
			c.RunRounds(3)
			require.Greater(t, readSerial(t, c), serial)
			require.Equal(t, testCase.expectedRCode, c.Coordinator.Apply(t.Context(), request).RCode)
		})
	}
}
