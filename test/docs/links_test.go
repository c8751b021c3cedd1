// Package docs checks the relative links of the documentation, in the repository or in an unpacked Debian package.
package docs

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var rootDirectory = flag.String("directory", "../..", "check the pages in this directory and in its direct subdirectories")

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):#\s]*)(?:#([^)\s]+))?\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readWithoutCodeBlocks(t *testing.T, path string) string {
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	return codeBlockPattern.ReplaceAllString(string(page), "")
}

// listAnchors returns the anchors that GitHub derives from the headings of page.
func listAnchors(page string) (anchors []string) {
	for _, heading := range headingPattern.FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, pattern := range []string{"*.md", "*/*.md", "journal/bugs/*.md"} {
		paths, err := filepath.Glob(filepath.Join(*rootDirectory, pattern))
		require.NoError(t, err)
		assert.NotEmpty(t, paths, pattern)
		for _, path := range paths {
			for _, link := range linkPattern.FindAllStringSubmatch(readWithoutCodeBlocks(t, path), -1) {
				target, anchor, description := path, link[2], fmt.Sprintf("%s: %s", path, link[0])
				if link[1] != "" {
					target = filepath.Join(filepath.Dir(path), link[1])
				}
				if _, err := os.Stat(target); assert.NoError(t, err, description) && anchor != "" {
					assert.Contains(t, listAnchors(readWithoutCodeBlocks(t, target)), anchor, description)
				}
			}
		}
	}
}
