package zoneio

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// keepaliveInterval plus keepaliveCheckInterval is below the 5 s for which Knot DNS waits for each message.
	keepaliveInterval      = 3 * time.Second
	keepaliveCheckInterval = 250 * time.Millisecond
)

var errApexChanged = fmt.Errorf("a record of the apex changed after the transfer had sent it: %w", catalog.ErrConflict)

// keepalive passes a full transfer on. Whenever that has been silent for keepaliveInterval, it sends one record of the apex ahead of the
// scan, which then omits it. An empty message would be simpler, but dig takes one for a failure. It is safe for concurrent use.
type keepalive struct {
	visit func([]zone.Record) error
	flush func() error

	// mutex guards the fields below, and serializes the calls of visit and flush.
	mutex sync.Mutex
	// unsent holds the records that may be sent ahead, and unconfirmed those that were, until the scan finds them.
	unsent, unconfirmed []zone.Record
	// sentAt is zero until the first SOA record.
	sentAt time.Time
	err    error
}

// setApex takes the probable records of the transfer's serial. It ignores those that change often, and every call after the first record.
func (k *keepalive) setApex(records []zone.Record) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.sentAt.IsZero() {
		k.unsent = slices.DeleteFunc(slices.Clone(records), func(record zone.Record) bool {
			return record.GetCoveredType() != dns.TypeNS && record.GetCoveredType() != dns.TypeDNSKEY
		})
	}
}

// addRecords takes the records of the transfer. Each SOA record must come alone.
func (k *keepalive) addRecords(records []zone.Record) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.err != nil {
		return k.err
	}
	if !k.sentAt.IsZero() && len(records) == 1 && records[0].Type == dns.TypeSOA {
		if k.unsent = nil; len(k.unconfirmed) > 0 {
			return errApexChanged
		}
	}
	for index := len(records) - 1; index >= 0 && len(k.unsent)+len(k.unconfirmed) > 0; index-- {
		record := records[index]
		isEqual := func(other zone.Record) bool {
			return other.Type == record.Type && other.TTL == record.TTL && bytes.Equal(other.Name, record.Name) && bytes.Equal(other.Data, record.Data)
		}
		if slices.ContainsFunc(k.unconfirmed, isEqual) {
			records, k.unconfirmed = slices.Concat(records[:index], records[index+1:]), slices.DeleteFunc(k.unconfirmed, isEqual)
		} else if slices.ContainsFunc(k.unsent, isEqual) {
			k.unsent = slices.DeleteFunc(k.unsent, isEqual)
		}
	}
	if len(records) == 0 {
		return nil
	}
	err := k.visit(records)
	k.sentAt = time.Now()
	return err
}

func (k *keepalive) flushRecords() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.flush()
}

// run returns when ctx is done.
func (k *keepalive) run(ctx context.Context) {
	for timeutil.Sleep(ctx, keepaliveCheckInterval) == nil {
		// A transfer that holds the mutex is waiting for its client.
		if k.mutex.TryLock() {
			k.sendIfSilentLocked()
			k.mutex.Unlock()
		}
	}
}

func (k *keepalive) sendIfSilentLocked() {
	if k.err != nil || len(k.unsent) == 0 || k.sentAt.IsZero() || time.Since(k.sentAt) < keepaliveInterval {
		return
	}
	if k.err = k.visit(k.unsent[:1]); k.err == nil {
		k.err = k.flush()
	}
	k.unconfirmed, k.unsent, k.sentAt = append(k.unconfirmed, k.unsent[0]), k.unsent[1:], time.Now()
}
