package dnssec_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/test/harness"
)

const offlineSignerConfig = `database:
  storage: %[1]s
policy:
  - id: custom
    cds-cdnskey-publish: always
%[2]s
zone:
  - domain: example.
    file: %[1]s/example.zone
    dnssec-signing: on
    dnssec-policy: custom
    semantic-checks: soft
    zonemd-generate: zonemd-sha384
`

func signWithKnot(t *testing.T, text string, policy ...string) string {
	t.Helper()
	directory, outputDirectory := filepath.Dir(harness.WriteFile(t, "example.zone", text)), t.TempDir()
	config := fmt.Sprintf(offlineSignerConfig, directory, "    "+strings.Join(policy, "\n    "))
	runProgram(t, "kzonesign", "-c", harness.WriteFile(t, "knot.conf", config), "-o", outputDirectory, "example.")
	return readFile(t, filepath.Join(outputDirectory, "example.zone"))
}

func TestCompleteChainsOfOtherSignersAreAccepted(t *testing.T) {
	t.Parallel()
	const origin = "example."
	text := zonetest.Generate(origin, 1, 300).Text + `$ORIGIN example.
$TTL 300
cut.only.insecure NS ns.invalid.
MixedCase.Empty TYPE65280 \# 1 00
alias DNAME example.net.
occluded.deep.alias A 192.0.2.1
large NS large
large A 192.0.2.1
nested.large NS ns.invalid.
`
	// The delegation becomes a split point, so its occluded names are in other stripes.
	for index := range 300 {
		text += fmt.Sprintf("host%d.large A 192.0.2.1\n", index)
	}
	key := generateKey(t, origin, "-f", "KSK")
	signWithLDNS := func(arguments ...string) string {
		return runProgram(t, "ldns-signzone", append(arguments, "-z", "1:1", "-o", origin, "-f", "-", harness.WriteFile(t, "plain.zone", text),
			strings.TrimSuffix(key.privatePath, ".private"))...)
	}
	generated := zonetest.Generated{Origin: origin, Text: text}
	for name, signedText := range map[string]string{
		"BIND NSEC": signWithBIND(t, generated).signedText, "BIND NSEC3": signWithBIND(t, generated, "-3", "ab", "-H", "1").signedText,
		"BIND opt-out": signWithBIND(t, generated, "-3", "-", "-A").signedText,
		"ldns NSEC":    signWithLDNS(), "ldns NSEC3": signWithLDNS("-n"), "ldns opt-out": signWithLDNS("-n", "-p"),
		"Knot NSEC": signWithKnot(t, text), "Knot NSEC3": signWithKnot(t, text, "nsec3: on"),
		"Knot opt-out": signWithKnot(t, text, "nsec3: on", "nsec3-opt-out: on"),
	} {
		result := harness.Execute(t, signedText, "zone", "check", "-")
		require.Contains(t, result.Stdout, "is valid", "%s: %s", name, result.Stderr)
		require.Empty(t, result.Stderr, name)
		result = harness.Execute(t, signedText+"added.co.example. 300 IN A 192.0.2.1\n", "zone", "check", "-")
		require.Contains(t, result.Stderr, "chain lacks the name added.co.example.", name)
	}
}

func TestZoneWhoseChainLacksANameIsRefusedButRestored(t *testing.T) {
	t.Parallel()
	const origin, name = "example.", "skipped.example."
	cluster := harness.Start(t, harness.Options{})
	ksk, zsk := generateKey(t, origin, "-f", "KSK"), generateKey(t, origin)
	text := formatSmallZone(origin, ksk.DNSKEY, zsk.DNSKEY)
	completeText := signText(t, origin, text, ksk, zsk)
	incompleteText := completeText
	for _, record := range parseZone(t, signText(t, origin, text+name+" A 192.0.2.1\n", ksk, zsk)) {
		if signature, isSignature := record.(*dns.RRSIG); record.Header().Name == name &&
			(record.Header().Rrtype == dns.TypeA || isSignature && signature.TypeCovered == dns.TypeA) {
			incompleteText += record.String() + "\n"
		}
	}
	path, expected := harness.WriteFile(t, "incomplete.zone", incompleteText), "the NSEC chain lacks the name "+name
	requireRefusal(t, cluster.Execute("zone", "import", path), expected)
	require.Equal(t, dns.RcodeRefused, cluster.Gateways[0].Query(origin, dns.TypeSOA).Rcode)

	require.Contains(t, cluster.Execute("zone", "import", "--force", path).Stderr, expected)
	archive := filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", archive)
	cluster.Run("zone", "import", "--replace", "--force", harness.WriteFile(t, "complete.zone", completeText))
	cluster.Run("restore", "--replace", "--without-credentials", archive)
	require.Equal(t, formatRecords(parseZone(t, incompleteText)), formatRecords(parseZone(t, cluster.Run("zone", "export", origin))))
}
