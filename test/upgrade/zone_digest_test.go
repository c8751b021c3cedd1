package upgrade

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

func TestOutdatedDigestOfAnUnsignedZoneOfFormat2IsRemoved(t *testing.T) {
	t.Parallel()
	formatZone := func(origin string) string {
		return "$ORIGIN " + origin + "\n@ 60 SOA ns.test. admin 7 60 60 86400 60\n@ NS ns.test.\n@ ZONEMD 7 1 1 " + strings.Repeat("ab", 48) + "\n"
	}
	// The migration visits the zones in this order.
	const unchanged, updated = "a.", "b."
	cluster := harness.Start(t, harness.Options{Binary: harness.BuildRelease(t, kv.Format2), Zones: []string{formatZone(unchanged), formatZone(updated)}})
	server := cluster.Nodes[0]
	server.SetRecords(updated, "www.b. 60 A 192.0.2.1")
	server.WaitUntilSerialAbove(updated, 7)
	require.Len(t, server.Query(updated, dns.TypeZONEMD).Answer, 1)
	serial := server.ReadSerial(updated)
	restartAll(t, cluster)
	upgradeCluster(t, cluster)

	server.WaitUntilAnswer(updated, dns.TypeZONEMD)
	server.WaitUntilSerialAbove(updated, serial)
	require.Regexp(t, `(?m)^-b\.\s.*ZONEMD`, cluster.Run("zone", "changes", updated, "--from", fmt.Sprint(serial)))
	require.Len(t, server.Query(unchanged, dns.TypeZONEMD).Answer, 1)
}
