package fault_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// An evacuation delays the moves for balance by this time.
const growthSetting = `storage.dead_server_timeout="5s"`

// growDuringFaults doubles a cluster with narrow zones. Faults interrupt the moves, and then the second copies of the zones.
func (s *scenario) growDuringFaults(stepCount int, apexes ...string) {
	require.True(s.t, s.IsNarrowZone(loadZone))
	s.AddGroup()
	s.injectRandomFaults(stepCount, s.copyMachines())
	s.WaitUntilTwoGroupsAreBalanced()
	s.injectRandomFaults(10, nil)
	s.WaitUntilHealthy()
	s.WaitUntilWide(apexes...)
}

// runGrowth passes each full transfer to checkZone, unless that is nil. In a campaign the secondary grows too.
func runGrowth(t *testing.T, prepare func(*scenario, *history.Options), checkZone func([]dns.RR) error) {
	skipUnlessLongRun(t)
	runScenario(t, scenarioOptions{hasNarrowZones: true, settings: []string{growthSetting}, prepare: prepare}, func(s *scenario) {
		var options harness.Options
		if s.isLongRun {
			options.HasNarrowZones, options.Arguments = true, []string{"--set", growthSetting}
		}
		secondary := s.startSecondaryWith(options)
		s.followSerials(checkZone, func(serials *history.Serials) {
			defer s.followSecondary(serials, secondary)()
			s.growDuringFaults(s.scaleRounds(6), loadZone, wildcardZone)
			if s.isLongRun {
				secondary.growDuringFaults(s.scaleRounds(3), loadZone)
				s.faultCount += secondary.faultCount
			}
		})
	})
}

func TestNarrowZoneIsWidenedDuringFaults(t *testing.T) { runGrowth(t, changeEverything, nil) }

func TestNarrowSignedZoneIsWidenedDuringFaults(t *testing.T) {
	harness.RequireProgram(t, "dnssec-verify")
	runGrowth(t, signAndChangeEverything("nsec3-opt-out"), history.VerifyZone)
}
