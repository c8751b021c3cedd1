package fault_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// The scenarios of this file combine mechanisms that the others test separately.

// combinedUpdateRate is low, because an update of these registers changes up to 51 names.
const combinedUpdateRate = 40

func changeEverything(_ *scenario, options *history.Options) {
	options.ChangesStructure, options.ChangesReferences, options.ResendsUpdates, options.IsRebuilt = true, true, true, true
	options.UpdateRate = combinedUpdateRate
}

// signAndChangeEverything returns a scenarioOptions.prepare for a zone with that kind of chain.
func signAndChangeEverything(denial string) func(*scenario, *history.Options) {
	return func(s *scenario, options *history.Options) {
		changeEverything(s, options)
		options.UpdateRate = combinedUpdateRate / 2
		// A front end reuses only the cached chain records of signed delegations.
		delegations := []string{"$GENERATE 1-500 name$ NS ns.invalid.", fmt.Sprintf(`$GENERATE 1-500 name$ DS "1 15 2 %064d"`, 1)}
		s.ImportZone(formatZone(loadZone, delegations...), "--replace", "--force")
		s.Run("zone", "sign", "--denial", denial, loadZone)
		s.validateResponses(options)
	}
}

// Loss makes the members apply an entry at different times, so a front end's stable index is often behind.
func TestReferencesDuringPacketLoss(t *testing.T) {
	prepare := func(_ *scenario, options *history.Options) {
		options.ChangesReferences, options.ActiveHotCount, options.UpdateRate = true, 12, 2*combinedUpdateRate
	}
	runInNamespace(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
		defer s.moveAliases()()
		injectLossWhileFollowing(s)
	})
}

// Each round evacuates two servers, which then return from an image that was taken while they were members.
func TestEvacuatedServersReturnFromImages(t *testing.T) {
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "dnssec-verify")
	options := scenarioOptions{nodeCount: 10, prepare: signAndChangeEverything("nsec3-opt-out"), settings: []string{`storage.dead_server_timeout="10s"`}}
	runScenario(t, options, func(s *scenario) {
		defer s.moveAliases()()
		s.followSerials(history.VerifyZone, func(serials *history.Serials) {
			for round := range s.scaleRounds(1) {
				images := s.copyMachines()
				var victims []*harness.Process
				for _, domain := range s.random.Perm(domainCount)[:2] {
					victim := s.Domains(domain)[s.random.IntN(2)]
					victims = append(victims, victim)
					s.killOrPause(victim)
					s.waitForEvacuation(victim)
				}
				s.waitForSerials(serials)
				s.loseDisks([]diskLoss{undeclaredOlderMachine, olderDisk, olderMachine}[round%3], images, victims...)
				s.injectRandomFaults(6, nil)
				s.WaitUntilHealthy()
			}
		})
	})
}

// interruptGroup takes three members of the group of name out of service at once, and logs how many lookups the mirrors answer.
func (s *scenario) interruptGroup(name string) {
	members := s.Locate(name)
	s.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	s.killOrPause(members[:3]...)
	start := s.recorder.GetElapsed()
	time.Sleep(5 * time.Second)
	answered := slices.DeleteFunc(s.listOperationsSince(start), func(operation history.Operation) bool {
		return operation.Register != "*."+wildcardZone || operation.Kind != history.Lookup || operation.Outcome != history.Succeeded
	})
	s.t.Logf("%d answers from the apex wildcard without the group of %s", len(answered), name)
	s.restoreAll()
}

// One group after another loses its quorum, while transactions change mirrored values and the zones are rebuilt and reverted.
func TestMirrorsDuringGroupOutages(t *testing.T) {
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "dnssec-verify")
	t.Parallel()
	for _, denial := range []string{"unsigned", "nsec", "nsec3"} {
		prepare := signAndChangeEverything(denial)
		if denial == "unsigned" {
			prepare = changeEverything
		}
		t.Run(denial, func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: 15, prepare: prepare}, func(s *scenario) {
				defer s.revertChanges(denial)()
				checkZone := history.VerifyZone
				if denial == "unsigned" {
					checkZone = nil
				}
				s.followSerials(checkZone, func(serials *history.Serials) {
					for round := range s.scaleRounds(1) {
						for _, name := range []string{wildcardZone, loadZone, fmt.Sprintf("s.split%d.%s", round, loadZone), undoZone} {
							s.interruptGroup(name)
							s.waitForUpdates()
						}
						s.runUntilSuccess("zone", "rebuild", []string{loadZone, wildcardZone}[round%2])
						s.waitForSerials(serials)
					}
				})
			})
		})
	}
}

