package httpapi

import (
	"fmt"
	"net/http"

	"github.com/stripedns/stripedns/internal/catalog"
)

// refreshSecondary has the effect of a NOTIFY from the zone's primary.
func (h *Handler) refreshSecondary(e *exchange) error {
	apex, err := e.getApex()
	if err == nil {
		_, err = h.readStripe(e, apex, apex)
	}
	if err != nil {
		return err
	}
	if served := h.catalog.GetState().FindZone(apex); served == nil || !served.IsSecondary() {
		return fmt.Errorf("zone %s is not a secondary: %w", apex, catalog.ErrInvalid)
	}
	h.backend.RefreshSecondary(apex)
	return e.writeJSON(http.StatusOK, resultResponse{"Requested a refresh from the primary"})
}
