package httpapi

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
)

func TestSearchLeavesOutAZoneThatAllowsNoTransfer(t *testing.T) {
	f := newFixture(t)
	restricted := f.other.Catalog.GetState().ListZones()[0]
	f.expectStatus(http.StatusCreated, http.MethodPost, zonesPath, `{"name": "other.", "nameservers": ["ns1.example."]}`)
	change := catalog.AddressListChange{Transfer: &[]netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}}
	require.NoError(t, f.other.Catalog.ChangeAddressLists(t.Context(), restricted.ID, change))

	body := f.expectStatus(http.StatusOK, http.MethodGet, strings.TrimSuffix(zonesPath, "zones")+"search-data?q=ns1.example&object_type=record", "")
	require.Contains(t, body, `"zone":"other."`)
	require.NotContains(t, body, `"zone":"example."`)
	f.expectStatus(http.StatusForbidden, http.MethodGet, examplePath, "")
}
