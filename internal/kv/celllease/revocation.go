package celllease

import (
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// subject is a revoked generation or a retired witness set. One field is 0.
type subject struct {
	generation kv.Generation
	set        uint64
}

// timer is one start of a member of the metadata group, whose clock measures the wait for the leases.
type timer struct {
	server kv.ServerID
	start  uint64
}

// revocation waits until no lease of its subject can be running.
type revocation struct {
	subject
	// refusalSequence is that of the first probe that names the subject.
	refusalSequence uint64
	// waitSequence is that of the first probe after the witnesses have refused, or 0.
	waitSequence uint64
	// startedAt holds the first reading of each timer since then, and expired the failure domains in which the wait has passed.
	startedAt map[timer]time.Duration
	expired   kv.SlotSet
}

// advanceRevocations must precede the probes of the tick.
func (r *revoker) advanceRevocations(change *Change) {
	var subjects []subject
	for _, group := range r.plan.Revoked {
		subjects = append(subjects, subject{generation: group.Epoch})
	}
	for _, set := range r.plan.WitnessSets {
		if set.Number <= r.plan.RetiredSet {
			subjects = append(subjects, subject{set: set.Number})
		}
	}
	r.revocations = slices.DeleteFunc(r.revocations, func(v *revocation) bool { return !slices.Contains(subjects, v.subject) })
	nextSequence := r.lastProbe.Sequence + 1
	for _, revoked := range subjects {
		if !slices.ContainsFunc(r.revocations, func(v *revocation) bool { return v.subject == revoked }) {
			r.revocations = append(r.revocations, &revocation{subject: revoked, refusalSequence: nextSequence, startedAt: map[timer]time.Duration{}})
		}
	}
	for _, v := range r.revocations {
		switch {
		case v.waitSequence == 0 && r.isRefused(v):
			v.waitSequence = nextSequence
		case v.expired.Count() < kv.Quorum:
		case v.generation != 0:
			change.End = append(change.End, v.generation)
		default:
			change.EndSet = max(change.EndSet, v.set)
		}
		// A successor of the revoker could not collect the refusals again if a further witness failed during the wait.
		if v.waitSequence != 0 && v.set > r.plan.RefusedSet {
			change.RefuseSet = max(change.RefuseSet, v.set)
		}
	}
}

// isRefused reports whether a majority of each witness set refuses the subject of v. A later set starts from a catalog that has it.
// A retired set needs only its own majority, and those of the earlier sets, which end with it.
func (r *revoker) isRefused(v *revocation) bool {
	needed := r.plan.State
	needed.WitnessSets = slices.DeleteFunc(slices.Clone(needed.WitnessSets), func(set WitnessSet) bool { return v.set != 0 && set.Number > v.set })
	return needed.ListMissingWitnesses(func(server kv.ServerID) bool { return r.getPeer(server).confirmed >= v.refusalSequence }) == nil
}

// addClockReading lets three servers each wait for the leases, so that two fast clocks cannot shorten the wait. A member and its
// replacement count once.
func (r *revoker) addClockReading(from kv.ServerID, reply *probeReply) {
	slot, isMember := kv.Group{Servers: r.plan.Metadata}.FindSlot(from)
	for _, v := range r.revocations {
		if v.waitSequence == 0 || reply.Sequence < v.waitSequence || !isMember {
			continue
		}
		if startedAt, isStarted := v.startedAt[timer{from, reply.Start}]; !isStarted {
			v.startedAt[timer{from, reply.Start}] = reply.Clock
		} else if reply.Clock-startedAt >= r.tuning.LeaseDuration+r.tuning.Margin {
			v.expired |= kv.MakeSlotSet(slot)
		}
	}
}
