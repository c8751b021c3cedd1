//go:build knownbugs

package scenario

import (
	"testing"
	"time"
)

func TestKnownBugN410FarCellFailsALargePendingValue(t *testing.T) {
	newCellCluster(t).readPendingValue(300*time.Millisecond, 100_000)
}
