package main

import (
	_ "embed"
	"fmt"
	"strings"
	"time"
)

// estimate says what a job needs.
type estimate struct {
	// coreCount is 0 for a light job; see lightPercent.
	coreCount int
	// expectedDuration only orders the jobs.
	expectedDuration time.Duration
}

func (e estimate) isLight() bool { return e.coreCount == 0 }

//go:embed estimates.tsv
var estimateTable string

// applyEstimates gives each job the estimate in the row with its name, or else in the first row that is a prefix of its name followed by "*".
func applyEstimates(jobs []*job, table string) error {
	estimates := map[string]estimate{}
	var prefixes []string
	for _, row := range parseTable(table) {
		var parsed estimate
		var seconds int
		if _, err := fmt.Sscan(strings.Join(row[1:], " "), &parsed.coreCount, &seconds); err != nil || parsed.coreCount < 0 {
			return fmt.Errorf("estimates.tsv: row %q must have a name, a number of cores of at least 0 and a number of seconds", row)
		}
		parsed.expectedDuration = time.Duration(seconds) * time.Second
		estimates[row[0]] = parsed
		if prefix, isPrefix := strings.CutSuffix(row[0], "*"); isPrefix {
			prefixes = append(prefixes, prefix)
		}
	}
	for _, j := range jobs {
		found, isFound := estimates[j.name]
		for index := 0; !isFound && index < len(prefixes); index++ {
			found, isFound = estimates[prefixes[index]+"*"], strings.HasPrefix(j.name, prefixes[index])
		}
		if !isFound {
			return fmt.Errorf("estimates.tsv has no row for %s", j.name)
		}
		j.estimate = found
	}
	return nil
}
