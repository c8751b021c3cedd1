package zone

import (
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/rdata"
)

// ErrDeltaMismatch means that a change from a primary does not fit the stored records.
var ErrDeltaMismatch = errors.New("the change does not apply to the stored zone")

// RecordChange is the removal or addition of one record in an incremental transfer.
type RecordChange struct {
	*Record
	IsAdded bool
}

// ApplyDelta returns the value of the stripe of route after changes, in their order. Unlike an update, it
// ignores none of them. needsFlag says that the stripe is a split point that affects names in other stripes.
func ApplyDelta(value []byte, route *Route, apex []byte, changes []RecordChange) (newValue []byte, needsFlag bool, err error) {
	var e editor
	if e.Stripe, err = DecodeStripe(value, route.Stripe, apex); err != nil {
		return nil, false, err
	}
	for _, change := range changes {
		start, end := e.findRecord(change.Record)
		if change.IsAdded {
			err = change.Validate()
		} else if start == end {
			err = errors.New("the removed record is absent")
		}
		if err != nil {
			return nil, false, fmt.Errorf("%s %s: %w: %w", FormatName(change.Name), rdata.FormatType(change.Type), err, ErrDeltaMismatch)
		}
		if e.Records = slices.Delete(e.Records, start, end); change.IsAdded {
			e.Records = slices.Insert(e.Records, start, *change.Record)
			for start, end = e.findRRset(change.Record); start < end && change.Type != dns.TypeRRSIG; start++ {
				e.Records[start].TTL = change.TTL
			}
		}
	}
	// As after an update, an emptied split point keeps a value.
	if len(e.Records) == 0 && (!route.IsSplitPoint() || len(value) == 0) {
		return nil, false, nil
	}
	if len(e.Name) == len(apex) {
		e.StoredAt = FixedSerial
	}
	if newValue, err = e.AppendValue(make([]byte, 0, len(value)+64), apex); err == nil {
		err = CheckStoredRecords(e.Records, apex)
	}
	if err != nil {
		return nil, false, fmt.Errorf("%w: %w", err, ErrDeltaMismatch)
	}
	return newValue, route.IsSplitPoint() && !e.SplitRecord.IsFlagged && e.HasFlaggedRecord(apex), nil
}
