// Package changefeed lists a zone's changes one by one, each with its credential and its serial.
//
// It reads the history that incremental transfers use, and stores nothing of its own. A [Cursor] names the start of a serial's changes
// in that history, and one of them. The history never skips a serial, so a reader either continues exactly there or gets [ErrGap].
package changefeed

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// MaxPageLength bounds the entries of a page.
	MaxPageLength = 10_000
	// maxPageSize is the size in bytes from which a page takes no further entry. It leaves room for one more within what a cell of kv.Format4 forwards.
	maxPageSize = 2 << 20
	// maxExaminedCount is the number of changes from which a page takes no further serial. It bounds the duration of a read with a filter.
	maxExaminedCount = 200_000
	// sealTimeout is how long a read waits for the serial of the latest updates.
	sealTimeout = 3 * time.Second
	// PollInterval separates the reads of a subscriber that has caught up.
	PollInterval = 200 * time.Millisecond
)

// ErrGap means that some changes after a cursor or a serial are not available.
var ErrGap = errors.New("export the zone, and continue from the serial of that export")

var errPageFull = errors.New("the page is full")

// Query selects a page. It starts at the first of Cursor, From and StartsNow that is set, or else at the oldest change that is kept.
type Query struct {
	Cursor *Cursor
	// From is the serial before the first change, and To, unless nil, that of the last.
	From, To  *uint32
	StartsNow bool
	// Name, unless empty, selects the records at or below it.
	Name catalog.Name
	// Limit is the highest number of entries, from 1 to MaxPageLength.
	Limit int
	// IsFollowing omits the wait for the serial of the latest updates, which involves every shard.
	IsFollowing bool
}

// Page holds consecutive entries.
type Page struct {
	Changes []Entry `json:"changes"`
	// Cursor follows the last change that was examined, so it advances also if the filter has passed none.
	Cursor Cursor `json:"cursor"`
	// HasMore says that further changes may be available at once.
	HasMore bool `json:"more"`
}

// Continue returns the query for the page after page.
func (q Query) Continue(page *Page) Query {
	q.Cursor, q.From, q.StartsNow = &page.Cursor, nil, false
	return q
}

// Reader reads the feed of one zone.
type Reader struct {
	Zones *zoneio.Cluster
	Zone  *catalog.Zone
	// Scope, unless nil, hides the records outside it.
	Scope *access.Scope
}

// pageRead is the state of one ReadPage.
type pageRead struct {
	*Reader
	query               Query
	page                Page
	size, examinedCount int
	// start, unless nil, is that of the step of page.Cursor. usesPositions says that the cursors of further steps have it.
	start         *changelog.Position
	usesPositions bool
	// authors is nil until it is needed.
	authors map[kv.AuthorID]*Credential
}

// ReadPage returns the next entries. Unless the query IsFollowing, a page without HasMore ends after every update that was
// acknowledged before the call, if that gets its serial within sealTimeout.
func (r *Reader) ReadPage(ctx context.Context, query Query) (*Page, error) {
	if query.Name != "" && !query.Name.IsWithin(r.Zone.Name) {
		return nil, fmt.Errorf("name %s is outside the zone %s: %w", query.Name, r.Zone.Name, catalog.ErrInvalid)
	}
	read := &pageRead{Reader: r, query: query, page: Page{Changes: []Entry{}}}
	err := read.run(ctx)
	if r.Zones.Catalog.GetState().IsZoneDead(r.Zone.ID) {
		return nil, fmt.Errorf("zone %s was replaced, signed, rebuilt or deleted, which ends its history: %w", r.Zone.Name, ErrGap)
	}
	if read.page.HasMore = errors.Is(err, errPageFull); err == nil || read.page.HasMore {
		return &read.page, nil
	}
	if errors.Is(err, changelog.ErrAmbiguousSerial) {
		return nil, fmt.Errorf("zone %s has had serial %d more than once, so start at the oldest change or at now, or %w", r.Zone.Name, read.page.Cursor.serial, ErrGap)
	} else if !errors.Is(err, changelog.ErrNoHistory) {
		return nil, err
	}
	return nil, fmt.Errorf("the history of zone %s lacks the changes after serial %d, which has left the retention or was never served: %w",
		r.Zone.Name, read.page.Cursor.serial, ErrGap)
}

func (p *pageRead) run(ctx context.Context) error {
	query, cursor := &p.query, &p.page.Cursor
	if cursor.zoneTag = makeZoneTag(p.Zones.Catalog.GetState(), p.Zone); query.Cursor != nil && query.Cursor.zoneTag != cursor.zoneTag {
		return fmt.Errorf("the cursor is not of the present history of zone %s, which begins at its last import, signing or rebuild: %w", p.Zone.Name, ErrGap)
	}
	p.usesPositions = p.Zones.Catalog.GetState().GetFormat() >= kv.Format5 || query.Cursor != nil && query.Cursor.hasPosition
	var err error
	switch {
	case query.Cursor != nil:
		if *cursor = *query.Cursor; cursor.hasPosition {
			p.start = &query.Cursor.start
		}
	case query.From != nil:
		cursor.serial = *query.From
	case query.StartsNow:
		if err = p.waitUntilSealed(ctx); err == nil {
			err = p.moveToPresentSerial(ctx)
		}
		return err
	default:
		err = p.addOldestSteps(ctx)
	}
	if err == nil {
		err = p.addNextSteps(ctx)
	}
	// Only the last page of a backlog waits, so that a reader can catch up with a busy zone.
	if err != nil || query.IsFollowing || query.To != nil {
		return err
	}
	if err := p.waitUntilSealed(ctx); err != nil {
		return err
	}
	return p.addNextSteps(ctx)
}

