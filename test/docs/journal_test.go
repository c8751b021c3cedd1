package docs

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestJournalIndexesListEveryEntry(t *testing.T) {
	for _, directory := range []string{"journal", "journal/bugs"} {
		indexPath := filepath.Join(*rootDirectory, directory, "README.md")
		index := readWithoutCodeBlocks(t, indexPath)
		paths, err := filepath.Glob(filepath.Join(*rootDirectory, directory, "*.md"))
		require.NoError(t, err)
		for _, path := range paths {
			isListed := path == indexPath || strings.Contains(index, "]("+filepath.Base(path)+")")
			assert.True(t, isListed, "%s has no link to %s", indexPath, path)
		}
	}
}
