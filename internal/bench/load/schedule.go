package load

import (
	"fmt"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	maxRate     = 1e7
	maxDuration = 24 * time.Hour
)

// Phase is a period with a constant number of requests per second.
type Phase struct {
	Rate     float64
	Duration time.Duration
}

// Schedule is a sequence of phases.
type Schedule []Phase

// ParseSchedule parses "RATE" for a constant rate over duration, or "RATE:DURATION,..." for phases.
func ParseSchedule(text string, duration time.Duration) (Schedule, error) {
	var schedule Schedule
	for part := range strings.SplitSeq(text, ",") {
		phase := Phase{Duration: duration}
		rateText, durationText, hasDuration := strings.Cut(part, ":")
		var err error
		if phase.Rate, err = strconv.ParseFloat(rateText, 64); err == nil && hasDuration {
			phase.Duration, err = time.ParseDuration(durationText)
		}
		if err != nil {
			return nil, fmt.Errorf("rate %q is not RATE or RATE:DURATION: %w", part, err)
		}
		schedule = append(schedule, phase)
	}
	return schedule, schedule.validate()
}

func (s Schedule) validate() error {
	var total time.Duration
	for _, phase := range s {
		if !isInRange(phase.Rate, 0, maxRate) {
			return fmt.Errorf("rate is %v, expected 0 to %.0f per second", phase.Rate, maxRate)
		}
		if phase.Duration <= 0 || phase.Duration > maxDuration-total {
			return fmt.Errorf("duration is %v, expected more than 0 and at most %v in total", phase.Duration, maxDuration)
		}
		total += phase.Duration
	}
	return nil
}

// GetDuration returns the sum of the phases' durations.
func (s Schedule) GetDuration() (total time.Duration) {
	for _, phase := range s {
		total += phase.Duration
	}
	return total
}

// GetPeakRate returns the highest rate of any phase.
func (s Schedule) GetPeakRate() (peak float64) {
	for _, phase := range s {
		peak = max(peak, phase.Rate)
	}
	return peak
}

func (s Schedule) multiplyRates(factor int) Schedule {
	multiplied := slices.Clone(s)
	for i := range multiplied {
		multiplied[i].Rate *= float64(factor)
	}
	return multiplied
}

// listTimes yields the send times, from the start, of every stride-th request from first.
func (s Schedule) listTimes(first, stride int) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		var start time.Duration
		for _, phase := range s {
			for number := first; float64(number) < phase.Rate*phase.Duration.Seconds(); number += stride {
				if !yield(start + time.Duration(float64(number)*float64(time.Second)/phase.Rate)) {
					return
				}
			}
			start += phase.Duration
		}
	}
}
