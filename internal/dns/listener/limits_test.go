package listener

import (
	"encoding/hex"
	"net/netip"
	"testing"
	"time"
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
