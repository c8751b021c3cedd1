package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/tsig"
)

// minConnectTimeout is the least time that an update waits for one front end to accept a connection.
const minConnectTimeout = 250 * time.Millisecond

// rootQuery is the probe of a client that only sends updates. Even REFUSED needs a quorum read.
var rootQuery = dnswire.AppendStart(nil, 0, 0, []byte{0}, dns.TypeSOA, dns.ClassINET)

var (
	// ErrUnknownOutcome means that an update was sent and is applied wholly, possibly later, or not
	// at all. Sending it again is safe only if prerequisites make a second application fail.
	// After every other error of Client.Update, the update was not applied.
	ErrUnknownOutcome = errors.New("outcome of the update is unknown")
	// ErrPrerequisiteFailed means that an update was not applied because of a prerequisite.
	ErrPrerequisiteFailed = errors.New("a prerequisite is not met")
)

// Update is one atomic RFC 2136 change. Its methods return the receiver, so calls can be chained.
// Names are absolute, with or without the final dot. Changes apply in order.
type Update struct {
	message dns.Msg
	// err, unless nil, says why the update cannot have the requested effect.
	err error
}

// NewUpdate returns an empty update of zone.
func NewUpdate(zone string) *Update {
	update := new(Update)
	update.message.SetUpdate(dns.Fqdn(zone))
	return update
}

// RequireName makes the update fail unless name owns a record.
func (u *Update) RequireName(name string) *Update {
	u.message.NameUsed(makeEmptyRecord(name, dns.TypeANY))
	return u
}

// RequireNoName makes the update fail if name owns a record.
func (u *Update) RequireNoName(name string) *Update {
	u.message.NameNotUsed(makeEmptyRecord(name, dns.TypeANY))
	return u
}

// RequireRRset makes the update fail unless name has a record of recordType.
func (u *Update) RequireRRset(name string, recordType uint16) *Update {
	u.message.RRsetUsed(makeEmptyRecord(name, recordType))
	return u
}

// RequireNoRRset makes the update fail if name has a record of recordType.
func (u *Update) RequireNoRRset(name string, recordType uint16) *Update {
	u.message.RRsetNotUsed(makeEmptyRecord(name, recordType))
	return u
}

// RequireRecords makes the update fail unless each RRset among records has exactly those records.
// It needs at least one record.
func (u *Update) RequireRecords(records ...dns.RR) *Update {
	if len(records) == 0 {
		u.err = errors.New("RequireRecords got no record, and would check nothing: use RequireNoRRset for an empty answer")
	}
	u.message.Used(copyRecords(records))
	return u
}

// Add adds records.
func (u *Update) Add(records ...dns.RR) *Update {
	u.message.Insert(copyRecords(records))
	return u
}

// Replace replaces each RRset among records with those records. It cannot replace the NS records of the apex.
func (u *Update) Replace(records ...dns.RR) *Update {
	return u.removeRRsets(records).Add(records...)
}

func (u *Update) removeRRsets(records []dns.RR) *Update {
	for _, record := range records {
		if header := record.Header(); header.Rrtype == dns.TypeNS && dns.CanonicalName(header.Name) == dns.CanonicalName(u.message.Question[0].Name) {
			u.err = errors.New("RFC 2136 ignores the deletion of the apex NS RRset: Add the new records, and then Delete the old ones")
		}
	}
	u.message.RemoveRRset(records)
	return u
}

// Delete deletes the records with the same name, type and data.
func (u *Update) Delete(records ...dns.RR) *Update {
	u.message.Remove(copyRecords(records))
	return u
}

// DeleteRRset deletes the records of recordType at name.
func (u *Update) DeleteRRset(name string, recordType uint16) *Update {
	return u.removeRRsets(makeEmptyRecord(name, recordType))
}

// DeleteName deletes every record at name, but none below it.
func (u *Update) DeleteName(name string) *Update {
	u.message.RemoveName(makeEmptyRecord(name, dns.TypeANY))
	return u
}

func makeEmptyRecord(name string, recordType uint16) []dns.RR {
	return []dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: dns.Fqdn(name), Rrtype: recordType}}}
}

// copyRecords protects the caller's records, whose class and TTL the dns package overwrites.
func copyRecords(records []dns.RR) []dns.RR {
	copies := make([]dns.RR, len(records))
	for index, record := range records {
		copies[index] = dns.Copy(record)
	}
	return copies
}

// Update signs update and sends it to one front end. It returns nil once the update is saved and
// visible through every server. See ErrUnknownOutcome for the meaning of errors.
func (c *Client) Update(ctx context.Context, update *Update) error {
	ctx, cancel := context.WithTimeout(ctx, c.config.UpdateTimeout)
	defer cancel()
	if err := c.sendUpdate(ctx, update); err != nil {
		return fmt.Errorf("update zone %s: %w", update.message.Question[0].Name, err)
	}
	return nil
}

