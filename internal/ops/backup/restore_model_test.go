package backup

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

// generatingSigners lets the commands of keymanager.Manager run in a testCluster.
type generatingSigners struct {
	keymanager.Signers
	cluster *testCluster
}

func (generatingSigners) GetTime(context.Context) (int64, error) { return time.Now().Unix(), nil }

func (s generatingSigners) GenerateKey(_ context.Context, _ []byte, keyType signer.KeyType, isKSK bool) ([]byte, error) {
	return s.cluster.GenerateKeyOfAlgorithm(keyType.Algorithm, isKSK).Data, nil
}

// keyStates maps the tag of each key to its role and state.
type keyStates map[uint16]string

// getKeyStates omits the successor of the ZSK, which each cluster generates in advance.
func getKeyStates(signing *zonekeys.Signing) keyStates {
	states := keyStates{}
	for _, key := range signing.Keys {
		if key.State != zonekeys.KeyPending || key.DueAt == 0 {
			states[dnssec.GetKeyTag(key.Data)] = map[bool]string{true: "KSK ", false: "ZSK "}[key.IsKSK] + key.State.String()
		}
	}
	return states
}

// listNextStates returns the results of the automatic steps that continue a rollover, or else of those that start a scheduled one.
func listNextStates(signing *zonekeys.Signing, startsRollover bool) (states []*zonekeys.Signing) {
	for _, step := range dnssec.ListSteps(signing) {
		if len(getKeyStates(step.Next)) > len(getKeyStates(signing)) == startsRollover {
			states = append(states, step.Next)
		}
	}
	return states
}

// getFinalStates returns the keys once the rollovers of signing have ended, or wait for the operator.
func getFinalStates(signing *zonekeys.Signing) keyStates {
	if next := listNextStates(signing, false); len(next) > 0 {
		return getFinalStates(next[0])
	}
	return getKeyStates(signing)
}

// canReach reports whether the rollovers of signing can pass through target without the operator.
func canReach(signing *zonekeys.Signing, target keyStates) bool {
	return maps.Equal(getKeyStates(signing), target) ||
		slices.ContainsFunc(listNextStates(signing, false), func(next *zonekeys.Signing) bool { return canReach(next, target) })
}

// keyChange is the effect of a command, or of the start of a scheduled rollover, on one key. state is empty for a removal.
type keyChange struct {
	tag   uint16
	state string
}

type modelCluster struct {
	*testCluster
	random *rand.Rand
	// changes has what the cluster has changed by itself.
	changes map[keyChange]bool
}

func (c *modelCluster) getSigning() *zonekeys.Signing { return c.getZone().Signing }

func (c *modelCluster) setRandomSigning(choices []*zonekeys.Signing) {
	if len(choices) > 0 {
		require.NoError(c.t, c.Catalog.SetSigning(c.t.Context(), c.getZone().ID, choices[c.random.IntN(len(choices))]))
	}
}

// runMaintainer takes up to three steps, as after a random time, and then generates the successor of the ZSK.
func (c *modelCluster) runMaintainer() {
	for range c.random.IntN(4) {
		c.setRandomSigning(listNextStates(c.getSigning(), false))
	}
	next := c.getSigning().Clone()
	if dnssec.FindKey(next, false, zonekeys.KeyPending) < 0 && dnssec.FindKey(next, false, zonekeys.KeyPublished) < 0 && !dnssec.HasSeveralAlgorithms(next) {
		key := c.GenerateKeyOfAlgorithm(dnssec.GetAlgorithm(next.Keys[0].Data), false)
		key.State, key.DueAt = zonekeys.KeyPending, time.Now().Unix()+1
		next.Keys = append(next.Keys, key)
		c.setRandomSigning([]*zonekeys.Signing{next})
	}
}

