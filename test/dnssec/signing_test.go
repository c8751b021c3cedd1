package dnssec_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/test/harness"
)

// shortTTL lets a rollover end within seconds, and is still long enough for Unbound's cache to matter.
const shortTTL = 2

func showKeys(t *testing.T, cluster *harness.Cluster, origin string) (description keymanager.Description) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(cluster.Run("zone", "keys", "show", "--json", origin)), &description))
	return description
}

// listKeyTags returns the tags of the keys of a role that are in one of states.
func listKeyTags(description keymanager.Description, role string, states ...string) (tags []uint16) {
	for _, key := range description.Keys {
		if key.Role == role && slices.Contains(states, key.State) {
			tags = append(tags, key.Tag)
		}
	}
	return tags
}

// waitUntilKeyRemoved returns once the served DNSKEY records lack the key.
func waitUntilKeyRemoved(t *testing.T, server *harness.Process, origin string, tag uint16) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprintf("key %d is removed", tag), func() error {
		response, err := harness.Exchange("tcp", server.DNS, new(dns.Msg).SetQuestion(origin, dns.TypeDNSKEY), nil)
		if err == nil && (len(response.Answer) == 0 ||
			slices.ContainsFunc(response.Answer, func(key dns.RR) bool { return key.(*dns.DNSKEY).KeyTag() == tag })) {
			err = fmt.Errorf("the keys are %s", response.Answer)
		}
		return err
	})
}

// waitUntilReady returns the tag of the KSK for which the zone serves CDS records, and that record as a DS record.
func waitUntilReady(t *testing.T, server *harness.Process, origin string) (ds *dns.DS) {
	t.Helper()
	harness.WaitUntil(t, "CDS is published", func() error {
		response, err := server.TryQuery(origin, dns.TypeCDS)
		if err != nil || len(response.Answer) != 1 {
			return errors.Join(err, errors.New("no CDS record"))
		}
		ds = &response.Answer[0].(*dns.CDS).DS
		ds.Hdr.Rrtype = dns.TypeDS
		return nil
	})
	require.Len(t, server.Query(origin, dns.TypeCDNSKEY).Answer, 1)
	return ds
}

// traffic updates a zone, and checks the names that it changes through a validating resolver.
type traffic struct {
	isDone                    atomic.Bool
	tasks                     sync.WaitGroup
	updateCount, checkedCount atomic.Int64
}

func startTraffic(t *testing.T, sendUpdate func(*dns.Msg) (*dns.Msg, error), resolver, origin string, isOptOut bool) *traffic {
	running := &traffic{}
	t.Cleanup(running.stop)
	for seed := range uint64(2) {
		running.tasks.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 2)); !running.isDone.Load() && !t.Failed(); time.Sleep(10 * time.Millisecond) {
				message, err := zonetest.MakeUpdate(origin, zonetest.DrawChanges(random, origin, shortTTL)...)
				assert.NoError(t, err)
				// A crash may leave the outcome unknown, but two crashes are no reason for a refusal.
				if response, err := sendUpdate(message); err == nil && response.Rcode != dns.RcodeServerFailure {
					assert.Equal(t, dns.RcodeSuccess, response.Rcode, "%s", response)
					running.updateCount.Add(1)
				}
				running.checkName(t, resolver, zonetest.DrawName(random, origin), queryTypes[random.IntN(len(queryTypes))], isOptOut)
			}
		})
	}
	return running
}

// checkName tells a bogus answer from a delegation to nowhere by the extended error, as both are SERVFAIL.
func (r *traffic) checkName(t *testing.T, resolver, name string, recordType uint16, isOptOut bool) {
	response, err := harness.Exchange("tcp", resolver, new(dns.Msg).SetQuestion(name, recordType).SetEdns0(dns.DefaultMsgSize, true), nil)
	if t.Failed() || !assert.NoError(t, err) {
		return
	}
	if response.Rcode != dns.RcodeServerFailure {
		assert.True(t, response.AuthenticatedData || isOptOut, "insecure response:\n%s", response)
		r.checkedCount.Add(1)
	}
	for _, option := range response.IsEdns0().Option {
		if failure, isError := option.(*dns.EDNS0_EDE); isError && failure.InfoCode >= dns.ExtendedErrorCodeDNSSECIndeterminate &&
			failure.InfoCode <= dns.ExtendedErrorCodeNSECMissing {
			t.Errorf("bogus response:\n%s", response)
		}
	}
}

