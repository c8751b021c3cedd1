package fault_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

func changeStructure(_ *scenario, options *history.Options) { options.ChangesStructure = true }

// runUntilSuccess repeats a command until it exits with code 0.
func (s *scenario) runUntilSuccess(arguments ...string) {
	s.t.Helper()
	harness.WaitUntil(s.t, strings.Join(arguments, " ")+" succeeds", func() error {
		if result := s.Execute(arguments...); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
}

// A split point is emptied, gets a wildcard and becomes a zone cut, below another wildcard.
func TestSplitPointsChangeDuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	runInNamespace(t, scenarioOptions{prepare: changeStructure}, injectLossWhileFollowing)
}

// listKeyTags returns the tags of the keys that sign the apex RRset of recordType.
func (s *scenario) listKeyTags(recordType uint16) (tags []uint16) {
	request := new(dns.Msg).SetQuestion(loadZone, recordType).SetEdns0(dns.DefaultMsgSize, true)
	if response, err := harness.Exchange("tcp", s.Gateways[0].DNS, request, nil); err == nil {
		for _, record := range response.Answer {
			if signature, isSignature := record.(*dns.RRSIG); isSignature {
				tags = append(tags, signature.KeyTag)
			}
		}
	}
	return tags
}

// signWithShortTTLs gives loadZone nameCount further names, and signs it with flags, so that a new key signs within seconds.
func (s *scenario) signWithShortTTLs(options *history.Options, nameCount int, flags ...string) {
	zoneText := formatZone(loadZone, fmt.Sprintf("$GENERATE 1-%d name$ A 192.0.2.1", nameCount))
	s.ImportZone(strings.Replace(zoneText, "$TTL 300", "$TTL 15", 1), "--replace", "--force")
	s.Run(append([]string{"zone", "sign", "--propagation-delay", "1s", loadZone}, flags...)...)
	s.validateResponses(options)
}

// rollKey starts a rollover, injects faults, and returns the tag of the new key once it signs the apex RRset of recordType.
func (s *scenario) rollKey(role string, recordType uint16) (newTag uint16) {
	var oldTags []uint16
	harness.WaitUntil(s.t, "the apex answers", func() error {
		if oldTags = s.listKeyTags(recordType); len(oldTags) == 0 {
			return errors.New("no signature")
		}
		return nil
	})
	s.runUntilSuccess("zone", "keys", "roll", loadZone, role)
	s.injectRandomFaults(s.scaleRounds(6), s.copyMachines())
	s.WaitUntilHealthy()
	harness.WaitUntil(s.t, "the new "+role+" signs", func() error {
		tags := slices.DeleteFunc(s.listKeyTags(recordType), func(tag uint16) bool { return slices.Contains(oldTags, tag) })
		if len(tags) == 0 {
			return fmt.Errorf("no key beside %v", oldTags)
		}
		newTag = tags[0]
		return nil
	})
	return newTag
}

// The load's TTLs are so high that the old ZSK stays published.
func TestKeyRolloversDuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "dnssec-verify")
	t.Parallel()
	for _, denial := range []string{"nsec", "nsec3", "nsec3-opt-out"} {
		prepare := func(s *scenario, options *history.Options) {
			// An update of a structure register changes up to 8 records of the chain, so these conflict at the usual rate.
			options.ChangesStructure, options.UpdateRate = true, 20
			s.signWithShortTTLs(options, 2000, "--denial", denial)
		}
		t.Run(denial, func(t *testing.T) {
			runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
				s.followSerials(history.VerifyZone, func(*history.Serials) {
					s.runUntilSuccess("zone", "keys", "confirm", "--ds-ttl", "0s", loadZone, fmt.Sprint(s.rollKey("ksk", dns.TypeDNSKEY)))
					s.rollKey("zsk", dns.TypeSOA)
				})
			})
		})
	}
}

// Each command gives the zone a new generation. A copy of an update that crosses the switch must not apply again.
func TestResentUpdatesAcrossZoneSwitches(t *testing.T) {
	skipUnlessLongRun(t)
	prepare := func(_ *scenario, options *history.Options) { options.ResendsUpdates, options.IsRebuilt = true, true }
	runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
		commands := []string{"rebuild", "sign", "rebuild", "unsign"}
		var switchCount atomic.Int32
		stopSwitches := s.startBackground(1, func(context.Context, int) {
			// After an unknown outcome, the command fails if it has applied already.
			result := s.Execute("zone", commands[int(switchCount.Load())%len(commands)], loadZone)
			if result.ExitCode == 0 || strings.Contains(result.Stderr, "already") || strings.Contains(result.Stderr, "not signed") {
				switchCount.Add(1)
			}
			time.Sleep(time.Second)
		})
		for round := range s.scaleRounds(1) {
			s.injectRandomFaults(6, nil)
			harness.WaitUntil(s.t, "the zone has switched twice in this round", func() error {
				if count := switchCount.Load(); int(count) < 2*(round+1) {
					return fmt.Errorf("switch count is %d", count)
				}
				return nil
			})
		}
		stopSwitches()
	})
}
