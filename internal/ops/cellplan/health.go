package cellplan

import (
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

const (
	// deadSilence is the silence after which a server is dead if another server of its cell cannot reach it either. It exceeds a restart.
	deadSilence = 3 * time.Second
	// maxSilence is the silence after which it is dead anyway, because it gets no values.
	maxSilence = 15 * time.Second
	// responsiveSilence is the longest gap between the replies of a responsive server.
	responsiveSilence = 2500 * time.Millisecond
	// availableAge is the time for which an available server has been responsive and not flooded.
	availableAge = 2 * time.Second
	// A server that was dead takes shards again after minReturnDelay. The delay doubles with each death, up to maxReturnDelay, and starts anew
	// after that long without one.
	minReturnDelay, maxReturnDelay = 5 * time.Second, time.Hour
)

// Health is the verdict on a server. IsStable implies IsAvailable, which implies IsResponsive, which excludes IsDead.
// A slow server is neither available nor dead, so it neither gains nor loses shards.
type Health struct {
	IsResponsive bool
	// IsAvailable shows that the server's failure domain works.
	IsAvailable bool
	// IsStable lets the server take shards.
	IsStable bool
	IsDead   bool
}

// Detector derives the Health of one server from the results of probes.
type Detector struct {
	hasReplied bool
	// repliedAt is the time of the last reply or else of the start, and availableSince that of the last gap or flood.
	repliedAt, availableSince time.Time
	isFlooded                 bool
	// isUnreachableInCell says that another server of the cell has failed to reach it since repliedAt.
	isUnreachableInCell bool
	returnDelay         time.Duration
	returnedAt          time.Time
}

// NewDetector returns a Detector whose first probe starts at now.
func NewDetector(now time.Time) *Detector { return &Detector{repliedAt: now} }

// AddReply records a reply to a probe.
func (d *Detector) AddReply(now time.Time, isFlooded bool) {
	health := d.GetHealth(now)
	if health.IsDead && d.hasReplied {
		if d.repliedAt.Sub(d.returnedAt) > maxReturnDelay {
			d.returnDelay = 0
		}
		d.returnDelay, d.returnedAt = timeutil.DoubleDelay(d.returnDelay, minReturnDelay, maxReturnDelay), now
	}
	if !health.IsResponsive || d.isFlooded {
		d.availableSince = now
	}
	d.hasReplied, d.repliedAt, d.isFlooded, d.isUnreachableInCell = true, now, isFlooded, false
}

// AddSecondOpinion records whether another server of the cell could reach the server, after a probe had failed.
func (d *Detector) AddSecondOpinion(isReachable bool) {
	d.isUnreachableInCell = d.isUnreachableInCell || !isReachable
}

// GetHealth returns the verdict at now.
func (d *Detector) GetHealth(now time.Time) (health Health) {
	silence := now.Sub(d.repliedAt)
	health.IsResponsive = d.hasReplied && silence <= responsiveSilence
	health.IsAvailable = health.IsResponsive && !d.isFlooded && !d.isUnreachableInCell && d.repliedAt.Sub(d.availableSince) >= availableAge
	health.IsStable = health.IsAvailable && now.Sub(d.returnedAt) >= d.returnDelay
	health.IsDead = silence >= maxSilence || silence >= deadSilence && d.isUnreachableInCell
	return health
}
