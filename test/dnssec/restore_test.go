package dnssec_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/test/harness"
)

const soaSignature = "RRSIG SOA 13 1 300 20400101000000 20200101000000 1 example. AAAA"

func writeBackup(t *testing.T, cluster *harness.Cluster) (archive string) {
	archive = filepath.Join(t.TempDir(), "backup")
	cluster.Run("backup", archive)
	return archive
}

// makeRestoreCommand returns the arguments with which another cluster restores an archive of source.
func makeRestoreCommand(source *harness.Cluster, arguments ...string) []string {
	return append([]string{"restore", "--without-credentials", "--signing-secret", filepath.Join(source.Directory, "signing-secret")},
		arguments...)
}

func rollKSK(t *testing.T, cluster *harness.Cluster, old *dns.DS) *dns.DS {
	cluster.Run("zone", "keys", "roll", old.Hdr.Name, "ksk")
	next := waitUntilReady(t, cluster.Gateways[0], old.Hdr.Name)
	cluster.Run("zone", "keys", "confirm", "--ds-ttl", "0s", old.Hdr.Name, fmt.Sprint(next.KeyTag))
	waitUntilKeyRemoved(t, cluster.Gateways[0], old.Hdr.Name, old.KeyTag)
	return next
}

func TestRestoreUsesTheNewestKeys(t *testing.T) {
	t.Parallel()
	const origin, warning = "example.", "with keys in no backup"
	source := harness.Start(t, harness.Options{Zones: []string{zonetest.Generate(origin, 0, shortTTL).Text}})
	standby := harness.Start(t, harness.Options{})
	first := signZone(t, source, origin)
	require.Contains(t, source.Run("status"), warning)
	oldArchive := writeBackup(t, source)
	require.NotContains(t, source.Run("status"), warning)
	require.Contains(t, standby.Run(makeRestoreCommand(source, oldArchive)...), strings.ToLower(first.Digest))

	second := rollKSK(t, source, first)
	require.Contains(t, source.Run("status"), warning)
	source.Run("zone", "delete", "--force", origin)
	require.Contains(t, source.Run("restore", "--zone", origin, oldArchive), strings.ToLower(second.Digest))
	requireUpdatable(t, source, second, "deleted")
	require.Contains(t, source.Run("status"), warning)

	standby.Run(makeRestoreCommand(source, "--replace", writeBackup(t, source))...)
	requireUpdatable(t, standby, second, "newer")
	standby.Run(makeRestoreCommand(source, "--replace", oldArchive)...)
	requireUpdatable(t, standby, second, "older")
	standby.Run(makeRestoreCommand(source, "--replace", "--with-keys", oldArchive)...)
	requireUpdatable(t, standby, first, "reverted")
}

func TestRestoreKeepsLaterSettings(t *testing.T) {
	t.Parallel()
	primary, cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}}), harness.Start(t, harness.Options{})
	primary.Run("zone", "access", "example.", "--unsigned-transfer-from", "127.0.0.0/8")
	cluster.Run("zone", "import", "--origin", "example.", "--from-primary", primary.Gateways[0].DNS, "--follow")
	cluster.Run("zone", "access", "example.", "--unsigned-transfer-from", "127.0.0.0/8")
	archive := writeBackup(t, cluster)
	cluster.Run("zone", "promote", "example.")
	cluster.Run("zone", "access", "example.", "--unsigned-transfer-from", "192.0.2.0/24")
	anchor := signZone(t, cluster, "example.")
	getTransferRCode := func() int { return queryOverTCP(t, cluster.Gateways[0].DNS, "example.", dns.TypeAXFR, false).Rcode }

	cluster.Run("restore", "--replace", "--without-credentials", archive)
	require.NotEqual(t, dns.RcodeSuccess, getTransferRCode())
	requireUpdatable(t, cluster, anchor, "kept")
	cluster.Run("restore", "--replace", "--without-credentials", "--with-settings", archive)
	require.Equal(t, dns.RcodeSuccess, getTransferRCode())
	requireUpdatable(t, cluster, anchor, "reverted")
}