// followSecondary transfers from secondary by IXFR. stop waits until that has the primary's serial.
func (s *scenario) followSecondary(serials *history.Serials, secondary *scenario) (stop func()) {
	primary, transferClient := s.newTransferClient(serials), secondary.newTransferClient(serials)
	stopTransfers := s.repeatInBackground(transferInterval, func() { _, _ = transferClient.Transfer(true) })
	return func() {
		stopTransfers()
		s.stopLoad()
		harness.WaitUntil(s.t, "the secondary has the primary's serial", func() error {
			records, err := primary.Transfer(false)
			if err != nil {
				return err
			}
			return transferClient.ReachSerial(records[0].(*dns.SOA))
		})
		s.resumeLoad()
	}
}

// The server of the sequencer fails, and then that of its successor. Serials must continue while both are out.
func TestSecondaryFollowsWhileSequencersFail(t *testing.T) {
	skipUnlessLongRun(t)
	prepare := func(s *scenario, options *history.Options) {
		changeEverything(s, options)
		options.UpdateRate = 3 * combinedUpdateRate
	}
	runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
		secondary := s.startSecondary()
		s.followSerials(nil, func(serials *history.Serials) {
			defer s.followSecondary(serials, secondary)()
			for range s.scaleRounds(2) {
				for range 2 {
					s.killOrPause(s.findSequencer(nil))
					s.waitForSerials(serials)
				}
				s.restoreAll()
				s.WaitUntilHealthy()
			}
		})
	})
}

// A signed zone changes and is transferred throughout the upgrade of its cluster, and of a second one that follows it.
func TestUpgradeOfSignedPrimaryAndSecondary(t *testing.T) {
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "dnssec-verify")
	release := harness.BuildRelease(t, kv.Format3)
	runScenario(t, scenarioOptions{binary: release, prepare: signAndChangeEverything("nsec3-opt-out")}, func(s *scenario) {
		secondary := s.startSecondaryWith(harness.Options{Binary: release})
		defer s.moveAliases()()
		s.followSerials(history.VerifyZone, func(serials *history.Serials) {
			defer s.followSecondary(serials, secondary)()
			for _, cluster := range []*scenario{s, secondary} {
				cluster.replaceBinaries()
				s.waitForSerials(serials)
				cluster.killOrPause(cluster.Nodes[s.random.IntN(domainCount)])
				cluster.restoreAll()
				cluster.runUntilSuccess("cluster", "upgrade")
				cluster.injectRandomFaults(s.scaleRounds(3), nil)
				cluster.WaitUntilHealthy()
			}
			s.faultCount += secondary.faultCount
		})
	})
}

// Relays pass on hints and stable indexes, while servers are evacuated and return.
func TestRelayedReferencesDuringEvacuations(t *testing.T) {
	skipUnlessLongRun(t)
	var frontEnds []*harness.Process
	options := scenarioOptions{nodeCount: 20, settings: []string{`storage.dead_server_timeout="10s"`}}
	options.prepare = func(s *scenario, options *history.Options) {
		changeEverything(s, options)
		frontEnds = s.Gateways
		options.Addresses, options.Networks, options.ActiveHotCount = listAddresses(frontEnds), []history.Network{history.UDP}, 20
	}
	runInNamespace(t, options, func(s *scenario) {
		defer s.sendQueries(frontEnds, history.BusyRate, s.recorder.ChooseHotName)()
		defer s.moveAliases()()
		s.dropDatagramsToServers(3)
		for range s.scaleRounds(1) {
			s.waitForIncrease(frontEnds, "stripedns_relayed_reads_total", 1000)
			// The gateways' relays are in these domains.
			for domain := range 2 {
				victim := s.Domains(domain)[s.random.IntN(len(s.Nodes)/domainCount)]
				s.killOrPause(victim)
				s.waitForEvacuation(victim)
			}
			s.injectRandomFaults(6, nil)
			s.WaitUntilHealthy()
		}
	})
}

