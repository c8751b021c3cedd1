package listener

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/admission"
)

func TestOnlyAStandingBacklogDropsLateRequests(t *testing.T) {
	var b backlog
	start := time.Unix(1, 0)
	b.recordDelay(2*lateAge, start)
	b.recordDelay(lateAge, start.Add(lateDuration/2))
	b.recordDelay(2*lateAge, start.Add(lateDuration))
	require.Equal(t, maxRequestAge, b.getMaxAge(), "after a delay that was interrupted")
	b.recordDelay(2*lateAge, start.Add(2*lateDuration))
	require.Equal(t, admission.FullDelay, b.getMaxAge())
	b.recordDelay(admission.FullDelay, start.Add(3*lateDuration))
	require.Equal(t, admission.FullDelay, b.getMaxAge(), "while the drops keep the queue short")
	b.recordDelay(0, start.Add(4*lateDuration))
	require.Equal(t, maxRequestAge, b.getMaxAge(), "after the queue was empty")
}
