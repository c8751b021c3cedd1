package scenario

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// ruleVariable names, in the environment of the patched binary, the mutation that is in effect.
const ruleVariable = "SIM_REMOVED_RULE"

const simulatePath = "../../../../cmd/simulate"

var searchSeedCount = flag.Int("search-seeds", 0, "run up to this many random seeds on each mutation in TestRandomSeedsFindMutations")

// patch replaces the only occurrence of original in a file below internal/. In replacement, REMOVED
// stands for a condition that is true while the rule is removed.
type patch struct{ file, original, replacement string }

// mutation removes one rule.
type mutation struct {
	// name is that of the rule's scenario, if it has one.
	name    string
	patches []patch
}

// TestRemovingEachRuleFailsItsScenario builds this package once with every mutation patched in through
// a build overlay, so that the production source has no switch, and runs each scenario without its rule.
func TestRemovingEachRuleFailsItsScenario(t *testing.T) {
	t.Parallel()
	all := slices.Concat(mutations, cellMutations, demotionMutations, slowSurvivorMutations, cellPathMutations)
	binary := buildPatched(t, slices.Concat(all, leaseMutations), ".", "test", "-c", "-vet=off")
	for _, m := range all {
		t.Run(m.name, func(t *testing.T) {
			if output, err := runPatched(t, binary, "", "-test.run", "^"+m.name+"$"); err != nil {
				t.Fatalf("the scenario fails with its rule in place: %v\n%s", err, output)
			}
			output, err := runPatched(t, binary, m.name, "-test.run", "^"+m.name+"$")
			_, violation, found := strings.Cut(output, violationPrefix)
			if err == nil || !found {
				t.Fatalf("no check fails without the rule:\n%s", output)
			}
			t.Log(strings.SplitN(violation, "\n", 2)[0])
		})
	}
}

// TestRandomSeedsFindMutations measures the strength of the fault generator: it logs the first seed
// that fails under each mutation. It takes minutes, so it runs only with -search-seeds.
func TestRandomSeedsFindMutations(t *testing.T) {
	if *searchSeedCount == 0 {
		t.Skip("-search-seeds is not set")
	}
	all := slices.Concat(mutations, cellMutations, unscriptedMutations)
	binary := buildPatched(t, all, simulatePath, "build")
	for _, m := range all {
		t.Run(m.name, func(t *testing.T) {
			output, err := runPatched(t, binary, m.name, "--count", strconv.Itoa(*searchSeedCount), "--max-failures", "1")
			if err == nil {
				t.Skipf("none of %d seeds fails", *searchSeedCount)
			}
			t.Log(strings.SplitN(output, "\n", 2)[0])
		})
	}
}

// buildPatched runs a go command that builds packagePath with the mutations, and returns the binary's path.
func buildPatched(t *testing.T, mutations []mutation, packagePath string, arguments ...string) string {
	t.Helper()
	binary := filepath.Join(t.TempDir(), "patched")
	arguments = append(arguments, "-overlay", writeOverlay(t, mutations), "-o", binary, packagePath)
	if output, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput(); err != nil {
		t.Fatalf("build with the overlay: %v\n%s", err, output)
	}
	return binary
}

func runPatched(t *testing.T, binary, mutationName string, arguments ...string) (string, error) {
	command := exec.CommandContext(t.Context(), binary, arguments...)
	command.Env = append(os.Environ(), ruleVariable+"="+mutationName)
	output, err := command.CombinedOutput()
	return string(output), err
}

// writeOverlay writes the patched files, and returns the path of the overlay file.
func writeOverlay(t *testing.T, mutations []mutation) string {
	t.Helper()
	directory := t.TempDir()
	root, err := filepath.Abs("../../..")
	require.NoError(t, err)
	sources := map[string]string{
		"kv/removed_rule.go": fmt.Sprintf("package kv\nimport \"os\"\nvar RemovedRule = os.Getenv(%q)\n", ruleVariable),
	}
	for _, m := range mutations {
		for _, p := range m.patches {
			if sources[p.file] == "" {
				source, err := os.ReadFile(filepath.Join(root, p.file))
				require.NoError(t, err)
				sources[p.file] = string(source)
			}
			if count := strings.Count(sources[p.file], p.original); count != 1 {
				t.Fatalf("the patch for %s no longer applies: %s has %d occurrences of %q, expected 1", m.name, p.file, count, p.original)
			}
			replacement := strings.ReplaceAll(p.replacement, "REMOVED", fmt.Sprintf("(kv.RemovedRule == %q)", m.name))
			sources[p.file] = strings.Replace(sources[p.file], p.original, replacement, 1)
		}
	}
	replacements := map[string]string{}
	for file, source := range sources {
		replacements[filepath.Join(root, file)] = writeFile(t, directory, strings.ReplaceAll(file, "/", "_"), []byte(source))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	require.NoError(t, err)
	return writeFile(t, directory, "overlay.json", overlay)
}

func writeFile(t *testing.T, directory, name string, content []byte) string {
	t.Helper()
	path := filepath.Join(directory, name)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}