// The sequencer and its arbiter are partitioned, and all processes are killed at once, while log entries are shared and the keys of
// records are reused.
func TestSerialsDuringPartitionsAndTotalCrashes(t *testing.T) {
	skipUnlessLongRun(t)
	prepare := func(s *scenario, options *history.Options) {
		changeEverything(s, options)
		options.UpdateRate = 5 * combinedUpdateRate
	}
	runInNamespace(t, scenarioOptions{nodeCount: 10, prepare: prepare}, func(s *scenario) {
		defer s.revertChanges("unsigned")()
		s.followSerials(nil, func(serials *history.Serials) {
			for range s.scaleRounds(1) {
				// A one-way partition lets the sequencer keep writing beside its successor.
				sequencer := []*harness.Process{s.findSequencer(nil)}
				s.dropPackets(s.chooseDomains(3+s.random.IntN(3)), sequencer, []int{100, 50}[s.random.IntN(2)])
				s.waitForSerials(serials)
				s.healNetwork()
				s.WaitUntilHealthy()
				s.kill(s.Processes()...)
				s.restoreAll()
				s.WaitUntilHealthy()
				s.injectRandomFaults(10, s.copyMachines())
				s.WaitUntilHealthy()
			}
		})
	})
}

// The conversion runs in a zone whose split points have neither counters nor mirrors.
func TestUpgradeFromFormat1DuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	// That release could combine a CNAME record with an older or newer target, so the references start once it is replaced.
	prepare := func(s *scenario, options *history.Options) { growSubtrees(s, options); options.IsRebuilt = true }
	runScenario(t, scenarioOptions{binary: harness.BuildRelease(t, kv.Format1), prepare: prepare}, func(s *scenario) {
		// A build does not run beside the release before the previous one.
		s.recorder.AllowReadOnly(func() {
			s.restartFrom(harness.Binary(s.t), s.Processes()...)
			s.WaitUntilHealthy()
			s.runUntilSuccess("cluster", "upgrade", "--max-clock-lead=0s")
		})
		defer s.moveAliases()()
		s.followSerials(nil, func(*history.Serials) { s.injectRandomFaults(s.scaleRounds(4), s.copyMachines()) })
	})
}

// Each encrypted backup is restored into a second cluster, whose zone must be one valid state of the first.
func TestEncryptedBackupsOfASignedZoneDuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	harness.RequireProgram(t, "dnssec-verify")
	runScenario(t, scenarioOptions{prepare: signAndChangeEverything("nsec3")}, func(s *scenario) {
		target, archive := harness.Start(s.t, harness.Options{}), filepath.Join(s.t.TempDir(), "backup")
		restore := []string{"restore", "--replace", "--without-credentials", "--signing-secret", filepath.Join(s.Directory, "signing-secret"), archive}
		s.readSnapshotsDuringFaults(func() ([]dns.RR, error) {
			if result := s.Execute("backup", "--replace", archive); result.ExitCode != 0 {
				return nil, errors.New(result.Stderr)
			}
			if result := target.Execute(restore...); result.ExitCode != 0 {
				s.t.Errorf("restore of a completed backup: %s", result.Stderr)
			}
			records, err := history.RequestTransfer(new(dns.Msg).SetAxfr(loadZone), target.Gateways[0].DNS, target.File.TSIG)
			if err == nil {
				assert.NoError(s.t, history.VerifyZone(records[:len(records)-1]))
			}
			return records, err
		})
	})
}

// Only a busy front end takes opt-out proofs from its page cache. The recorded answers must validate with them, while the chain changes.
func TestCachedProofsDuringFaults(t *testing.T) {
	skipUnlessLongRun(t)
	const backgroundRate = 3000
	prepare := func(s *scenario, options *history.Options) {
		signAndChangeEverything("nsec3-opt-out")(s, options)
		options.Addresses, options.ActiveHotCount, options.UpdateRate = listAddresses(s.Gateways), 30, combinedUpdateRate
	}
	runScenario(t, scenarioOptions{prepare: prepare}, func(s *scenario) {
		defer s.startBackground(len(s.Gateways), func(ctx context.Context, workerIndex int) {
			assert.NoError(s.t, history.SendMessages(ctx, s.Gateways[workerIndex].DNS, backgroundRate, func() *dns.Msg {
				return new(dns.Msg).SetQuestion(s.recorder.ChooseAbsentName(), dns.TypeA).SetEdns0(dns.DefaultMsgSize, true)
			}))
		})()
		for range s.scaleRounds(1) {
			s.waitForIncrease(s.Gateways, "stripedns_dns_zone_nxdomain_total", 3*backgroundRate)
			s.injectRandomFaults(6, nil)
			s.WaitUntilHealthy()
			s.runUntilSuccess("zone", "rebuild", loadZone)
		}
	})
}
