package httpapi

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// errorResponse is the error body of PowerDNS.
type errorResponse struct {
	Error string `json:"error"`
	// RRsets is set when a zone could not be read. Terraform's provider ignores the status code, and would take
	// the body for a zone without records and forget them. A string in place of the list makes its decoder fail.
	RRsets string `json:"rrsets,omitempty"`
}

// statusError is an error with its HTTP status code.
type statusError struct {
	error
	statusCode int
}

func newError(statusCode int, format string, arguments ...any) error {
	return &statusError{fmt.Errorf(format, arguments...), statusCode}
}

// rejectInput marks err, which may be nil, as a fault in the request.
func rejectInput(err error) error {
	if err == nil {
		return nil
	}
	return &statusError{err, http.StatusUnprocessableEntity}
}

// getStatusCode returns a 4xx code only for errors after which nothing has changed.
func getStatusCode(err error) int {
	if known, isKnown := errors.AsType[*statusError](err); isKnown {
		return known.statusCode
	}
	if rejected, isRejected := errors.AsType[*update.VerdictError](err); isRejected {
		return getVerdictStatusCode(rejected.RCode)
	}
	switch {
	case errors.Is(err, kv.ErrUnknownOutcome):
		return http.StatusServiceUnavailable
	case errors.Is(err, catalog.ErrRevoked):
		return http.StatusUnauthorized
	case errors.Is(err, update.ErrForbidden), errors.Is(err, catalog.ErrForbiddenRole):
		return http.StatusForbidden
	case errors.Is(err, deletionlimit.ErrExceeded):
		return http.StatusTooManyRequests
	case errors.Is(err, catalog.ErrNotFound), errors.Is(err, update.ErrZoneNotServed):
		return http.StatusNotFound
	case errors.Is(err, catalog.ErrExists), errors.Is(err, catalog.ErrConflict), errors.Is(err, kv.ErrUpgradeRequired),
		errors.Is(err, catalog.ErrZoneFrozen), errors.Is(err, catalog.ErrProtected):
		return http.StatusConflict
	case errors.Is(err, catalog.ErrInvalid), errors.Is(err, update.ErrTooManyStripes),
		errors.As(err, new(*zone.UpdateError)), errors.As(err, new(*zonefile.Error)):
		return http.StatusUnprocessableEntity
	default:
		return http.StatusServiceUnavailable
	}
}

func getVerdictStatusCode(rcode int) int {
	switch rcode {
	case dns.RcodeServerFailure:
		return http.StatusServiceUnavailable
	case dns.RcodeRefused:
		return http.StatusUnprocessableEntity
	default:
		return http.StatusPreconditionFailed
	}
}
