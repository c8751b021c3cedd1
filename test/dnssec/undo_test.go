package dnssec_test

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

const undoDelegationCount = 300

func formatDelegation(index int) string {
	return fmt.Sprintf("d%[1]d.undo.example. 60 NS ns.d%[1]d.undo.example.\nns.d%[1]d.undo.example. 60 A 192.0.2.1\n"+
		"d%[1]d.undo.example. 60 DS 1 13 2 %064[1]d\n", index)
}

// readSealedSerial returns a serial that covers every acknowledged update.
func readSealedSerial(t *testing.T, cluster *harness.Cluster, origin string) string {
	cluster.Run("zone", "changes", origin, "--from", fmt.Sprint(cluster.Gateways[0].ReadSerial(origin)))
	var status struct{ Serial uint32 }
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("zone", "status", "--json", origin)), &status))
	return fmt.Sprint(status.Serial)
}

// listUndoRecords returns the unsigned content below undo.example.
func listUndoRecords(t *testing.T, text string) []string {
	lines := formatRecords(slices.DeleteFunc(parseZone(t, text), func(record dns.RR) bool {
		return !strings.HasSuffix(record.Header().Name, ".undo.example.") || record.Header().Rrtype == dns.TypeRRSIG
	}))
	slices.Sort(lines)
	return lines
}

func TestUndoKeepsLaterChanges(t *testing.T) {
	t.Parallel()
	const hosts = "alias.undo.example. 60 CNAME a.test.\nttl.undo.example. 60 A 192.0.2.1\nmixed.undo.example. 60 A 192.0.2.1\n" +
		"mixed.undo.example. 60 A 192.0.2.2\n"
	text, expected := rolloverZone+hosts+"taken.undo.example. 60 CNAME a.test.\n", hosts
	mistake := new(dns.Msg).SetUpdate(parentOrigin)
	for index := range undoDelegationCount {
		text += formatDelegation(index)
		mistake.RemoveName(parseZone(t, formatDelegation(index))[:2])
		if index > 0 {
			expected += formatDelegation(index)
		}
	}
	cluster := harness.Start(t, harness.Options{Zones: []string{text}})
	gateway, anchor := cluster.Gateways[0], signZone(t, cluster, parentOrigin)
	resolver := startUnbound(t, cluster.Gateways, []string{parentOrigin}, anchor)
	stopSecondary := startSecondary(t, cluster, parentOrigin)

	from := readSealedSerial(t, cluster, parentOrigin)
	mistake.RemoveName(harness.ParseRecords(t, "alias.undo.example. 0 A 0.0.0.0", "taken.undo.example. 0 A 0.0.0.0"))
	require.Equal(t, dns.RcodeSuccess, gateway.Update(mistake))
	gateway.SetRecords(parentOrigin, "alias.undo.example. 60 A 192.0.2.9", "ttl.undo.example. 5 A 192.0.2.1", "new.undo.example. 60 A 192.0.2.9",
		"mixed.undo.example. 60 A 192.0.2.1", "mixed.undo.example. 60 A 192.0.2.9")
	to := readSealedSerial(t, cluster, parentOrigin)
	later := []string{"d0.undo.example. 60 NS other.test.", "mixed.undo.example. 60 TXT later", "taken.undo.example. 60 TXT later"}
	gateway.SetRecords(parentOrigin, later...)
	running := startTraffic(t, gateway.TryUpdate, resolver, parentOrigin, false)
	running.waitForUpdates(t)

	undo := []string{"zone", "undo", parentOrigin, "--from", from, "--to", to}
	before := listUndoRecords(t, cluster.Run("zone", "export", parentOrigin))
	shown := cluster.Run(undo...)
	require.Regexp(t, `(?m)^\+d7\.undo\.example\.\s.*NS`, shown)
	require.Regexp(t, `(?m)^-new\.undo\.example\.\s`, shown)
	require.Contains(t, shown, "; kept ns.d0.undo.example. A: a later update has written the delegation d0.undo.example.")
	require.Equal(t, before, listUndoRecords(t, cluster.Run("zone", "export", parentOrigin)), "the preview has changed the zone")

	output := cluster.Run(append(undo, "--yes")...)
	require.Contains(t, output, "; kept taken.undo.example. CNAME: the zone has refused")
	require.Contains(t, output, fmt.Sprintf("; reverted %d RRsets and kept 4\n", 3*(undoDelegationCount-1)+5))
	require.Contains(t, cluster.Run(append(undo, "--yes")...), "; reverted 0 RRsets and kept 4\n")
	running.waitForUpdates(t)
	running.stop()
	transferred := transferZone(t, cluster, gateway.DNS, parentOrigin)
	verifyZone(t, parentOrigin, transferred)
	require.Equal(t, listUndoRecords(t, expected+strings.Join(later, "\n")), listUndoRecords(t, transferred))
	require.Greater(t, stopSecondary(), 1)

	requireRefusal(t, cluster.Execute("zone", "undo", parentOrigin, "--from", to, "--to", from), "expected a serial after")
	requireRefusal(t, cluster.Execute("zone", "undo", parentOrigin, "--from", from, "--to", "2000000000"), "does not contain that serial")
}

func TestApexDNAMEThatUndoRestoresExcludesNewNames(t *testing.T) {
	t.Parallel()
	const origin = "alias.test."
	dname := origin + " 60 DNAME example.net."
	text := origin + " 60 SOA ns.invalid. admin.invalid. 1 7200 3600 1209600 60\n" + origin + " 60 NS ns.invalid.\n" + dname + "\n"
	cluster := harness.Start(t, harness.Options{Zones: []string{text}})
	gateway, deletion := cluster.Gateways[0], new(dns.Msg).SetUpdate(origin)
	deletion.RemoveRRset(harness.ParseRecords(t, dname))
	require.Equal(t, dns.RcodeSuccess, gateway.Update(deletion))
	gateway.SetRecords(origin, "first."+origin+" 60 A 192.0.2.1")
	cluster.Run("zone", "undo", origin, "--from", "1", "--to", readSealedSerial(t, cluster, origin), "--yes")
	require.Equal(t, dns.RcodeRefused, gateway.Update(harness.NewReplacement(t, origin, "second."+origin+" 60 A 192.0.2.1")))
}
