package load

import "math/rand/v2"

const (
	// popularUpdatePercent of the updates of existing names go to popular names, where they race with lookups.
	popularUpdatePercent = 10

	// These are the shares of RegistryMix. The other updates replace name servers.
	creationPercent = 25
	deletionPercent = 25
	dsChangePercent = 20
	// maxDSDrawCount ends the search for a name whose DS record changes, since a zone may have none.
	maxDSDrawCount = 1000
)

type updateKind uint8

const (
	changeName updateKind = iota
	createName
	deleteName
)

// plannedUpdate is one element of an updateSequence.
type plannedUpdate struct {
	kind updateKind
	// owner is the index of the generator that sends the update.
	owner int
	// index is the name of a changeName. The owner chooses the name of the other kinds.
	index uint32
}

// updateSequence yields the updates of a whole run. Every generator computes the same sequence from one seed, and
// sends only the updates that it owns. A name therefore has one writer, which can verify it in full, and its rate
// does not depend on the number of generators. See journal/fleet-benchmark.md.
type updateSequence struct {
	config *Config
	// shared is in the same state in all generators. Draws that only one of them makes use private.
	shared, private *picker
	drawCount       int
}

func newUpdateSequence(config *Config, seed uint64) *updateSequence {
	s := &updateSequence{config: config, shared: newPicker(config, seed), private: newPicker(config, rand.Uint64())}
	if config.HasUniformUpdates {
		s.shared.zipf, s.private.zipf = nil, nil
	}
	return s
}

func (s *updateSequence) drawUpdate() plannedUpdate {
	nextOwner := s.drawCount % s.config.GeneratorCount
	s.drawCount++
	if s.config.UpdatePattern == HotName {
		return s.planChange(uint32(nextOwner))
	}
	if s.config.UpdatePattern != RegistryMix {
		return s.planChange(drawUpdatedIndex(s.shared))
	}
	const popularPercent = (100 - creationPercent - deletionPercent) * popularUpdatePercent / 100
	switch percent := s.shared.drawPercent(); {
	case percent < deletionPercent:
		return plannedUpdate{kind: deleteName, owner: nextOwner}
	case percent < deletionPercent+creationPercent:
		return plannedUpdate{kind: createName, owner: nextOwner}
	case percent < deletionPercent+creationPercent+popularPercent:
		return s.planChange(s.shared.drawPopular())
	case percent < deletionPercent+creationPercent+popularPercent+dsChangePercent:
		for range maxDSDrawCount {
			if index := s.shared.drawUniform(); s.config.Zone.ChangesDS(index) {
				return s.planChange(index)
			}
		}
	}
	return s.planChange(s.shared.drawUniform())
}

func (s *updateSequence) planChange(index uint32) plannedUpdate {
	return plannedUpdate{kind: changeName, owner: int(index) % s.config.GeneratorCount, index: index}
}

// drawSecondIndex returns another name of the generator that owns the name at first.
func (s *updateSequence) drawSecondIndex(first uint32) uint32 {
	stride := uint32(s.config.GeneratorCount)
	for {
		if index := drawUpdatedIndex(s.private); index != first && index%stride == first%stride {
			return index
		}
	}
}

func drawUpdatedIndex(p *picker) uint32 {
	if p.drawPercent() < popularUpdatePercent {
		return p.drawPopular()
	}
	return p.drawUniform()
}
