package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
)

const (
	// maxTokenAge is how long a read trusts the cached tokens, and so how long a revoked one can read.
	maxTokenAge = time.Second
	// refreshTimeout limits the wait for the metadata group. Without it a cached token is accepted, so
	// that metrics and the dashboard work in an outage.
	refreshTimeout = 250 * time.Millisecond
	// unknownTokenTimeout replaces refreshTimeout for a token that may be new. It spans several round trips between distant sites.
	unknownTokenTimeout = 2 * time.Second
)

// accessLevel is what a route requires before its handler runs.
type accessLevel uint8

const (
	accessPublic accessLevel = iota
	// accessToken requires a token. The handler checks its scope.
	accessToken
	// accessCluster requires a token that is not limited to zones, subtrees or types.
	accessCluster
	// accessMonitoring requires a monitoring token, or one that accessCluster accepts.
	accessMonitoring
	// accessDashboard is accessMonitoring, and also takes the token as a Basic password. A browser repeats
	// that by itself, even for another site's request, so these routes must change nothing.
	accessDashboard
	// accessOperator requires an operator's token. Only a server of the core runs the handler.
	accessOperator
)

var (
	errNoToken      = &statusError{errors.New("a token is required in the X-API-Key header, or as Authorization: Bearer"), http.StatusUnauthorized}
	errUnknownToken = &statusError{errors.New("the token is unknown or revoked"), http.StatusUnauthorized}
)

// authenticator finds tokens by their SHA-256 hash, so its timing does not depend on a stored secret.
type authenticator struct {
	catalog *catalog.Catalog
	// refreshedAt is the end of the last attempt to refresh the catalog; nil before the first.
	refreshedAt atomic.Pointer[time.Time]
}

// findCredential returns nil for an unknown token, and an error if it cannot confirm that. A change needs no recent catalog, because the
// cluster rejects it if the token has been revoked.
func (a *authenticator) findCredential(ctx context.Context, token string, isChange bool) (*access.Credential, error) {
	credential, refreshedAt := a.catalog.GetState().FindAPIToken(token), a.refreshedAt.Load()
	timeout := unknownTokenTimeout
	if credential != nil {
		if timeout = refreshTimeout; isChange || refreshedAt != nil && time.Since(*refreshedAt) < maxTokenAge {
			return credential, nil
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
	defer cancel()
	_, err := a.catalog.RefreshLimited(ctx)
	a.refreshedAt.Store(new(time.Now()))
	if credential = a.catalog.GetState().FindAPIToken(token); credential == nil && err != nil {
		return nil, newError(http.StatusServiceUnavailable, "the token is unknown here, and the catalog cannot be read to confirm that")
	}
	return credential, nil
}

func extractToken(request *http.Request, allowsBasic bool) string {
	if token := request.Header.Get("X-API-Key"); token != "" {
		return token
	}
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return token
	}
	if _, password, hasPassword := request.BasicAuth(); hasPassword && allowsBasic {
		return password
	}
	return ""
}

// authorize sets e.credential, or returns why the request is rejected.
func (h *Handler) authorize(e *exchange, required accessLevel) error {
	if required == accessPublic {
		return nil
	}
	token := extractToken(e.request, required == accessDashboard)
	if token != "" {
		var err error
		if e.credential, err = h.authenticator.findCredential(e.request.Context(), token, e.request.Method == http.MethodPatch); err != nil {
			return err
		}
	}
	if e.credential != nil {
		httpserver.MarkBusy(e.request, e.credential.Name)
		if required == accessOperator && !e.credential.Scope.IsOperator {
			return e.forbid("operate the fleet, which needs a token from `stripedns token create NAME --operator`")
		}
		if scope := &e.credential.Scope; required == accessCluster && !scope.AllowsCluster() || required != accessToken && !scope.AllowsMonitoring() {
			return e.forbid("read the state of the cluster")
		}
		e.request = e.request.WithContext(catalog.WithAuthor(e.request.Context(), e.credential))
		return nil
	}
	challenge, err := `Bearer realm="stripedns"`, errUnknownToken
	if required == accessDashboard {
		challenge = `Basic realm="stripedns: any user name, and an API token as the password"`
	}
	if token == "" {
		err = errNoToken
	}
	e.Header().Set("WWW-Authenticate", challenge)
	if h.rejectionLogs.Allow() {
		h.backend.Logger.Warn("request rejected", "client", e.request.RemoteAddr, "route", e.request.Pattern, "reason", err.Error())
	}
	return err
}

func (e *exchange) forbid(action string) error {
	return fmt.Errorf("%w: API token %q cannot %s", update.ErrForbidden, e.credential.Name, action)
}

// authorizeZoneChange checks a creation or deletion against the current catalog.
func (h *Handler) authorizeZoneChange(e *exchange, apex catalog.Name) error {
	if !e.credential.Scope.AllowsChange(apex, apex, dns.TypeANY) {
		return e.forbid("create or delete zone " + apex.String())
	}
	_, err := h.refreshState(e)
	return err
}

// refreshState returns the current catalog, if the request's token is still valid in it.
func (h *Handler) refreshState(e *exchange) (*catalog.State, error) {
	ctx, cancel := e.startRead()
	defer cancel()
	state, err := h.catalog.Refresh(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	if !state.IsCredentialCurrent(e.credential) {
		return nil, errUnknownToken
	}
	return state, nil
}

// isZoneVisible reports whether scope includes any name of the zone.
func isZoneVisible(scope *access.Scope, apex catalog.Name) bool {
	return scope.AllowsName(apex, apex) || len(listSubtrees(scope, apex)) > 0
}

// listSubtrees returns the subtrees of scope that start within the zone.
func listSubtrees(scope *access.Scope, apex catalog.Name) (subtrees []catalog.Name) {
	for _, subtree := range scope.Subtrees {
		if scope.AllowsZone(apex) && subtree.IsWithin(apex) {
			subtrees = append(subtrees, subtree)
		}
	}
	return subtrees
}
