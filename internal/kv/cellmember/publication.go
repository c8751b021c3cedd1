package cellmember

import (
	"bytes"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// After a publication, every reply demands its catalog version. If the core failed before the cell had that version, no lookup would succeed.
// A member therefore applies and reports a publication only once its server has the version. To the leader that is a delay of the network.

// maxWaitingInvalidates bounds replica.waiting. The leader resends the messages beyond it.
const maxWaitingInvalidates = 256

// invalidate is a decoded cellwire.Invalidate.
type invalidate struct {
	from    kv.ServerID
	message *cellwire.Invalidate
	entries []cellwire.Invalidation
	// catalogVersion is the highest that entries publish, or 0.
	catalogVersion kv.CatalogVersion
}

func (r *replica) receiveInvalidate(from kv.ServerID, message *cellwire.Invalidate) error {
	entries, err := message.DecodeEntries()
	if err != nil || message.Term < r.held.Term {
		return err
	}
	received, options := invalidate{from: from, message: message, entries: entries}, &r.member.options
	for index := range entries {
		if attachment := entries[index].Attachment; len(attachment) > 0 && options.OnAttachment != nil {
			options.OnAttachment(bytes.Clone(attachment))
		}
		received.catalogVersion = max(received.catalogVersion, entries[index].CatalogVersion)
	}
	if len(r.waiting) < maxWaitingInvalidates {
		r.waiting = append(r.waiting, received)
	}
	r.applyInvalidates()
	return nil
}

// applyInvalidates applies r.waiting in order, up to the first message whose catalog version the server lacks.
func (r *replica) applyInvalidates() {
	m, appliedCount := r.member, 0
	for _, next := range r.waiting {
		if m.options.FetchCatalog != nil && next.catalogVersion > m.purger.GetCatalogVersion() {
			m.options.FetchCatalog(next.catalogVersion)
			break
		}
		r.handleInvalidate(next.from, next.message, next.entries)
		appliedCount++
	}
	r.waiting = slices.Delete(r.waiting, 0, appliedCount)
}
