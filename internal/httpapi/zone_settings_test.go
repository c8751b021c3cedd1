package httpapi

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/nsec"
)

func TestSettingIsAppliedOrRefused(t *testing.T) {
	f := newFixture(t)
	before := f.expectStatus(http.StatusOK, http.MethodGet, examplePath, "")
	for name, value := range map[string]string{
		"masters": `["192.0.2.1"]`, "nsec3param": `"1 0 0 -"`, "presigned": "true", "nsec3narrow": "true", "soa_edit": `"EPOCH"`,
		"catalog": `"catalog.example."`, "master_tsig_key_ids": `["key."]`, "slave_tsig_key_ids": `["key."]`,
	} {
		body := `{"name":"new.","nameservers":["ns.example."],"account":"changed","` + name + `":` + value + `}`
		require.Contains(t, f.expectStatus(http.StatusUnprocessableEntity, http.MethodPut, examplePath, body), name)
		require.Contains(t, f.expectStatus(http.StatusUnprocessableEntity, http.MethodPost, zonesPath, body), name)
	}
	require.Empty(t, f.getZone(examplePath).Account)
	f.expectStatus(http.StatusNotFound, http.MethodGet, zonesPath+"/new.", "")
	f.expectStatus(http.StatusNoContent, http.MethodPut, examplePath, before)
}

func TestSettingsOfASignedSecondaryMayOnlyBeRepeated(t *testing.T) {
	primary := &catalog.Primary{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:53")}}
	served := &catalog.Zone{Name: "\x00", Settings: &catalog.ZoneSettings{Primary: primary}}
	served.Layout.Chain = &nsec.Chain{IsHashed: true, Iterations: 5, Salt: []byte{0xab}}
	for body, isAccepted := range map[string]bool{
		`{"kind":"Slave","masters":["192.0.2.1"],"dnssec":true,"presigned":true,"nsec3param":"1 0 5 AB"}`: true,
		`{"masters":["192.0.2.1:53"]}`: true, `{"masters":["192.0.2.1:54"]}`: false, `{"masters":[]}`: false,
		`{"kind":"Native"}`: false, `{"kind":"Master"}`: false, `{"nsec3param":""}`: false, `{"presigned":false}`: false,
	} {
		settings := decodeJSON[zoneSettings](t, body)
		change, err := settings.getLabelChange(served)
		require.Equal(t, isAccepted, err == nil, "body %s, error %v", body, err)
		require.Equal(t, served.Labels, change.ApplyTo(served.Labels))
	}
}
