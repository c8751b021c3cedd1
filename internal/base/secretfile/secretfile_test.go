package secretfile

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteReplacesTheTargetOfALink(t *testing.T) {
	link, target := filepath.Join(t.TempDir(), "link"), filepath.Join(t.TempDir(), "target")
	require.NoError(t, os.Symlink(target, link))
	require.ErrorIs(t, Write(link, []byte("new")), fs.ErrNotExist)
	require.NoError(t, Write(target, []byte("old")))
	require.NoError(t, Write(link, []byte("new")))
	for _, path := range []string{link, target} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "new", string(content), path)
	}
}
