package cells_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	hostCount      = 200
	lookupInterval = 2 * time.Millisecond
	// constantOrigin is a zone that no test changes after its import.
	constantOrigin = "constant.test."
	// absentZone is the revision of a zone that is not served.
	absentZone revision = 0
)

// revision numbers the contents of a zone. It is the last byte of the address of each host.
type revision int32

func (r revision) formatAddress() string { return fmt.Sprint("192.0.2.", int32(r)) }

func formatHostZone(apex string, content revision) string {
	return fmt.Sprintf("$ORIGIN %s\n$TTL 300\n@ SOA ns.invalid. hostmaster %d 7200 3600 1209600 300\n@ NS ns.invalid.\n$GENERATE 0-%d host$ A %s\n",
		apex, content, hostCount-1, content.formatAddress())
}

func formatHost(apex string, index int) string {
	return fmt.Sprintf("host%d.%s", index%hostCount, apex)
}

func readRevision(server *harness.Process, name string) (revision, error) {
	response, err := server.TryQuery(name, dns.TypeA)
	switch {
	case err != nil:
		return 0, err
	case response.Rcode == dns.RcodeServerFailure:
		return 0, fmt.Errorf("%s: SERVFAIL", name)
	case response.Rcode == dns.RcodeRefused:
		return absentZone, nil
	case len(response.Answer) != 1:
		return -1, nil
	}
	return revision(response.Answer[0].(*dns.A).A.To4()[3]), nil
}

// verifiedCells is a cluster with two cells under lookups. The first cell reads the zone origin, which a test changes. The second reads
// only constantOrigin, so none of its reads may meet a pending key.
type verifiedCells struct {
	*harness.Cluster
	t *testing.T
	// revisions[oldest:] are the revisions of origin that a lookup may return. A lookup raises oldest to the one that it has seen.
	mutex     sync.Mutex
	revisions []revision
	oldest    int
	// answerCounts has an element for each cell.
	answerCounts [2]atomic.Int64
}

// startVerifiedCells serves origin at revision initial.
func startVerifiedCells(t *testing.T, nodeCount int, initial revision) *verifiedCells {
	t.Parallel()
	zones := []string{formatHostZone(constantOrigin, 1)}
	if initial != absentZone {
		zones = append(zones, formatHostZone(origin, initial))
	}
	c := &verifiedCells{Cluster: harness.Start(t, harness.Options{NodeCount: nodeCount, CellCount: 2, Zones: zones}), t: t, revisions: []revision{initial}}
	c.WaitUntilHealthy()
	c.waitUntilLookupsStayInCell(c.Cells[1], c.verifyConstantHost)
	fillCount := sumMetric(c.ListCellServers(), "stripedns_cell_fills_total")
	pendingCount := sumMetric(c.Cells[1], "stripedns_cell_pending_reads_total")

	ctx, cancel := context.WithCancel(context.Background())
	var readers sync.WaitGroup
	for cellIndex, verify := range []func(*harness.Process, int) error{c.verifyChangingHost, c.verifyConstantHost} {
		readers.Go(func() {
			for index := 0; ctx.Err() == nil && !t.Failed(); index++ {
				if verify(c.Cells[cellIndex][index%len(c.Cells[cellIndex])], index) == nil {
					c.answerCounts[cellIndex].Add(1)
				}
				time.Sleep(lookupInterval)
			}
		})
	}
	t.Cleanup(func() {
		cancel()
		readers.Wait()
		// A member that lags at a change of the leader may be filled again, but a whole cell must not.
		refillCount := sumMetric(c.ListCellServers(), "stripedns_cell_fills_total") - fillCount
		assert.LessOrEqual(t, refillCount, fillCount/kv.GroupSize, "fills after the start")
		assert.Equal(t, pendingCount, sumMetric(c.Cells[1], "stripedns_cell_pending_reads_total"), "pending reads of %s", constantOrigin)
	})
	return c
}

func sumMetric(servers []*harness.Process, name string) (sum float64) {
	for _, server := range servers {
		sum += server.ReadMetric(name)
	}
	return sum
}

// verifyConstantHost fails the test for a wrong answer, and returns an error for a missing one.
func (c *verifiedCells) verifyConstantHost(server *harness.Process, index int) error {
	actual, err := readRevision(server, formatHost(constantOrigin, index))
	if err == nil {
		assert.EqualValues(c.t, 1, actual, "%s at server %d", formatHost(constantOrigin, index), server.ID)
	}
	return err
}

// verifyChangingHost is verifyConstantHost for origin. All hosts must change at one instant.
func (c *verifiedCells) verifyChangingHost(server *harness.Process, index int) error {
	c.mutex.Lock()
	oldest := c.oldest
	c.mutex.Unlock()
	actual, err := readRevision(server, formatHost(origin, index))
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for candidate := oldest; candidate < len(c.revisions); candidate++ {
		if c.revisions[candidate] == actual {
			c.oldest = max(c.oldest, candidate)
			return nil
		}
	}
	c.t.Errorf("%s at server %d has revision %d, expected one of %v", formatHost(origin, index), server.ID, actual, c.revisions[oldest:])
	return nil
}

// changeZone runs change, after which origin must have revision next, and its lookups must stay in the cell.
func (c *verifiedCells) changeZone(next revision, change func()) {
	c.t.Helper()
	c.mutex.Lock()
	c.revisions = append(c.revisions, next)
	c.mutex.Unlock()
	c.waitForLookups()
	change()
	c.mutex.Lock()
	c.oldest = len(c.revisions) - 1
	c.mutex.Unlock()
	c.waitForLookups()
	c.waitUntilLookupsStayInCell(c.Cells[0], c.verifyChangingHost)
}

// waitForLookups waits until each cell has answered a further lookup.
func (c *verifiedCells) waitForLookups() {
	c.t.Helper()
	for cellIndex := range c.answerCounts {
		previous := c.answerCounts[cellIndex].Load()
		harness.WaitUntil(c.t, "a cell answers", func() error {
			if c.answerCounts[cellIndex].Load() == previous {
				return fmt.Errorf("cell %d has answered no lookup", cellIndex+1)
			}
			return nil
		})
	}
}

// waitUntilLookupsStayInCell waits until cell verifies every host without a read in the core.
func (c *verifiedCells) waitUntilLookupsStayInCell(cell []*harness.Process, verify func(*harness.Process, int) error) {
	c.t.Helper()
	harness.WaitUntil(c.t, "the cell answers without the core", func() error {
		previous := sumMetric(cell, "stripedns_cell_core_reads_total")
		for index := range hostCount {
			if err := verify(cell[index%len(cell)], index); err != nil {
				return err
			}
		}
		if count := sumMetric(cell, "stripedns_cell_core_reads_total") - previous; count > 0 {
			return fmt.Errorf("%v reads in the core", count)
		}
		return nil
	})
}
