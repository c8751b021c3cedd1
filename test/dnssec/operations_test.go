package dnssec_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/harness"
)

var (
	delegationCount = flag.Int("delegations", 2000, "size of the zone of TestRegistryOperations, which logs the duration of each operation")
	skipsRollover   = flag.Bool("skip-rollover", false, "leave out the algorithm rollover, which takes most of that test's time")
)

const (
	// One delegation in securePeriod has a DS record, and the accident deletes one in deletedPeriod.
	securePeriod  = 4
	deletedPeriod = 25
	namesPerBatch = 100
)

// registry is a signed zone of delegations with a Knot secondary, under updates and validated queries.
type registry struct {
	*harness.Cluster
	t                       *testing.T
	knot                    string
	updateCount, queryCount atomic.Int64
}

func formatDomain(index int) string { return fmt.Sprintf("d%d.%s", index, childOrigin) }

func writeRegistryZone(t *testing.T) string {
	file, err := os.Create(filepath.Join(t.TempDir(), "registry.zone"))
	require.NoError(t, err)
	output := bufio.NewWriter(file)
	fmt.Fprintf(output, "$ORIGIN %s\n$TTL 2\n@ SOA ns admin 1 2 1 86400 2\n@ NS ns\nns A 192.0.2.53\n", childOrigin)
	for index := range *delegationCount {
		fmt.Fprintf(output, "d%d NS ns1.host%d.test.\n NS ns2.host%[2]d.test.\n", index, index%1000)
		if index%securePeriod == 0 {
			fmt.Fprintf(output, " DS 1 13 2 %064d\n", index)
		}
	}
	require.NoError(t, errors.Join(output.Flush(), file.Close()))
	return file.Name()
}

func (r *registry) measure(operation string, run func()) {
	startedAt := time.Now()
	run()
	r.t.Logf("%s: %.1f s", operation, time.Since(startedAt).Seconds())
}

// runCommand has no timeout, unlike Cluster.Run. It writes the standard output to the returned file.
func (r *registry) runCommand(operation string, cluster *harness.Cluster, arguments ...string) (path string) {
	output, err := os.Create(filepath.Join(r.t.TempDir(), "output"))
	require.NoError(r.t, err)
	defer output.Close()
	var stderr strings.Builder
	command := exec.CommandContext(r.t.Context(), harness.Binary(r.t), arguments...)
	command.Env, command.Stdout, command.Stderr = append(os.Environ(), "STRIPEDNS_CLUSTER="+cluster.Path()), output, &stderr
	r.measure(operation, func() { require.NoError(r.t, command.Run(), "%q: %s", arguments, &stderr) })
	return output.Name()
}

// waitUntil is harness.WaitUntil with a timeout that grows with the zone.
func (r *registry) waitUntil(description string, isDone func() bool) {
	deadline := time.Now().Add(2*time.Minute + time.Duration(*delegationCount)*500*time.Microsecond)
	for ; !isDone(); time.Sleep(100 * time.Millisecond) {
		require.False(r.t, r.t.Failed() || time.Now().After(deadline), "waiting until %s", description)
	}
}

func (r *registry) waitForSecondary() {
	serial := r.Gateways[0].ReadSerial(childOrigin)
	r.waitUntil("Knot has the serial", func() bool {
		response, err := harness.Exchange("udp", r.knot, new(dns.Msg).SetQuestion(childOrigin, dns.TypeSOA), nil)
		return err == nil && len(response.Answer) > 0 && response.Answer[0].(*dns.SOA).Serial >= serial
	})
}

