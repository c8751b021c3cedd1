package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
)

const (
	// maxPatchBytes is twice the default limit of PowerDNS.
	maxPatchBytes = 4 << 20
	// patchCapacityBytes bounds the large bodies that are decoded and applied at once. That takes about ten times as
	// much memory, and precedes the admission of the coordinator.
	patchCapacityBytes = maxPatchBytes
	// maxPatchWait is the part of clusterTimeout that a request may wait for that capacity. One that starts later would time out.
	maxPatchWait = 2 * time.Second
)

type patchRequest struct {
	RRsets []rrset.Edit `json:"rrsets"`
}

// UnmarshalJSON ignores unknown fields, except for a misplaced or overwritten condition, without which the change would be unconditional.
func (r *patchRequest) UnmarshalJSON(data []byte) error {
	type plainRequest patchRequest
	if err := json.Unmarshal(data, (*plainRequest)(r)); err != nil {
		return err
	}
	if !rrset.MayHoldCondition(data) {
		return nil
	}
	listCount := 0
	for member := range rrset.ListMembers(data) {
		if rrset.IsConditionName(member) {
			return fmt.Errorf("condition %q is outside the elements of rrsets", member)
		}
		if strings.EqualFold(member, "rrsets") {
			listCount++
		}
	}
	if listCount > 1 {
		return errors.New("rrsets is repeated")
	}
	return nil
}

type patchResponse struct {
	// Versions maps each name of the request to its version after the change.
	Versions map[string]string `json:"versions"`
}

func (e *exchange) recordZone(apex catalog.Name) {
	e.logAttributes = append(e.logAttributes, slog.String("zone", apex.String()))
}

func (h *Handler) patchZone(e *exchange) error {
	defer func(start time.Time) { h.updateDuration.Observe(time.Since(start).Seconds()) }(time.Now())
	apex, err := e.getApex()
	if err == nil && h.catalog.GetState().FindZone(apex) == nil {
		// Status 404 must precede any fault of the body: octoDNS creates a zone when its PATCH gets that status.
		_, err = h.readStripe(e, apex, apex)
	}
	if err != nil {
		return err
	}
	content, err := h.readBody(e, maxPatchBytes)
	if err != nil {
		return err
	}
	if size := e.bodyBytes; size > 0 {
		queueContext, cancel := context.WithDeadline(e.request.Context(), httpserver.GetArrival(e.request).Add(maxPatchWait))
		defer cancel()
		if h.patchCapacity.Acquire(queueContext, size) != nil {
			return errTooManyLargeRequests
		}
		defer h.patchCapacity.Release(size)
	}
	request, err := h.parsePatch(e, apex, content)
	if err != nil {
		return err
	}
	ctx, cancel := e.startWrite()
	defer cancel()
	result := h.backend.Coordinator.Apply(ctx, request)
	switch {
	case errors.Is(result.Err, update.ErrForbidden) && !h.catalog.GetState().IsCredentialCurrent(e.credential):
		return errUnknownToken
	case result.RCode == dns.RcodeServerFailure:
		return newError(http.StatusServiceUnavailable, "the update is applied wholly, possibly later, or not at all: %w", result.Err)
	case result.Err != nil:
		return result.Err
	case !request.NeedsStableVersions:
		e.WriteHeader(http.StatusNoContent)
		return nil
	}
	var names [][]byte
	for _, change := range request.Update.Changes {
		names = append(names, change.Name)
	}
	versions, err := h.backend.Coordinator.ReadVersions(ctx, &result, names...)
	if err != nil {
		return newError(http.StatusServiceUnavailable, "the update is applied, but its versions are unknown: %w", err)
	}
	response := patchResponse{Versions: map[string]string{}}
	for index, name := range names {
		response.Versions[zone.FormatName(name)] = versions[index].String()
	}
	return e.writeJSON(http.StatusOK, response)
}

func (h *Handler) parsePatch(e *exchange, apex catalog.Name, content []byte) (request update.Request, err error) {
	returnsVersions, err := e.parseBoolParameter("versions", false)
	if err != nil {
		return request, err
	}
	body, err := decodeBody[patchRequest](content)
	switch {
	case err != nil:
		return request, err
	case body.RRsets == nil:
		return request, newError(http.StatusUnprocessableEntity, "rrsets is missing")
	case slices.ContainsFunc(slices.Collect(maps.Keys(e.request.URL.Query())), rrset.IsConditionName):
		return request, newError(http.StatusBadRequest, "a condition in the query string is not supported: set it in an RRset")
	case e.request.Header.Get("If-Match") != "" || e.request.Header.Get("If-None-Match") != "":
		return request, newError(http.StatusBadRequest, "conditional headers are not supported: set if_version or if_absent in an RRset")
	}
	if request, err = rrset.BuildRequest(apex, body.RRsets); err != nil {
		return request, rejectInput(err)
	}
	if changes := request.Update.Changes; len(changes) > 0 {
		e.logAttributes = append(e.logAttributes, slog.String("name", zone.FormatName(changes[0].Name)), slog.Int("rrsets", len(body.RRsets)))
	}
	addsAlias := func(change zone.Change) bool { return change.Kind == zone.AddRecord && change.Type == rrset.TypeALIAS }
	if slices.ContainsFunc(request.Update.Changes, addsAlias) {
		h.backend.Logger.Warn("an ALIAS record is stored, but its target is not resolved", "zone", apex.String())
	}
	request.Credential, request.NeedsStableVersions = e.credential, returnsVersions
	return request, nil
}
