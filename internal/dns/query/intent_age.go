package query

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// intentTable remembers when lookups first met the intents of the last few seconds. It is direct-mapped, and a collision only delays a cleanup.
type intentTable [1024]struct {
	digest  kv.KeyDigest
	version kv.Index
	metAt   timestamp
}

// isOlder records that a lookup has met the intent of key with version, and reports whether one did so at least minAge before.
func (t *intentTable) isOlder(key kv.Key, version kv.Index, now timestamp, minAge time.Duration) bool {
	digest := key.GetDigest()
	entry := &t[digest%kv.KeyDigest(len(t))]
	if entry.digest != digest || entry.version != version {
		entry.digest, entry.version, entry.metAt = digest, version, now
	}
	return minAge == 0 || time.Duration(now-entry.metAt) >= minAge
}
