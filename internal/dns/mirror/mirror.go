package mirror

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// Count is the number of mirrors of a value.
const Count = 2

// Location selects the primary or one of its mirrors, which are numbered from 1 to Count.
type Location uint8

// Primary is the location of the value itself.
const Primary Location = 0

// GetKey returns the key at which the value of primaryKey lies in this location. The locations are equally spaced
// over the shards, because package placement gives each group a range of consecutive shards.
func (l Location) GetKey(primaryKey kv.Key) kv.Key {
	const spacing = 1 << 32 / (Count + 1)
	binary.BigEndian.PutUint32(primaryKey[4:], binary.BigEndian.Uint32(primaryKey[4:])+uint32(l)*spacing)
	return primaryKey
}

// ListKeys returns the keys of the mirrors of primaryKey.
func ListKeys(primaryKey kv.Key) (keys []kv.Key) {
	for location := Primary + 1; location <= Count; location++ {
		keys = append(keys, location.GetKey(primaryKey))
	}
	return keys
}

// HeaderSize is the number of bytes by which a mirror exceeds its primary.
const HeaderSize = 1

// Encode returns what a mirror stores for a primary with this value, which may be empty. A mirror is never deleted,
// so that a conditional creation cannot succeed after a change of the primary.
func Encode(value []byte) []byte { return slices.Concat([]byte{byte(kv.TagMirror)}, value) }

// unusedValue is no valid value, because no kv.ValueTag is 0.
const unusedValue = "\x00"

// EncodeUnused returns what a mirror stores once the changes of its primary no longer reach it.
func EncodeUnused() []byte { return Encode([]byte(unusedValue)) }

// Open returns the value of the primary, given what the key of a mirror holds. It reports false for an absent or unused mirror.
func Open(stored []byte) (value []byte, isUsable bool) {
	value, isMirror := Decode(stored)
	return value, isMirror && string(value) != unusedValue
}

// Decode is the inverse of Encode. It returns stored itself, and false, if that is no mirror.
func Decode(stored []byte) (value []byte, isMirror bool) {
	if len(stored) == 0 || kv.ValueTag(stored[0]) != kv.TagMirror {
		return stored, false
	}
	return stored[HeaderSize:], true
}

// IsMirror reports whether a stored value is a mirror.
func IsMirror(stored []byte) bool {
	_, isMirror := Decode(stored)
	return isMirror
}

// IsEnabled reports whether the zone has any mirrored value. Within a zone ID, neither this nor IsMirroredStripe becomes false again.
func IsEnabled(served *catalog.Zone) bool {
	layout := &served.Layout
	return layout.Chain != nil || len(layout.SplitPoints)+len(layout.FlaggedSplitRecords)+len(layout.MirroredSplitRecords) > 0
}

// GetVersion returns the catalog version that last enlarged the zone's set of mirrored values. It must be
// published before a mirror is written, because a writer with an older catalog would change the primary alone.
func GetVersion(state *catalog.State, served *catalog.Zone) kv.CatalogVersion {
	return max(state.FormatVersion, served.FlagVersion)
}

// IsMirroredStripe reports whether the catalog lists name as a split point that the answers for the names below it need:
// for its flag, for its split record, or to validate them.
func IsMirroredStripe(served *catalog.Zone, name []byte) bool {
	layout := &served.Layout
	return layout.HasListedFlag(name) || layout.MirroredSplitRecords[string(name)] || layout.Chain != nil && served.IsSplitPoint(catalog.Name(name))
}

// ListApexNames returns the mirrored values that answers anywhere in the zone need, apart from pages below a root.
func ListApexNames(served *catalog.Zone) (names [][]byte) {
	chain, apex := served.Layout.Chain, served.Layout.Apex
	if IsMirroredStripe(served, apex) {
		names = append(names, apex)
	}
	for _, key := range listChainKeys(chain, apex, names) {
		names = append(names, chain.AppendRootName(nil, key))
	}
	return names
}

// listChainKeys returns the sorted chain keys of split points and of their wildcards; none if chain is nil.
func listChainKeys(chain *nsec.Chain, apex []byte, splitPoints [][]byte) (keys [][]byte) {
	for index := 0; index < len(splitPoints) && chain != nil; index++ {
		keys = append(keys, chain.AppendKey(nil, splitPoints[index], apex), chain.AppendKey(nil, zone.AppendWildcard(nil, splitPoints[index]), apex))
	}
	slices.SortFunc(keys, slices.Compare)
	return keys
}

// listSplitPoints returns the names for which IsMirroredStripe holds, the apex first.
func listSplitPoints(served *catalog.Zone) (names [][]byte) {
	names = [][]byte{served.Layout.Apex}
	for _, listed := range []map[string]bool{served.Layout.SplitPoints, served.Layout.FlaggedSplitRecords, served.Layout.MirroredSplitRecords} {
		for name := range listed {
			if len(name) > len(served.Layout.Apex) {
				names = append(names, []byte(name))
			}
		}
	}
	slices.SortFunc(names[1:], slices.Compare)
	return slices.DeleteFunc(slices.CompactFunc(names, slices.Equal), func(name []byte) bool { return !IsMirroredStripe(served, name) })
}

// ListRecords is zone.Layout.ListValueRecords for a value that may be a mirror.
func ListRecords(decoder *zone.Decoder, stored []byte, layout *zone.Layout) ([]zone.Record, error) {
	value, _ := Decode(stored)
	return layout.ListValueRecords(decoder, value)
}

// ReplaceRecords is zone.Layout.ReplaceValueRecords for a value that may be a mirror.
func ReplaceRecords(stored []byte, layout *zone.Layout, records []zone.Record) ([]byte, error) {
	value, isMirror := Decode(stored)
	replaced, err := layout.ReplaceValueRecords(value, records)
	if isMirror {
		replaced = Encode(replaced)
	}
	return replaced, err
}
