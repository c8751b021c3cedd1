//go:build knownbugs

package pebbledisk

import "testing"

func TestKnownBugN73DeletedRangeIsNotFreedWithLessRoomThanTheRemainingKeys(t *testing.T) {
	requireDeletedRangeFreed(t, 16)
}