// changeKeys runs a random command, which the zone may refuse, or starts the scheduled ZSK rollover.
func (c *modelCluster) changeKeys() {
	ctx, signing := c.t.Context(), c.getSigning()
	manager := &keymanager.Manager{Zones: c.Transfer, Signers: generatingSigners{cluster: c.testCluster}}
	options := keymanager.RollOptions{NeedsNewKey: c.random.IntN(4) == 0}
	ready, standby := dnssec.FindKey(signing, true, zonekeys.KeyReady), dnssec.FindKey(signing, true, zonekeys.KeyStandby)
	retired := dnssec.FindKey(signing, false, zonekeys.KeyRetired)
	var err error
	switch choice := c.random.IntN(8); {
	case retired >= 0 && !dnssec.HasSeveralAlgorithms(signing) && c.random.IntN(3) > 0:
		err = c.forceKeyRemoval(signing.Keys[retired])
	case ready >= 0 && c.random.IntN(3) > 0:
		err = manager.ConfirmDS(ctx, apex, dnssec.GetKeyTag(signing.Keys[ready].Data), time.Second)
	case choice == 0:
		c.setRandomSigning(listNextStates(signing, true))
	case choice == 1:
		err = manager.RollZSK(ctx, apex, options)
	case choice <= 3:
		err = manager.RollKSK(ctx, apex, options)
	case choice <= 5 && standby >= 0:
		err = manager.RemoveKey(ctx, apex, dnssec.GetKeyTag(signing.Keys[standby].Data), false)
	case choice <= 5:
		err = manager.AddStandbyKSK(ctx, apex, nil)
	default:
		err = manager.RollAlgorithm(ctx, apex, dns.ED25519+dns.ECDSAP256SHA256-dnssec.GetAlgorithm(signing.Keys[0].Data), nil)
	}
	if err != nil {
		require.Regexp(c.t, "under way|wait for the end of its rollover", err.Error())
	}
	before, after := getKeyStates(signing), getKeyStates(c.getSigning())
	for _, tag := range slices.AppendSeq(slices.Collect(maps.Keys(before)), maps.Keys(after)) {
		if addition := (keyChange{tag, "KSK standby"}); after[tag] == "" && c.changes[addition] {
			// The removal has reverted the addition. A restore may have carried the key to another cluster meanwhile.
			c.changes[addition] = false
			c.changes[keyChange{tag, ""}] = false
		} else if _, isKnown := c.changes[keyChange{tag, after[tag]}]; before[tag] != after[tag] && !isKnown {
			c.changes[keyChange{tag, after[tag]}] = true
		}
	}
}

// forceKeyRemoval first records that the signatures of key are replaced, as the maintainer does.
func (c *testCluster) forceKeyRemoval(key zonekeys.SigningKey) error {
	signing := c.getZone().Signing.Clone()
	signing.CompletedAt = time.Now().Unix()
	require.NoError(c.t, c.Catalog.SetSigning(c.t.Context(), c.getZone().ID, signing))
	manager := &keymanager.Manager{Zones: c.Transfer, Signers: generatingSigners{cluster: c}}
	return manager.RemoveKey(c.t.Context(), apex, dnssec.GetKeyTag(key.Data), true)
}

