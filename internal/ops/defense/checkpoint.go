package defense

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// A removal cannot simply be forgotten, because a process that has missed it would keep the rule and pass it on. The checkpoint is one entry
// that replaces many: it removes everything that was issued up to its IssuedAt, except its SurvivingIDs. It needs kv.Format5.

const (
	// checkpointID does not match idPattern, so it is the ID of no rule.
	checkpointID = "checkpoint"
	// A store of checkpointEntryCount entries is reduced to the newest recentEntryCount, and the older rules in force. The remaining capacity
	// takes the changes of the meantime. Each rule has had the time of recentEntryCount later changes to reach the core.
	checkpointEntryCount, recentEntryCount = maxEntryCount * 3 / 4, maxEntryCount / 2
)

// obsoletes reports whether the checkpoint e removes other.
func (e *storedEntry) obsoletes(other *storedEntry) bool {
	return other.ID != checkpointID && !other.IssuedAt.After(e.IssuedAt) && !slices.Contains(e.SurvivingIDs, other.ID)
}

// planCheckpoint takes the result of store.list, and returns nil if that is short enough.
func planCheckpoint(entries []*storedEntry, now time.Time) *retainedEntry {
	if len(entries) < checkpointEntryCount {
		return nil
	}
	issuedAt := entries[len(entries)-recentEntryCount-1].IssuedAt
	checkpoint := &retainedEntry{Entry: Entry{ID: checkpointID, IsRemoved: true, IssuedAt: issuedAt}, RetainedUntil: issuedAt.Add(MaxDuration + maxClockLead)}
	for _, entry := range entries {
		if entry.isInForce(now) && !entry.IssuedAt.After(issuedAt) {
			checkpoint.SurvivingIDs = append(checkpoint.SurvivingIDs, entry.ID)
		}
	}
	return checkpoint
}

// maybeIssueCheckpoint acts at the members of the metadata group. It needs no quorum of that group.
func (a *Agent) maybeIssueCheckpoint(ctx context.Context) error {
	group, _ := a.options.Routes.GetGroup(kv.CatalogShard)
	if !a.isInCore() || !slices.Contains(group.Servers[:], a.options.ID) || a.options.GetState().GetFormat() < kv.Format5 ||
		planCheckpoint(a.store.list(time.Now()), time.Now()) == nil {
		return nil
	}
	// The checkpoint ends the rules that its author lacks, and preserves those whose removal it lacks.
	client := a.NewClient()
	replies, err := client.pollEntries(ctx, "", request{}, false)
	if err != nil {
		return err
	}
	if missingCount := len(describeCoverage(replies).Missing); missingCount >= len(replies)-1 {
		return fmt.Errorf("%d of %d front ends have not replied", missingCount, len(replies))
	}
	checkpoint := planCheckpoint(a.store.list(time.Now()), time.Now())
	if checkpoint == nil {
		return nil
	}
	message, err := checkpoint.encode()
	if err != nil {
		return err
	}
	signed, err := client.signEntry(a.store, message)
	if err == nil {
		_, err = client.poll(ctx, "", request{Entries: []signedEntry{signed}}, false)
	}
	return err
}
