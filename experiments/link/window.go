package link

import "time"

const (
	// A window is a number of frames. It starts open, so that a distant link carries its load from the first round trip on.
	minWindow, maxWindow = 2, 4096
	// targetDelay is the queueing delay above which the window halves.
	targetDelay = 40 * time.Millisecond
	// A steady delay that outlasts settlingPeriod at minWindow is the path's own. So is a jump that no queue follows within that time.
	settlingPeriod = 2 * time.Second
	maxLossBalance = 10
	// The probe timeout is initialProbeTimeout until the first sample, and at most maxProbeTimeout.
	initialProbeTimeout, maxProbeTimeout = 100 * time.Millisecond, time.Second
)

// window limits the frames in flight on one link.
//
// A queue grows by a little with each frame, whereas a longer path delays the next frame by the whole difference. Such a jump therefore
// counts as distance. It is revoked if the delay goes on rising, as at the start of an overload, and any shorter round trip replaces it.
type window struct {
	size float64
	// path is the round trip without queues, and last the latest sample. mean and deviation are those of RFC 6298.
	path, last, mean, deviation time.Duration
	// earlierPath is the path before the jump at jumpedAt.
	earlierPath, jumpedAt time.Duration
	// mayJumpAgain allows for a change of the path that the two directions show one after the other.
	mayJumpAgain bool
	// lossDelay stands for the queue that a small buffer cannot hold.
	lossDelay time.Duration
	// halvedAt is the time of the last decrease, and timelyAt that of the last sample within targetDelay.
	halvedAt, timelyAt time.Duration
	// lossBalance rises by 2 for a lost frame, and falls by 1 for an acknowledged one. It grows only if a third is lost.
	lossBalance int
}

func makeWindow() window { return window{size: maxWindow} }

// recordAcknowledgement takes the round trip of frame, the newest of frameCount that have been acknowledged.
func (w *window) recordAcknowledgement(now, roundTrip time.Duration, frame *sentFrame, frameCount int) {
	switch jump := roundTrip - w.last; {
	case w.mean == 0:
		w.path, w.mean, w.deviation = roundTrip, roundTrip, roundTrip/8
		w.jumpedAt, w.timelyAt = now, now
	case jump > targetDelay && now-max(w.halvedAt, w.jumpedAt) > settlingPeriod/4:
		w.path, w.earlierPath, w.jumpedAt, w.mayJumpAgain = w.path+jump, w.path, now, true
	case jump > targetDelay && w.mayJumpAgain:
		w.path, w.mayJumpAgain = w.path+jump, false
	case roundTrip-w.path > targetDelay && now-w.jumpedAt < settlingPeriod:
		w.path, w.mayJumpAgain = min(w.path, w.earlierPath), false
	case w.size == minWindow && now-w.timelyAt > settlingPeriod && w.deviation < targetDelay/4:
		w.path = roundTrip
	}
	w.path, w.last, w.lossBalance = min(w.path, roundTrip), roundTrip, max(w.lossBalance-frameCount, 0)
	w.deviation += ((roundTrip - w.mean).Abs() - w.deviation) / 4
	w.lossDelay -= w.lossDelay / 32
	w.mean += (roundTrip - w.mean) / 8
	if delay := roundTrip - w.path; delay > targetDelay {
		w.halve(now, frame)
	} else {
		w.size, w.timelyAt = min(w.size+float64(frameCount)*(1-float64(delay)/float64(targetDelay))/2, maxWindow), now
	}
}

// recordLoss ignores the losses of a bad path, which a smaller window would not prevent, and reacts to those of a full buffer.
func (w *window) recordLoss(now time.Duration, frame *sentFrame) {
	if w.lossBalance += 2; w.lossBalance > maxLossBalance {
		if w.lossBalance = 0; w.size < 4*minWindow {
			w.lossDelay = min(2*w.lossDelay+maxAckDelay, targetDelay)
		}
		w.halve(now, frame)
	}
}

// halve acts once in a round trip.
func (w *window) halve(now time.Duration, frame *sentFrame) {
	if frame.sentAt > w.halvedAt {
		w.size, w.halvedAt = max(min(w.size, float64(frame.precedingCount+1))/2, minWindow), now
	}
}

// getQueueingDelay is also the time between two frames that are not full. Many links share the packet rate of one interface,
// and their smallest windows and their acknowledgements alone could otherwise exceed it.
func (w *window) getQueueingDelay() time.Duration {
	return max(min(w.mean, w.last)-w.path, w.lossDelay)
}

// getProbeTimeout returns the time without an acknowledgement after which a probe is sent, if probeCount have been sent before.
func (w *window) getProbeTimeout(probeCount int) time.Duration {
	timeout := initialProbeTimeout
	if w.mean != 0 {
		timeout = w.mean + 4*w.deviation + 2*max(maxAckDelay, w.getQueueingDelay())
	}
	return min(timeout<<min(max(probeCount-fastProbeCount+1, 0), 8), maxProbeTimeout)
}
