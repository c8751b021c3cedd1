// Package report holds the measurements of a benchmark run. It merges those of several generator
// processes, and prints them as text and as JSON.
package report

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// IntervalDuration is the resolution of a timeline.
	IntervalDuration = 100 * time.Millisecond
	// IntervalsPerSecond is the width of the window that finds the worst second.
	IntervalsPerSecond = int(time.Second / IntervalDuration)
	// MaxExampleCount bounds Result.WrongExamples.
	MaxExampleCount = 20

	formatVersion = 1
)

// Names of the series of a run.
const (
	// SeriesLookups is the main stream of lookups.
	SeriesLookups = "lookups"
	// SeriesUpdates counts an acknowledged update as correct.
	SeriesUpdates = "updates"
	// SeriesFinalCheck is one lookup of each updated name, after the load.
	SeriesFinalCheck = "final-check"
)

// Result is everything that one run measured.
type Result struct {
	Title    string        `json:"title,omitempty"`
	Start    time.Time     `json:"start"`
	Duration time.Duration `json:"duration_ns"`
	Series   []Series      `json:"series"`
	// WrongExamples describes the first wrong answers.
	WrongExamples []string       `json:"wrong_examples,omitempty"`
	Unanswered    Unanswered     `json:"unanswered"`
	Generator     GeneratorUsage `json:"generator"`
	Processes     []ProcessUsage `json:"processes,omitempty"`
	// Attack is nil unless the run applied one.
	Attack *Attack `json:"attack,omitempty"`
}

// Series is one stream of requests.
type Series struct {
	Name string `json:"name"`
	// Intervals[i] holds the requests scheduled from i to i+1 times IntervalDuration after the start.
	Intervals []Histogram `json:"intervals"`
	// Shards holds the same requests by shard ID, if the run knew the placement.
	Shards []Histogram `json:"shards,omitempty"`
	// LongestPause is the longest time that a shard, or else the whole cluster, had a request
	// outstanding and gave no correct response.
	LongestPause time.Duration `json:"longest_pause_ns"`
}

// GeneratorUsage shows whether the load generator limited the run.
type GeneratorUsage struct {
	CPUSeconds float64 `json:"cpu_seconds"`
	// MaxSendDelay is the longest time from a request's scheduled time to its transmission.
	MaxSendDelay time.Duration `json:"max_send_delay_ns"`
	// DropCount counts the requests and responses that the generator's own queues dropped.
	DropCount uint64 `json:"drop_count"`
	// SiblingReferralCount counts the referrals to a name server below another delegation, and MissingGlueCount those without its glue.
	SiblingReferralCount   uint64 `json:"sibling_referral_count"`
	MissingGlueCount       uint64 `json:"missing_glue_count"`
	VerifiedSignatureCount uint64 `json:"verified_signature_count"`
}

// ProcessUsage is what one server process consumed and counted during a period.
type ProcessUsage struct {
	Name string `json:"name"`
	// Cell is empty unless the process is a server of a cell.
	Cell string `json:"cell,omitempty"`
	// HasCPU is false if the process is on another machine or did not run for the whole period.
	HasCPU     bool    `json:"has_cpu"`
	CPUSeconds float64 `json:"cpu_seconds"`
	// PSSBytes is the proportional set size at the end.
	PSSBytes uint64 `json:"pss_bytes"`
	// Counters holds the increase of each Prometheus counter, as NAME and as NAME{LABELS}.
	// It is nil if the process did not serve its metrics.
	Counters map[string]float64 `json:"counters"`
}

// Merge adds the requests of other.
func (s *Series) Merge(other Series) {
	s.Intervals = mergeElements(s.Intervals, other.Intervals)
	s.Shards = mergeElements(s.Shards, other.Shards)
	s.LongestPause = max(s.LongestPause, other.LongestPause)
}

func mergeElements(dst, source []Histogram) []Histogram {
	dst = extendHistograms(dst, len(source))
	for i := range source {
		dst[i].Merge(source[i])
	}
	return dst
}

// GetInterval returns the histogram of the requests scheduled at an offset from the start.
func (s *Series) GetInterval(offset time.Duration) *Histogram {
	index := int(offset / IntervalDuration)
	s.Intervals = extendHistograms(s.Intervals, index+1)
	return &s.Intervals[index]
}

// GetShard returns the histogram of a shard's requests.
func (s *Series) GetShard(shard kv.ShardID) *Histogram {
	s.Shards = extendHistograms(s.Shards, int(shard)+1)
	return &s.Shards[shard]
}