func (p *pageRead) waitUntilSealed(ctx context.Context) error {
	if err := p.Zones.GetLog().WaitUntilSealed(ctx, p.Zone.ID, sealTimeout); !errors.Is(err, changelog.ErrNotSealed) {
		return err
	}
	return nil
}

// moveTo sets the cursor to the beginning of the step from serial.
func (p *pageRead) moveTo(serial uint32, start changelog.Position) {
	p.start, p.page.Cursor = &start, Cursor{zoneTag: p.page.Cursor.zoneTag, serial: serial}
	if p.usesPositions {
		p.page.Cursor.start, p.page.Cursor.hasPosition = start, true
	}
}

func (p *pageRead) moveToPresentSerial(ctx context.Context) error {
	serial, err := p.Zones.ReadSealedSerial(ctx, p.Zone)
	if err != nil {
		return err
	}
	start, err := p.Zones.FindPosition(ctx, p.Zone, serial, nil)
	p.moveTo(serial, start)
	return err
}

// findStart sets p.start from the serial of the cursor.
func (p *pageRead) findStart(ctx context.Context) error {
	findPosition := p.Zones.FindUniquePosition
	if !p.usesPositions && p.query.Cursor != nil {
		findPosition = p.Zones.FindPosition // The check can read much of the history, and each page would repeat it.
	}
	start, err := findPosition(ctx, p.Zone, p.page.Cursor.serial, p.query.To)
	if p.start = &start; p.page.Cursor.index == 0 {
		p.moveTo(p.page.Cursor.serial, start)
	}
	return err
}

// addOldestSteps starts at the present serial if the history is empty.
func (p *pageRead) addOldestSteps(ctx context.Context) (err error) {
	if p.page.Cursor.serial, err = p.Zones.ReadSealedSerial(ctx, p.Zone); err != nil {
		return err
	}
	history, err := p.Zones.GetLog().OpenHistory(ctx, p.Zone, nil, p.query.To)
	if err != nil {
		return err
	}
	isFirst := true
	return history.VisitSteps(ctx, func(step *changelog.Step) error {
		if isFirst {
			isFirst = false
			p.moveTo(step.From, step.Start)
		}
		return p.addStep(ctx, step)
	})
}

func (p *pageRead) addNextSteps(ctx context.Context) error {
	if p.query.To != nil && *p.query.To == p.page.Cursor.serial {
		return nil
	}
	// Generation 0 precedes the first sequencer.
	if p.start == nil || p.start.Generation == 0 {
		if err := p.findStart(ctx); err != nil {
			return err
		}
	}
	history, err := p.Zones.OpenChangesAt(ctx, p.Zone, *p.start, p.query.To)
	if err != nil {
		return err
	}
	return history.VisitSteps(ctx, func(step *changelog.Step) error { return p.addStep(ctx, step) })
}

func (p *pageRead) addStep(ctx context.Context, step *changelog.Step) error {
	cursor := &p.page.Cursor
	if step.From != cursor.serial {
		return changelog.ErrNoHistory
	}
	err := step.VisitChanges(cursor.index, cursor.getOrder(), func(change *changelog.Change) error {
		p.examinedCount++
		change.Removed, change.Added = slices.DeleteFunc(change.Removed, p.isHidden), slices.DeleteFunc(change.Added, p.isHidden)
		if len(change.Removed)+len(change.Added) == 0 {
			return nil
		}
		if len(p.page.Changes) >= p.query.Limit || p.size >= maxPageSize {
			return errPageFull
		}
		credential, err := p.findCredential(ctx, change.Author)
		cursor.index = change.Index + 1
		entry := newEntry(change, step.To, credential, *cursor)
		p.page.Changes, p.size = append(p.page.Changes, entry), p.size+entry.EstimateSize()
		return err
	})
	if err != nil {
		return err
	}
	p.moveTo(step.To, step.End)
	// The last entry of a serial stays a valid cursor for as long as the next serial is kept.
	if last := len(p.page.Changes) - 1; last >= 0 && p.page.Changes[last].Serial == step.To {
		p.page.Changes[last].Cursor = *cursor
	}
	if p.examinedCount++; p.examinedCount >= maxExaminedCount {
		return errPageFull
	}
	return nil
}

func (p *pageRead) isHidden(record zone.Record) bool {
	name := catalog.Name(record.Name)
	return p.Zone.Signing != nil && dnssec.IsManagedType(record.Type, name == p.Zone.Name) ||
		p.query.Name != "" && !name.IsWithin(p.query.Name) || p.Scope != nil && !p.Scope.AllowsRRset(p.Zone.Name, name, record.Type)
}

// findCredential returns nil for the ID 0.
func (p *pageRead) findCredential(ctx context.Context, id kv.AuthorID) (*Credential, error) {
	if id == 0 {
		return nil, nil
	}
	if p.authors == nil {
		p.authors = listAuthors(p.Zones.Catalog.GetState())
	}
	if p.authors[id] == nil {
		// The creation of a credential is not published, so this process may not know of it.
		state, err := p.Zones.Catalog.Refresh(ctx)
		if err != nil {
			return nil, fmt.Errorf("read the credentials: %w", err)
		}
		maps.Copy(p.authors, listAuthors(state))
		p.authors[id] = cmp.Or(p.authors[id], &Credential{Kind: KindUnknown, Name: fmt.Sprintf("%08x", id)})
	}
	return p.authors[id], nil
}