// With the apex, the backup has a chain with gaps. Without it, the records do not look like a signed zone.
func TestIncompleteBackupOfSignedZoneRestores(t *testing.T) {
	t.Parallel()
	for _, losesApex := range []bool{false, true} {
		t.Run(fmt.Sprint("losesApex=", losesApex), func(t *testing.T) {
			t.Parallel()
			source := harness.Start(t, harness.Options{NodeCount: 10, Zones: []string{harness.ExampleZone + "$GENERATE 1-300 name$ A 192.0.2.7\n"}})
			anchor, archive := signZone(t, source, "example."), filepath.Join(t.TempDir(), "backup")
			apexGroup := source.Locate("example.")
			lost := slices.DeleteFunc(slices.Clone(source.Nodes), func(node *harness.Process) bool { return slices.Contains(apexGroup, node) != losesApex })
			harness.KillAll(lost[:3]...)
			require.Contains(t, source.Execute("backup", archive).Stderr, "saved the rest of 1 zone")
			target := harness.Start(t, harness.Options{})
			target.Run(makeRestoreCommand(source, "--accept-incomplete", archive+".incomplete")...)
			target.Gateways[0].SetRecords("example.", "example. 300 NS ns1.example.")
			requireUpdatable(t, target, anchor, "new")
		})
	}
}

// makeRandomUpdate favours DNSSEC types, and names that equal the NSEC3 hash of another name.
func makeRandomUpdate(t *testing.T, random *rand.Rand, origin string) *dns.Msg {
	hash := func(name string) string { return strings.ToLower(dns.HashName(name+origin, dns.SHA1, 0, "")) + "." }
	owners := []string{"", "", "a.", "b.", "c.", "*.", "x.a.", "*.b.", `\000\.\;.`, hash("a."), hash("b."), hash("c."), "x." + hash("a.")}
	data := []string{
		"A 192.0.2.1", "CNAME a.example.", "CNAME b.example.", "DNAME example.net.", "NS ns.example.net.", `TXT "" "\255;\""`, soaSignature,
		"DS 1 13 2 " + strings.Repeat("ab", 32), "NSEC " + origin + " A", "NSEC3PARAM 1 0 0 -", "DNSKEY 257 3 13 AAAA", "CDS 0 0 0 00",
		"NSEC3 1 0 0 - " + strings.Repeat("0", 32) + " A", `TYPE65280 \# 2 0102`, "MX 0 .", "HTTPS 1 . alpn=h2",
	}
	owner, value := owners[random.IntN(len(owners))], data[random.IntN(len(data))]
	if strings.HasPrefix(value, "DNSKEY") {
		owner = "" // BIND accepts a signature of a DNSKEY record only at the apex.
	}
	records := harness.ParseRecords(t, fmt.Sprintf("%s%s %d %s", owner, origin, random.IntN(3), value))
	update := new(dns.Msg).SetUpdate(origin)
	switch random.IntN(10) {
	case 0:
		update.RemoveName(records)
	case 1:
		update.RemoveRRset(records)
	default:
		update.Insert(records)
	}
	return update
}

// savedZone is what a restore must reproduce. anchor is nil for an unsigned zone.
type savedZone struct {
	origin  string
	anchor  *dns.DS
	records []string
}

func (z *savedZone) listRecords(t *testing.T, cluster *harness.Cluster) []string {
	return formatRecords(slices.DeleteFunc(parseZone(t, cluster.Run("zone", "export", z.origin)), func(record dns.RR) bool {
		header := record.Header()
		return header.Rrtype == dns.TypeSOA || z.anchor != nil && dnssec.IsManagedType(header.Rrtype, header.Name == z.origin)
	}))
}

func (z *savedZone) runRandomCommand(t *testing.T, random *rand.Rand, cluster *harness.Cluster) {
	denial, choice := []string{"nsec", "nsec3", "nsec3-opt-out"}[random.IntN(3)], random.IntN(8)
	switch {
	case choice == 0 || choice == 1 && z.anchor == nil:
		cluster.Run("zone", "rebuild", z.origin)
	case z.anchor == nil:
		// A recent DNAME change at the apex makes the command start again with updates paused, which signZone excludes.
		output := cluster.Run("zone", "sign", "--propagation-delay", "0s", "--denial", denial, z.origin)
		z.anchor = harness.ParseRecords(t, output)[0].(*dns.DS)
	case choice == 1:
		cluster.Run("zone", "unsign", z.origin)
		z.anchor = nil
	case choice == 2:
		cluster.Run("zone", "rebuild", "--denial", denial, z.origin)
	default:
		arguments := [][]string{
			{"roll", z.origin, "zsk"}, {"roll", z.origin, "ksk"}, {"roll", z.origin, "ED25519"}, {"standby", z.origin},
			{"roll", z.origin, "zsk", "--new-key"},
		}[choice-3]
		if result := cluster.Execute(append([]string{"zone", "keys"}, arguments...)...); result.ExitCode != 0 {
			require.Regexp(t, "under way|already|wait for the end of its rollover", result.Stderr)
		}
	}
}