func extendHistograms(histograms []Histogram, count int) []Histogram {
	return append(histograms, make([]Histogram, max(0, count-len(histograms)))...)
}

// Slice returns the timeline of the requests scheduled between two offsets from the start.
func (s *Series) Slice(from, to time.Duration) Series {
	end := min(len(s.Intervals), int(to/IntervalDuration))
	return Series{Name: s.Name, Intervals: s.Intervals[min(end, int(from/IntervalDuration)):end]}
}

// FindSeries returns the series called name, or an empty one.
func (r *Result) FindSeries(name string) *Series {
	if i := slices.IndexFunc(r.Series, func(s Series) bool { return s.Name == name }); i >= 0 {
		return &r.Series[i]
	}
	return &Series{Name: name}
}

// AddSeries merges series into the one of the same name.
func (r *Result) AddSeries(series Series) {
	if !slices.ContainsFunc(r.Series, func(s Series) bool { return s.Name == series.Name }) {
		r.Series = append(r.Series, Series{Name: series.Name})
	}
	r.FindSeries(series.Name).Merge(series)
}

// Merge adds the result of another generator process of the same run. A server process that both
// observed counts once.
func (r *Result) Merge(other *Result) error {
	if !r.Start.Equal(other.Start) {
		return fmt.Errorf("start time is %v, expected %v: the results are not of one run", other.Start, r.Start)
	}
	r.Duration = max(r.Duration, other.Duration)
	for _, series := range other.Series {
		r.AddSeries(series)
	}
	r.WrongExamples = append(r.WrongExamples, other.WrongExamples...)
	r.WrongExamples = r.WrongExamples[:min(len(r.WrongExamples), MaxExampleCount)]
	r.Unanswered.Add(other.Unanswered)
	r.Generator.CPUSeconds += other.Generator.CPUSeconds
	r.Generator.MaxSendDelay = max(r.Generator.MaxSendDelay, other.Generator.MaxSendDelay)
	r.Generator.DropCount += other.Generator.DropCount
	r.Generator.SiblingReferralCount += other.Generator.SiblingReferralCount
	r.Generator.MissingGlueCount += other.Generator.MissingGlueCount
	r.Generator.VerifiedSignatureCount += other.Generator.VerifiedSignatureCount
	for _, process := range other.Processes {
		i := slices.IndexFunc(r.Processes, func(p ProcessUsage) bool { return p.Name == process.Name })
		if i < 0 {
			r.Processes = append(r.Processes, process)
			continue
		}
		known := &r.Processes[i]
		if !known.HasCPU {
			known.HasCPU, known.CPUSeconds, known.PSSBytes = process.HasCPU, process.CPUSeconds, process.PSSBytes
		}
		if known.Counters == nil {
			known.Counters = process.Counters
		}
	}
	return nil
}

// CountWrongAnswers returns the number of wrong answers of all series.
func (r *Result) CountWrongAnswers() (count uint64) {
	for _, series := range r.Series {
		count += MergeHistograms(series.Intervals).Wrong
	}
	return count
}

// CheckAnswers returns an error if any answer was wrong.
func (r *Result) CheckAnswers() error {
	if wrongCount := r.CountWrongAnswers(); wrongCount > 0 {
		return fmt.Errorf("%d answers were wrong", wrongCount)
	}
	return nil
}

// document is the JSON format. Load ignores the summary.
type document struct {
	FormatVersion int     `json:"format_version"`
	Summary       Summary `json:"summary"`
	Result        *Result `json:"result"`
}

// EncodeJSON returns the result and its summary as one line of JSON.
func (r *Result) EncodeJSON() ([]byte, error) {
	content, err := json.Marshal(document{formatVersion, r.Summarize(), r})
	return append(content, '\n'), err
}

// Load reads a file written from EncodeJSON.
func Load(path string) (*Result, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	result, err := DecodeJSON(content)
	if err != nil {
		return nil, fmt.Errorf("result file %s: %w", path, err)
	}
	return result, nil
}

// DecodeJSON is the inverse of EncodeJSON.
func DecodeJSON(content []byte) (*Result, error) {
	var loaded document
	if err := json.Unmarshal(content, &loaded); err != nil {
		return nil, err
	}
	if loaded.FormatVersion != formatVersion || loaded.Result == nil {
		return nil, fmt.Errorf("format_version is %d, expected %d and a result", loaded.FormatVersion, formatVersion)
	}
	return loaded.Result, nil
}
