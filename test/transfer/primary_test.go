package transfer_test

import (
	"fmt"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// The zone's REFRESH is two hours, so the secondaries follow by NOTIFY alone.
func TestSecondariesFollowThroughFaults(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	key, gateway := cluster.File.TSIG, cluster.Gateways[0]
	secondaries := []*peer{
		newPeer(t, "knotd", key).start(t, cluster, knotSecondary),
		newPeer(
			t,
			"named",
			key,
		).start(t, cluster, bindBase+`zone example. { type secondary; primaries { 127.0.0.1 port $CLUSTER_PORT key $KEY; }; file "copy"; };`),
		newPeer(t, "nsd", key).start(t, cluster, nsdSecondary),
	}
	load, arguments := newTraffic(t, "example."), []string{"zone", "notify", "example."}
	for _, secondary := range secondaries {
		require.EqualValues(t, 1, waitUntilEqual(t, cluster, secondary).serial, "serial of an unchanged zone")
		arguments = append(arguments, secondary.address)
		load.startSampler(secondary.address, &key)
	}
	cluster.Run(arguments...)
	for index, server := range cluster.Nodes[:3] {
		load.startWriter(uint64(index), server.DNS, &key)
		load.startSampler(server.DNS, &key)
	}
	injectFaults(t, cluster, load.waitForProgress)
	load.stop()
	gateway.SetRecords("example.", "last.example. 60 A 192.0.2.99")
	for _, secondary := range secondaries {
		require.Contains(t, waitUntilEqual(t, cluster, secondary).lines, "last.example.\t60\tin\ta\t192.0.2.99")
	}
	require.EqualValues(t, len(secondaries), gateway.ReadMetric("stripedns_dns_full_transfers_total"), "full transfers")
}

func runDig(t *testing.T, cluster *harness.Cluster, question ...string) (lines []string) {
	host, port, _ := strings.Cut(cluster.Gateways[0].DNS, ":")
	key := cluster.File.TSIG
	arguments := []string{"@" + host, "-p", port, "-y", "hmac-sha256:" + key.Name + ":" + key.Secret, "+noall", "+answer"}
	output, err := exec.CommandContext(t.Context(), harness.RequireProgram(t, "dig"), append(arguments, question...)...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for line := range strings.Lines(string(output)) {
		if fields := strings.Fields(line); len(fields) > 6 && fields[3] == "SOA" {
			lines = append(lines, "SOA "+fields[6])
		} else {
			lines = append(lines, strings.Join(fields, " "))
		}
	}
	return lines
}

func TestOutgoingTransfers(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	gateway, key := cluster.Gateways[0], &cluster.File.TSIG
	readStripeCount := func() string {
		return regexp.MustCompile(`"stripe_count": \d+`).FindString(cluster.Run("status", "--json"))
	}
	initialStripeCount := readStripeCount()

	t.Run("IXFR and zone changes", func(t *testing.T) {
		gateway.SetRecords("example.", "www.example. 300 A 192.0.2.2")
		require.EqualValues(t, 2, gateway.WaitUntilSerialAbove("example.", 1))
		// Until a serial can be transferred, a later change of the SOA record may share its delta.
		require.Equal(t, "SOA 2", runDig(t, cluster, "example.", "IXFR=1")[0])
		gateway.SetRecords("example.", "www.example. 300 A 192.0.2.2")
		gateway.SetRecords("example.", "example. 300 SOA ns1.example. hostmaster.example. 50 7200 3600 1209600 60")
		require.Equal(t, "SOA 50", runDig(t, cluster, "example.", "AXFR")[0])
		require.Equal(t, []string{
			"SOA 50", "SOA 1", "www.example. 300 IN A 192.0.2.1", "SOA 2", "www.example. 300 IN A 192.0.2.2", "SOA 2", "SOA 50", "SOA 50",
		}, runDig(t, cluster, "example.", "IXFR=1"))
		for _, serial := range []string{"50", "51"} {
			require.Equal(t, []string{"SOA 50"}, runDig(t, cluster, "example.", "IXFR="+serial))
		}
		require.Len(t, runDig(t, cluster, "example.", "IXFR=7"), len(runDig(t, cluster, "example.", "AXFR")))
		require.Regexp(t, `^; serial 1 to 2 at 2\S+Z\n-www.example.\s.*192.0.2.1\n\+www.example.\s.*192.0.2.2\n$`,
			cluster.Run("zone", "changes", "example.", "--from", "1", "--to", "2"))
		require.Contains(t, cluster.Execute("zone", "changes", "example.", "--from", "7").Stderr, "does not contain that serial")
	})

	t.Run("status counts no journal record as a stripe", func(t *testing.T) {
		require.Equal(t, initialStripeCount, readStripeCount())
	})

	t.Run("negative answers follow the serial", func(t *testing.T) {
		serial := gateway.ReadSerial("example.")
		gateway.SetRecords("example.", "negative.example. 300 A 192.0.2.2")
		serial = gateway.WaitUntilSerialAbove("example.", serial)
		harness.WaitUntil(t, "NXDOMAIN has the serial", func() error {
			if actual := gateway.Query("absent.example.", dns.TypeA).Ns[0].(*dns.SOA).Serial; actual != serial {
				return fmt.Errorf("serial is %d, expected %d", actual, serial)
			}
			return nil
		})
	})

	t.Run("an SOA prerequisite detects an update without a serial", func(t *testing.T) {
		update := harness.NewReplacement(t, "example.", "guarded.example. 60 A 192.0.2.1")
		update.Used(gateway.Query("example.", dns.TypeSOA).Answer)
		gateway.SetRecords("example.", "other.example. 60 A 192.0.2.1")
		require.Equal(t, dns.RcodeNXRrset, gateway.Update(update))
	})

	t.Run("transfers above the limit wait", func(t *testing.T) {
		var group sync.WaitGroup
		for range 50 {
			group.Go(func() {
				if _, err := transferZone(gateway.DNS, "example.", key); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
	})

	t.Run("address lists", func(t *testing.T) {
		expectAccess := func(flag, networks, expected string) {
			cluster.Run("zone", "access", "example.", flag, networks)
			_, signedErr := transferZone(gateway.DNS, "example.", key)
			_, unsignedErr := transferZone(gateway.DNS, "example.", nil)
			rcode := gateway.Update(harness.NewReplacement(t, "example.", "listed.example. 60 A 192.0.2.1"))
			require.Equal(
				t,
				expected,
				fmt.Sprint(signedErr == nil, unsignedErr == nil, rcode == dns.RcodeSuccess),
				"signed, unsigned, update",
			)
		}
		expectAccess("--transfer-from", "192.0.2.0/24", "false false true")
		expectAccess("--update-from", "192.0.2.1,2001:db8::/32", "false false false")
		expectAccess("--transfer-from", "127.0.0.0/8", "true false false")
		expectAccess("--unsigned-transfer-from", "127.0.0.1", "true true false")
		expectAccess("--update-from", "", "true true true")
	})

	t.Run("a replacement and a backup keep the settings", func(t *testing.T) {
		cluster.Run("zone", "notify", "example.", newPeer(t, "absent", *key).address, "--key", key.Name)
		readSettings := func() string {
			_, settings, _ := strings.Cut(cluster.Run("zone", "status", "example."), "notify")
			return settings
		}
		expected, archive := readSettings(), t.TempDir()+"/backup.zip"
		cluster.ImportZone(harness.ExampleZone, "--replace")
		cluster.Run("backup", archive)
		cluster.Run("zone", "delete", "example.")
		cluster.Run("restore", "--without-credentials", archive)
		require.Equal(t, expected, readSettings())
	})
}
