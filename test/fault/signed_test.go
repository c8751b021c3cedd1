package fault_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// signZone gives each subtree a permanent name, because an empty split point keeps its NSEC3 record.
func signZone(s *scenario, options *history.Options) {
	growSubtrees(s, options)
	s.ImportZone(formatZone(loadZone, fmt.Sprintf("$GENERATE 0-%d permanent.subtree$ A 192.0.2.1", subtreeCount-1)), "--replace", "--force")
	s.Run("zone", "sign", loadZone)
	s.validateResponses(options)
}

func (s *scenario) validateResponses(options *history.Options) {
	validator, err := history.NewValidator(loadZone, listAddresses(s.Processes()))
	if err != nil {
		s.t.Fatal(err)
	}
	options.Validate = validator.Validate
}

// Every response must validate, and every full transfer must pass dnssec-verify, also across rebuilds of the zone.
func TestSignedZoneDuringFaults(t *testing.T) { runSignedZoneDuringFaults(t, signZone) }

// A name and its pages change in one log entry, of which lookups can see a part.
func TestColocatedZoneDuringFaults(t *testing.T) {
	runSignedZoneDuringFaults(t, func(s *scenario, options *history.Options) {
		signZone(s, options)
		s.Run("zone", "rebuild", "--colocate", loadZone)
		if description := s.Run("zone", "keys", "show", loadZone); !strings.Contains(description, "colocated") {
			t.Fatalf("the zone is not colocated:\n%s", description)
		}
	})
}

func runSignedZoneDuringFaults(t *testing.T, prepare func(*scenario, *history.Options)) {
	harness.RequireProgram(t, "dnssec-verify")
	runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
		var verifiedCount, rebuildCount atomic.Int32
		verifyZone := func(records []dns.RR) error { verifiedCount.Add(1); return history.VerifyZone(records) }
		s.followSerials(verifyZone, func(serials *history.Serials) {
			for range s.scaleRounds(1) {
				s.injectRandomFaults(18, s.copyMachines())
				s.WaitUntilHealthy()
				s.waitForSerials(serials)
				stopRebuilds := s.startBackground(1, func(context.Context, int) {
					if s.Execute("zone", "rebuild", loadZone).ExitCode == 0 {
						rebuildCount.Add(1)
					}
					time.Sleep(time.Second)
				})
				s.injectRandomFaults(8, nil)
				stopRebuilds()
				s.WaitUntilHealthy()
			}
		})
		s.t.Logf("%s: %d verified transfers, %d rebuilds", s.t.Name(), verifiedCount.Load(), rebuildCount.Load())
	})
}

// The two servers on which the services run first stay out for longer than any signature is valid. An expired signature fails
// the validation of a response or a transfer.
func TestSignaturesAreRenewedWithTwoServersDown(t *testing.T) {
	const validity = 40 * time.Second
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "dnssec-verify")
	prepare := func(s *scenario, options *history.Options) {
		changeEverything(s, options)
		options.UpdateRate = combinedUpdateRate / 2
		s.Run("zone", "sign", "--denial", "nsec3-opt-out", "--signature-validity", validity.String(), loadZone)
		s.validateResponses(options)
	}
	runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
		s.followSerials(history.VerifyZone, func(serials *history.Serials) {
			for range 2 {
				s.killOrPause(s.findSequencer(nil))
				s.waitForSerials(serials)
			}
			time.Sleep(validity)
			s.waitForSerials(serials)
			s.readAll()
		})
	})
}
