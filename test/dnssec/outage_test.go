package dnssec_test

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	outageValidity  = 40 * time.Second
	outageNameCount = 150
)

var signedMirrorsLine = regexp.MustCompile(`wrote the mirrors.*signed\W+true`)

// formatOutageZone returns a zone with hosts and unsigned delegations. The wildcard makes the apex a flagged anchor.
func formatOutageZone(hasWildcard bool) string {
	text := fmt.Sprintf("$ORIGIN example.\n$TTL %d\n@ SOA ns.invalid. admin.invalid. 1 60 60 60 %[1]d\n@ NS ns.invalid.\n", shortTTL)
	if hasWildcard {
		text += "* TXT wildcard\n"
	}
	for index := range outageNameCount {
		text += fmt.Sprintf("host%d A 192.0.2.1\nhost%[1]d.co A 192.0.2.2\nchild%[1]d NS ns.invalid.\n", index)
	}
	return text
}

// countValidated asks the resolver for each name of a pattern that server answers, and requires that it accepts the answer.
func countValidated(t *testing.T, server *harness.Process, resolver, pattern string, recordType uint16, isSecure bool) int {
	var lookups errgroup.Group
	var validatedCount atomic.Int64
	lookups.SetLimit(outageNameCount / 3)
	for index := range outageNameCount {
		lookups.Go(func() error {
			name := fmt.Sprintf(pattern, index)
			if expected, err := queryWithDO(server.DNS, name, recordType); err == nil && expected.Rcode != dns.RcodeServerFailure {
				actual, err := queryWithDO(resolver, name, recordType)
				if assert.NoError(t, err, name) && assert.Equal(t, expected.Rcode, actual.Rcode, "%s", actual) {
					assert.True(t, actual.AuthenticatedData || !isSecure, "insecure response:\n%s", actual)
					validatedCount.Add(1)
				}
			}
			return nil
		})
	}
	require.NoError(t, lookups.Wait())
	return int(validatedCount.Load())
}

func waitForSignedMirrors(t *testing.T, cluster *harness.Cluster) {
	harness.WaitUntil(t, "the zone has its mirrors", func() error {
		if !slices.ContainsFunc(cluster.Nodes, func(node *harness.Process) bool {
			log, _ := os.ReadFile(node.Log)
			return signedMirrorsLine.Match(log)
		}) {
			return errors.New("no server has logged them")
		}
		return nil
	})
}

func locateApex(_ *testing.T, cluster *harness.Cluster) []*harness.Process {
	return cluster.Locate("example.")
}

func locateMetadata(t *testing.T, cluster *harness.Cluster) (members []*harness.Process) {
	session, err := admin.Connect(t.Context(), cluster.Path())
	require.NoError(t, err)
	defer session.Close()
	for _, id := range session.Catalog.GetState().Groups[kv.CatalogShard].Servers {
		members = append(members, cluster.Node(id))
	}
	return members
}

// Three groups hold the zone, and one of them loses its quorum for longer than any signature is valid.
func TestZoneValidatesWithoutOneGroup(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name, denial string
		hasWildcard  bool
		locate       func(*testing.T, *harness.Cluster) []*harness.Process
	}{
		{"apex", "nsec3-opt-out", false, locateApex},
		{"flagged apex", "nsec", true, locateApex},
		{"metadata", "nsec3", false, locateMetadata},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, harness.Options{NodeCount: 3 * kv.GroupSize, Zones: []string{formatOutageZone(c.hasWildcard)}})
			anchor := signZone(t, cluster, "--denial", c.denial, "--signature-validity", outageValidity.String(), "example.")
			waitForSignedMirrors(t, cluster)
			paused, gateway := c.locate(t, cluster)[:kv.Quorum], cluster.Gateways[0]
			for _, member := range paused {
				member.Pause()
			}
			time.Sleep(outageValidity + shortTTL*time.Second)

			gateway.Stop()
			gateway.Restart()
			stubs := formatStubZones([]*harness.Process{gateway}, []string{"example."})
			resolver := launchUnbound(t, stubs, anchor)
			available := 0
			for slices.Equal(cluster.Locate(fmt.Sprintf("host%d.example.", available))[:kv.Quorum], paused) {
				available++
			}
			harness.WaitUntil(t, "Unbound validates", func() error {
				response, err := queryWithDO(resolver, fmt.Sprintf("host%d.example.", available), dns.TypeA)
				if err == nil && !response.AuthenticatedData {
					err = fmt.Errorf("response without AD: %s", response)
				}
				return err
			})
			isSecure := c.denial != "nsec3-opt-out"
			// Two thirds of the names are available, and four ninths of them together with their proofs.
			require.Greater(t, countValidated(t, gateway, resolver, "host%d.example.", dns.TypeA, true), outageNameCount/2)
			require.Greater(t, countValidated(t, gateway, resolver, "host%d.co.example.", dns.TypeA, true), outageNameCount/2)
			require.Greater(t, countValidated(t, gateway, resolver, "child%d.example.", dns.TypeDS, isSecure), outageNameCount/10)
			require.Greater(t, countValidated(t, gateway, resolver, "host%dx.example.", dns.TypeA, isSecure), outageNameCount/10)

			status, err := cluster.TryReadStatus()
			require.NoError(t, err)
			require.InDelta(t, 5.0/9, status.FailingAnswerShare, 0.001)
			require.True(t, c.name != "metadata" || status.MetadataServingCount < kv.Quorum, "the metadata group has a quorum")

			for _, member := range paused {
				member.Resume()
			}
			cluster.WaitUntilHealthy()
			harness.WaitUntil(t, "the returned group has new signatures", func() error {
				if expiry := showKeys(t, cluster, "example.").EarliestExpiry; time.Until(expiry) < outageValidity/4 {
					return fmt.Errorf("the earliest expiry is %v", expiry)
				}
				return nil
			})
			resolver = startValidator(t, stubs, anchor)
			require.Equal(t, outageNameCount, countValidated(t, gateway, resolver, "host%d.example.", dns.TypeA, true))
			require.Equal(t, outageNameCount, countValidated(t, gateway, resolver, "host%dx.example.", dns.TypeA, isSecure))
		})
	}
}

func TestRestartedServerSignsWithoutTheMetadataGroup(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{NodeCount: 2 * kv.GroupSize, Zones: []string{formatOutageZone(false)}})
	signZone(t, cluster, "example.")
	members := locateMetadata(t, cluster)
	isOutside := func(node *harness.Process) bool { return !slices.Contains(members, node) }
	restarted, name := cluster.Nodes[slices.IndexFunc(cluster.Nodes, isOutside)], "host0.example."
	for index := 1; !isOutside(cluster.Locate(name)[0]); index++ {
		name = fmt.Sprintf("host%d.example.", index)
	}
	restarted.SetRecords("example.", name+" 60 A 192.0.2.7")
	restarted.Stop()
	harness.KillAll(members[:kv.Quorum]...)
	restarted.Restart()
	harness.WaitUntil(t, "the restarted server saves an update", func() error {
		response, err := restarted.TryUpdate(harness.NewReplacement(t, "example.", name+" 60 A 192.0.2.8"))
		if err == nil && response.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("response: %s", response)
		}
		return err
	})
	restarted.ExpectAnswer(name, dns.TypeA, "192.0.2.8")
}