func (c *Client) sendUpdate(ctx context.Context, update *Update) error {
	message := update.message
	if err := cmp.Or(update.err, checkUpdateNames(&message)); err != nil {
		return err
	}
	key := c.config.Key
	if key.Name == "" {
		return errors.New("Config.Key is not set")
	}
	replies := make(chan reply, 1)
	request := &exchange{replies: replies}
	if err := c.connectAny(ctx, request); err != nil {
		return err
	}
	defer request.cancel()
	// The nonce makes two equal updates in one second distinct, so that neither looks like a replay.
	message.Id, message.Compress, message.Extra = request.id, true, []dns.RR{makeNonceOPT()}
	message.SetTsig(key.Name, key.Algorithm, tsig.MaxFudgeSeconds, time.Now().Unix())
	signed, requestMAC, err := dns.TsigGenerate(&message, key.Secret, "", false)
	if err != nil {
		return fmt.Errorf("encode: %w", err)
	}
	if len(signed) > dnswire.MaxMessageSize {
		return fmt.Errorf("message has %d bytes, the limit is %d", len(signed), dnswire.MaxMessageSize)
	}
	// Later updates avoid a front end that is late, long before this one times out.
	lateDelay := max(c.getConnectTimeout(), time.Duration(c.updateDuration.hedgeDelay.Load()))
	lateTimer := time.AfterFunc(lateDelay, func() { request.endpoint.addPenalty(1) })
	defer lateTimer.Stop()
	request.sentAt = time.Now()
	c.maybeProbe(rootQuery, request.sentAt, lateDelay)
	if err := request.send(ctx, signed); err != nil {
		return fmt.Errorf("server %s: %w", request.endpoint.address, err)
	}
	var received reply
	select {
	case received = <-replies:
	case <-ctx.Done():
		if received.err = ctx.Err(); time.Since(request.sentAt) >= lateDelay {
			request.failIfSilent()
		}
	}
	if received.err != nil {
		return fmt.Errorf("%w: server %s: %w", ErrUnknownOutcome, request.endpoint.address, received.err)
	}
	if err = checkUpdateResponse(received.message, key.Secret, requestMAC); !errors.Is(err, ErrUnknownOutcome) {
		c.updateDuration.addSample(time.Since(request.sentAt), c.config.UpdateTimeout/2)
		if lateTimer.Stop() {
			request.endpoint.addPenalty(-1)
		}
	}
	return err
}

func (c *Client) getConnectTimeout() time.Duration {
	return max(minConnectTimeout, 2*c.getHedgeDelay())
}

// connectAny registers request on a TCP connection to the first front end that accepts one.
func (c *Client) connectAny(ctx context.Context, request *exchange) (err error) {
	var used []*endpoint
	for len(used) < maxAttempts && ctx.Err() == nil {
		request.endpoint = c.selectEndpoint(used)
		dialCtx, cancel := context.WithTimeout(ctx, c.getConnectTimeout()<<(len(used)/2))
		var connected *socket
		if connected, err = request.endpoint.tcp.getSocket(dialCtx, time.Now()); err == nil {
			err = connected.register(request)
		}
		cancel()
		if err == nil {
			return nil
		}
		request.endpoint.addPenalty(1)
		used = append(used, request.endpoint)
	}
	return fmt.Errorf("no server accepted a connection: %w", errors.Join(err, ctx.Err()))
}

// makeNonceOPT returns an OPT record with a random client cookie.
func makeNonceOPT() *dns.OPT {
	cookie := &dns.EDNS0_COOKIE{Code: dns.EDNS0COOKIE, Cookie: fmt.Sprintf("%016x", rand.Uint64())}
	return &dns.OPT{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeOPT, Class: udpSize}, Option: []dns.EDNS0{cookie}}
}

func checkUpdateResponse(message []byte, secret, requestMAC string) error {
	response := new(dns.Msg)
	if err := response.Unpack(message); err != nil {
		return fmt.Errorf("%w: malformed response: %w", ErrUnknownOutcome, err)
	}
	failure := newRcodeError(response)
	if signature := response.IsTsig(); signature != nil && signature.Error != 0 {
		failure.Rcode = int(signature.Error)
		return failure
	}
	// The dns package verifies no NOTAUTH response, and FORMERR may be unsigned.
	if response.Rcode == dns.RcodeNotAuth || response.Rcode == dns.RcodeFormatError {
		return failure
	}
	if err := dns.TsigVerify(message, secret, requestMAC, false); err != nil {
		return fmt.Errorf("%w: signature of the %s response: %w", ErrUnknownOutcome, dns.RcodeToString[response.Rcode], err)
	}
	switch response.Rcode {
	case dns.RcodeSuccess:
		return nil
	case dns.RcodeServerFailure:
		return fmt.Errorf("%w: %w", ErrUnknownOutcome, failure)
	case dns.RcodeNameError, dns.RcodeYXDomain, dns.RcodeNXRrset, dns.RcodeYXRrset:
		return fmt.Errorf("%w: %w", ErrPrerequisiteFailed, failure)
	default:
		return failure
	}
}
