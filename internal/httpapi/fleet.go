package httpapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/ops/certificates"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
)

const (
	// maxFleetRequestBytes admits a selector for each of 1,000 servers.
	maxFleetRequestBytes = 64 << 10
	// certificateInterval is how long a list of certificates is reused, because it takes a handshake with every server.
	certificateInterval = 30 * time.Second
)

// fleetChangeRequest is the body of a change.
type fleetChangeRequest struct {
	fleetchange.Request
	// IfPlan, unless empty, is the ID of the plan that the client has seen.
	IfPlan string `json:"if_plan,omitempty"`
}

// planChange refuses unknown fields, because a mistyped one would change the request's meaning.
func (h *Handler) planChange(state *catalog.State, encoded []byte) (*fleetchange.Plan, error) {
	var request fleetChangeRequest
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	if decoder.DisallowUnknownFields(); !json.Valid(encoded) || len(encoded) > maxFleetRequestBytes {
		return nil, newError(http.StatusBadRequest, "the change is not a JSON object of at most %d bytes", maxFleetRequestBytes)
	}
	if err := decoder.Decode(&request); err != nil {
		return nil, rejectInput(err)
	}
	status, err := h.status.getStatus(h.pollStatus)
	if err != nil {
		return nil, err
	}
	plan, err := fleetchange.NewPlan(state, func() *clusterstatus.Status { return status.status }, request.Request)
	if err == nil && request.IfPlan != "" && request.IfPlan != plan.ID {
		return nil, newError(http.StatusConflict, "nothing has changed: the request now means something else: %s", plan.Summary)
	}
	return plan, err
}

func (h *Handler) getFleetPlan(e *exchange) error {
	plan, err := h.planChange(h.catalog.GetState(), []byte(e.request.URL.Query().Get("change")))
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, plan)
}

func (h *Handler) changeFleet(e *exchange) error {
	body, err := h.readBody(e, maxFleetRequestBytes)
	if err != nil {
		return err
	}
	state, err := h.refreshState(e)
	if err != nil {
		return err
	}
	plan, err := h.planChange(state, body)
	if err != nil {
		return err
	}
	e.logAttributes = append(e.logAttributes, slog.String("change", plan.Summary))
	if err := e.request.Context().Err(); err != nil {
		return fmt.Errorf("nothing has changed: %w", err)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(e.request.Context()), clusterTimeout)
	defer cancel()
	if err := plan.Apply(ctx, h.catalog); err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, plan)
}

// certificateCache holds the last certificateResponse.
type certificateCache struct {
	mutex  sync.Mutex
	latest certificateResponse
}

type certificateResponse struct {
	Time         time.Time                  `json:"time"`
	Certificates []certificates.Certificate `json:"certificates"`
	// AdminExpiresAt is the latest expiry among the administrators' certificates, which only their cluster files hold.
	AdminExpiresAt time.Time `json:"admin_expires_at,omitzero"`
}

func (h *Handler) listCertificates(e *exchange) error {
	response, err := h.getCertificates()
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, response)
}

func (h *Handler) getCertificates() (certificateResponse, error) {
	cache := &h.certificates
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if time.Since(cache.latest.Time) < certificateInterval {
		return cache.latest, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	state := h.catalog.GetState()
	listed, err := h.backend.ListCertificates(ctx, state)
	if err != nil {
		return certificateResponse{}, err
	}
	if cache.latest = (certificateResponse{Time: time.Now(), Certificates: listed}); state.AdminCertificateExpiry != 0 {
		cache.latest.AdminExpiresAt = time.UnixMilli(int64(state.AdminCertificateExpiry)).UTC()
	}
	return cache.latest, nil
}
