package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// testPackage is a package with test files.
type testPackage struct {
	// directory is relative to that of go.mod.
	directory string
	// functions names the tests, fuzz targets and examples.
	functions []string
	// startsClusters says that TestMain calls the harness.
	startsClusters  bool
	dependencyCount int
}

var functionPattern = regexp.MustCompile(`(?m)^func ((?:Test|Fuzz|Example)(?:[^\p{Ll}(][^(]*)?)\(`)

func listTestPackages(moduleRoot string) (packages []testPackage, err error) {
	const format = `{{.Dir}}{{"\t"}}{{len .Deps}}{{"\t"}}{{join .TestGoFiles " "}} {{join .XTestGoFiles " "}}`
	command := exec.Command("go", "list", "-f", format, "./...")
	command.Dir, command.Stderr = moduleRoot, os.Stderr
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("go list: %w", err)
	}
	for line := range strings.Lines(string(output)) {
		var p testPackage
		fields := strings.Split(line, "\t")
		if p.directory, err = filepath.Rel(moduleRoot, fields[0]); err != nil {
			return nil, err
		}
		if _, err := fmt.Sscan(fields[1], &p.dependencyCount); err != nil {
			return nil, err
		}
		fileNames := strings.Fields(fields[2])
		for _, fileName := range fileNames {
			source, err := os.ReadFile(filepath.Join(fields[0], fileName))
			if err != nil {
				return nil, err
			}
			p.addSource(string(source))
		}
		if len(fileNames) > 0 {
			packages = append(packages, p)
		}
	}
	return packages, nil
}

func (p *testPackage) addSource(source string) {
	for _, match := range functionPattern.FindAllStringSubmatch(source, -1) {
		if match[1] == "TestMain" {
			p.startsClusters = strings.Contains(source, "harness.Main")
		} else {
			p.functions = append(p.functions, match[1])
		}
	}
}

// listKnownBugs returns the IDs of test/knownbugs/cases.tsv.
func listKnownBugs() (ids []string, err error) {
	table, err := os.ReadFile("test/knownbugs/cases.tsv")
	for _, row := range parseTable(string(table)) {
		if !slices.Contains(ids, row[0]) {
			ids = append(ids, row[0])
		}
	}
	return ids, err
}

// parseTable returns the tab-separated fields of each line that is neither empty nor a comment.
func parseTable(text string) (rows [][]string) {
	for line := range strings.Lines(text) {
		if line = strings.TrimSpace(line); line != "" && line[0] != '#' {
			rows = append(rows, strings.Split(line, "\t"))
		}
	}
	return rows
}
