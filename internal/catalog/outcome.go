package catalog

import (
	"context"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// RefreshWhilePending is Refresh for a lookup of name that a pending change affects. It returns early, with isCurrent false, once the
// cached State shows that name has no pending change any more. The publication of the outcome thus ends the wait, which in a far
// cell would otherwise take up to two round trips to the core, and fail without it.
func (l *commandLog) RefreshWhilePending(ctx context.Context, known *State, name []byte) (_ *State, isCurrent bool, err error) {
	if l.options.DisableSharing || !known.hasPendingChangeAbove(name) {
		state, err := l.Refresh(ctx)
		return state, true, err
	}
	var joined *round
	for {
		replaced := *l.cache.replaced.Load()
		if state := l.GetState(); !state.hasPendingChangeAbove(name) {
			return state, false, nil
		}
		if err != nil {
			return nil, false, err
		}
		if joined == nil {
			joined = l.refreshes.getNextRound(ctx)
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			err = ctx.Err()
		case <-joined.done:
			if err = joined.err; err == nil {
				return l.GetState(), true, nil
			}
		}
	}
}

// hasPendingChangeAbove reports whether a zone at or above name has a pending change.
func (s *State) hasPendingChangeAbove(name []byte) bool {
	for ; len(name) > 0; name = zone.TrimLabel(name) {
		if s.changes.get(viewName(name)) != nil {
			return true
		}
	}
	return false
}
