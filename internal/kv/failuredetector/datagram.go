package failuredetector

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// SendDatagramPings calls send for each partner whose ping is due: once in each round, and with isFrequent also interval after the
// last one. It repeats a ping until that is answered or the partner is suspected, so that random loss evicts nobody.
func (d *Detector) SendDatagramPings(now, interval time.Duration, isFrequent bool, send func(kv.ServerID)) (hasRepeated bool) {
	for server, p := range d.partners {
		if isFrequent && !p.datagram.isAwaited && now-p.datagramSentAt >= interval {
			p.isDatagramDue = true
		}
		if p.isDatagramDue || (p.datagram.isAwaited && p.stoppedRun == 0 && !d.IsSuspected(server)) {
			send(server)
			hasRepeated = hasRepeated || !p.isDatagramDue
			p.datagram.isAwaited, p.isDatagramDue, p.datagramSentAt = true, false, now
		}
	}
	return hasRepeated
}

// RecordDatagramPong takes the answer to a ping of SendDatagramPings.
func (d *Detector) RecordDatagramPong(server kv.ServerID, roundTrip, now time.Duration) {
	if p := d.partners[server]; p != nil && d.recordRoundTrip(server, roundTrip, now) {
		p.datagram = pingState{}
	}
}
