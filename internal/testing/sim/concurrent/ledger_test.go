package concurrent

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// interval holds the sequence numbers of the call and the acknowledgement of an update. Each is 0 until it has happened.
type interval struct{ calledAt, acknowledgedAt int }

// entry is a unique TXT value. One update adds it to all its owners, and at most one deletes it from them.
type entry struct {
	text               string
	owners             []string
	addition, deletion interval
	// isRejected says that the addition has failed without an effect.
	isRejected bool
}

// ledger records the updates of all clients, and checks what they read.
type ledger struct {
	mutex    sync.Mutex
	sequence int
	entries  []*entry
	// acknowledgedCount counts additions and deletions.
	acknowledgedCount atomic.Int64
}

func (l *ledger) getNextSequence() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequence++
	return l.sequence
}

// beginAddition returns a new entry. Without owners, it gets a name of its own.
func (l *ledger) beginAddition(owners ...string) *entry {
	sequence := l.getNextSequence()
	added := &entry{text: fmt.Sprint("value", sequence), owners: owners, addition: interval{calledAt: sequence}}
	if len(owners) == 0 {
		added.owners = []string{added.text + []string{"", ".co"}[sequence%2]}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.entries = append(l.entries, added)
	return added
}

// tryBeginDeletion returns false unless the addition of deleted is acknowledged, and no other deletion can have an effect.
func (l *ledger) tryBeginDeletion(deleted *entry) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if deleted.addition.acknowledgedAt == 0 || deleted.deletion.calledAt != 0 {
		return false
	}
	l.sequence++
	deleted.deletion.calledAt = l.sequence
	return true
}

// beginDeletion prefers a recent entry. It returns nil if it has chosen none.
func (l *ledger) beginDeletion(random *rand.Rand) *entry {
	l.mutex.Lock()
	entries := l.entries
	l.mutex.Unlock()
	for _, candidate := range slices.Backward(entries) {
		if random.IntN(2) == 0 && l.tryBeginDeletion(candidate) {
			return candidate
		}
	}
	return nil
}

// finishUpdate records the result of the last update that was begun for changed.
func (l *ledger) finishUpdate(changed *entry, result update.Result) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.sequence++
	if result.RCode == dns.RcodeSuccess {
		l.acknowledgedCount.Add(1)
	}
	switch isDeletion := changed.deletion.calledAt != 0; {
	case result.RCode == dns.RcodeSuccess && isDeletion:
		changed.deletion.acknowledgedAt = l.sequence
	case result.RCode == dns.RcodeSuccess:
		changed.addition.acknowledgedAt = l.sequence
	case errors.Is(result.Err, kv.ErrUnknownOutcome):
	case isDeletion:
		changed.deletion = interval{}
	default:
		changed.isRejected = true
	}
}

// listTexts returns the values of the TXT records, by owner relative to origin.
func listTexts(records []zone.Record) map[string][]string {
	texts := map[string][]string{}
	for _, record := range records {
		if owner := zone.FormatName(record.Name); record.Type == dns.TypeTXT {
			owner = owner[:len(owner)-len(origin)-1]
			texts[owner] = append(texts[owner], string(record.Data[1:]))
		}
	}
	return texts
}

// checkTexts requires that texts, which a read that began at sequence startedAt has returned, has every earlier update and no
// update in part. onlyOwner, unless empty, is the one name that was read.
func (l *ledger) checkTexts(texts map[string][]string, startedAt int, onlyOwner string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isBefore := func(sequence int) bool { return sequence != 0 && sequence < startedAt }
	for _, checked := range l.entries {
		if onlyOwner != "" && !slices.Contains(checked.owners, onlyOwner) {
			continue
		}
		isPresent := slices.Contains(texts[checked.owners[0]], checked.text)
		switch {
		case slices.ContainsFunc(checked.owners, func(owner string) bool { return slices.Contains(texts[owner], checked.text) != isPresent }):
			return fmt.Errorf("only some owners have %+v", *checked)
		case isPresent && (checked.isRejected || isBefore(checked.deletion.acknowledgedAt)):
			return fmt.Errorf("a read from sequence %d has the rejected or deleted %+v", startedAt, *checked)
		case !isPresent && isBefore(checked.addition.acknowledgedAt) && checked.deletion.calledAt == 0:
			return fmt.Errorf("a read from sequence %d lacks the acknowledged %+v", startedAt, *checked)
		}
	}
	return nil
}
