package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"
	"time"

	"github.com/klauspost/compress/zip"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

func (c *testCluster) appendKey(isKSK bool, state zonekeys.KeyState) zonekeys.SigningKey {
	signing, key := c.getZone().Signing.Clone(), c.GenerateKey(isKSK)
	key.State = state
	signing.Keys = append(signing.Keys, key)
	require.NoError(c.t, c.Catalog.SetSigning(c.t.Context(), c.getZone().ID, signing))
	return key
}

// restoreFrom restores a new backup of source, and returns the resulting keys.
func (c *testCluster) restoreFrom(source *testCluster, withKeys bool) keyStates {
	path, _ := source.writeBackup()
	require.NoError(c.t, c.restoreBackup(path, RestoreOptions{Replace: true, WithKeys: withKeys}))
	return getKeyStates(c.getZone().Signing)
}

func TestForcedRemovalSurvivesRestoresUntilWithKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		retired, target := source.appendKey(false, zonekeys.KeyRetired), newTestCluster(t)
		target.restoreFrom(source, false)
		require.NoError(t, target.forceKeyRemoval(retired))
		expected := getKeyStates(target.getZone().Signing)
		for range 3 {
			target.writeBackup()
			source.appendKey(true, zonekeys.KeyStandby)
			require.Equal(t, expected, target.restoreFrom(source, false))
		}
		for _, withKeys := range []bool{true, false} {
			source.appendKey(true, zonekeys.KeyStandby)
			require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, withKeys), "withKeys %t", withKeys)
		}
	})
}

func TestPolicyCommandSurvivesARestore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		target := newTestCluster(t)
		target.restoreFrom(source, false)
		manager := &keymanager.Manager{Zones: target.Transfer, Signers: generatingSigners{cluster: target}}
		require.NoError(t, manager.SetPolicy(t.Context(), apex, func(policy *zonekeys.SigningPolicy) error {
			policy.CDS = zonekeys.CDSDelete
			return nil
		}))
		source.appendKey(false, zonekeys.KeyPublished)
		target.restoreFrom(source, false)
		require.Equal(t, zonekeys.CDSDelete, target.getZone().Signing.Policy.CDS)
	})
}

func TestChangeOfTheChainSurvivesARestore(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		target := newTestCluster(t)
		target.restoreFrom(source, false)
		_, err := target.getKeys().Rebuild(t.Context(), apex, dnssec.NSEC3, zonekeys.ColocationAutomatic, nil)
		require.NoError(t, err)
		source.appendKey(false, zonekeys.KeyPublished)
		target.restoreFrom(source, false)
		require.Contains(t, target.exportZone(apex), "NSEC3PARAM")
	})
}

// The first cluster's own backup already has every key of the archive that makes it a standby cluster.
func TestFormerSourceFollowsKeysAfterWithKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, first *testCluster) {
		first.Sign("test.", dnssec.NSEC)
		second := newTestCluster(t)
		second.restoreFrom(first, false)
		first.restoreFrom(second, true)
		second.appendKey(true, zonekeys.KeyStandby)
		require.Equal(t, getKeyStates(second.getZone().Signing), first.restoreFrom(second, false))
	})
}

func TestStandbyClusterFollowsKeysAfterAnInterruptedRestore(t *testing.T) {
	for lastWrite := range int32(16) {
		runWithCluster(t, func(t *testing.T, source *testCluster) {
			source.Sign("test.", dnssec.NSEC)
			target := newTestCluster(t)
			target.restoreFrom(source, false)
			for range 2 {
				source.Sign("test.", dnssec.NSEC)
				path, _ := source.writeBackup()
				target.interruptRestore(path, lastWrite, true, false)
			}
			source.Sign("test.", dnssec.NSEC)
			require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false), "lastWrite %d", lastWrite)
		})
	}
}

func TestStandbyClusterFollowsKeysAfterARestoreIsKilledAtItsCommit(t *testing.T) {
	for _, mode := range []string{"new zone", "deleted zone", "with keys"} {
		t.Run(mode, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, source *testCluster) {
				source.Sign("test.", dnssec.NSEC)
				target := newTestCluster(t)
				switch mode {
				case "deleted zone":
					target.restoreFrom(source, false)
					target.deleteZone()
				case "with keys":
					target.restoreFrom(source, false)
					target.appendKey(true, zonekeys.KeyStandby)
				}
				source.Sign("test.", dnssec.NSEC)
				path, _ := source.writeBackup()
				target.interruptRestore(path, 0, true, mode == "with keys")
				require.Equal(t, getKeyStates(source.getZone().Signing), getKeyStates(target.getZone().Signing))
				source.Sign("test.", dnssec.NSEC)
				require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false))
			})
		})
	}
}

