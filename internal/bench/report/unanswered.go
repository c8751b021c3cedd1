package report

import (
	"fmt"
	"time"
)

// RecentUpdatePeriod is the time for which an updated name counts as recently updated.
const RecentUpdatePeriod = time.Second

// Unanswered divides the main lookups that failed or timed out by their names.
type Unanswered struct {
	// RecentlyUpdatedCount covers the names that the lookup's own generator updated within RecentUpdatePeriod before the
	// lookup, or before its last update if that is earlier. A cell may need the core for those.
	RecentlyUpdatedCount uint64 `json:"recently_updated_count"`
	OtherCount           uint64 `json:"other_count"`
	NonexistentCount     uint64 `json:"nonexistent_count"`
}

// Add adds the counts of other.
func (u *Unanswered) Add(other Unanswered) {
	u.RecentlyUpdatedCount += other.RecentlyUpdatedCount
	u.OtherCount += other.OtherCount
	u.NonexistentCount += other.NonexistentCount
}

// String returns the counts in one line.
func (u Unanswered) String() string {
	return fmt.Sprintf("unanswered lookups: %d of recently updated names, %d of other existing names, %d of nonexistent names",
		u.RecentlyUpdatedCount, u.OtherCount, u.NonexistentCount)
}
