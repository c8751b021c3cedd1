package listener

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/tsig"
)

// The values are those of RFC 9018, appendix A.1.
func TestCookieMatchesRFC9018(t *testing.T) {
	const now = 1559731985
	secretBytes, _ := hex.DecodeString("e5e973e5a6b2a43f48e7dc849e37bfcf")
	clientCookie, _ := hex.DecodeString("2464c4abcf10c957")
	secret, client := cookieSecret(secretBytes), netip.MustParseAddr("198.51.100.100")
	cookie := secret.makeCookie(clientCookie, client, now)
	if actual, expected := hex.EncodeToString(cookie[:]), "2464c4abcf10c957010000005cf79f111f8130c3eee29480"; actual != expected {
		t.Errorf("cookie = %s, expected %s", actual, expected)
	}
	for age, expected := range map[int64]bool{-301: false, -300: true, 3600: true, 3601: false} {
		if actual := secret.isValid(cookie[:], client, now+age); actual != expected {
			t.Errorf("isValid at age %d = %v, expected %v", age, actual, expected)
		}
	}
	if secret.isValid(cookie[:], client.Next(), now) {
		t.Error("the cookie is valid for another address")
	}
}

func TestRateLimiter(t *testing.T) {
	limiter, source := newRateLimiter(RateLimit{ResponsesPerSecond: 10}), []byte("a")
	for _, clients := range [][2]string{{"192.0.2.1", "192.0.2.200"}, {"2001:db8::1", "2001:db8:0:ff::1"}} {
		clear(limiter.getBuckets()[:])
		sentCount := 0
		for index := range 30 {
			if limiter.admitIdentical(netip.MustParseAddr(clients[index%2]), source, 0, time.Minute) {
				sentCount++
			}
		}
		if sentCount != 10 {
			t.Errorf("%v: %d of 30 responses were admitted, expected 10", clients, sentCount)
		}
		if !limiter.admitIdentical(netip.MustParseAddr(clients[0]), source, 0, time.Minute+100*time.Millisecond) {
			t.Errorf("%v: no token after 100 ms", clients)
		}
	}
	sentCount := 0
	for index := range byte(100) {
		if limiter.admitIdentical(netip.AddrFrom4([4]byte{198, 18, index, 1}), source, 0, time.Minute) {
			sentCount++
		}
	}
	if sentCount < 98 {
		t.Errorf("%d of 100 other networks got a response", sentCount)
	}
}

func makeSignature(keyName string, signedAt int64, fingerprint uint64) *tsig.Record {
	return &tsig.Record{KeyName: []byte(keyName), TimeSigned: signedAt, Fudge: 300, MAC: binary.BigEndian.AppendUint64(nil, fingerprint)}
}

func TestConcurrentCopiesRunOnce(t *testing.T) { synctest.Test(t, runConcurrentCopies) }

func runConcurrentCopies(t *testing.T) {
	guard := newReplayGuard(10)
	var runCount atomic.Int32
	var copies sync.WaitGroup
	for range 20 {
		copies.Go(func() {
			rcode, _ := guard.runOnce(makeSignature("a", 1000, 1), 1000, func() int {
				runCount.Add(1)
				time.Sleep(10 * time.Millisecond)
				return dns.RcodeYXRrset
			})
			if rcode != dns.RcodeYXRrset {
				t.Errorf("RCODE = %d, expected that of the first copy", rcode)
			}
		})
	}
	if copies.Wait(); runCount.Load() != 1 {
		t.Errorf("update ran %d times, expected 1", runCount.Load())
	}
}

func TestCopyThatMayBeANewUpdateIsNotAcknowledged(t *testing.T) {
	guard := newReplayGuard(10)
	for age, expected := range []int{dns.RcodeSuccess, dns.RcodeServerFailure, dns.RcodeServerFailure, dns.RcodeSuccess} {
		rcode, isReplay := guard.runOnce(makeSignature("a", 1000, 1), 1000+int64(age), func() int { return dns.RcodeSuccess })
		if rcode != expected || isReplay != (age > 0) {
			t.Errorf("after %d s: RCODE = %d and isReplay = %t, expected RCODE %d", age, rcode, isReplay, expected)
		}
	}
}

func TestReplayGuardNeverRunsTwiceAndIsBounded(t *testing.T) {
	guard, random, hasRun := newReplayGuard(100), rand.New(rand.NewPCG(1, 2)), map[uint64]bool{}
	for step := range int64(50_000) {
		now := 1000 + step/50 - random.Int64N(3)
		signedAt := now - random.Int64N(301)
		fingerprint := uint64(signedAt)<<8 | random.Uint64N(4)
		guard.runOnce(makeSignature("busy", signedAt, fingerprint), now, func() int {
			if hasRun[fingerprint] {
				t.Fatalf("step %d: update %#x ran twice", step, fingerprint)
			}
			hasRun[fingerprint] = true
			return dns.RcodeSuccess
		})
		if guard.entryCount > 100 || len(guard.buckets) > 310 {
			t.Fatalf("step %d: %d entries in %d buckets", step, guard.entryCount, len(guard.buckets))
		}
	}
	if _, isReplay := guard.runOnce(makeSignature("quiet", 1800, 1), 2000, func() int { return 0 }); isReplay || len(hasRun) < 1000 {
		t.Errorf("isReplay = %v for another key after %d updates", isReplay, len(hasRun))
	}
}

func TestLatencyQuantiles(t *testing.T) {
	for latency := 60 * time.Microsecond; latency < 9*time.Second; latency += latency / 7 {
		var histogram latencyHistogram
		var sum latencyTotals
		histogram.record(latency)
		sum.add(&histogram)
		if lower, upper := sum.getQuantileSince(&latencyTotals{}, 0), sum.getQuantileSince(&latencyTotals{}, 1); latency < lower || latency >= upper || 2*upper > 3*lower {
			t.Errorf("latency %v is in the bucket from %v to %v", latency, lower, upper)
		}
	}
}