func TestOnlyAStandbyClusterFollowsKeysAfterWithKeysOfAnOlderBackup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		olderKeys, target := getKeyStates(source.getZone().Signing), newTestCluster(t)
		olderPath, _ := source.writeBackup()
		source.Sign("test.", dnssec.NSEC)
		target.restoreFrom(source, false)
		require.NoError(t, target.restoreBackup(olderPath, RestoreOptions{Replace: true, WithKeys: true}))
		require.Equal(t, olderKeys, getKeyStates(target.getZone().Signing))
		require.False(t, target.getZone().LacksKeyBackup())
		require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false))

		newerPath, _ := source.writeBackup()
		require.NoError(t, source.restoreBackup(olderPath, RestoreOptions{Replace: true, WithKeys: true}))
		require.NoError(t, source.restoreBackup(newerPath, RestoreOptions{Replace: true}))
		require.Equal(t, olderKeys, getKeyStates(source.getZone().Signing), "the cluster's own backup does not undo --with-keys")
	})
}

func TestStandbyClusterFollowsKeysAfterAFailedCommand(t *testing.T) {
	commands := map[string]func(context.Context, *testCluster){
		"policy during an import": func(ctx context.Context, c *testCluster) {
			staged, err := c.Catalog.StageZone(ctx, apex, true)
			require.NoError(c.t, err)
			manager := &keymanager.Manager{Zones: c.Transfer, Signers: generatingSigners{cluster: c}}
			require.Error(c.t, manager.SetPolicy(ctx, apex, func(policy *zonekeys.SigningPolicy) error {
				policy.CDS = zonekeys.CDSDelete
				return nil
			}))
			require.NoError(c.t, staged.Abort(ctx))
		},
		"change of the chain": func(ctx context.Context, c *testCluster) {
			c.Store.WriteHook = func(write kv.Write) kvtest.Fault {
				if write.Kind == kv.WriteLoad {
					return kvtest.LoseRequest
				}
				return kvtest.NoFault
			}
			_, err := c.getKeys().Rebuild(ctx, apex, dnssec.NSEC3, zonekeys.ColocationAutomatic, nil)
			require.Error(c.t, err)
			c.Store.WriteHook = nil
		},
	}
	for name, runCommand := range commands {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, source *testCluster) {
				source.Sign("test.", dnssec.NSEC)
				target := newTestCluster(t)
				target.restoreFrom(source, false)
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				runCommand(ctx, target)
				source.Sign("test.", dnssec.NSEC)
				require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false))
			})
		})
	}
}

// editManifest returns the path of a copy of the archive at path, whose manifest edit has changed.
func editManifest(t *testing.T, path string, edit func(*manifest)) string {
	input, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer input.Close()
	files := fstest.MapFS{}
	for _, file := range input.File {
		data, err := fs.ReadFile(input, file.Name)
		require.NoError(t, err)
		files[file.Name] = &fstest.MapFile{Data: data}
	}
	var contents manifest
	require.NoError(t, json.Unmarshal(files[manifestName].Data, &contents))
	edit(&contents)
	files[manifestName].Data, err = json.Marshal(contents)
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(t.TempDir(), "backup.zip"))
	require.NoError(t, err)
	output := zip.NewWriter(file)
	require.NoError(t, errors.Join(output.AddFS(files), output.Close(), file.Close()))
	return file.Name()
}

// writeUnrecordedBackup leaves no zonekeys.KeyBackup, like a backup before kv.Format3. The previous release writes no cluster ID.
func (c *testCluster) writeUnrecordedBackup(hasClusterID bool) string {
	time.Sleep(time.Second)
	file, err := os.Create(filepath.Join(c.t.TempDir(), "backup.zip"))
	require.NoError(c.t, err)
	_, err = Write(c.t.Context(), c.Transfer, c.getKeys(), nil, Gaps{}, file)
	require.NoError(c.t, errors.Join(err, file.Close()))
	if hasClusterID {
		return file.Name()
	}
	return editManifest(c.t, file.Name(), func(contents *manifest) {
		contents.ClusterID, contents.StorageFormat, contents.ReceiptExpiry = "", 0, 0
	})
}

