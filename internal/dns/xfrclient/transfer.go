package xfrclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// ErrNotIncremental means that the server has a newer serial, but does not send it as changes.
var ErrNotIncremental = errors.New("the server offers only a full transfer")

// TransferZone passes the records of an AXFR (RFC 5936) to visit, without the closing SOA record. They
// are authentic only if the result is nil.
func (s *Server) TransferZone(ctx context.Context, apex []byte, visit func(*zone.Record) error) error {
	var first *zone.Record
	return s.runExchange(ctx, "tcp", dnswire.AppendStart(nil, 0, 0, apex, dns.TypeAXFR, dns.ClassINET), func(e *exchange) error {
		return e.readTransfer(apex, func(record *zone.Record) (isLast bool, err error) {
			switch {
			case first == nil:
				first = record
			case record.Type != dns.TypeSOA:
			case zone.CompareRecords(record, first) != 0:
				return false, errors.New("the transfer does not end with its first SOA record")
			default:
				return true, nil
			}
			return false, visit(record)
		}, func() error { return nil })
	})
}

// readTransfer passes each record to add until that reports the last one, and calls flush whenever a
// signature has covered all records so far.
func (e *exchange) readTransfer(apex []byte, add func(*zone.Record) (isLast bool, err error), flush func() error) error {
	for isFirst, isLast := true, false; !isLast; isFirst = false {
		records, err := e.readAnswers()
		switch {
		case err != nil:
			return err
		case isFirst && (len(records) == 0 || !isZoneSOA(&records[0], apex)):
			return errors.New("the transfer does not start with the zone's SOA record")
		}
		for index := 0; index < len(records) && err == nil; index++ {
			if isLast {
				return errors.New("the transfer does not end with its first SOA record")
			}
			isLast, err = add(&records[index])
		}
		if err = cmp.Or(e.verify(isLast), err); err == nil && (e.verifier == nil || e.verifier.IsVerified()) {
			err = flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Delta leads from one serial to the next. Each list starts with its SOA record.
type Delta struct{ Removed, Added []zone.Record }

// Len returns the number of records.
func (d *Delta) Len() int { return len(d.Removed) + len(d.Added) }

// ZoneState is what a server reports about its copy of a zone.
type ZoneState struct {
	Serial uint32
	// TimeToExpiry is the value of the EXPIRE option (RFC 7314), or nil.
	TimeToExpiry *time.Duration
}

// TransferChanges asks for the changes since soa (RFC 1995), and passes each complete and authentic delta to
// visit. The error wraps ErrNotIncremental if the server has a newer serial and delivers no delta, whatever the
// reason, or if a delta has more than maxRecordCount records.
func (s *Server) TransferChanges(ctx context.Context, soa *zone.Record, maxRecordCount int, visit func(*Delta) error) (ZoneState, error) {
	var state ZoneState
	var isConnected, hasVisited bool
	parser := deltaParser{apex: soa.Name, serial: soa.GetSerial(), maxRecordCount: maxRecordCount}
	request := zone.AppendAuthority(dnswire.AppendStart(nil, 0, 0, soa.Name, dns.TypeIXFR, dns.ClassINET), soa)
	request = dnswire.AppendOPT(request, &dnswire.OPT{UDPSize: dnswire.MinUDPSize, RequestsExpire: true})
	err := s.runExchange(ctx, "tcp", request, func(e *exchange) error {
		isConnected = true
		return e.readTransfer(soa.Name, func(record *zone.Record) (bool, error) {
			if parser.target == nil {
				state = ZoneState{Serial: record.GetSerial(), TimeToExpiry: findTimeToExpiry(e.buffer)}
			}
			return parser.addRecord(record)
		}, func() (err error) {
			for ; len(parser.complete) > 0 && err == nil; parser.complete = parser.complete[1:] {
				hasVisited, err = true, visit(parser.complete[0])
			}
			return err
		})
	})
	if err == nil || errors.Is(err, errNotNewer) {
		return state, nil
	}
	if !isConnected || hasVisited || errors.Is(err, ErrNotIncremental) {
		return state, err
	}
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	serial, queryErr := s.QuerySerial(ctx, soa.Name)
	switch {
	case queryErr != nil:
		return state, err
	case zone.IsSerialNewer(serial, soa.GetSerial()):
		return ZoneState{Serial: serial}, fmt.Errorf("%w: IXFR: %w", ErrNotIncremental, err)
	default:
		return ZoneState{Serial: serial}, nil
	}
}

func findTimeToExpiry(message []byte) *time.Duration {
	var parsed dns.Msg
	if parsed.Unpack(message) != nil || parsed.IsEdns0() == nil {
		return nil
	}
	for _, option := range parsed.IsEdns0().Option {
		if expire, isExpire := option.(*dns.EDNS0_EXPIRE); isExpire && !expire.Empty {
			return new(time.Duration(expire.Expire) * time.Second)
		}
	}
	return nil
}

// errNotNewer ends a response after its first record, although some servers send their whole zone after it.
var errNotNewer = errors.New("the server has no newer serial")

// deltaParser splits the records of an IXFR response.
type deltaParser struct {
	apex           []byte
	maxRecordCount int
	// serial is the one that the complete deltas lead to.
	serial   uint32
	target   *zone.Record
	current  *Delta
	complete []*Delta
}

func (p *deltaParser) addRecord(record *zone.Record) (isLast bool, err error) {
	isSOA := isZoneSOA(record, p.apex)
	switch current := p.current; {
	case p.target == nil && !zone.IsSerialNewer(record.GetSerial(), p.serial):
		return true, errNotNewer
	case p.target == nil:
		p.target = record
	case current == nil && (!isSOA || record.GetSerial() != p.serial):
		return false, ErrNotIncremental
	case current == nil:
		p.current = &Delta{Removed: []zone.Record{*record}}
	case current.Len() > p.maxRecordCount:
		return false, fmt.Errorf("a delta has more than %d records: %w", p.maxRecordCount, ErrNotIncremental)
	case current.Added == nil && !isSOA:
		current.Removed = append(current.Removed, *record)
	case current.Added == nil || !isSOA:
		current.Added = append(current.Added, *record)
	case record.GetSerial() != current.Added[0].GetSerial() || !zone.IsSerialNewer(record.GetSerial(), p.serial):
		return false, fmt.Errorf("the deltas after serial %d are not consecutive: %w", p.serial, ErrNotIncremental)
	default:
		p.serial, p.complete, p.current = record.GetSerial(), append(p.complete, current), &Delta{Removed: []zone.Record{*record}}
		return p.serial == p.target.GetSerial(), nil
	}
	return false, nil
}
