// Package defense lets an operator see an attack and stop it: it collects the busiest sources and names of the front ends, and
// distributes the rules of package dns/rule.
//
// Rules must work while the core is down, so they are not in the catalog. An administrator or a server of the core signs each
// Entry, and a Client sends it straight to every front end. The Agent of each process keeps the newest entry of each ID in a Store,
// and regularly compares that with two others, so one that was unreachable catches up. A removal is an entry too. A cell can pass
// entries on, but cannot make one. Once an entry's certificate is revoked or expired, the servers of the core that hold it sign it again.
package defense

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/dns/rule"
)

// The limits of rules.
const (
	DefaultDuration = time.Hour
	MinDuration     = time.Second
	MaxDuration     = 30 * 24 * time.Hour
	// MaxRuleCount bounds the rules in force, each of which every query is tested against.
	MaxRuleCount = 100
)

// entryPrefix holds the version of the format, and differs from the start of every other signed message.
const entryPrefix = "stripedns rule 1\n"

// Entry is one version of a rule, or its removal.
type Entry struct {
	ID string `json:"id"`
	// Rule is zero in a removal.
	rule.Rule
	IsRemoved bool   `json:"removed,omitempty"`
	Author    string `json:"author"`
	// IssuedAt orders the entries of one ID.
	IssuedAt  time.Time `json:"issued_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

// retainedEntry is kept until every entry that it has replaced would have expired, so that none of those returns.
type retainedEntry struct {
	Entry
	RetainedUntil time.Time `json:"retained_until"`
	// SurvivingIDs belongs to the checkpoint.
	SurvivingIDs []string `json:"surviving_ids,omitempty"`
}

// signedEntry is the form of an entry in messages and on disk.
type signedEntry struct{ Message, Proof []byte }

func (e *Entry) isInForce(now time.Time) bool { return !e.IsRemoved && now.Before(e.ExpiresAt) }

// appliesTo takes the cell of a front end, which is empty in the core.
func (e *Entry) appliesTo(cell string) bool { return e.Cell == "" || e.Cell == cell }

func (e *retainedEntry) encode() ([]byte, error) {
	encoded, err := json.Marshal(e)
	return append([]byte(entryPrefix), encoded...), err
}

func decodeEntry(message []byte) (entry retainedEntry, err error) {
	encoded, hasPrefix := bytes.CutPrefix(message, []byte(entryPrefix))
	if !hasPrefix {
		return entry, errors.New("the rule has an unknown format")
	}
	if err := json.Unmarshal(encoded, &entry); err != nil || entry.IsRemoved {
		entry.Rule = rule.Rule{}
		return entry, err
	}
	if entry.Rule, err = entry.Normalize(); err == nil && entry.ID != entry.GetID() {
		err = fmt.Errorf("the rule has the ID %.20q, expected %s", entry.ID, entry.GetID())
	}
	return entry, err
}
