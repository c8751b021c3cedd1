package dnssec_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// addDigest has ldns add a ZONEMD record to text, and sign it with keys if there are any.
func addDigest(t *testing.T, origin, text string, keys ...testKey) string {
	t.Helper()
	arguments := []string{"-Z", "-z", "1:1", "-o", origin, "-f", "-", harness.WriteFile(t, "plain.zone", text)}
	for _, key := range keys {
		arguments = append(arguments, strings.TrimSuffix(key.privatePath, ".private"))
	}
	return runProgram(t, "ldns-signzone", arguments...)
}

// checkDigest reports whether the zone's transfer has a ZONEMD record. ldns must accept that, and the signatures if there are any.
func checkDigest(t *testing.T, cluster *harness.Cluster, origin string) (hasDigest bool) {
	t.Helper()
	text := transferZone(t, cluster, cluster.Gateways[0].DNS, origin)
	types := map[uint16]bool{}
	for _, record := range parseZone(t, text) {
		types[record.Header().Rrtype] = true
	}
	require.True(t, types[dns.TypeSOA], text)
	if types[dns.TypeZONEMD] {
		runProgram(t, "ldns-verify-zone", "-Z", harness.WriteFile(t, "transferred.zone", text))
	}
	if types[dns.TypeRRSIG] {
		verifyZone(t, origin, text)
	}
	return types[dns.TypeZONEMD]
}

func TestZoneDigestIsCorrectOrAbsent(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	gateway := cluster.Gateways[0]
	addName := func(c *takeoverCase) { gateway.SetRecords(c.origin, "new."+c.origin+" 2 A 192.0.2.1") }
	runCommand := func(arguments ...string) func(*takeoverCase) {
		return func(c *takeoverCase) { cluster.Run(append(arguments, c.origin)...) }
	}
	restore := func(c *takeoverCase) {
		cluster.Run("restore", "--replace", "--without-credentials", "--zone", c.origin, writeBackup(t, cluster))
	}
	replace := func(c *takeoverCase) {
		cluster.ImportZone(cluster.Run("zone", "export", c.origin), "--replace")
	}
	takeOver := func(c *takeoverCase) { c.requireTakeover(c.signWithKeys(c.ksk, c.zsk)) }
	for index, test := range []struct {
		isSigned, keepsDigest bool
		changeZone            func(*takeoverCase)
	}{
		{false, false, addName}, {false, false, runCommand("zone", "sign")}, {false, false, runCommand("zone", "rebuild")},
		{false, false, restore}, {false, false, replace},
		{true, false, takeOver}, {true, false, runCommand("zone", "unsign")}, {true, true, restore}, {true, true, replace},
	} {
		origin := fmt.Sprintf("case%d.example.", index)
		c := &takeoverCase{t, cluster, origin, generateKey(t, origin, "-f", "KSK"), generateKey(t, origin)}
		if test.isSigned {
			cluster.ImportZone(addDigest(t, origin, c.formatZone(), c.ksk, c.zsk))
		} else {
			cluster.ImportZone(addDigest(t, origin, formatSmallZone(origin)))
		}
		require.True(t, checkDigest(t, cluster, origin), origin)
		test.changeZone(c)
		require.Equal(t, test.keepsDigest, checkDigest(t, cluster, origin), origin)
	}
}

func TestSecondaryZoneKeepsItsDigestUntilItChanges(t *testing.T) {
	t.Parallel()
	const origin = "example."
	primary, cluster := harness.Start(t, harness.Options{}), harness.Start(t, harness.Options{})
	makeZone := func(serial int) string {
		return addDigest(t, origin, fmt.Sprintf("@ 2 SOA ns.invalid. admin %d 1 1 600 2\n@ 2 NS ns.invalid.\nwww 2 TXT %[1]d\n", serial))
	}
	primary.ImportZone(makeZone(1))
	primary.Run("zone", "access", origin, "--unsigned-transfer-from", "127.0.0.0/8")
	cluster.Run("zone", "import", "--origin", origin, "--from-primary", primary.Gateways[0].DNS, "--follow")
	require.True(t, checkDigest(t, cluster, origin))
	primary.ImportZone(makeZone(10), "--replace")
	cluster.Gateways[0].WaitUntilSerialAbove(origin, 1)
	require.True(t, checkDigest(t, cluster, origin))
	cluster.Run("zone", "promote", origin)
	checkDigest(t, cluster, origin)
	cluster.Gateways[0].SetRecords(origin, "new.example. 2 A 192.0.2.1")
	require.False(t, checkDigest(t, cluster, origin))
}
