package admission

import "time"

const (
	// maxDrainTime is the time within which a worker that has capacity empties a full queue.
	maxDrainTime = 5 * tick
	// fillTolerance covers the steps in which the kernel releases the memory of a socket's queue.
	fillTolerance = 0.25
)

// Discount returns q without the queries that arrived during the first allowance of its delay. A queue that may soon overflow keeps its
// Fill, and one that is not empty keeps a Delay above 0.
func (q Queue) Discount(allowance time.Duration) Queue {
	if q.Delay <= 0 {
		return q
	}
	remaining := max(q.Delay-allowance, 1)
	if q.Fill < 1-fillTolerance {
		q.Fill *= float64(remaining) / float64(q.Delay)
	}
	q.Delay = remaining
	return q
}

// StallFilter hides from a Gate the backlog that a stall of the process has left in one queue, for as long as that shrinks.
// Such a backlog shows no lack of capacity. The zero value is ready to use.
type StallFilter struct {
	// maxFill is the highest Queue.Fill of a hidden backlog at its start, or 0.
	maxFill float64
}

// Apply returns the argument of Gate.StartBatch. Here queue.Delay is the whole wait of the batch's last query, and backlogTime
// is 0 for the first batch of a backlog.
func (s *StallFilter) Apply(queue Queue, backlogTime time.Duration, policy *Policy) Queue {
	if backlogTime == 0 && queue.Delay >= tick && !policy.IsOverloaded() {
		s.maxFill = queue.Fill + fillTolerance
	}
	if queue.Fill > 0 && queue.Fill < s.maxFill-float64(backlogTime)/float64(maxDrainTime) {
		return Queue{}
	}
	s.maxFill, queue.Delay = 0, min(queue.Delay, backlogTime)
	return queue
}