func (r *traffic) stop() {
	r.isDone.Store(true)
	r.tasks.Wait()
}

// waitForUpdates returns once 20 further updates have been acknowledged.
func (r *traffic) waitForUpdates(t *testing.T) {
	t.Helper()
	expected := r.updateCount.Load() + 20
	harness.WaitUntil(t, "updates are acknowledged", func() error {
		if actual := r.updateCount.Load(); actual < expected && !t.Failed() {
			return fmt.Errorf("update count is %d, expected %d", actual, expected)
		}
		return nil
	})
}

const secondaryConfig = `key:
  - id: %[1]s
    algorithm: %[2]s
    secret: %[3]s
remote:
  - id: cluster
    address: %[4]s
    key: %[1]s
acl:
  - id: local
    address: 127.0.0.1
    action: [notify, transfer]
  - id: signed
    key: %[1]s
    action: [notify, transfer]
template:
  - id: default
    storage: %[5]s
    master: cluster
    acl: [local, signed]
    refresh-max-interval: 2
    retry-max-interval: 1
zone:
`

// startSecondary has Knot follow the zones, and runs dnssec-verify on its copies until stop, which returns the number of distinct serials.
func startSecondary(t *testing.T, cluster *harness.Cluster, origins ...string) (stop func() int) {
	key := cluster.File.TSIG
	config := fmt.Sprintf(secondaryConfig, key.Name, key.Algorithm, key.Secret, formatAddress(cluster.Gateways[0]), t.TempDir())
	for _, origin := range origins {
		config += "  - domain: " + origin + "\n"
	}
	knot := startKnot(t, config, origins...)
	var isDone atomic.Bool
	var sampler sync.WaitGroup
	serials := map[string]bool{}
	sampler.Go(func() {
		for index := 0; !isDone.Load(); index++ {
			origin := origins[index%len(origins)]
			text := transferZone(t, cluster, knot, origin)
			verifyZone(t, origin, text)
			serials[parseZone(t, text)[0].String()] = true
			time.Sleep(500 * time.Millisecond)
		}
	})
	stop = func() int {
		isDone.Store(true)
		sampler.Wait()
		return len(serials)
	}
	t.Cleanup(func() { stop() })
	return stop
}

