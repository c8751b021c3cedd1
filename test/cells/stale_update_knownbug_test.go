//go:build knownbugs

package cells_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

// The core's other group keeps accepting the updates of its shards, which are about half of all shards.
func TestKnownBugN750UpdateWithoutTheMetadataGroupMakesAliasesFail(t *testing.T) {
	const aliasCount = 40
	zoneText := fmt.Sprintf("$ORIGIN aliases.\n$TTL 300\n@ SOA ns. admin. 1 7200 3600 1209600 300\n@ NS ns.\n"+
		"$GENERATE 0-%[1]d alias$ CNAME target$\n$GENERATE 0-%[1]d target$ A 192.0.2.1\n", aliasCount-1)
	cluster := harness.Start(t, harness.Options{
		NodeCount: 10, CellCount: 1, CellSize: 5, Zones: []string{harness.ExampleZone, zoneText}, Arguments: []string{"--max-stale-age", "1h"},
	})
	cell, memberIDs := cluster.Cells[0], readStatus(t, cluster).MetadataGroup
	waitForCurrentAnswers(t, cell)
	for _, id := range memberIDs[:kv.Quorum] {
		cluster.Node(id).Kill()
	}
	waitForStaleAnswers(t, cell)
	for index := range aliasCount {
		waitForResponse(t, cell[0], fmt.Sprintf("alias%d.aliases.", index), dns.RcodeSuccess, dns.ExtendedErrorCodeStaleAnswer)
	}

	var updates sync.WaitGroup
	var isAcknowledged [aliasCount]bool
	for index := range aliasCount {
		update := harness.NewReplacement(t, "aliases.", fmt.Sprintf("target%d.aliases. 300 A 192.0.2.2", index))
		updates.Go(func() {
			response, err := cluster.Node(memberIDs[kv.Quorum]).TryUpdate(update)
			isAcknowledged[index] = err == nil && response.Rcode == dns.RcodeSuccess
		})
	}
	updates.Wait()
	require.Contains(t, isAcknowledged, true, "set-up: no update was acknowledged")

	var failures []string
	for index := range aliasCount {
		if !isAcknowledged[index] {
			continue
		}
		alias := fmt.Sprintf("alias%d.aliases.", index)
		response, err := cell[0].TryQuery(alias, dns.TypeA)
		require.NoError(t, err)
		if response.Rcode != dns.RcodeSuccess || len(response.Answer) != 2 {
			failures = append(failures, alias+" "+dns.RcodeToString[response.Rcode])
		}
	}
	require.Empty(t, failures, "each alias of an updated name must get a current or a stale answer")
}
