package query

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxStaleTTL, in seconds, lets resolvers drop a stale answer soon after the cell has returned (RFC 8767, section 4).
	maxStaleTTL = 30
	// ttlDistance is the number of bytes from the start of a record's TTL to its data.
	ttlDistance = 6
	// minSignatureSize is the size of the fields of an RRSIG record before the signer's name.
	minSignatureSize = 18
)

// ErrSignatureExpired means that a stale answer, or one that no mirror can give, would have had an expired signature.
var ErrSignatureExpired = errors.New("a signature of the answer has expired")

// finishStaleAnswer limits the TTLs of an answer for which a snapshot was read. It fails unless that answer is of one instant, and validates.
func (r *resolution) finishStaleAnswer(answer *Answer) error {
	for index := range r.stripes {
		read := &r.stripes[index]
		if read.isUsed && read.snapshot != r.stripes[0].snapshot || read.isRead() && read.need == zone.Required && r.mayHaveOtherKeys(read.snapshot) {
			return ErrContention
		}
	}
	if answer.IsUnproven {
		return ErrContention
	}
	remainingSeconds := r.getRemainingValidity(answer.Message)
	if remainingSeconds <= 0 {
		return ErrSignatureExpired
	}
	for record, end := range listRecords(answer.Message, len(r.start)) {
		binary.BigEndian.PutUint32(answer.Message[end-len(record.Data)-ttlDistance:], min(record.TTL, uint32(min(maxStaleTTL, remainingSeconds))))
	}
	return nil
}

// mayHaveOtherKeys reports whether a proof or SOA record of snapshot, which is 0 for a current one, may be signed with other keys than
// the name's stripe. Otherwise they need not be of one instant.
func (r *resolution) mayHaveOtherKeys(snapshot kv.SnapshotID) bool {
	served := r.route.Zone
	return snapshot != r.stripes[0].snapshot && r.isDNSSECOK && served != nil && served.Layout.Chain != nil &&
		(r.work.hasSnapshotKeys == nil || !r.work.hasSnapshotKeys(served))
}

// getRemainingValidity returns the seconds until the first signature of a response expires, or math.MaxInt64 if it has none.
func (r *resolution) getRemainingValidity(message []byte) (seconds int64) {
	seconds, now := math.MaxInt64, r.work.now.getSeconds()
	for record := range listRecords(message, len(r.start)) {
		if record.Type == dns.TypeRRSIG && len(record.Data) >= minSignatureSize {
			seconds = min(seconds, dnssec.GetExpiry(record.Data, now)-now)
		}
	}
	return seconds
}

// listRecords yields each record of message from offset on, and the offset after it.
func listRecords(message []byte, offset int) func(yield func(dnswire.Record, int) bool) {
	return func(yield func(dnswire.Record, int) bool) {
		for offset < len(message) {
			record, end, err := dnswire.ReadRecord(message, offset)
			if offset = end; err != nil || !yield(record, end) {
				return
			}
		}
	}
}