// Each zone has its own seed. The target has the zones of one backup at a time.
func TestWhateverIsAcceptedRestores(t *testing.T) {
	t.Parallel()
	const zoneCount, backupCount, updatesPerBackup, updatesPerCommand = 8, 3, 50, 20
	validatedCount := 0
	source := harness.Start(t, harness.Options{})
	zones := make([]savedZone, zoneCount)
	for index := range zones {
		zones[index].origin = fmt.Sprintf("seed%d.example.", index)
		source.ImportZone(strings.Replace(harness.ExampleZone, "example.", zones[index].origin, 1))
	}
	for round := range uint64(backupCount) {
		for index := range zones {
			zone, random, acceptedCount := &zones[index], rand.New(rand.NewPCG(uint64(index), round)), 0
			for range updatesPerBackup {
				if source.Gateways[0].Update(makeRandomUpdate(t, random, zone.origin)) == dns.RcodeSuccess {
					acceptedCount++
				}
				if random.IntN(updatesPerCommand) == 0 {
					zone.runRandomCommand(t, random, source)
				}
			}
			require.Greater(t, acceptedCount, updatesPerBackup/2)
			zone.records = zone.listRecords(t, source)
		}
		target := harness.Start(t, harness.Options{})
		target.Run(makeRestoreCommand(source, writeBackup(t, source))...)
		for _, zone := range zones {
			require.Equal(t, zone.records, zone.listRecords(t, target), "zone %s, backup %d", zone.origin, round)
			if zone.anchor != nil {
				// This update needs the restored private keys.
				target.Gateways[0].SetRecords(zone.origin, zone.origin+" 2 A 192.0.2.77")
				require.Regexp(t, `; fully validated\n.*192\.0\.2\.77`, runDelv(t, target.Gateways[0], zone.anchor, zone.origin))
				verifyZone(t, zone.origin, target.Run("zone", "export", zone.origin))
				validatedCount++
			}
		}
		target.Stop()
	}
	require.Greater(t, validatedCount, zoneCount*backupCount/2, "signed zones among the restored ones")
}

func TestDNSSECLookalikesRestore(t *testing.T) {
	t.Parallel()
	source := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone, strings.Replace(harness.ExampleZone, "example.", "test.", 1)}})
	anchor, gateway := signZone(t, source, "example."), source.Gateways[0]
	gateway.SetRecords("test.", "test. 300 "+soaSignature)
	gateway.SetRecords("example.", dns.HashName("later.example.", dns.SHA1, 0, "")+".example. 300 CNAME www.example.")
	gateway.SetRecords("example.", "later.example. 300 A 192.0.2.1")
	target := harness.Start(t, harness.Options{})
	target.Run(makeRestoreCommand(source, writeBackup(t, source))...)
	target.Gateways[0].SetRecords("test.", "test. 300 NSEC test. NS SOA RRSIG NSEC")
	target.Run("zone", "rebuild", "test.")
	target.Run("zone", "rebuild", "example.")
	target.Gateways[0].SetRecords("test.", "unsigned.test. 300 A 192.0.2.1")
	require.Contains(t, runDelv(t, target.Gateways[0], anchor, "later.example."), "; fully validated")
}

// The signatures of 700 types exceed the size limit of an RRset.
func TestSignedNameWithManyTypesStaysUpdatable(t *testing.T) {
	t.Parallel()
	// Only an import can give a name so many types. The update then changes each of them.
	zone, texts := harness.ExampleZone+"many.example. 300 A 192.0.2.1\n", []string{}
	for index := range 700 {
		prefix := fmt.Sprintf(`many.example. 300 TYPE%d \# 1 `, 1000+index)
		zone, texts = zone+prefix+"01\n", append(texts, prefix+"00")
	}
	cluster := harness.Start(t, harness.Options{Zones: []string{zone}})
	anchor, gateway := signZone(t, cluster, "example."), cluster.Gateways[0]
	records := harness.ParseRecords(t, texts...)
	addition, deletion := new(dns.Msg).SetUpdate("example."), new(dns.Msg).SetUpdate("example.")
	addition.Insert(records)
	deletion.RemoveRRset(records[:1])
	gateway.ExpectRCode(cluster.SignUpdate(addition), dns.RcodeSuccess)
	require.Equal(t, dns.RcodeSuccess, gateway.Update(deletion))
	cluster.Run("restore", "--replace", "--without-credentials", writeBackup(t, cluster))
	requireUpdatable(t, cluster, anchor, "many")
}
