package config

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
)

func TestReferenceListsEveryKeyWithItsDefault(t *testing.T) {
	page, err := os.ReadFile("../../docs/reference.md")
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(page), "\n## Configuration\n")
	section, _, _ = strings.Cut(section, "\n## ")

	var documented Config
	keys := map[string]bool{}
	for _, row := range regexp.MustCompile("(?m)^\\| `([\\w.]+)` \\| (?:`([^`]+)`|required)").FindAllStringSubmatch(section, -1) {
		if keys[row[1]] = true; row[2] != "" {
			if err := documented.ApplySettings([]string{row[1] + "=" + row[2]}); err != nil {
				t.Error(err)
			}
		}
	}
	var actual, expected strings.Builder
	defaults := Default()
	if documented.Encode(&actual) != nil || defaults.Encode(&expected) != nil || actual.String() != expected.String() {
		t.Errorf("documented defaults:\n%s\nexpected:\n%s", &actual, &expected)
	}

	var tree map[string]any
	require.NoError(t, toml.Unmarshal([]byte(expected.String()), &tree))
	for key, value := range tree {
		table, isTable := value.(map[string]any)
		if !isTable && !keys[key] {
			t.Errorf("docs/reference.md lacks the key %s", key)
		}
		for subkey := range table {
			if !keys[key+"."+subkey] {
				t.Errorf("docs/reference.md lacks the key %s.%s", key, subkey)
			}
		}
	}
}
