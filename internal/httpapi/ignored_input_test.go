package httpapi

import (
	"net/http"
	"testing"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
)

func TestExtendKeepsAnExistingAlias(t *testing.T) {
	f := newFixture(t)
	for _, recordType := range []string{"CNAME", "DNAME"} {
		name := recordType + ".example."
		f.expectPatch(http.StatusNoContent, formatEdit("EXTEND", name, recordType, "first.test."))
		f.expectPatch(http.StatusNoContent, formatEdit("EXTEND", name, recordType, "first.test."))
		f.expectPatch(http.StatusUnprocessableEntity, formatEdit("EXTEND", name, recordType, "second.test."))
		f.expectPatch(http.StatusNoContent, formatEdit("PRUNE", name, recordType, "first.test."), formatEdit("EXTEND", name, recordType, "second.test."))
	}
}

func TestConditionOutsideAnRRsetIsRefused(t *testing.T) {
	f := newFixture(t)
	f.expectStatus(http.StatusBadRequest, http.MethodPatch, examplePath, addField(formatPatch(formatEdit("DELETE", "www.example.", "A")), `"if_version":"1.1"`))
	f.expectStatus(http.StatusBadRequest, http.MethodPatch, examplePath+"?if_version=1.1", formatPatch(formatEdit("DELETE", "www.example.", "A")))
	f.expectRecords(formatNamePath("www.example."), "www.example. 300 A 192.0.2.1", `www.example. 300 TXT "public"`)
}

func TestNewZoneRefusesADeletion(t *testing.T) {
	body := addField(formatPatch(formatEdit("DELETE", "www.new.", "A", "192.0.2.1")), `"name":"new.","nameservers":["ns.example."]`)
	newFixture(t).expectStatus(http.StatusUnprocessableEntity, http.MethodPost, zonesPath, body)
}

func TestMalformedQueryStringIsRefused(t *testing.T) {
	newFixture(t).expectStatus(http.StatusBadRequest, http.MethodGet, formatNamePath("a;b.example."), "")
}

func TestReadOfANameOmitsMaintainedRecords(t *testing.T) {
	f := newFixture(t)
	f.other.Sign("example.", dnssec.NSEC)
	f.expectRecords(formatNamePath("www.example."), "www.example. 300 A 192.0.2.1", `www.example. 300 TXT "public"`)
}
