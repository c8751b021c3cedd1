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
	// maxEntryCount bounds the rules and the retained removals. At capacity an entry with a new ID is refused, which checkpoints prevent.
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
	matchCount *atomic.Uint64
	// The mutex of the store guards signed.Proof and hasInvalidProof.
	signed signedEntry
	// hasInvalidProof is set once the certificate in the proof is revoked or expired. The entry still applies, but no peer would accept it.
	hasInvalidProof bool
}

// store holds the newest entry of each ID. It is safe for concurrent use.
type store struct {
	verify verifyFunc
	// changed is signaled after each new entry or proof.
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
	added := &storedEntry{retainedEntry: entry, signed: signed, matchCount: new(atomic.Uint64)}
	switch {
	case err != nil:
		return err
	case !now.Before(entry.RetainedUntil) || !s.isNeeded(added):
		return nil
	case entry.IssuedAt.Sub(now) > maxClockLead:
		return fmt.Errorf("the rule was issued at %s, but the time here is %s", entry.IssuedAt.Format(time.RFC3339), now.Format(time.RFC3339))
	case entry.RetainedUntil.Sub(entry.IssuedAt) > MaxDuration+maxClockLead:
		return fmt.Errorf("the rule lasts until %s, expected at most %v after its issue", entry.RetainedUntil.Format(time.RFC3339), MaxDuration)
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
	switch {
	case !s.isNeededLocked(added):
		return nil
	case previous == nil && len(s.entries) >= maxEntryCount && entry.ID != checkpointID:
		return errors.New("too many rules and removals have yet to expire")
	case added.replaces(previous):
		if s.entries[entry.ID] = added; entry.ID == checkpointID {
			maps.DeleteFunc(s.entries, func(_ string, stored *storedEntry) bool { return added.obsoletes(stored) })
		}
	default:
		previous.signed.Proof, previous.hasInvalidProof = signed.Proof, false
	}
	select {
	case s.changed <- struct{}{}:
	default:
	}
	return nil
}

// isNeeded reports whether entry is newer than the stored one, or is the same and the stored proof is invalid.
func (s *store) isNeeded(entry *storedEntry) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isNeededLocked(entry)
}

func (s *store) isNeededLocked(entry *storedEntry) bool {
	if checkpoint := s.entries[checkpointID]; checkpoint != nil && checkpoint.obsoletes(entry) {
		return false
	}
	previous := s.entries[entry.ID]
	return entry.replaces(previous) || previous.hasInvalidProof && slices.Equal(entry.signed.Message, previous.signed.Message)
}

// markInvalidProofs updates hasInvalidProof, and returns the messages of the entries that have it. It verifies one proof for each certificate.
func (s *store) markInvalidProofs(now time.Time) (messages [][]byte) {
	entries, isInvalid := s.list(now), map[string]bool{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		_, certificate := pki.SplitProof(entry.signed.Proof)
		if _, isVerified := isInvalid[string(certificate)]; !isVerified {
			_, err := s.verify(entry.signed.Message, entry.signed.Proof)
			isInvalid[string(certificate)] = err != nil
		}
		if entry.hasInvalidProof = isInvalid[string(certificate)]; entry.hasInvalidProof {
			messages = append(messages, entry.signed.Message)
		}
	}
	return messages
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

// listValid is list without the entries that have an invalid proof. Peers compare and exchange only these.
func (s *store) listValid(now time.Time) []*storedEntry {
	entries := s.list(now)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(entries, func(entry *storedEntry) bool { return entry.hasInvalidProof })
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

// listSigned returns the checkpoint, which makes room in a full store, and then the newest first, so that entries of a revoked author do not
// hold back later ones.
func (s *store) listSigned(entries []*storedEntry) (signed []signedEntry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range slices.Backward(entries) {
		if entry.ID == checkpointID {
			signed = slices.Insert(signed, 0, entry.signed)
		} else {
			signed = append(signed, entry.signed)
		}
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
