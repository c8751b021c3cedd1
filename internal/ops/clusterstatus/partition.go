package clusterstatus

import (
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// markCutOffMembers returns the servers that answer the observer, but lack the quorum of a group that the observer has.
// Where the others have a leader, such a member no longer counts as serving.
func (s *View) markCutOffMembers() (cutOff []kv.ServerID) {
	for id := range s.Shards {
		view := &s.Shards[id]
		// A new member has not measured its partners yet, but its leader finds it current.
		if view.CountServing() < kv.Quorum || view.leader != nil && view.leader.CurrentCount >= view.CountServing() {
			continue
		}
		for slot, isServing := range view.isServing {
			server := view.Group.Servers[slot]
			if report := s.Reports[server]; isServing && report != nil && report.isCutOffFrom(view.Group) {
				cutOff, view.isServing[slot] = append(cutOff, server), view.leader == nil || view.leader.Leader == server
			}
		}
	}
	slices.Sort(cutOff)
	return slices.Compact(cutOff)
}

func (r *Report) isCutOffFrom(group kv.Group) bool {
	reachedCount := 0
	for _, member := range group.Servers {
		if _, hasAnswered := r.RoundTrips[member]; hasAnswered || member == r.Server {
			reachedCount++
		}
	}
	return reachedCount < kv.Quorum
}

func (s *Status) addPartitionWarning(list *problemList) {
	var names []string
	for _, server := range s.CutOffServers {
		names = append(names, fmt.Sprint("server ", server))
	}
	list.addIf(len(names) > 0, Warning, FormatCount(len(names), "server")+" cut off", "no contact with a quorum of a group: "+formatList(names))
}
