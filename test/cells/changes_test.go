package cells_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// setHosts changes all hosts of origin in one transaction.
func setHosts(server *harness.Process, content revision) {
	var records []string
	for index := range hostCount {
		records = append(records, formatHost(origin, index)+" 300 A "+content.formatAddress())
	}
	server.SetRecords(origin, records...)
}

func TestTransactionsAreAtomicInCells(t *testing.T) {
	c := startVerifiedCells(t, 5, 1)
	for index, server := range []*harness.Process{c.Cells[0][0], c.Cells[1][0], c.Nodes[0], c.Gateways[0]} {
		next := revision(2 + index)
		c.changeZone(next, func() { setHosts(server, next) })
	}
}

func TestZoneCommandsReachCells(t *testing.T) {
	c := startVerifiedCells(t, 5, absentZone)
	archive := filepath.Join(t.TempDir(), "backup")
	c.changeZone(1, func() { c.ImportZone(formatHostZone(origin, 1)) })
	c.changeZone(1, func() { c.Run("backup", archive) })
	c.changeZone(2, func() { c.ImportZone(formatHostZone(origin, 2), "--replace") })
	c.changeZone(1, func() { c.Run("restore", "--replace", "--zone", origin, archive) })
	c.changeZone(absentZone, func() { c.Run("zone", "delete", origin) })
	c.changeZone(1, func() { c.Run("restore", "--zone", origin, archive) })
}

// checkSignatures validates an answer and a denial for each host at cell. Every signature must be valid at validAt.
func checkSignatures(cell []*harness.Process, validAt time.Time) error {
	validator, err := history.NewValidator(origin, []string{cell[0].DNS})
	for index := 0; index < hostCount && err == nil; index++ {
		for _, name := range []string{formatHost(origin, index), fmt.Sprintf("absent%d.%s", index, origin)} {
			response, err := harness.Exchange("tcp", cell[index%len(cell)].DNS, new(dns.Msg).SetQuestion(name, dns.TypeA).SetEdns0(dns.DefaultMsgSize, true), nil)
			if err != nil {
				return err
			}
			if response.Rcode == dns.RcodeServerFailure {
				return fmt.Errorf("%s: SERVFAIL", name)
			}
			for _, record := range append(response.Answer, response.Ns...) {
				if signature, isSignature := record.(*dns.RRSIG); isSignature && !signature.ValidityPeriod(validAt) {
					return fmt.Errorf("%v expires before %v", signature, validAt)
				}
			}
			if err := validator.Validate(response); err != nil {
				return err
			}
		}
	}
	return err
}

func TestSigningAndRenewalReachCells(t *testing.T) {
	c := startVerifiedCells(t, 5, 1)
	c.changeZone(1, func() { c.Run("zone", "sign", "--signature-validity", "2h", origin) })
	require.NoError(t, checkSignatures(c.Cells[0], time.Now()))
	c.changeZone(2, func() { setHosts(c.Cells[0][0], 2) })
	c.changeZone(2, func() {
		// The longer validity makes every signature due at once.
		c.Run("zone", "keys", "policy", "--signature-validity", "8h", origin)
		harness.WaitUntil(t, "every signature is renewed", func() error { return checkSignatures(c.Cells[0], time.Now().Add(3*time.Hour)) })
	})
	c.changeZone(2, func() { c.Run("zone", "unsign", origin) })
}

func TestSecondaryZoneReachesCells(t *testing.T) {
	c := startVerifiedCells(t, 5, absentZone)
	primary := harness.Start(t, harness.Options{Zones: []string{formatHostZone(origin, 1)}})
	primary.Run("zone", "notify", origin, c.Gateways[0].DNS)
	c.changeZone(1, func() {
		c.Run("zone", "import", "--origin", origin, "--from-primary", primary.Gateways[0].DNS, "--follow",
			"--key-file", harness.WriteFile(t, "primary.key", primary.File.TSIG.FormatKeyFile()))
	})
	// The first change arrives by an incremental transfer, and the second by a full one.
	for index, change := range []func(revision){
		func(next revision) { setHosts(primary.Gateways[0], next) },
		func(next revision) { primary.ImportZone(formatHostZone(origin, next), "--replace") },
	} {
		next := revision(2 + index)
		c.changeZone(next, func() {
			change(next)
			c.Nodes[0].WaitUntilAnswer(formatHost(origin, 0), dns.TypeA, next.formatAddress())
		})
	}
}

func TestCellsFollowAnEvacuationInTheCore(t *testing.T) {
	c := startVerifiedCells(t, 10, 1)
	c.changeZone(1, func() {
		c.Nodes[0].Kill()
		harness.WaitUntil(t, "the killed server holds no shard", func() error {
			status, err := c.TryReadStatus()
			if err == nil && (!status.Healthy || status.Servers[0].ShardCount > 0) {
				return errors.New("the evacuation is incomplete")
			}
			return err
		})
	})
	c.changeZone(2, func() { setHosts(c.Cells[0][0], 2) })
}

func TestCellsOutlastARestartOfTheCore(t *testing.T) {
	c := startVerifiedCells(t, 5, 1)
	c.changeZone(2, func() { setHosts(c.Cells[0][0], 2) })
	waitForWitnesses(t, c.Cluster)
	c.changeZone(2, func() { harness.KillAll(c.Nodes...) })
	c.changeZone(2, func() {
		applyToAll(c.Nodes, restart)
		c.WaitUntilHealthy()
		waitForMetric(t, c.Cells[0][0], "stripedns_cell_core_links", float64(len(c.Nodes)))
	})
	c.changeZone(3, func() { setHosts(c.Cells[0][0], 3) })
}
