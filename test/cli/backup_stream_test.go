package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age/armor"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestBackupThroughPipesAndLinks(t *testing.T) {
	cluster := startExample(t)
	archive := cluster.Run("backup", "-")
	require.True(t, strings.HasPrefix(archive, "age-encryption.org/"), "standard output is %.40q", archive)
	restore := func(stdin, path string) harness.Result {
		cluster.Run("zone", "delete", "example.")
		return harness.Execute(t, stdin, "restore", "--cluster", cluster.Path(), path)
	}
	require.Contains(t, restore(archive, "-").Stdout, "restored 1 zone")

	var armored strings.Builder
	encoder := armor.NewWriter(&armored)
	_, err := io.WriteString(encoder, archive)
	require.NoError(t, err)
	require.NoError(t, encoder.Close())
	require.Contains(t, restore("", harness.WriteFile(t, "armored", "\r\n"+strings.ReplaceAll(armored.String(), "\n", "\r\n"))).Stdout, "restored 1 zone")

	link, target := filepath.Join(t.TempDir(), "latest"), harness.WriteFile(t, "target", "old")
	require.NoError(t, os.Symlink(target, link))
	expectFailure(t, cluster.Execute("backup", link), 1, "use --replace")
	cluster.Run("backup", "--replace", link)
	require.Contains(t, restore("", target).Stdout, "restored 1 zone")
}
