package catalog

import "github.com/stripedns/stripedns/internal/dns/zone"

// While the SOA record is not cached, only the apex knows the serial that an update has set. The repair of a lost apex adds 2^30
// to the serial of Zone.FormerSOA, so an update that goes far beyond that serial first stores its own in Zone.RaisedSerial.
const (
	// maxUnrecordedRise leaves the other half of that increment to the sequencer.
	maxUnrecordedRise = 1 << 29
	// raisedSerialSlack is the further rise that needs no new record. The sequencer takes 38 days for as many serials.
	raisedSerialSlack = 1 << 24
)

// coversSerial reports whether a repair exceeds the serial that an update sets. serial is nil if it sets none.
func (z *Zone) coversSerial(serial *uint32) bool {
	switch {
	case serial == nil || z.FormerSOA == nil:
		return true
	case z.RaisedSerial != nil:
		return !zone.IsSerialNewer(*serial, *z.RaisedSerial+raisedSerialSlack)
	default:
		former := z.FormerSOA.GetSerial(0)
		return !zone.IsSerialNewer(*serial, former) || *serial-former <= maxUnrecordedRise
	}
}

// RaiseEstimate returns serial, which estimates that of a lost apex, or a newer one if an update may have exceeded it.
func (z *Zone) RaiseEstimate(serial uint32) uint32 {
	if z.RaisedSerial != nil && zone.IsSerialNewer(*z.RaisedSerial+2*raisedSerialSlack, serial) {
		return *z.RaisedSerial + 2*raisedSerialSlack
	}
	return serial
}
