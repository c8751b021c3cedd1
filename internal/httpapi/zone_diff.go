package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/ops/changefeed"
	"github.com/stripedns/stripedns/internal/ops/reconcile"
)

const (
	// maxDiffTextBytes limits a compressed body after its decompression, and maxDiffServedCount the records of the served zone,
	// signatures included. They bound the temporary files of a request to about 1 GiB.
	maxDiffTextBytes   = 8 * maxCreateBytes
	maxDiffServedCount = 10_000_000
	// maxDiffListingBytes bounds the applied or planned changes that a response lists, and separately the others.
	maxDiffListingBytes = 1 << 20
)

type diffResponse struct {
	reconcile.Summary
	Since    uint32       `json:"since"`
	Warnings []string     `json:"warnings"`
	Changes  []diffChange `json:"changes"`
	// IsTruncated says that Changes omits some.
	IsTruncated bool `json:"truncated"`
	// Error is set together with status 424.
	Error string `json:"error,omitempty"`

	// listedBytes is indexed by whether the changes have a reason.
	listedBytes map[bool]int
}

type diffChange struct {
	changefeed.Difference
	Outcome reconcile.Outcome `json:"outcome"`
	Reason  string            `json:"reason,omitempty"`
}

func (r *diffResponse) addChange(change *reconcile.Change) error {
	hasReason := change.Reason != ""
	if r.listedBytes[hasReason] >= maxDiffListingBytes {
		r.IsTruncated = true
		return nil
	}
	listed := diffChange{changefeed.NewDifference(change.Removed, change.Added), change.Outcome, change.Reason}
	r.listedBytes[hasReason] += listed.EstimateSize()
	r.Changes = append(r.Changes, listed)
	return nil
}

// diffRequest holds the parameters of a request.
type diffRequest struct {
	isDryRun, isForced       bool
	since, expectedDeletions *uint32
}

// parseDiffRequest refuses an unknown parameter, because a misspelled dry_run would change the zone.
func parseDiffRequest(e *exchange) (request diffRequest, err error) {
	for name, values := range e.request.URL.Query() {
		switch {
		case len(values) > 1:
			err = fmt.Errorf("parameter %.64q is repeated", name)
		case name == "dry_run":
			request.isDryRun, err = e.parseBoolParameter(name, false)
		case name == "force":
			request.isForced, err = e.parseBoolParameter(name, false)
		case name == "since":
			request.since, err = parseUint32Parameter(name, values[0], "a serial")
		case name == "expect_deletions":
			request.expectedDeletions, err = parseUint32Parameter(name, values[0], "a number of records")
		default:
			err = fmt.Errorf("parameter %.64q is unknown, expected dry_run, expect_deletions, force or since", name)
		}
		if err != nil {
			return request, rejectInput(err)
		}
	}
	return request, nil
}

func parseUint32Parameter(name, text, description string) (*uint32, error) {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return nil, fmt.Errorf("parameter %s is %.64q, expected %s", name, text, description)
	}
	return new(uint32(number)), nil
}

func (h *Handler) diffZone(e *exchange) error {
	apex, err := e.getApex()
	if err != nil {
		return err
	}
	request, err := parseDiffRequest(e)
	if err != nil {
		return err
	}
	if scope := &e.credential.Scope; !scope.AllowsWholeZone(apex) {
		return e.forbid("read all of zone " + apex.String())
	} else if !request.isDryRun && !scope.AllowsChange(apex, apex, dns.TypeANY) {
		return e.forbid("change all of zone " + apex.String())
	}
	stripe, err := h.readStripe(e, apex, apex)
	if err != nil {
		return err
	}
	content, err := h.readBody(e, maxCreateBytes)
	if err != nil {
		return err
	}
	response := &diffResponse{Warnings: []string{}, Changes: []diffChange{}, listedBytes: map[bool]int{}}
	err = h.runExport(e, stripe.Zone, func() error { return h.runDiff(e, apex, request, content, response) })
	switch {
	case err == nil:
		return e.writeJSON(http.StatusOK, response)
	case errors.Is(err, reconcile.ErrIncomplete) || response.RefusedCount > 0:
		response.Error = err.Error()
		return e.writeJSON(http.StatusFailedDependency, response)
	case errors.Is(err, reconcile.ErrZoneTooLarge):
		return &statusError{err, http.StatusRequestEntityTooLarge}
	case errors.Is(err, changelog.ErrNoHistory):
		return &statusError{err, http.StatusGone}
	default:
		return err
	}
}

func (h *Handler) runDiff(e *exchange, apex catalog.Name, request diffRequest, content []byte, response *diffResponse) error {
	ctx, cancel := context.WithTimeout(e.request.Context(), catalogTimeout)
	defer cancel()
	options := reconcile.Options{
		Options: zoneio.Options{Origin: []byte(apex), ExpectedDeletions: request.expectedDeletions}, Since: request.since, MaxServedCount: maxDiffServedCount,
	}
	if !request.isForced {
		options.AcceptRisk = func(risk error) error {
			if response.Warnings = append(response.Warnings, risk.Error()); request.isDryRun {
				return nil
			}
			if errors.Is(risk, zoneio.ErrLargeReduction) {
				return rejectInput(fmt.Errorf("%w: if it is complete, allow the deletions with expect_deletions, or use force=true to skip every check", risk))
			}
			return rejectInput(fmt.Errorf("%w: use force=true to apply the difference anyway", risk))
		}
	}
	plan, err := reconcile.MakePlan(ctx, h.backend.Zones, func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		options.MaxGeneratedSize, options.MaxTextSize = maxCreateBytes, maxDiffTextBytes
		return zonefile.Read(ctx, bytes.NewReader(content), options)
	}, options)
	if err != nil {
		return err
	}
	defer plan.Close()
	var updater *reconcile.Updater
	if response.Since = plan.Since; !request.isDryRun {
		updater = &reconcile.Updater{Coordinator: h.backend.Coordinator, Credential: e.credential}
	}
	response.Summary, err = plan.Apply(ctx, updater, response.addChange)
	return err
}
