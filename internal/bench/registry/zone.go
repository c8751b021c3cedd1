package registry

import (
	"fmt"

	"github.com/miekg/dns"
)

// Zone computes the names and records of a Spec. It is immutable.
type Zone struct {
	spec       Spec
	wireOrigin []byte
	// key is the mixed seed.
	key uint64
	// run, unless 0, selects the names from FirstCreatedIndex upward.
	run uint32
}

// WithCreatedNames returns the zone with a delegation at each index from FirstCreatedIndex upward. Those are
// not in the master file, and their names differ from those of every other run.
func (z *Zone) WithCreatedNames(run uint32) *Zone {
	extended := *z
	extended.run = run
	return &extended
}

// IsCreated reports whether the name at index is one of WithCreatedNames.
func (z *Zone) IsCreated(index uint32) bool { return z.run != 0 && index >= FirstCreatedIndex }

// GetOrigin returns the origin in wire format. The caller must not modify it.
func (z *Zone) GetOrigin() []byte { return z.wireOrigin }

// NewZone validates spec and returns its zone.
func NewZone(spec Spec) (*Zone, error) {
	if err := spec.validate(); err != nil {
		return nil, err
	}
	spec.Origin = dns.CanonicalName(spec.Origin)
	wireOrigin := make([]byte, maxOriginLength+2)
	length, err := dns.PackDomainName(spec.Origin, wireOrigin, 0, nil, false)
	if err != nil {
		return nil, fmt.Errorf("origin %q: %w", spec.Origin, err)
	}
	return &Zone{spec: spec, wireOrigin: wireOrigin[:length], key: mixBits(spec.Seed)}, nil
}

// Spec returns the zone's parameters, with a canonical origin.
func (z *Zone) Spec() Spec { return z.spec }

// Kind is the structure of a name's records.
type Kind uint8

// The kinds of name.
const (
	Nonexistent Kind = iota
	Host
	// Delegation has two name servers outside the zone.
	Delegation
	// GlueDelegation has its first name server below itself.
	GlueDelegation
	// SiblingDelegation has its first name server below a GlueDelegation.
	SiblingDelegation
)

// property selects one of the independent hashes of an index.
type property uint64

const (
	propertyLabel property = iota + 1
	propertyKind
	propertyGlue
	propertyDS
	propertyLarge
	propertyProvider
	propertyAddress
	propertyChecksum
	propertyPopularProvider
	propertySecondLevel
)

// mixBits is the SplitMix64 step, a bijection with full avalanche.
func mixBits(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (z *Zone) hashIndex(index uint32, p property) uint64 {
	return mixBits(z.key ^ uint64(p)<<32 ^ uint64(index))
}

func (z *Zone) drawPercent(index uint32, p property) int { return int(z.hashIndex(index, p) % 100) }

// GetKind returns the kind of the name at index. Indexes from NameCount upward are Nonexistent, unless IsCreated.
func (z *Zone) GetKind(index uint32) Kind {
	switch {
	case z.IsCreated(index):
	case int(index) >= z.spec.NameCount:
		return Nonexistent
	case z.spec.SiblingGluePercent > 0 && index%providerInterval == providerInterval-1:
		return GlueDelegation
	case z.drawPercent(index, propertyKind) >= z.spec.DelegationPercent:
		return Host
	}
	switch percent := z.drawPercent(index, propertyGlue); {
	case percent < z.spec.GluePercent:
		return GlueDelegation
	case percent < z.spec.GluePercent+z.spec.SiblingGluePercent:
		return SiblingDelegation
	default:
		return Delegation
	}
}

// AppendName appends the wire-format name at index: a label of 8 to 16 letters below the origin or its "co".
// The first 7 letters encode a permutation of index (26^7 > 2^32), so all names are distinct.
func (z *Zone) AppendName(dst []byte, index uint32) []byte {
	const uniqueLength = 7
	unique := index ^ uint32(z.key)
	for range 2 {
		unique = (unique ^ unique>>16) * 0x45d9f3b
	}
	random := z.hashIndex(index, propertyLabel)
	randomLength := 1 + int(random%9)
	if z.IsCreated(index) {
		random, randomLength = mixBits(random^uint64(z.run)), 9
	}
	dst = append(dst, byte(uniqueLength+randomLength))
	dst = appendLetters(dst, uint64(unique^unique>>16), uniqueLength)
	dst = appendLetters(dst, random/9, randomLength)
	if z.spec.SecondLevelPercent > 0 && z.drawPercent(index, propertySecondLevel) < z.spec.SecondLevelPercent {
		dst = append(dst, "\x02co"...)
	}
	return append(dst, z.wireOrigin...)
}

// FormatName returns the name at index in presentation format.
func (z *Zone) FormatName(index uint32) string {
	return string(appendNameText(nil, z.AppendName(nil, index)))
}

func appendLetters(dst []byte, value uint64, count int) []byte {
	for range count {
		dst = append(dst, 'a'+byte(value%26))
		value /= 26
	}
	return dst
}

// appendNameText converts an uncompressed wire-format name that needs no escapes.
func appendNameText(dst, name []byte) []byte {
	for name[0] != 0 {
		end := 1 + int(name[0])
		dst = append(append(dst, name[1:end]...), '.')
		name = name[end:]
	}
	return dst
}

// HasDS reports whether the name at index, which is a delegation, has a DS record after the update with stamp.
func (z *Zone) HasDS(index uint32, stamp Stamp) bool {
	isInverted := stamp.Sequence%2 == 1 && z.ChangesDS(index)
	return (z.drawPercent(index, propertyDS) < z.spec.DSPercent) != isInverted
}

// ChangesDS reports whether the updates of the name at index alternately add and remove a DS record.
func (z *Zone) ChangesDS(index uint32) bool {
	offset := z.drawPercent(index, propertyDS) - z.spec.DSPercent + z.spec.ChangingDSPercent/2
	return offset >= 0 && offset < z.spec.ChangingDSPercent && !z.IsCreated(index) && z.GetKind(index) >= Delegation
}

// chooseProvider returns the delegation that has the first name server of a SiblingDelegation, and that server's number.
func (z *Zone) chooseProvider(index uint32) (providerIndex, hostNumber uint32) {
	providerCount, hostCount := z.spec.NameCount/providerInterval, 1
	if z.spec.ProviderCount > 0 && z.drawPercent(index, propertyPopularProvider) < popularProviderPercent {
		providerCount, hostCount = z.spec.ProviderCount, z.spec.ProviderHostCount
	}
	random := z.hashIndex(index, propertyProvider)
	return uint32(random%uint64(providerCount))*providerInterval + providerInterval - 1, 1 + uint32(random>>32)%uint32(hostCount)
}

func (z *Zone) isPopularProvider(index uint32) bool {
	return z.spec.SiblingGluePercent > 0 && index%providerInterval == providerInterval-1 && int(index/providerInterval) < z.spec.ProviderCount
}