// startLoad fails the test for any update that is not acknowledged, and any query that fails or does not validate.
func (r *registry) startLoad(resolver string) (stop func()) {
	var isStopped atomic.Bool
	var tasks sync.WaitGroup
	repeat := func(send func(domainIndex int)) {
		tasks.Go(func() {
			for ; !isStopped.Load() && !r.t.Failed(); time.Sleep(10 * time.Millisecond) {
				send(rand.N(*delegationCount))
			}
		})
	}
	for worker := range 2 {
		repeat(func(index int) {
			name := fmt.Sprintf("new%d-%s", worker, formatDomain(index))
			response, err := r.Nodes[worker].TryUpdate(harness.NewReplacement(r.t, childOrigin,
				name+" 2 NS ns.host.test.", fmt.Sprintf("%s 2 DS 2 13 2 %064d", name, r.updateCount.Add(1))))
			if assert.NoError(r.t, err) {
				assert.Equal(r.t, dns.RcodeSuccess, response.Rcode, "%s", response)
			}
		})
		repeat(func(index int) {
			r.queryCount.Add(1)
			response, err := harness.Exchange("tcp", resolver, new(dns.Msg).SetQuestion(formatDomain(index), dns.TypeDS).SetEdns0(1232, true), nil)
			if assert.NoError(r.t, err) {
				isSecure := index%securePeriod == 0 && index%deletedPeriod != 0
				assert.True(r.t, response.Rcode != dns.RcodeServerFailure && (!isSecure || response.AuthenticatedData && len(response.Answer) > 1), "%s", response)
			}
		})
	}
	stop = func() { isStopped.Store(true); tasks.Wait() }
	r.t.Cleanup(stop)
	return stop
}

func (r *registry) changeKeys(operation string, recordType uint16, expectedCount int, arguments ...string) {
	r.measure(operation+", until Knot serves it", func() {
		r.Run(append([]string{"zone", "keys"}, arguments...)...)
		r.waitUntil(operation, func() bool {
			return len(queryOverTCP(r.t, r.knot, childOrigin, recordType, false).Answer) == expectedCount
		})
	})
}

func (r *registry) undoMassDeletion() {
	from := readSealedSerial(r.t, r.Cluster, childOrigin)
	var deleted []dns.RR
	for index := 0; index < *delegationCount; index += deletedPeriod {
		deleted = append(deleted, &dns.ANY{Hdr: dns.RR_Header{Name: formatDomain(index)}})
	}
	for batch := range slices.Chunk(deleted, namesPerBatch) {
		message := new(dns.Msg).SetUpdate(childOrigin)
		message.RemoveName(batch)
		require.Equal(r.t, dns.RcodeSuccess, r.Gateways[0].Update(message))
	}
	to := readSealedSerial(r.t, r.Cluster, childOrigin)
	r.runCommand(fmt.Sprintf("undo of %d deletions", len(deleted)), r.Cluster, "zone", "undo", childOrigin, "--from", from, "--to", to, "--yes")
	readSealedSerial(r.t, r.Cluster, childOrigin)
	r.waitForSecondary()
	for range 100 {
		index := deletedPeriod * rand.N(len(deleted))
		require.Len(r.t, queryOverTCP(r.t, r.knot, formatDomain(index), dns.TypeNS, false).Ns, 2, formatDomain(index))
	}
}

func (r *registry) transferOverTLS(address netip.AddrPort) {
	key, authorities := r.File.TSIG, x509.NewCertPool()
	require.True(r.t, authorities.AppendCertsFromPEM([]byte(r.File.CACertificate)))
	transfer := dns.Transfer{TLS: &tls.Config{RootCAs: authorities}, TsigSecret: map[string]string{key.Name: key.Secret}, ReadTimeout: time.Minute}
	envelopes, err := transfer.In(new(dns.Msg).SetAxfr(childOrigin).SetTsig(key.Name, dns.HmacSHA256, 300, time.Now().Unix()), address.String())
	require.NoError(r.t, err)
	recordCount := 0
	for envelope := range envelopes {
		require.NoError(r.t, envelope.Error)
		recordCount += len(envelope.RR)
	}
	require.Greater(r.t, recordCount, 2**delegationCount)
}

// rollAlgorithm lets the parent follow the CDS record.
func (r *registry) rollAlgorithm() {
	r.Run("zone", "keys", "roll", childOrigin, "ED25519")
	var ds *dns.DS
	r.waitUntil("the zone asks for a new DS record", func() bool {
		for _, record := range queryOverTCP(r.t, r.knot, childOrigin, dns.TypeCDS, false).Answer {
			if ds = &record.(*dns.CDS).DS; ds.Algorithm == dns.ED25519 {
				return true
			}
		}
		return false
	})
	ds.Hdr.Rrtype = dns.TypeDS
	r.Gateways[0].SetRecords(parentOrigin, ds.String())
	r.Run("zone", "keys", "confirm", "--ds-ttl", "3s", childOrigin, fmt.Sprint(ds.KeyTag))
	r.waitUntil("the old algorithm is gone", func() bool { return !strings.Contains(r.Run("zone", "keys", "show", childOrigin), "ECDSA") })
	r.waitForSecondary()
}

