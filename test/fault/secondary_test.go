package fault_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// checkExpired returns an error if any live process answers for loadZone or transfers it.
func (s *scenario) checkExpired() error {
	for _, process := range s.listLive() {
		response, err := harness.Exchange("tcp", process.DNS, new(dns.Msg).SetQuestion("hot0."+loadZone, dns.TypeA), nil)
		if err == nil && response.Rcode != dns.RcodeServerFailure {
			return fmt.Errorf("%s answers %s", process.DNS, dns.RcodeToString[response.Rcode])
		}
		if _, err := s.transferZone(process.DNS); err == nil {
			return fmt.Errorf("%s transfers the zone", process.DNS)
		}
	}
	return nil
}

// An expired zone must stay expired through restarts of its cluster. After its promotion it must have every update.
func TestSecondaryExpiresAndIsPromotedDuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	prepare := func(s *scenario, _ *history.Options) {
		s.ImportZone(strings.Replace(formatZone(loadZone), "7200 3600 1209600", "1 1 5", 1), "--replace", "--force")
	}
	runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
		secondary, serials := s.startSecondary(), history.NewSerials(s.recorder)
		s.finalChecks = append(s.finalChecks, serials.Check)
		defer func() { s.faultCount += secondary.faultCount }()
		primary, transferClient := s.newTransferClient(serials), secondary.newTransferClient(serials)
		var soa *dns.SOA
		s.stopLoad()
		for range s.scaleRounds(1) {
			s.restoreAll()
			s.resumeLoad()
			secondary.injectRandomFaults(8, secondary.copyMachines())
			s.waitForUpdates()
			s.stopLoad()
			s.readAll()
			harness.WaitUntil(s.t, "the secondary has the primary's serial", func() error {
				records, err := primary.Transfer(false)
				if err != nil {
					return err
				}
				soa = records[0].(*dns.SOA)
				return transferClient.ReachSerial(soa)
			})
			secondary.WaitUntilHealthy()
			s.killOrPause(s.Gateways...)
			harness.WaitUntil(s.t, "the zone has expired", secondary.checkExpired)
			secondary.kill(secondary.Processes()...)
			secondary.restoreAll()
			for end := time.Now().Add(2 * electionSpan); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
				require.NoError(s.t, secondary.checkExpired(), "after a restart")
			}
		}
		secondary.killOrPause(secondary.chooseDomains(2)...)
		secondary.runUntilSuccess("zone", "promote", loadZone, "--serial", fmt.Sprint(soa.Serial))
		gateway := secondary.Gateways[0]
		gateway.SetRecords(loadZone, "promoted."+loadZone+" 300 A 192.0.2.1")
		harness.WaitUntil(s.t, "the promoted zone is transferred", func() error {
			return s.recorder.RecordSnapshot(func() ([]dns.RR, error) { return transferClient.Transfer(false) })
		})
		s.resumeLoad()
	})
}
