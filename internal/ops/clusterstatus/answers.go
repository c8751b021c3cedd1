package clusterstatus

import (
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/kv"
)

// addFailingAnswers sets FailingAnswerShare and StoppedZones, given UnavailableShare.
func (s *Status) addFailingAnswers(view *View) {
	if s.FailingAnswerShare = s.UnavailableShare; s.UnavailableShare == 0 {
		return
	}
	for served := range view.State.VisitZones {
		share := s.UnavailableShare
		if view.State.IsNarrowZone(served.ID) {
			share = view.getUnavailableNarrowShare()
		}
		if view.isStopped(served) {
			s.StoppedZones, share = append(s.StoppedZones, served.Name.String()), 1
		} else if served.Layout.Chain != nil {
			// An answer with a proof needs its stripe and a page, whose shards are independent.
			share = 1 - (1-share)*(1-share)
		}
		s.FailingAnswerShare = max(s.FailingAnswerShare, share)
	}
	slices.Sort(s.StoppedZones)
}

func (v *View) getUnavailableNarrowShare() float64 {
	unavailableCount := 0
	for _, shard := range kv.ListNarrowShards(v.State.ShardCount) {
		if v.Shards[shard].CountServing() < kv.Quorum {
			unavailableCount++
		}
	}
	return float64(unavailableCount) / kv.NarrowShardCount
}

// isStopped reports whether a value that the whole zone needs is unavailable together with its mirrors.
func (v *View) isStopped(served *catalog.Zone) bool {
	isAvailable := func(key kv.Key) bool { return v.Shards[key.Shard(v.State.ShardCount)].CountServing() >= kv.Quorum }
	return slices.ContainsFunc(v.State.MakeKeys(served.ID, mirror.ListApexNames(served)), func(key kv.Key) bool {
		return !isAvailable(key) && (!mirror.IsEnabled(served) || !slices.ContainsFunc(mirror.ListKeys(key), isAvailable))
	})
}

func (s *Status) addAnswerProblems(list *problemList) {
	detail := "a signed answer can also need the shard of its proof"
	if len(s.StoppedZones) > 0 {
		detail = FormatCount(len(s.StoppedZones), "zone") + " cannot read the apex or its proofs, among them " + s.StoppedZones[0]
	}
	list.addIf(s.FailingAnswerShare > s.UnavailableShare, Critical, "up to "+FormatShare(s.FailingAnswerShare)+" of a zone's answers fail", detail)
}
