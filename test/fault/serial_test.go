package fault_test

import (
	"context"
	"fmt"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

const transferInterval = 200 * time.Millisecond

// followSerials runs injectFaults while one transfer client uses IXFR and another AXFR. Each full transfer is also a
// read of every register, and goes to checkZone unless that is nil.
func (s *scenario) followSerials(checkZone func([]dns.RR) error, injectFaults func(*history.Serials)) {
	transferClients := history.NewTransferClientPair(s.recorder, listAddresses(s.Processes()), checkZone)
	stop := s.startBackground(1, func(ctx context.Context, _ int) { transferClients.Run(ctx, transferInterval, transferInterval) })
	s.finalChecks = append(s.finalChecks, func() error { stop(); return transferClients.Check() })
	injectFaults(transferClients.Serials)
	s.restoreAll()
	s.WaitUntilHealthy()
	s.waitForSerials(transferClients.Serials)
	stop()
	s.stopLoad()
	harness.WaitUntil(s.t, "AXFR and IXFR reach one serial", transferClients.Converge)
	serialCount, comparisonCount := transferClients.CountSerials()
	s.t.Logf("%s: %d serials, %d comparisons", s.t.Name(), serialCount, comparisonCount)
	s.resumeLoad()
}

// waitForSerials waits until further serials have been transferred under load, some of them twice.
func (s *scenario) waitForSerials(serials *history.Serials) {
	s.t.Helper()
	serialStart, comparisonStart := serials.CountSerials()
	harness.WaitUntil(s.t, "the serial rises under load", func() error {
		if serialCount, comparisonCount := serials.CountSerials(); serialCount < serialStart+5 || comparisonCount < comparisonStart+2 {
			return fmt.Errorf("%d serials and %d comparisons, expected 5 and 2", serialCount-serialStart, comparisonCount-comparisonStart)
		}
		return nil
	})
}

// startSecondary starts a second cluster that follows loadZone.
func (s *scenario) startSecondary() *scenario { return s.startSecondaryWith(harness.Options{}) }

// startSecondaryWith is startSecondary for a cluster with options.
func (s *scenario) startSecondaryWith(options harness.Options) *scenario {
	options.CellCount = len(s.Cells)
	secondary := &scenario{
		Cluster: harness.Start(s.t, options), t: s.t, recorder: s.recorder, random: s.random, cellRandom: s.cellRandom,
		paused: map[*harness.Process]bool{},
	}
	key := fmt.Sprintf("key %s { algorithm hmac-sha256; secret %q; };", s.File.TSIG.Name, s.File.TSIG.Secret)
	secondary.Run("zone", "import", "--origin", loadZone, "--follow", "--key-file", harness.WriteFile(s.t, "transfer.key", key),
		"--from-primary", s.Gateways[0].DNS, "--from-primary", s.Gateways[1].DNS)
	s.Run(append([]string{"zone", "notify", loadZone}, listAddresses(secondary.Processes())...)...)
	return secondary
}

func (s *scenario) newTransferClient(serials *history.Serials) *history.TransferClient {
	return serials.NewTransferClient(listAddresses(s.Processes()), s.File.TSIG)
}

// The secondary is a second cluster. What it passes on under a serial must be what the primary has under it.
func TestSecondaryClusterDuringFaults(t *testing.T) {
	runScenario(t, scenarioOptions{prepare: growSubtrees}, func(s *scenario) {
		secondary := s.startSecondary()
		var primary *history.TransferClient
		var transferClients [2]*history.TransferClient
		var transferCount atomic.Int32
		s.followSerials(nil, func(serials *history.Serials) {
			primary = s.newTransferClient(serials)
			transferClients = [2]*history.TransferClient{secondary.newTransferClient(serials), secondary.newTransferClient(serials)}
			defer s.startBackground(len(transferClients), func(_ context.Context, workerIndex int) {
				if _, err := transferClients[workerIndex].Transfer(workerIndex == 0); err == nil {
					transferCount.Add(1)
				}
				time.Sleep(transferInterval)
			})()
			for range s.scaleRounds(1) {
				secondary.injectRandomFaults(18, secondary.copyMachines())
				s.injectRandomFaults(6, nil)
				secondary.WaitUntilHealthy()
			}
			s.faultCount += secondary.faultCount
		})
		s.stopLoad()
		harness.WaitUntil(s.t, "the secondary has the primary's serial", func() error {
			records, err := primary.Transfer(false)
			if err != nil {
				return err
			}
			return transferClients[0].ReachSerial(records[0].(*dns.SOA))
		})
		s.t.Logf("%d transfers from the secondary", transferCount.Load())
		s.resumeLoad()
	})
}

// Loss makes the members apply an entry at different times, so that reads show its keys one by one.
func injectLossWhileFollowing(s *scenario) {
	s.followSerials(nil, func(serials *history.Serials) {
		for range s.scaleRounds(1) {
			s.dropPackets(s.listServers(), s.listServers(), 5+s.random.IntN(10))
			time.Sleep(6 * time.Second)
			s.injectRandomFaults(4, nil)
			s.healNetwork()
			s.waitForSerials(serials)
		}
	})
}

func skipUnlessLongRun(t *testing.T) {
	if os.Getenv(seedVariable) == "" && !testutil.IsCI() {
		t.Skipf("this scenario runs only with CI=true, or in a campaign, which sets %s", seedVariable)
	}
}

func TestSplitsAndSerialsDuringPacketLoss(t *testing.T) {
	skipUnlessLongRun(t)
	runInNamespace(t, scenarioOptions{prepare: growSubtreesAndResend}, injectLossWhileFollowing)
}

func TestSignedZoneDuringPacketLoss(t *testing.T) {
	skipUnlessLongRun(t)
	runInNamespace(t, scenarioOptions{prepare: signZone}, injectLossWhileFollowing)
}
