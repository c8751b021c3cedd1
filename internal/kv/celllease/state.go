package celllease

import (
	"reflect"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// Members is the five servers of a group.
type Members = [kv.GroupSize]kv.ServerID

// WitnessSet is the servers of which a majority grants a lease.
type WitnessSet struct {
	// Number counts the sets from 1.
	Number uint64 `cbor:"1,keyasint"`
	// Groups lists the metadata group, and then either no group, or those of two to four cells.
	Groups []Members `cbor:"2,keyasint"`
}

// ListServers returns the members of all groups.
func (s *WitnessSet) ListServers() (servers []kv.ServerID) {
	for _, members := range s.Groups {
		servers = append(servers, members[:]...)
	}
	return servers
}

func (s *WitnessSet) getMajority() int { return len(s.Groups)*kv.GroupSize/2 + 1 }

// Failure records the recent revocations of five servers.
type Failure struct {
	Servers Members `cbor:"1,keyasint"`
	Count   int     `cbor:"2,keyasint"`
	// IsSuspended keeps the leaders from activating a generation of these servers.
	IsSuspended bool `cbor:"3,keyasint,omitempty"`
}

// State is the part of the catalog that concerns leases. It is immutable, and part of the disk format.
type State struct {
	// Version is the catalog version of the last change.
	Version kv.CatalogVersion `cbor:"1,keyasint,omitempty"`
	// WitnessSets lists, oldest first, the sets whose leases may be running.
	WitnessSets []WitnessSet `cbor:"2,keyasint,omitempty"`
	// RetiredSet is the highest number of a set for which the witnesses refuse leases. Invariant: below that of the newest set.
	RetiredSet uint64 `cbor:"3,keyasint,omitempty"`
	// Revoked lists the generations that the witnesses refuse, and that have not ended yet.
	Revoked  []kv.Group `cbor:"4,keyasint,omitempty"`
	Failures []Failure  `cbor:"5,keyasint,omitempty"`
	// Stopped lists the witnesses of which the operator has stated that they stay off. They count as refusing.
	Stopped []kv.ServerID `cbor:"6,keyasint,omitempty"`
	// RefusedSet needs kv.Format5. A majority of each set up to it has confirmed the retirement, so no revocation needs those sets any more.
	// Invariant: at most RetiredSet.
	RefusedSet uint64 `cbor:"7,keyasint,omitempty"`
}

// Change is a command of the revoker. A late or repeated one is safe.
type Change struct {
	Revoke []kv.Group `cbor:"1,keyasint,omitempty"`
	// End lists revoked generations whose leases have expired. The catalog ends them.
	End []kv.Generation `cbor:"2,keyasint,omitempty"`
	// Return lists groups whose suspension ends, and Forget those whose Failure is deleted.
	Return []Members `cbor:"3,keyasint,omitempty"`
	Forget []Members `cbor:"4,keyasint,omitempty"`
	// AddSet has no effect unless its number follows that of the newest set.
	AddSet WitnessSet `cbor:"5,keyasint,omitzero"`
	// RetireSet raises State.RetiredSet. The leases of the sets up to EndSet have expired.
	RetireSet uint64 `cbor:"6,keyasint,omitempty"`
	EndSet    uint64 `cbor:"7,keyasint,omitempty"`
	// RefuseSet raises State.RefusedSet.
	RefuseSet uint64 `cbor:"8,keyasint,omitempty"`
}

// Group is a generation that has not ended, of a cell with leases.
type Group struct {
	kv.Group
	// Cell tells the cells of one plan apart.
	Cell int
	// MayWitness says that the group serves, and is not about to be removed.
	MayWitness bool
}

// Plan is what one version of the catalog says of leases.
type Plan struct {
	CatalogVersion kv.CatalogVersion
	State
	Groups []Group
	// MaxGeneration is the highest generation that this version or an earlier one lists.
	MaxGeneration kv.Generation
	// Metadata is the group of shard 0, and Core all servers that can lead a shard.
	Metadata Members
	Core     []kv.ServerID
}

func (p *Plan) findGroup(generation kv.Generation) *Group {
	if index := slices.IndexFunc(p.Groups, func(group Group) bool { return group.Epoch == generation }); index >= 0 {
		return &p.Groups[index]
	}
	return nil
}

func (p *Plan) isGrantable(generation kv.Generation) bool {
	return p.findGroup(generation) != nil && !p.isRevoked(generation)
}

func (s *State) isRevoked(generation kv.Generation) bool {
	return slices.ContainsFunc(s.Revoked, func(group kv.Group) bool { return group.Epoch == generation })
}

// GetNewestSet returns the zero value before the first set.
func (s *State) GetNewestSet() (newest WitnessSet) {
	if count := len(s.WitnessSets); count > 0 {
		newest = s.WitnessSets[count-1]
	}
	return newest
}

// listWitnesses returns the servers of the sets whose number is above after, each once.
func (s *State) listWitnesses(after uint64) (servers []kv.ServerID) {
	for _, set := range s.WitnessSets {
		if set.Number > after {
			servers = append(servers, set.ListServers()...)
		}
	}
	slices.Sort(servers)
	return slices.Compact(servers)
}

// ListNeededWitnesses returns the servers that a revocation may need, sorted.
func (s *State) ListNeededWitnesses() []kv.ServerID {
	return slices.DeleteFunc(s.listWitnesses(s.RefusedSet), func(server kv.ServerID) bool { return slices.Contains(s.Stopped, server) })
}

// IsWitness reports whether a revocation may need server.
func (s *State) IsWitness(server kv.ServerID) bool {
	return slices.Contains(s.ListNeededWitnesses(), server)
}

// ListMissingWitnesses returns nil if a majority of each set has replied or is stopped, and else the other servers of the sets without one, sorted.
func (s *State) ListMissingWitnesses(hasReplied func(kv.ServerID) bool) (allMissing []kv.ServerID) {
	for _, set := range s.WitnessSets {
		if set.Number <= s.RefusedSet {
			continue
		}
		servers := set.ListServers()
		missing := slices.DeleteFunc(slices.Clone(servers), func(server kv.ServerID) bool { return hasReplied(server) || slices.Contains(s.Stopped, server) })
		if len(servers)-len(missing) < set.getMajority() {
			allMissing = append(allMissing, missing...)
		}
	}
	slices.Sort(allMissing)
	return slices.Compact(allMissing)
}

// IsSuspended reports whether a generation of servers was revoked, and they have not returned yet.
func (s *State) IsSuspended(servers Members) bool {
	index := s.findFailure(servers)
	return index >= 0 && s.Failures[index].IsSuspended
}

func (s *State) findFailure(servers Members) int {
	return slices.IndexFunc(s.Failures, func(failure Failure) bool { return failure.Servers == servers })
}

// AddStopped returns the state after the operator's statement that servers stay off.
func (s State) AddStopped(servers []kv.ServerID) State {
	for _, server := range servers {
		if s.IsWitness(server) {
			s.Stopped = append(slices.Clip(s.Stopped), server)
		}
	}
	return s
}

// Apply returns the state after change, which gets the catalog version that follows p's, and the generations that the catalog must end.
// The state keeps its Version if change has no effect.
func (p *Plan) Apply(change *Change) (next State, ended []kv.Generation) {
	next = p.State
	next.Revoked, next.Failures, next.WitnessSets = slices.Clone(p.Revoked), slices.Clone(p.Failures), slices.Clone(p.WitnessSets)
	for _, group := range change.Revoke {
		if p.findGroup(group.Epoch) != nil && !next.isRevoked(group.Epoch) {
			next.Revoked = append(next.Revoked, group)
			next.suspendGroup(group.Servers)
		}
	}
	next.Revoked = slices.DeleteFunc(next.Revoked, func(group kv.Group) bool {
		isEnded := slices.Contains(change.End, group.Epoch)
		if isEnded {
			ended = append(ended, group.Epoch)
		}
		return isEnded
	})
	for _, servers := range change.Return {
		if index := next.findFailure(servers); index >= 0 {
			next.Failures[index].IsSuspended = false
		}
	}
	next.Failures = slices.DeleteFunc(next.Failures, func(failure Failure) bool { return slices.Contains(change.Forget, failure.Servers) })
	next.changeSets(change)
	if !reflect.DeepEqual(next, p.State) {
		next.Version = p.CatalogVersion + 1
	}
	return next, ended
}

func (s *State) suspendGroup(servers Members) {
	index := s.findFailure(servers)
	if index < 0 {
		index, s.Failures = len(s.Failures), append(s.Failures, Failure{Servers: servers})
	}
	if failure := &s.Failures[index]; !failure.IsSuspended {
		failure.Count, failure.IsSuspended = failure.Count+1, true
	}
}

func (s *State) changeSets(change *Change) {
	if change.AddSet.Number == s.GetNewestSet().Number+1 {
		s.WitnessSets = append(s.WitnessSets, change.AddSet)
	}
	if change.RetireSet < s.GetNewestSet().Number {
		s.RetiredSet = max(s.RetiredSet, change.RetireSet)
	}
	s.RefusedSet = max(s.RefusedSet, min(change.RefuseSet, s.RetiredSet))
	s.WitnessSets = slices.DeleteFunc(s.WitnessSets, func(set WitnessSet) bool { return set.Number <= min(change.EndSet, s.RetiredSet) })
	witnesses := s.listWitnesses(0)
	s.Stopped = slices.DeleteFunc(slices.Clone(s.Stopped), func(server kv.ServerID) bool { return !slices.Contains(witnesses, server) })
}
