package scenario

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// ruleVariable names, in the environment of the patched test binary, the scenario whose rule is removed.
const ruleVariable = "SIM_REMOVED_RULE"

var overlayDirectory = flag.String("overlay-directory", "", "keep overlay.json and the patched test binary in this directory")

// patch replaces the only occurrence of original in a file below internal/. In replacement, REMOVED
// stands for a condition that is true while the rule is removed.
type patch struct{ file, original, replacement string }

// mutation removes the rule that a scenario is about.
type mutation struct {
	scenario string
	patches  []patch
}

// TestRemovingEachRuleFailsItsScenario builds this package once with every mutation patched in through
// a build overlay, so that the production source has no switch, and runs each scenario without its rule.
func TestRemovingEachRuleFailsItsScenario(t *testing.T) {
	t.Parallel()
	directory := cmp.Or(*overlayDirectory, t.TempDir())
	binary := filepath.Join(directory, "mutated.test")
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", writeOverlay(t, directory), "-o", binary, ".")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build with the overlay: %v\n%s", err, output)
	}
	runScenario := func(scenario, removedRule string) (string, error) {
		command := exec.CommandContext(t.Context(), binary, "-test.run", "^"+scenario+"$")
		command.Env = append(os.Environ(), ruleVariable+"="+removedRule)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for _, m := range mutations {
		t.Run(m.scenario, func(t *testing.T) {
			if output, err := runScenario(m.scenario, ""); err != nil {
				t.Fatalf("the scenario fails with its rule in place: %v\n%s", err, output)
			}
			output, err := runScenario(m.scenario, m.scenario)
			_, violation, found := strings.Cut(output, violationPrefix)
			if err == nil || !found {
				t.Fatalf("no check fails without the rule:\n%s", output)
			}
			t.Log(strings.SplitN(violation, "\n", 2)[0])
		})
	}
}

// writeOverlay writes the patched files to directory, and returns the path of the overlay file.
func writeOverlay(t *testing.T, directory string) string {
	t.Helper()
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	sources := map[string]string{
		"model/removed_rule.go": fmt.Sprintf("package model\nimport \"os\"\nvar RemovedRule = os.Getenv(%q)\n", ruleVariable),
	}
	for _, m := range mutations {
		for _, p := range m.patches {
			if sources[p.file] == "" {
				source, err := os.ReadFile(filepath.Join(root, p.file))
				if err != nil {
					t.Fatal(err)
				}
				sources[p.file] = string(source)
			}
			if count := strings.Count(sources[p.file], p.original); count != 1 {
				t.Fatalf("the patch for %s no longer applies: %s has %d occurrences of %q, expected 1", m.scenario, p.file, count, p.original)
			}
			replacement := strings.ReplaceAll(p.replacement, "REMOVED", fmt.Sprintf("(model.RemovedRule == %q)", m.scenario))
			sources[p.file] = strings.Replace(sources[p.file], p.original, replacement, 1)
		}
	}
	replacements := map[string]string{}
	for file, source := range sources {
		replacements[filepath.Join(root, file)] = writeFile(t, directory, strings.ReplaceAll(file, "/", "_"), []byte(source))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": replacements})
	if err != nil {
		t.Fatal(err)
	}
	return writeFile(t, directory, "overlay.json", overlay)
}

func writeFile(t *testing.T, directory, name string, content []byte) string {
	t.Helper()
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}