// The parent is served by the cluster too, so the resolver follows the child's DS record through the KSK rollover.
func TestSignedZoneStaysValid(t *testing.T) {
	t.Parallel()
	const parent, origin = "example.", "child.example."
	generated := zonetest.Generate(origin, 0, shortTTL)
	parentText := zonetest.Generate(parent, 2, shortTTL).Text + origin + " 2 NS ns." + origin + "\n"
	cluster := harness.Start(t, harness.Options{Zones: []string{parentText, generated.Text}})
	gateway := cluster.Gateways[0]
	anchor := harness.ParseRecords(t, cluster.Run("zone", "sign", "--denial", "nsec3-opt-out", parent))[0]
	gateway.SetRecords(parent, cluster.Run("zone", "sign", "--signature-validity", "20s", "--propagation-delay", "0s", origin))
	signedAt := time.Now()
	resolver := startUnbound(t, cluster.Gateways, []string{parent, origin}, anchor)
	requireValid(t, resolver, gateway, generated, false, 4)
	child := startTraffic(t, gateway.TryUpdate, resolver, origin, false)
	delegations := startTraffic(t, gateway.TryUpdate, resolver, parent, true)
	verifyTransfers := func() {
		for _, name := range []string{parent, origin} {
			verifyZone(t, name, transferZone(t, cluster, gateway.DNS, name))
		}
	}
	first := showKeys(t, cluster, origin)
	stopSecondary := startSecondary(t, cluster, parent, origin)

	cluster.Run("zone", "keys", "roll", origin, "zsk")
	child.waitForUpdates(t)
	harness.KillAll(cluster.Domains(0, 2)...)
	child.waitForUpdates(t)
	waitUntilKeyRemoved(t, gateway, origin, listKeyTags(first, "ZSK", "active")[0])
	verifyTransfers()
	for _, server := range cluster.Domains(0, 2) {
		server.Restart()
	}

	cluster.Run("zone", "keys", "roll", origin, "ksk")
	ds := waitUntilReady(t, gateway, origin)
	require.Contains(t, cluster.Execute("zone", "keys", "confirm", origin, fmt.Sprint(ds.KeyTag+1)).Stderr, "has the tag")
	require.Contains(t, showKeys(t, cluster, origin).NextStep, "zone keys confirm")
	cluster.WaitUntilHealthy()
	gateway.SetRecords(parent, ds.String())
	cluster.Run("zone", "keys", "confirm", "--ds-ttl", "2s", origin, fmt.Sprint(ds.KeyTag))
	// The signers that were down when the next ZSK was made must have copied it.
	for _, server := range cluster.Domains(1, 3) {
		server.Pause()
	}
	child.waitForUpdates(t)
	waitUntilKeyRemoved(t, gateway, origin, listKeyTags(first, "KSK", "active")[0])
	require.Empty(t, gateway.Query(origin, dns.TypeCDS).Answer)
	for _, server := range cluster.Domains(1, 3) {
		server.Resume()
	}

	// Every signature of the first signing has now expired, or is about to.
	time.Sleep(time.Until(signedAt.Add(21 * time.Second)))
	serialCount := stopSecondary()
	require.Greater(t, serialCount, 4)
	child.stop()
	delegations.stop()
	verifyTransfers()
	requireValid(t, resolver, gateway, generated, false, 4)
	require.Zero(t, gateway.ReadMetric("stripedns_dns_unproven_total"))
	require.Greater(t, child.checkedCount.Load(), int64(20))
	t.Logf("%d verified serials, %d updates and %d validated answers", serialCount,
		child.updateCount.Load()+delegations.updateCount.Load(), child.checkedCount.Load()+delegations.checkedCount.Load())
}

// Each command has to take the updates that arrive during it from the changelog.
func TestRebuildKeepsConcurrentUpdates(t *testing.T) {
	t.Parallel()
	const origin, writerCount = "example.", 4
	cluster := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone + "$GENERATE 1-4000 host$ A 192.0.2.1\n"}})
	gateway := cluster.Gateways[0]
	var isDone atomic.Bool
	var writers sync.WaitGroup
	var counts [writerCount]atomic.Int64
	for index := range writerCount {
		writers.Go(func() {
			// Each update replaces the name of the previous one, so the loss of any leaves a wrong name or fails the prerequisite.
			for step := int64(0); !isDone.Load() && !t.Failed(); step++ {
				changes := []string{fmt.Sprintf("delete w%d-%d", index, step-1), fmt.Sprintf("add w%d-%d 60 A 192.0.2.2", index, step)}
				if step > 0 {
					changes = append(changes, fmt.Sprintf("yxdomain w%d-%d", index, step-1))
				}
				message, err := zonetest.MakeUpdate(origin, changes...)
				assert.NoError(t, err)
				signed := cluster.SignUpdate(message)
				rcode, err := gateway.TrySend("tcp", signed)
				assert.NoError(t, err)
				assert.Equal(t, dns.RcodeSuccess, rcode, "%q", changes)
				counts[index].Store(step)
				assert.NoError(t, gateway.CheckAnswer("host1.example.", dns.TypeA, "192.0.2.1"))
			}
		})
	}
	for _, arguments := range [][]string{{"sign"}, {"rebuild", "--denial", "nsec"}, {"unsign"}, {"sign", "--denial", "nsec3-opt-out"}} {
		before, serial := counts[0].Load(), gateway.ReadSerial(origin)
		result := cluster.Execute(append(append([]string{"zone"}, arguments...), origin)...)
		assert.Zero(t, result.ExitCode, result.Stderr)
		assert.NotContains(t, result.Stderr, "starting again")
		assert.Greater(t, gateway.ReadSerial(origin), serial)
		assert.Greater(t, counts[0].Load(), before, "updates during %q", arguments)
	}
	isDone.Store(true)
	writers.Wait()
	text := cluster.Run("zone", "export", origin)
	verifyZone(t, origin, text)
	require.Equal(t, writerCount, strings.Count(text, "\tA\t192.0.2.2\n"))
}
