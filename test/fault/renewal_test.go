package fault_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// renewDuring raises the signature validity so far that every signature is due at once. Unlike a short validity, that lets none expire
// on a slow machine. It then runs injectFaults, and waits until a transfer has only renewed signatures.
func (s *scenario) renewDuring(validity *time.Duration, injectFaults func()) {
	previous := *validity
	*validity = (previous * 5 / 2).Round(time.Second)
	s.runUntilSuccess("zone", "keys", "policy", "--signature-validity", validity.String(), loadZone)
	lastOldExpiry := time.Now().Add(previous + time.Second)
	injectFaults()
	harness.WaitUntil(s.t, "every signature is renewed", func() error {
		time.Sleep(transferInterval)
		records, err := s.transferZone(chooseProcess(s.listLive()).DNS)
		if err != nil {
			return err
		}
		for _, record := range records {
			if signature, isSignature := record.(*dns.RRSIG); isSignature && !signature.ValidityPeriod(lastOldExpiry) {
				return fmt.Errorf("%v expires before %v", signature, lastOldExpiry)
			}
		}
		require.NoError(s.t, history.VerifyZone(records[:len(records)-1]))
		return nil
	})
}

// Each renewal meets updates and deletions of its names, and the locks of contended updates. A paused key maintainer sends its
// signatures late, beside those of its successor.
func TestRenewalsRaceWithUpdatesDuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "dnssec-verify")
	t.Parallel()
	for _, denial := range []string{"nsec", "nsec3"} {
		validity := 2 * time.Hour
		prepare := func(s *scenario, options *history.Options) {
			options.ResendsUpdates, options.UpdateRate = true, combinedUpdateRate
			s.signWithShortTTLs(options, 300, "--denial", denial, "--signature-validity", validity.String())
		}
		t.Run(denial, func(t *testing.T) {
			runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
				s.followSerials(history.VerifyZone, func(*history.Serials) {
					s.contendDuring(contendedUpdateRate/4, 1, func(contention *history.Contention) {
						s.renewDuring(&validity, func() {
							s.sleepUpTo(time.Second)
							s.killOrPause(s.findSequencer(nil))
							s.killOrPause(s.Gateways...)
						})
						s.waitForContendedUpdates(contention)
						s.restoreAll()
					})
					s.renewDuring(&validity, func() { s.runUntilSuccess("zone", "rebuild", loadZone) })
					s.renewDuring(&validity, func() { s.injectRandomFaults(s.scaleRounds(6), s.copyMachines()) })
					s.WaitUntilHealthy()
					s.renewDuring(&validity, func() { s.rollKey("zsk", dns.TypeSOA) })
				})
			})
		})
	}
}
