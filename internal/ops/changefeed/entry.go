package changefeed

import (
	"fmt"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The sizes in bytes of the JSON around the strings of an Entry and of a Record.
const entryOverhead, recordOverhead = 256, 64

// Entry is what one update has done to one stripe.
type Entry struct {
	// Cursor continues the feed after this entry.
	Cursor Cursor `json:"cursor"`
	// Serial is the first one that has the change.
	Serial uint32    `json:"serial"`
	Time   time.Time `json:"time"`
	// Credential is nil for a change from a primary, and for one before kv.Format4.
	Credential *Credential `json:"credential"`
	Difference
}

// Difference holds changed records in presentation format.
type Difference struct {
	// Name is the closest name that has every record at or below it.
	Name    string   `json:"name"`
	Removed []Record `json:"removed"`
	Added   []Record `json:"added"`
}

// Record is a record in presentation format.
type Record struct {
	Name    string `json:"name"`
	TTL     uint32 `json:"ttl"`
	Type    string `json:"type"`
	Content string `json:"content"`
}

// CredentialKind is the command that manages a credential, or KindUnknown.
type CredentialKind string

// The Name of a credential of KindUnknown is its kv.AuthorID.
const (
	KindKey     CredentialKind = "key"
	KindToken   CredentialKind = "token"
	KindUnknown CredentialKind = "unknown"
)

// Credential names the author of a change.
type Credential struct {
	Kind CredentialKind `json:"kind"`
	Name string         `json:"name"`
}

// listAuthors joins the names of credentials whose IDs collide, so that no change is attributed to the wrong one.
func listAuthors(state *catalog.State) map[kv.AuthorID]*Credential {
	authors := map[kv.AuthorID]*Credential{}
	for _, listed := range state.ListAuthors() {
		author := &Credential{Kind: KindToken, Name: listed.Name}
		if listed.Kind == access.TSIGKey {
			author.Kind = KindKey
		}
		if other := authors[listed.GetAuthorID()]; other != nil {
			author = &Credential{Kind: KindUnknown, Name: other.Name + " or " + author.Name}
		}
		authors[listed.GetAuthorID()] = author
	}
	return authors
}

func newEntry(change *changelog.Change, serial uint32, credential *Credential, cursor Cursor) Entry {
	return Entry{
		Cursor: cursor, Serial: serial, Time: change.Time.UTC().Truncate(time.Millisecond), Credential: credential,
		Difference: NewDifference(change.Removed, change.Added),
	}
}

// NewDifference formats at least one record.
func NewDifference(removed, added []zone.Record) Difference {
	records := slices.Concat(removed, added)
	ancestor, formatted := records[0].Name, make([]Record, len(records))
	for index, record := range records {
		for !zone.IsSubdomain(record.Name, ancestor) {
			ancestor = zone.TrimLabel(ancestor)
		}
		formatted[index] = Record{
			Name: zone.FormatName(record.Name), TTL: record.TTL, Type: rdata.FormatType(record.Type),
			Content: string(rdata.AppendText(nil, record.Type, record.Data)),
		}
	}
	return Difference{Name: zone.FormatName(ancestor), Removed: formatted[:len(removed):len(removed)], Added: formatted[len(removed):]}
}

// EstimateSize returns about the bytes that an Entry with d takes in JSON.
func (d *Difference) EstimateSize() int {
	size := entryOverhead
	for _, record := range slices.Concat(d.Removed, d.Added) {
		size += recordOverhead + len(record.Name) + len(record.Content)
	}
	return size
}

// AppendText appends a line of a master file for each record, after "-" or "+".
func (d *Difference) AppendText(dst []byte) []byte {
	for side, records := range [][]Record{d.Removed, d.Added} {
		for _, record := range records {
			dst = fmt.Appendf(dst, "%c%s\t%d\tIN\t%s\t%s\n", "-+"[side], record.Name, record.TTL, record.Type, record.Content)
		}
	}
	return dst
}
