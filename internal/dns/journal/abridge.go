package journal

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The values of a very busy zone do not pass through the reader. Each leader replaces them in its kv.JournalTail by an Abstract, and
// later copies them from its journal into the zone's history (see NewCopy).

// Abstract is what the sequencer needs to know of the values of a Change.
type Abstract struct {
	// Digest is the change of zone.SumHashes.
	Digest uint64
	// OldSize and NewSize are those of the values. EncodedSize is that of Event.AppendChange, and is never 0.
	OldSize, NewSize, EncodedSize uint32
}

// AbridgedZone names a zone whose changes a leader abridges, except those of ApexKey.
type AbridgedZone struct {
	ApexKey kv.Key
	Apex    []byte
}

// IsAbridged reports whether e is a Change without its values. Of its Key, only the zone is then meaningful.
func (e *Event) IsAbridged() bool { return e.abstract.EncodedSize != 0 }

// Abridger computes abstracts. The zero value is ready for use.
type Abridger struct {
	decoder zone.Decoder
	buffer  []byte
}

// GetAbstract returns the Abstract of a Change in the zone with that apex.
func (a *Abridger) GetAbstract(event *Event, apex []byte) (Abstract, error) {
	if event.IsAbridged() {
		return event.abstract, nil
	}
	var sums [2]uint64
	for index, value := range [...][]byte{event.Old, event.New} {
		if a.decoder.Reset(); len(value) > 0 {
			stripe, err := a.decoder.Decode(value, apex)
			if err != nil {
				return Abstract{}, err
			}
			sums[index] = zone.SumHashes(stripe.Records)
		}
	}
	a.buffer = event.AppendChange(a.buffer[:0])
	return Abstract{Digest: sums[1] - sums[0], OldSize: uint32(len(event.Old)), NewSize: uint32(len(event.New)), EncodedSize: uint32(len(a.buffer))}, nil
}

// encodeAbridgedZones returns the Data of a kv.WriteResume.
func encodeAbridgedZones(zones []AbridgedZone) []byte {
	var w wire.Writer
	for index := range zones {
		w.PutFixed(zones[index].ApexKey[:])
		w.PutBytes(zones[index].Apex)
	}
	return w
}

// AbridgeTail is the kv.TailAbridger of every shard. It leaves a record or an event whole if it cannot decode it.
func AbridgeTail(records []kv.Item, request []byte) {
	var zones []AbridgedZone
	for r := wire.MakeReader(request); r.HasMore(); {
		var next AbridgedZone
		r.ReadFixed(next.ApexKey[:])
		if next.Apex = r.ReadBytes(); r.IsInvalid() || len(next.Apex) == 0 || zone.MeasureName(next.Apex) != len(next.Apex) {
			return
		}
		zones = append(zones, next)
	}
	var abridger Abridger
	var events []Event
	for index := 0; index < len(records) && len(zones) > 0; index++ {
		record := records[index].Value
		var err error
		if events, err = parseRecord(events[:0], record, Event{}); err != nil {
			continue
		}
		abridged := append(make([]byte, 0, counterHeaderSize+len(events)*2*eventOverhead), record[:getHeaderSize(record)]...)
		for position := range events {
			event := &events[position]
			listed := slices.IndexFunc(zones, func(listed AbridgedZone) bool { return listed.ApexKey.Zone() == event.Key.Zone() })
			if event.Kind == Change && listed >= 0 && event.Key != zones[listed].ApexKey {
				event.abstract, _ = abridger.GetAbstract(event, zones[listed].Apex)
			}
			abridged = event.appendTo(binary.AppendUvarint(abridged, uint64(event.Version)))
		}
		records[index].Value = abridged
	}
}
