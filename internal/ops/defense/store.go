package defense

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

const (
	// maxEntryCount bounds the rules and the retained removals. At capacity an entry with a new ID is refused.
	maxEntryCount = 4096
	// maxRefusalCount bounds the signatures that one message makes a process verify in vain.
	maxRefusalCount = 8
	// maxClockLead is how far an author's clock may be ahead.
	maxClockLead = time.Hour
)

// verifyFunc is transport.Peer.VerifySignature.
type verifyFunc func(message, proof []byte) (pki.Identity, error)

type storedEntry struct {
	retainedEntry
	signed     signedEntry
	matchCount *atomic.Uint64
}

// store holds the newest entry of each ID. It is safe for concurrent use.
type store struct {
	verify verifyFunc
	// changed is signaled after each new entry.
	changed chan struct{}
	mutex   sync.Mutex
	entries map[string]*storedEntry
}

func newStore(verify verifyFunc) *store {
	return &store{verify: verify, changed: make(chan struct{}, 1), entries: map[string]*storedEntry{}}
}

// merge adds the entries that are newer than the stored ones, and returns the first reason for refusing one. isTrusted skips the signatures.
func (s *store) merge(entries []signedEntry, isTrusted bool, now time.Time) (firstErr error) {
	refusalCount := 0
	for _, signed := range entries {
		if err := s.add(signed, isTrusted, now); err != nil {
			if firstErr, refusalCount = cmp.Or(firstErr, err), refusalCount+1; refusalCount == maxRefusalCount {
				break
			}
		}
	}
	return firstErr
}

func (s *store) add(signed signedEntry, isTrusted bool, now time.Time) error {
	entry, err := decodeEntry(signed.Message)
	added := &storedEntry{entry, signed, new(atomic.Uint64)}
	switch {
	case err != nil:
		return err
	case !now.Before(entry.RetainedUntil) || !added.replaces(s.find(entry.ID)):
		return nil
	case entry.IssuedAt.Sub(now) > maxClockLead:
		return fmt.Errorf("the rule was issued at %s, but the time here is %s", entry.IssuedAt.Format(time.RFC3339), now.Format(time.RFC3339))
	case !isTrusted:
		author, err := s.verify(signed.Message, signed.Proof)
		if err == nil && author.Role != pki.RoleAdmin && author.Role != pki.RoleServer {
			err = fmt.Errorf("rule of %s: %w", author, catalog.ErrForbiddenRole)
		}
		if err != nil {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	previous := s.entries[entry.ID]
	if previous == nil && len(s.entries) >= maxEntryCount {
		return errors.New("too many rules and removals have yet to expire")
	}
	if added.replaces(previous) {
		s.entries[entry.ID] = added
		select {
		case s.changed <- struct{}{}:
		default:
		}
	}
	return nil
}

// replaces accepts a nil previous.
func (e *storedEntry) replaces(previous *storedEntry) bool {
	return previous == nil || cmp.Or(e.IssuedAt.Compare(previous.IssuedAt), slices.Compare(e.signed.Message, previous.signed.Message)) > 0
}

func (s *store) find(id string) *storedEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.entries[id]
}

// list forgets the entries that are no longer retained, and returns the others, the oldest first.
func (s *store) list(now time.Time) []*storedEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.entries, func(_ string, entry *storedEntry) bool { return !now.Before(entry.RetainedUntil) })
	return slices.SortedFunc(maps.Values(s.entries), func(a, b *storedEntry) int { return cmp.Or(a.IssuedAt.Compare(b.IssuedAt), cmp.Compare(a.ID, b.ID)) })
}

// digest identifies the content of a store.
type digest [sha256.Size]byte

func getDigest(entries []*storedEntry) digest {
	var summary []byte
	for _, entry := range entries {
		summary = fmt.Appendln(summary, entry.ID, entry.IssuedAt.UnixNano())
	}
	return sha256.Sum256(summary)
}

// listSigned returns the newest first, so that entries of a revoked author do not hold back later ones.
func listSigned(entries []*storedEntry) (signed []signedEntry) {
	for _, entry := range slices.Backward(entries) {
		signed = append(signed, entry.signed)
	}
	return signed
}

// compileEntries returns the matchers and the settings of entries. The setting of a cell precedes that of the fleet.
func compileEntries(entries []*storedEntry) (rules rule.Set, settings map[string]int) {
	settings = map[string]int{}
	for _, entry := range entries {
		if entry.Action != rule.Override {
			rules = append(rules, rule.Compile(entry.Rule, entry.matchCount))
		} else if _, isSet := settings[entry.Setting]; !isSet || entry.Cell != "" {
			settings[entry.Setting] = entry.Value
		}
	}
	return rules, settings
}