func TestOwnBackupFromBeforeTheUpgradeDoesNotUndoWithKeys(t *testing.T) {
	for _, hasClusterID := range []bool{false, true} {
		for _, firstStep := range []string{"none", "restore", "backup", "deletion"} {
			t.Run(fmt.Sprintf("hasClusterID %t, first step %s", hasClusterID, firstStep), func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, c *testCluster) {
					c.Sign("test.", dnssec.NSEC)
					olderKeys, olderPath := getKeyStates(c.getZone().Signing), c.writeUnrecordedBackup(hasClusterID)
					c.Sign("test.", dnssec.NSEC)
					newerKeys, newerPath := getKeyStates(c.getZone().Signing), c.writeUnrecordedBackup(hasClusterID)
					switch firstStep {
					case "restore":
						require.NoError(t, c.restoreBackup(newerPath, RestoreOptions{Replace: true}))
					case "backup":
						c.writeBackup()
					case "deletion":
						c.deleteZone()
					}
					require.NoError(t, c.restoreBackup(olderPath, RestoreOptions{Replace: true, WithKeys: true}))
					for _, path := range []string{newerPath, olderPath, newerPath} {
						summary, err := Restore(t.Context(), c.Transfer, path, RestoreOptions{Replace: true, Keys: c.getKeys()})
						require.NoError(t, err)
						require.Equal(t, olderKeys, getKeyStates(c.getZone().Signing))
						require.Equal(t, path == newerPath, strings.Contains(fmt.Sprint(summary.Zones[0].Notes), "it keeps its latest keys"))
					}
					require.NoError(t, c.restoreBackup(newerPath, RestoreOptions{Replace: true, WithKeys: true}))
					require.Equal(t, newerKeys, getKeyStates(c.getZone().Signing))
				})
			})
		}
	}
}

func TestStandbyClusterFollowsThePreviousReleaseAfterWithKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		target := newTestCluster(t)
		for _, withKeys := range []bool{true, false, false} {
			source.Sign("test.", dnssec.NSEC)
			require.NoError(t, target.restoreBackup(source.writeUnrecordedBackup(false), RestoreOptions{Replace: true, WithKeys: withKeys}))
			require.Equal(t, getKeyStates(source.getZone().Signing), getKeyStates(target.getZone().Signing), "withKeys %t", withKeys)
		}
	})
}

// The process of the backup has not seen the command when it records the backup.
func TestRecordOfABackupKeepsAConcurrentPolicyCommand(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		target := newTestCluster(t)
		target.restoreFrom(source, false)
		recorder := &testCluster{Process: target.NewProcess(), t: t}
		_, summary := recorder.writeBackup()
		manager := &keymanager.Manager{Zones: target.Transfer, Signers: generatingSigners{cluster: target}}
		require.NoError(t, manager.SetPolicy(t.Context(), apex, func(policy *zonekeys.SigningPolicy) error {
			policy.CDS = zonekeys.CDSDelete
			return nil
		}))
		require.NoError(t, recorder.Catalog.RecordKeyBackups(t.Context(), summary.KeyBackups))
		source.appendKey(false, zonekeys.KeyPublished)
		target.restoreFrom(source, false)
		require.Equal(t, zonekeys.CDSDelete, target.getZone().Signing.Policy.CDS)
	})
}

// A restore with WithKeys before kv.Format3 leaves the served keys without a record.
func TestOwnBackupDoesNotUndoWithKeysFromBeforeTheUpgrade(t *testing.T) {
	for _, hasClusterID := range []bool{false, true} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			c.Sign("test.", dnssec.NSEC)
			older, olderPath := c.getZone().Signing, c.writeUnrecordedBackup(hasClusterID)
			c.Sign("test.", dnssec.NSEC)
			newerPath, reverted := c.writeUnrecordedBackup(hasClusterID), c.getZone().Signing.Clone()
			reverted.Keys = older.Keys
			require.NoError(t, c.Catalog.SetSigning(t.Context(), c.getZone().ID, reverted))
			for _, path := range []string{olderPath, newerPath} {
				require.NoError(t, c.restoreBackup(path, RestoreOptions{Replace: true}))
				require.Equal(t, getKeyStates(older), getKeyStates(c.getZone().Signing), "hasClusterID %t", hasClusterID)
			}
		})
	}
}

// Two clusters that have restored one backup of the previous release have equal keys, although neither is the source of the other.
func TestEqualKeysDoNotIdentifyTheSourceOfAStandbyCluster(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		path, target, sibling := source.writeUnrecordedBackup(false), newTestCluster(t), newTestCluster(t)
		require.NoError(t, target.restoreBackup(path, RestoreOptions{Replace: true}))
		require.NoError(t, sibling.restoreBackup(path, RestoreOptions{Replace: true}))
		expected := target.restoreFrom(sibling, false)
		sibling.Sign("test.", dnssec.NSEC)
		require.Equal(t, expected, target.restoreFrom(sibling, false))
	})
}

func TestStandbyClusterFollowsAnUpgradedSourceAfterWithKeys(t *testing.T) {
	runWithCluster(t, func(t *testing.T, source *testCluster) {
		source.Sign("test.", dnssec.NSEC)
		target := newTestCluster(t)
		require.NoError(t, target.restoreBackup(source.writeUnrecordedBackup(false), RestoreOptions{Replace: true}))
		target.restoreFrom(source, true)
		source.Sign("test.", dnssec.NSEC)
		require.Equal(t, getKeyStates(source.getZone().Signing), target.restoreFrom(source, false))
	})
}
