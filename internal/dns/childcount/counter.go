package childcount

import (
	"encoding/binary"
	"slices"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/kv"
)

// Counter is the decoded value of a counter. Its version is its tag, and its integers are signed varints:
//
//	TagChildCount count (transaction_key delta)...
//
// Invariant: a stored counter has GetMinimum() >= 1, unless it is emptiedCounter.
type Counter struct {
	Count        int64
	reservations []reservation
}

// reservation is the change that a transaction makes if it commits.
type reservation struct {
	transaction kv.Key
	delta       int64
}

// emptiedCounter is the value of a shard counter that has returned to zero.
const emptiedCounter = string(rune(kv.TagChildCount)) + "\x00"

// IsEmptied reports whether value is that of a shard counter that has had children, and has none left.
func IsEmptied(value []byte) bool { return string(value) == emptiedCounter }

// IsCounter reports whether value is that of a counter.
func IsCounter(value []byte) bool { return len(value) > 0 && kv.ValueTag(value[0]) == kv.TagChildCount }

// ParseCounter returns the zero Counter unless value is a well-formed counter.
func ParseCounter(value []byte) (counter Counter) {
	if !IsCounter(value) {
		return Counter{}
	}
	reader := wire.MakeReader(value[1:])
	for counter.Count = reader.ReadSigned(); reader.HasMore(); {
		var key kv.Key
		reader.ReadFixed(key[:])
		counter.reservations = append(counter.reservations, reservation{key, reader.ReadSigned()})
	}
	if reader.IsInvalid() {
		return Counter{}
	}
	return counter
}

// Encode returns nil unless the count is positive.
func (c *Counter) Encode() []byte {
	if c.Count <= 0 {
		return nil
	}
	value := binary.AppendVarint(append(make([]byte, 0, 8+len(c.reservations)*(kv.KeySize+2)), byte(kv.TagChildCount)), c.Count)
	for _, reserved := range c.reservations {
		value = binary.AppendVarint(append(value, reserved.transaction[:]...), reserved.delta)
	}
	return value
}

// GetMinimum returns the lowest count that the outcomes of the reservations can leave.
func (c *Counter) GetMinimum() int64 {
	minimum := c.Count
	for _, reserved := range c.reservations {
		minimum += min(reserved.delta, 0)
	}
	return minimum
}

// Reserve adds delta to the reservation of transaction. If it returns false, the count could reach zero or is
// zero, and the Counter must not be stored.
func (c *Counter) Reserve(transaction kv.Key, delta int64) bool {
	if index := c.findReservation(transaction); index >= 0 {
		c.reservations[index].delta += delta
	} else {
		c.reservations = append(c.reservations, reservation{transaction, delta})
	}
	return c.GetMinimum() > 0
}

// Release removes the reservation of transaction, if any, and applies it if isCommitted is set.
func (c *Counter) Release(transaction kv.Key, isCommitted bool) {
	if index := c.findReservation(transaction); index >= 0 {
		if isCommitted {
			c.Count += c.reservations[index].delta
		}
		c.reservations = slices.Delete(c.reservations, index, index+1)
	}
}

func (c *Counter) findReservation(transaction kv.Key) int {
	return slices.IndexFunc(c.reservations, func(reserved reservation) bool { return reserved.transaction == transaction })
}
