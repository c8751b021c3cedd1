package listener

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/prefetch"
	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// rateLimitBucketCount makes the table 512 KiB. Responses that collide share a bucket, so an
// unrelated response is limited with probability (limited responses) / rateLimitBucketCount.
const rateLimitBucketCount = 1 << 16

// responseClass identifies the responses to one network that share a bucket. All but the constants are hashes.
type responseClass uint64

// These classes count bytes. The empty responses are those with TC, and those to a repeated update.
const fullResponses, emptyResponses responseClass = 0, 1

// rateLimiter is a table of token buckets that hold one second of responses. All workers share it.
type rateLimiter struct {
	config atomic.Pointer[RateLimit]
	seed   maphash.Seed
	// getBuckets allocates on first use.
	getBuckets func() *[rateLimitBucketCount]ratelimit.SharedBucket
}

func newRateLimiter(config RateLimit) *rateLimiter {
	limiter := &rateLimiter{seed: maphash.MakeSeed(), getBuckets: sync.OnceValue(
		func() *[rateLimitBucketCount]ratelimit.SharedBucket {
			return new([rateLimitBucketCount]ratelimit.SharedBucket)
		})}
	limiter.config.Store(&config)
	return limiter
}

// appliesTo reports whether the response of e is limited. A signature proves no address, because anyone can repeat it.
func (l *rateLimiter) appliesTo(e *exchange) bool {
	config := l.config.Load()
	return !config.Disabled && !e.isProven && !containsAddress(config.Exempt, e.client.Addr())
}

func (l *rateLimiter) classify(source []byte, rcode int) responseClass {
	return responseClass(maphash.Bytes(l.seed, source) + uint64(rcode))
}

// admitIdentical counts one response. source is query.Answer.Source, which is the same for the names that one record can answer.
func (l *rateLimiter) admitIdentical(client netip.Addr, source []byte, rcode int, now time.Duration) bool {
	return l.take(client, l.classify(source, rcode), time.Second/time.Duration(l.config.Load().ResponsesPerSecond), now)
}

func (l *rateLimiter) admitBytes(client netip.Addr, class responseClass, size int, now time.Duration) bool {
	return l.take(client, class, min(time.Duration(size)*time.Second/time.Duration(l.config.Load().BytesPerSecond), time.Second), now)
}

func (l *rateLimiter) take(client netip.Addr, class responseClass, cost, now time.Duration) bool {
	return l.findBucket(client, class).TryTake(cost, time.Second, now)
}

// findBucket returns the bucket of class for the IPv4 /24 or IPv6 /56 of client.
func (l *rateLimiter) findBucket(client netip.Addr, class responseClass) *ratelimit.SharedBucket {
	address := client.As16()
	network := binary.BigEndian.Uint64(address[:]) &^ 0xff
	if client.Is4() {
		network = binary.BigEndian.Uint64(address[8:]) | 0xff
	}
	index := maphash.Comparable(l.seed, [2]uint64{network, uint64(class)}) % rateLimitBucketCount
	return &l.getBuckets()[index]
}

// PrefetchResponse implements query.PrefetchingSink.
func (w *worker) PrefetchResponse(e *exchange, source []byte, rcode int) {
	if limiter := w.server.rateLimiter; limiter.appliesTo(e) {
		prefetch.Value(limiter.findBucket(e.client.Addr(), limiter.classify(source, rcode)))
		prefetch.Value(limiter.findBucket(e.client.Addr(), fullResponses))
	}
}

// checkRateLimit reports whether a response may be sent, whose size without the OPT and TSIG records is given. If not, it has
// dealt with the request.
func (w *worker) checkRateLimit(e *exchange, source []byte, rcode, size int) bool {
	s := w.server
	isAdmitted := !s.rateLimiter.appliesTo(e) ||
		s.rateLimiter.admitIdentical(e.client.Addr(), source, rcode, w.driver.GetTime().Sub(s.startedAt)) &&
			w.admitBytes(e, fullResponses, size+s.getTrailerSize(e))
	if isAdmitted {
		return true
	}
	w.counters.truncatedCount.Add(1)
	// An error stays one for a client that ignores TC; NOERROR would acknowledge a rejected update.
	if rcode == dns.RcodeNameError {
		rcode = dns.RcodeSuccess
	}
	w.sendTruncated(e, rcode)
	return false
}

// admitBytes applies the total limit of a network that has not proved its address.
func (w *worker) admitBytes(e *exchange, class responseClass, size int) bool {
	s, client := w.server, e.client.Addr()
	return e.isInternal() || s.rateLimiter.admitBytes(client, class, size, w.driver.GetTime().Sub(s.startedAt)) || w.gate.IsNetworkProven(client)
}

// isInternal reports whether the client and the address that it has queried are both private, or this machine's.
func (e *exchange) isInternal() bool {
	return e.udp != nil && isInternalAddress(e.client.Addr()) && isInternalAddress(cmp.Or(e.local, e.udp.conn.LocalAddress().Addr()))
}

// isInternalAddress leaves out the rest of 127.0.0.0/8, which only a simulation of other clients uses.
func isInternalAddress(address netip.Addr) bool {
	return address.IsPrivate() || address == netip.IPv6Loopback() || address == netip.AddrFrom4([4]byte{127, 0, 0, 1})
}

// sendTruncated queues a response with TC and no records, within the total limit.
func (w *worker) sendTruncated(e *exchange, rcode int) {
	message := e.request.AppendResponseStart(w.buffer[:0], rcode)
	dnswire.SetFlags(message, dnswire.GetFlags(message)|dnswire.FlagTruncated)
	w.buffer = w.server.finishResponse(e, message, dnswire.OPT{Rcode: rcode}, w.driver.GetTime())
	isAdmitted := !w.server.rateLimiter.appliesTo(e) || w.admitBytes(e, emptyResponses, len(w.buffer))
	if isAdmitted {
		w.enqueue(e, w.buffer)
		return
	}
	w.counters.drops[dropRateLimit].Add(1)
	w.enqueue(e, nil)
}

// sendUpdateResponse limits the responses to the copies of an update, which anyone can send from a forged address.
func (s *Server) sendUpdateResponse(e *exchange, message []byte, isReplay bool) {
	if e.forwarded != nil {
		e.respondToCell(message, isReplay)
		return
	}
	isAdmitted := !isReplay || !s.rateLimiter.appliesTo(e) ||
		s.rateLimiter.admitBytes(e.client.Addr(), emptyResponses, len(message), time.Since(s.startedAt))
	switch {
	case isAdmitted:
		s.sendFromTask(e, message)
	case e.tcp != nil:
		s.sendFromTask(e, nil)
	}
}