// interruptRestore cancels the restore of path at the write with the number lastWrite, or else at the first after the zone's commit.
// If isKilled, the writes after the commit are lost too.
func (c *testCluster) interruptRestore(path string, lastWrite int32, isKilled, withKeys bool) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	var writeCount atomic.Int32
	previous := c.getZone()
	synctest.Wait()
	c.Store.WriteHook = func(kv.Write) kvtest.Fault {
		isCommitted := c.getZone() != nil && (previous == nil || c.getZone().ID != previous.ID)
		if writeCount.Add(1) == lastWrite || isCommitted {
			cancel()
		}
		if isCommitted && isKilled {
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	_, _ = Restore(ctx, c.Transfer, path, RestoreOptions{Replace: true, WithKeys: withKeys, Keys: c.getKeys(), WithoutCredentials: true})
	time.Sleep(time.Minute) // The detached writes of the restore end.
	synctest.Wait()
	c.Store.WriteHook = nil
}

type modelArchive struct {
	path    string
	signing *zonekeys.Signing
	changes map[keyChange]bool
}

func (c *modelCluster) writeArchive() modelArchive {
	path, _ := c.writeBackup()
	return modelArchive{path, c.getSigning(), maps.Clone(c.changes)}
}

// requireKeptKeys restores archive, and expects that to leave the keys as they are.
func (c *modelCluster) requireKeptKeys(archive modelArchive, reason string) {
	expected := getKeyStates(c.getSigning())
	require.NoError(c.t, c.restoreBackup(archive.path, RestoreOptions{Replace: true}))
	require.Equal(c.t, expected, getKeyStates(c.getSigning()), reason)
}

// findOwnChange returns a change of the cluster that is in effect, and that the source of archive has not made.
func (c *modelCluster) findOwnChange(archive modelArchive) (keyChange, bool) {
	for change, isInEffect := range c.changes {
		if _, isShared := archive.changes[change]; isInEffect && !isShared {
			return change, true
		}
	}
	return keyChange{}, false
}

// checkInterruptedRestore interrupts a restore of the newest archive of the source. That must not affect the later ones.
func (c *modelCluster) checkInterruptedRestore(archive modelArchive) {
	served := getKeyStates(c.getSigning())
	c.interruptRestore(archive.path, 1+c.random.Int32N(20), c.random.IntN(2) == 0, false)
	if actual := getKeyStates(c.getSigning()); !maps.Equal(actual, served) {
		change, hasOwnChange := c.findOwnChange(archive)
		require.False(c.t, hasOwnChange, "the cluster has made the change %v", change)
		require.Equal(c.t, getKeyStates(archive.signing), actual)
		clear(c.changes)
	}
}

// checkLaterArchive restores the newest archive of the source, and returns the name of the rule that applied.
func (c *modelCluster) checkLaterArchive(archive modelArchive) (rule string) {
	served := getKeyStates(c.getSigning())
	if change, hasOwnChange := c.findOwnChange(archive); hasOwnChange {
		c.requireKeptKeys(archive, fmt.Sprintf("the cluster has made the change %v", change))
		return "own change"
	}
	if canReach(archive.signing, served) {
		c.requireKeptKeys(archive, "the archive has the served keys at the same step or an earlier one")
		return "no later step"
	}
	require.NoError(c.t, c.restoreBackup(archive.path, RestoreOptions{Replace: true}))
	actual := getKeyStates(c.getSigning())
	require.Contains(c.t, []keyStates{served, getKeyStates(archive.signing)}, actual)
	if len(c.changes) > 0 {
		// The source has made the same changes, so both results are valid.
		if !maps.Equal(actual, served) {
			clear(c.changes)
		}
		return "shared change"
	}
	require.Equal(c.t, getFinalStates(archive.signing), getFinalStates(c.getSigning()), "a standby cluster with the keys %v ignored the archive", served)
	return "standby"
}

// The rule in the help of restore: a cluster follows the keys of the later backups of its source, until it changes its keys by itself.
// The automatic steps of a restored rollover are no such change, and neither are the cluster's own backups or an interrupted restore.
func TestRestoreChoosesTheKeysOfAModel(t *testing.T) {
	const seedCount, stepCount = 60, 70
	ruleCounts := map[string]int{}
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, first *testCluster) {
				random := rand.New(rand.NewPCG(seed, 0))
				source := &modelCluster{first, random, map[keyChange]bool{}}
				target := &modelCluster{newTestCluster(t), random, map[keyChange]bool{}}
				source.Sign("test.", dnssec.NSEC)
				for range random.IntN(4) {
					source.runMaintainer()
					source.changeKeys()
				}
				archives := []modelArchive{source.writeArchive()}
				if seed%4 == 0 {
					target.interruptRestore(archives[0].path, 0, true, false)
				} else {
					require.NoError(t, target.restoreBackup(archives[0].path, RestoreOptions{}))
				}
				// The target is a standby until takeoverStep. In every third run, the source gets no command from then on.
				takeoverStep := random.IntN(stepCount * 3 / 2)
				for step := range stepCount {
					switch choice := random.IntN(22); {
					case choice < 4:
						source.runMaintainer()
					case choice < 8:
						target.runMaintainer()
					case choice < 12 && (step < takeoverStep || seed%3 != 0):
						source.changeKeys()
					case choice < 14 && step >= takeoverStep:
						target.changeKeys()
					case choice == 14:
						archives = append(archives, target.writeArchive())
					case choice == 15:
						target.requireKeptKeys(archives[random.IntN(len(archives))], "the archive is the cluster's own, or was restored before")
					case choice >= 20:
						target.checkInterruptedRestore(source.writeArchive())
					case choice > 15:
						archives = append(archives, source.writeArchive())
						ruleCounts[target.checkLaterArchive(archives[len(archives)-1])]++
					}
					t.Logf("step %d: source %v, target %v", step, getKeyStates(source.getSigning()), getKeyStates(target.getSigning()))
				}
			})
		})
	}
	for _, rule := range []string{"own change", "no later step", "standby"} {
		require.Greater(t, ruleCounts[rule], seedCount, "restores under the rule %q", rule)
	}
}