// The resolver mixes the answers of the cluster and of its secondary.
func TestRegistryOperations(t *testing.T) {
	t.Parallel()
	r := &registry{t: t, Cluster: harness.Start(t, harness.Options{Zones: []string{rolloverZone + childOrigin + " 2 NS ns." + childOrigin + "\n"}})}
	gateway, key := r.Gateways[0], r.File.TSIG
	tlsAddress := netip.MustParseAddrPort(fmt.Sprint("127.0.0.1:", harness.ReservePorts(t, 1)))
	gateway.EditConfig(func(settings *config.Config) { settings.DNSOverTLS = []netip.AddrPort{tlsAddress} })
	gateway.Restart()
	anchor := signZone(t, r.Cluster, parentOrigin)
	r.runCommand("import", r.Cluster, "zone", "import", writeRegistryZone(t))
	// The delay covers the time in which Knot applies the new signatures.
	delay := time.Duration(5+*delegationCount/200_000) * time.Second
	gateway.SetRecords(parentOrigin, readFile(t, r.runCommand("signing", r.Cluster,
		"zone", "sign", "--denial", "nsec3-opt-out", "--propagation-delay", delay.String(), "--zsk-lifetime", "0", childOrigin)))
	r.knot = startKnot(t, fmt.Sprintf(secondaryConfig, key.Name, key.Algorithm, key.Secret, formatAddress(gateway), t.TempDir())+
		"  - domain: "+childOrigin+"\n    zonefile-sync: -1\n    journal-content: none\n")
	r.measure("first transfer to Knot", r.waitForSecondary)
	r.Run("zone", "notify", childOrigin, r.knot)
	childStub := formatStubZones([]*harness.Process{gateway, newKnotProcess(r.knot)}, []string{childOrigin})
	stopLoad := r.startLoad(startValidator(t,
		formatStubZones(r.Gateways, []string{parentOrigin})+childStub[strings.LastIndex(childStub, "stub-zone:"):], anchor))

	r.runCommand("key export", r.Cluster, "zone", "keys", "export", childOrigin, t.TempDir())
	foreign := generateKey(t, childOrigin)
	r.changeKeys("another operator's key", dns.TypeDNSKEY, 3, "publish", childOrigin, harness.WriteFile(t, "foreign.key", foreign.String()))
	r.changeKeys("its removal", dns.TypeDNSKEY, 2, "remove", childOrigin, fmt.Sprint(foreign.KeyTag()))
	r.undoMassDeletion()
	exported := r.runCommand("export", r.Cluster, "zone", "export", childOrigin)
	r.runCommand("verification of the signatures", r.Cluster, "zone", "check", exported)
	r.measure("AXFR over TLS", func() { r.transferOverTLS(tlsAddress) })
	if !*skipsRollover {
		r.measure(fmt.Sprintf("algorithm rollover with a propagation delay of %v", delay), r.rollAlgorithm)
	}
	r.changeKeys("standby KSK", dns.TypeDNSKEY, 3, "standby", childOrigin)
	archive := filepath.Join(t.TempDir(), "backup.age")
	r.runCommand("encrypted backup", r.Cluster, "backup", archive)
	r.runCommand("rotation of the signing secret", r.Cluster, "cluster", "rotate-signing-secret")
	r.runCommand("status", r.Cluster, "status")
	stopLoad()
	t.Logf("%d updates and %d validated queries; %s", r.updateCount.Load(), r.queryCount.Load(), r.Run("zone", "retention", childOrigin))
	require.Greater(t, min(r.updateCount.Load(), r.queryCount.Load()), int64(100))

	r.Stop()
	restored := harness.Start(t, harness.Options{})
	r.runCommand("restore into a new cluster", restored, makeRestoreCommand(r.Cluster, archive)...)
	resolver := startUnbound(t, restored.Gateways, []string{parentOrigin, childOrigin}, anchor)
	require.True(t, queryOverTCP(t, resolver, formatDomain(0), dns.TypeDS, true).AuthenticatedData)
}
