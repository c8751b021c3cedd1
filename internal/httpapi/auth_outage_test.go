package httpapi

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func TestTokenIsNotRejectedFromAnUnconfirmedCatalog(t *testing.T) {
	f := newFixture(t)
	var isDown atomic.Bool
	f.process.Store.ReadHook = func(kv.Key) error {
		if isDown.Load() {
			return kv.ErrNoQuorum
		}
		return nil
	}
	f.expectStatus(http.StatusOK, http.MethodGet, "/api", "")
	created := f.withScope("new", admin.Scope{})
	isDown.Store(true)
	f.expectStatus(http.StatusOK, http.MethodGet, "/api", "")
	created.expectStatus(http.StatusServiceUnavailable, http.MethodGet, "/api", "")
	isDown.Store(false)
	created.expectStatus(http.StatusOK, http.MethodGet, "/api", "")
	f.withToken("wrong").expectStatus(http.StatusUnauthorized, http.MethodGet, "/api", "")
}
