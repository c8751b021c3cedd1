package listener

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dchest/siphash"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
)

// The server cookie of RFC 9018: version, 3 reserved bytes, timestamp and hash.
const (
	cookieVersion    = 1
	cookieHashOffset = dnswire.ClientCookieSize + 8
	cookieSize       = cookieHashOffset + 8
	// A cookie is valid from 5 minutes before its timestamp to an hour after (section 4.3).
	cookieMaxAgeSeconds  = 3600
	cookieMaxSkewSeconds = 300
)

// cookieSecret is the same on every front end, so a cookie stays valid under anycast.
type cookieSecret [16]byte

// cookieSecrets provides the configured secrets, or else one for each day, which it derives from root (RFC 7873, section 7.1).
type cookieSecrets struct {
	configured []cookieSecret
	root       kv.HashSecret
	// derived is indexed by the parity of the day, since valid cookies are from at most two consecutive days.
	derived [2]atomic.Pointer[dailySecret]
}

type dailySecret struct {
	day     uint32
	secrets []cookieSecret
}

func newCookieSecrets(configured [][16]byte, root kv.HashSecret) *cookieSecrets {
	secrets := &cookieSecrets{root: root}
	for _, secret := range configured {
		secrets.configured = append(secrets.configured, secret)
	}
	return secrets
}

// list returns the secrets that validate a cookie with this timestamp. The first also makes it.
func (c *cookieSecrets) list(timestamp uint32) []cookieSecret {
	if len(c.configured) > 0 {
		return c.configured
	}
	day := timestamp / (24 * 3600)
	cached := c.derived[day%2].Load()
	if cached == nil || cached.day != day {
		mac := hmac.New(sha256.New, c.root[:])
		mac.Write(fmt.Appendf(nil, "stripedns cookie secret of day %d", day))
		cached = &dailySecret{day, []cookieSecret{cookieSecret(mac.Sum(nil))}}
		c.derived[day%2].Store(cached)
	}
	return cached.secrets
}

// isValid reports whether cookie has a server cookie of one of the secrets.
func (c *cookieSecrets) isValid(cookie []byte, client netip.Addr, now int64) bool {
	timestamp, isCurrent := getCookieTimestamp(cookie, now)
	return isCurrent && slices.ContainsFunc(c.list(timestamp), func(secret cookieSecret) bool { return secret.isValid(cookie, client, now) })
}

func (s *Server) isValidCookie(e *exchange, now time.Time) bool {
	return s.cookieSecrets.isValid(e.request.Cookie(), e.client.Addr(), now.Unix())
}

// getCookieTimestamp returns false unless cookie has a server cookie of the known version that has not expired.
func getCookieTimestamp(cookie []byte, now int64) (timestamp uint32, isCurrent bool) {
	if len(cookie) != cookieSize || cookie[dnswire.ClientCookieSize] != cookieVersion {
		return 0, false
	}
	timestamp = binary.BigEndian.Uint32(cookie[cookieHashOffset-4:])
	age := int32(uint32(now) - timestamp)
	return timestamp, age <= cookieMaxAgeSeconds && age >= -cookieMaxSkewSeconds
}

// makeCookie returns clientCookie followed by a new server cookie.
func (s *cookieSecret) makeCookie(clientCookie []byte, client netip.Addr, now int64) (cookie [cookieSize]byte) {
	copy(cookie[:dnswire.ClientCookieSize], clientCookie)
	cookie[dnswire.ClientCookieSize] = cookieVersion
	binary.BigEndian.PutUint32(cookie[cookieHashOffset-4:], uint32(now))
	binary.LittleEndian.PutUint64(cookie[cookieHashOffset:], s.computeHash(cookie[:], client))
	return cookie
}

// isValid reports whether cookie proves that client receives responses at its address.
func (s *cookieSecret) isValid(cookie []byte, client netip.Addr, now int64) bool {
	if _, isCurrent := getCookieTimestamp(cookie, now); !isCurrent {
		return false
	}
	var expected [8]byte
	binary.LittleEndian.PutUint64(expected[:], s.computeHash(cookie, client))
	return subtle.ConstantTimeCompare(expected[:], cookie[cookieHashOffset:]) == 1
}

func (s *cookieSecret) computeHash(cookie []byte, client netip.Addr) uint64 {
	var buffer [cookieHashOffset + 16]byte
	address := client.As16()
	input := append(append(buffer[:0], cookie[:cookieHashOffset]...), address[16-client.BitLen()/8:]...)
	return siphash.Hash(binary.LittleEndian.Uint64(s[:]), binary.LittleEndian.Uint64(s[8:]), input)
}
