package admission

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"time"
)

// Nothing but time distinguishes a forged address from a new resolver, so the history remembers since when each network has
// been sending queries. Its clock stops in an overload, and no unproven network is added then. The addresses of a flood
// therefore never overtake those that preceded it.

// The layout of State.History, which the kernel filter and the socket filter repeat.
const (
	// HistoryBucketCount gives 262,144 networks in 4 MiB.
	HistoryBucketCount = 1 << 16
	HashMultiplier     = 0x9e3779b1
	// A network is an IPv4 /24 or an IPv6 /48. IPv4Mark keeps the two families apart.
	IPv4Mark = 1 << 48
	// SignerFlag says that the network has sent a valid signature, and provenFlag that it has proved its address in this period.
	SignerFlag, provenFlag identity = 1 << 32, 1 << 33
)

const (
	// A period is 102 s. A network that is silent for expiryPeriods of them is forgotten.
	ticksPerPeriod, expiryPeriods = 1 << 10, 18
	maxMaturity                   = uint32(30 * time.Minute / tick)
)

// Network is one entry of the history.
type Network struct {
	// Identity is an identity, or 0 in an unused entry.
	Identity atomic.Uint64
	// Suspects counts the suspect queries, admitted or not, less twice the other lookups. Cost counts those, and all over TCP.
	// Both count only in an overload.
	Cost, Suspects Counter
}

// HistoryBucket fills one cache line.
type HistoryBucket [4]Network

// identity has, from the highest bit, 16 bits of the network's hash, 14 for the period in which it was last seen, 2 flags,
// and 32 for the tick at which it was first seen. That tick is 0 for a network that has had a flag.
type identity uint64

func (i identity) getTag() uint16 { return uint16(i >> 48) }

// getSilence returns the number of periods since the network was seen, up to expiryPeriods.
func (i identity) getSilence(clock uint32) uint32 {
	if i == 0 {
		return expiryPeriods
	}
	return min((clock/ticksPerPeriod-uint32(i>>34))%(1<<14), expiryPeriods)
}

// getEvictionRank is highest for the longest silence, and then for the youngest network.
func (i identity) getEvictionRank(clock uint32) uint64 {
	return uint64(i.getSilence(clock))<<32 | uint64(uint32(i))
}

// advanceClock lets a network mature after a quarter of the history's time, so a restarted front end knows its resolvers at once.
func (s *State) advanceClock() { s.Maturity.Store(min((s.Clock.Add(1)+3)/4, maxMaturity)) }

func (s *State) hashNetwork(address netip.Addr) Source {
	bytes := address.As16()
	network := binary.BigEndian.Uint64(bytes[:]) >> 16
	if address.Is4() {
		network = uint64(binary.BigEndian.Uint32(bytes[12:])>>8) | IPv4Mark
	}
	network ^= s.HashSeed
	return Source(mixBits(mixBits(uint32(network))^uint32(network>>32)) | 1)
}

// mixBits uses 32-bit arithmetic, because a socket filter has no other.
func mixBits(value uint32) uint32 {
	value *= HashMultiplier
	return value ^ value>>16
}

func (s *State) findBucket(address netip.Addr) (bucket *HistoryBucket, tag uint16) {
	hash := s.hashNetwork(address)
	return &s.History[hash>>16], uint16(hash)
}

// observe records a query from address, adds flags to its network, and returns that. The result is State.Newcomers if the history
// does not take the network: one without flags is added only outside an overload, and replaces no live one.
func (s *State) observe(address netip.Addr, flags identity, isOverloaded bool) *Network {
	bucket, tag := s.findBucket(address)
	clock, victim := s.Clock.Load(), &bucket[0]
	updated := identity(tag)<<48 | identity(clock/ticksPerPeriod%(1<<14))<<34 | flags
	for index := range bucket {
		network := &bucket[index]
		stored := identity(network.Identity.Load())
		if stored.getTag() != tag {
			if stored.getEvictionRank(clock) > identity(victim.Identity.Load()).getEvictionRank(clock) {
				victim = network
			}
			continue
		}
		silence := stored.getSilence(clock)
		if silence == expiryPeriods {
			victim = network
			break
		}
		if silence > 0 || stored&flags != flags {
			network.Identity.Store(uint64(updated | stored.getKeptBits(flags, silence)))
		}
		if flags != 0 && uint32(stored) != 0 {
			s.ProofCount.Add(1)
		}
		return network
	}
	if flags == 0 {
		if isOverloaded || identity(victim.Identity.Load()).getSilence(clock) < expiryPeriods {
			return &s.Newcomers
		}
		updated |= identity(clock)
	}
	victim.Identity.Store(uint64(updated))
	victim.Cost.word.Store(0)
	victim.Suspects.word.Store(0)
	if flags != 0 {
		s.ProofCount.Add(1)
	}
	return victim
}

// getKeptBits returns the flags and the first tick that survive a query with addedFlags, after silence periods.
func (i identity) getKeptBits(addedFlags identity, silence uint32) identity {
	kept := i & SignerFlag
	if silence == 0 {
		kept |= i & provenFlag
	}
	if addedFlags == 0 {
		kept |= identity(uint32(i))
	}
	return kept
}

// isEstablished reports whether network has reached the age of State.Maturity, or has had a flag.
func (s *State) isEstablished(network *Network) bool {
	return network != &s.Newcomers && s.Clock.Load()-uint32(network.Identity.Load()) >= s.Maturity.Load()
}

// VisitEstablishedNetworks yields each network that is no longer new.
func (s *State) VisitEstablishedNetworks(yield func(Source) bool) {
	for bucketIndex := range s.History {
		for index := range s.History[bucketIndex] {
			network := &s.History[bucketIndex][index]
			stored := identity(network.Identity.Load())
			if stored.getSilence(s.Clock.Load()) < expiryPeriods && s.isEstablished(network) && !yield(Source(bucketIndex)<<16|Source(stored.getTag())) {
				return
			}
		}
	}
}
