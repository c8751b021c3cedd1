package httpapi

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
)

const (
	// maxFeedReads bounds the pages that are read at once, each of which holds the changes of a serial in memory. Further requests wait.
	maxFeedReads = 4
	// maxFeedWaits bounds the requests that wait for a change.
	maxFeedWaits = 16
	// feedReadTimeout spans a change of the sequencer.
	feedReadTimeout = 20 * time.Second
)

// FormatChangesPath returns the path of a zone's feed.
func FormatChangesPath(apex catalog.Name) string {
	return zonesPath + "/" + formatZoneID(apex) + "/changes"
}

func (h *Handler) getChanges(e *exchange) error {
	apex, err := e.getApex()
	if err != nil {
		return err
	}
	query, wait, err := changefeed.ParseQuery(e.request.URL.Query())
	if err != nil {
		return err
	}
	deadline := time.Now().Add(wait)
	page, err := h.readFeedPage(e, apex, query)
	isIdle := func() bool {
		return err == nil && len(page.Changes) == 0 && !page.HasMore && time.Now().Before(deadline)
	}
	if isIdle() {
		if !h.feedWaits.TryAcquire(1) {
			e.Header().Set("Retry-After", "1")
			return newError(http.StatusTooManyRequests, "%d requests already wait for changes here: repeat this one later, or without wait", maxFeedWaits)
		}
		defer h.feedWaits.Release(1)
	}
	for isIdle() {
		if err = timeutil.Sleep(e.request.Context(), changefeed.PollInterval); err == nil {
			page, err = h.readFeedPage(e, apex, query.Continue(page))
		}
	}
	if errors.Is(err, changefeed.ErrGap) {
		return &statusError{err, http.StatusGone}
	} else if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, page)
}

// readFeedPage confirms the token each time, so that a wait does not outlast its revocation.
func (h *Handler) readFeedPage(e *exchange, apex catalog.Name, query changefeed.Query) (*changefeed.Page, error) {
	stripe, err := h.readStripe(e, apex, apex)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(e.request.Context(), feedReadTimeout)
	defer cancel()
	if err := e.checkTransferAccess(stripe.Zone); err != nil {
		return nil, err
	}
	if err := h.feedReads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer h.feedReads.Release(1)
	return (&changefeed.Reader{Zones: h.backend.Zones, Zone: stripe.Zone, Scope: &e.credential.Scope}).ReadPage(ctx, query)
}

// tokenDescription describes the token of the request.
type tokenDescription struct {
	Name      string               `json:"name"`
	Deletions *deletionlimit.Usage `json:"deletion_limit"`
}

func (h *Handler) getToken(e *exchange) error {
	state, err := h.refreshState(e)
	if err != nil {
		return err
	}
	ctx, cancel := e.startRead()
	defer cancel()
	usage, err := deletionlimit.ReadUsage(ctx, h.backend.Zones.Store, state, e.credential, time.Now())
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, tokenDescription{Name: e.credential.Name, Deletions: usage})
}
