package signer

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"
)

func TestOnlyTheRotatedSecretOfAnotherClusterIsIgnored(t *testing.T) {
	directory, first, unrelated := t.TempDir(), NewSecret(), NewSecret()
	path, successor := filepath.Join(directory, rotatedSecretName), first.MakeSuccessor()
	service, err := NewService(first, directory, "old")
	require.NoError(t, err)
	_, err = service.rotateSecret(t.Context(), successor.sealSelf())
	require.NoError(t, err)
	content, err := os.ReadFile(path)
	require.NoError(t, err)

	_, err = NewService(unrelated, directory, "old")
	require.ErrorIs(t, err, ErrOtherSecret)
	for index := range content {
		damaged := slices.Clone(content)
		damaged[index] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		if service, err = NewService(first, directory, "old"); err == nil {
			require.Equal(t, successor, *service.secret.Load(), "damage at offset %d", index)
		}
		_, err = NewService(unrelated, directory, "new")
		require.Error(t, err, "damage at offset %d", index)
	}

	untagged, err := cbor.Marshal(successor.sealSelf())
	require.NoError(t, err)
	for _, stored := range [][]byte{untagged, content} {
		require.NoError(t, os.WriteFile(path, stored, 0o600))
		service, err = NewService(first, directory, "old")
		require.NoError(t, err)
		require.Equal(t, successor, *service.secret.Load())
	}

	secretPath := filepath.Join(t.TempDir(), "secret")
	require.NoError(t, unrelated.Save(secretPath))
	require.NoError(t, CheckSecret(secretPath, directory, "new"))
	service, err = NewService(unrelated, directory, "new")
	require.NoError(t, err)
	require.Equal(t, unrelated, *service.secret.Load())
	require.FileExists(t, path+".old")
}

func TestStagedSecretSealsOnlyAfterTheRotation(t *testing.T) {
	directory, first := t.TempDir(), NewSecret()
	successor, competitor := first.MakeSuccessor(), first.MakeSuccessor()
	service, err := NewService(first, directory, "cluster")
	require.NoError(t, err)
	requireSecrets := func(expectedSealing Secret) {
		restarted, err := NewService(first, directory, "cluster")
		require.NoError(t, err)
		for _, actual := range []*Service{service, restarted} {
			require.Equal(t, successor, *actual.secret.Load())
			require.Equal(t, expectedSealing, *actual.sealingSecret.Load())
		}
	}
	_, err = service.stageSecret(t.Context(), successor.sealSelf())
	require.NoError(t, err)
	_, err = service.stageSecret(t.Context(), competitor.sealSelf())
	require.ErrorIs(t, err, errNewerSecret)
	requireSecrets(first)

	_, err = service.rotateSecret(t.Context(), successor.sealSelf())
	require.NoError(t, err)
	requireSecrets(successor)
	require.NoFileExists(t, filepath.Join(directory, stagedSecretName))
}
