package main

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/bench/report"
)

// The files that machine.sh writes for a step, after its label.
const (
	sampleSuffix = ".sample.gz"
	resultSuffix = ".result.gz"
	floodSuffix  = ".flood"
	// healthSuffix marks the lines that one machine writes about the whole cluster.
	healthSuffix = ".health"
)

// step is what all machines wrote for one step.
type step struct {
	// label is START-BUILD-SCENARIO-RATE-UPDATE_RATE.
	label    string
	machines []machine
	// result merges those of the machines. It is nil if there is none.
	result *report.Result
	floods []report.Flood
	health string
	// problems describes the files that are missing or unreadable.
	problems []string
}

type machine struct {
	machineSample
	// lookups is zero unless the machine sent some.
	lookups report.SeriesSummary
	// generatorCoreCount is the mean number of cores that its generator used.
	generatorCoreCount float64
}

// listLabels returns the steps of a run in their order. directory has one subdirectory for each machine.
func listLabels(directory string) (labels []string, err error) {
	paths, err := fs.Glob(os.DirFS(directory), "*/*"+sampleSuffix)
	for _, path := range paths {
		labels = append(labels, strings.TrimSuffix(filepath.Base(path), sampleSuffix))
	}
	if err == nil && len(labels) == 0 {
		err = fmt.Errorf("directory %s has no file */*%s: expected one subdirectory for each machine", directory, sampleSuffix)
	}
	slices.Sort(labels)
	return slices.Compact(labels), err
}

func readCompressed(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	reader, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

func loadStep(machineDirectories []string, label string) *step {
	s := &step{label: label}
	for _, directory := range machineDirectories {
		if err := s.addMachine(filepath.Join(directory, label)); err != nil {
			s.problems = append(s.problems, fmt.Sprintf("%s: %v", filepath.Base(directory), strings.ReplaceAll(err.Error(), "\n", "; ")))
		}
	}
	if len(s.machines) == 0 {
		s.problems = append(s.problems, "no machine has a sample")
		return s
	}
	for index := range s.machines[0].MachineCount {
		if !slices.ContainsFunc(s.machines, func(m machine) bool { return m.Index == index }) {
			s.problems = append(s.problems, fmt.Sprintf("machine %d: no sample", index))
		}
	}
	return s
}

func (s *step) addMachine(prefix string) error {
	if health, err := os.ReadFile(prefix + healthSuffix); err == nil {
		s.health = strings.Join(strings.Split(strings.TrimSpace(string(health)), "\n"), "; ")
	}
	var m machine
	content, sampleErr := readCompressed(prefix + sampleSuffix)
	if sampleErr == nil {
		sampleErr = json.Unmarshal(content, &m.machineSample)
	}
	// A result counts without its sample too, since it may hold failures.
	resultErr := s.addResult(prefix+resultSuffix, &m)
	if errors.Is(resultErr, fs.ErrNotExist) && !m.IsSender {
		resultErr = nil
	}
	// loadStep finds the missing samples. An importer without servers has none.
	if sampleErr == nil {
		s.machines = append(s.machines, m)
	}
	return errors.Join(wrapError("no result", resultErr), wrapError("no flood", s.addFloods(prefix+floodSuffix)))
}

func wrapError(consequence string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s (%w)", consequence, err)
}

func (s *step) addResult(path string, m *machine) error {
	content, err := readCompressed(path)
	if err != nil {
		return err
	}
	result, err := report.DecodeJSON(content)
	if err != nil {
		return err
	}
	m.lookups = summarizeFromOnset(result, report.SeriesLookups)
	m.generatorCoreCount = result.Generator.CPUSeconds / result.Duration.Seconds()
	if s.result == nil {
		s.result = result
		return nil
	}
	return s.result.Merge(result)
}

func (s *step) addFloods(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var floods []report.Flood
	err = cmp.Or(err, json.Unmarshal(content, &floods))
	s.floods = append(s.floods, floods...)
	return err
}

func summarizeFromOnset(result *report.Result, seriesName string) report.SeriesSummary {
	series := result.FindSeries(seriesName).Slice(getOnset(result.Duration), result.Duration)
	return series.Summarize()
}

func (s *step) isLimit() bool { return strings.Contains(s.label, "-limit-") }

func (s *step) isAttacked() bool {
	return slices.ContainsFunc(s.machines, func(m machine) bool { return m.IsAttacked })
}

// findLimit returns the limit step that is nearest in time to s, of those that are attacked if s is. It may be nil.
func findLimit(steps []*step, s *step) (nearest *step) {
	getDistance := func(other *step) float64 { return math.Abs(other.result.Start.Sub(s.result.Start).Seconds()) }
	for _, other := range steps {
		if other.isLimit() && other.result != nil && other.isAttacked() == s.isAttacked() && (nearest == nil || getDistance(other) < getDistance(nearest)) {
			nearest = other
		}
	}
	return nearest
}

// filterMachines returns the machines for which isIncluded is true.
func filterMachines(machines []machine, isIncluded func(m machine) bool) []machine {
	return slices.DeleteFunc(slices.Clone(machines), func(m machine) bool { return !isIncluded(m) })
}

func sumUsage(machines []machine) usage {
	sums := usage{}
	for _, m := range machines {
		addValues(sums, m.Usage)
	}
	return sums
}

// getPercent returns seconds as a share of the time of all cores.
func (u usage) getPercent(seconds float64) float64 {
	return 100 * seconds / (u[busySeconds] + u[idleSeconds] + u[withheldSeconds])
}

func (u usage) getWithheldPercent() float64 { return u.getPercent(u[withheldSeconds]) }

func isInCore(m machine) bool { return m.Site == coreSite }

func isInCell(m machine) bool { return m.Site != coreSite }

func sumCounters(machines []machine) map[string]float64 {
	sums := map[string]float64{}
	for _, m := range machines {
		addValues(sums, m.Counters)
	}
	return sums
}
