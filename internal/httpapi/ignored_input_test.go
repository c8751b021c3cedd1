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

func TestConditionIsNeverDiscarded(t *testing.T) {
	const deletion = `"name":"www.example.","type":"A","changetype":"DELETE"`
	for name, request := range map[string]struct{ query, members string }{
		"null version":       {"", `"rrsets":[{` + deletion + `,"if_version":null}]`},
		"null in upper case": {"", `"rrsets":[{` + deletion + `,"IF_VERSION": null }]`},
		"version, then null": {"", `"rrsets":[{` + deletion + `,"if_version":"9.9","If_Version":null}]`},
		"two versions":       {"", `"rrsets":[{` + deletion + `,"if_version":"9.9","if_version":"9.8"}]`},
		"true, then false":   {"", `"rrsets":[{` + deletion + `,"if_absent":true,"if_absent":false}]`},
		"in a record":        {"", `"rrsets":[{` + deletion + `,"records":[{"content":"192.0.2.1","if_version":"9.9"}]}]`},
		"two lists":          {"", `"rrsets":[{` + deletion + `,"if_version":"9.9"}],"rrsets":null,"RRsets":[{` + deletion + `}]`},
		"query string":       {"?IfVersion=9.9", `"rrsets":[{` + deletion + `}]`},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.expectStatus(http.StatusBadRequest, http.MethodPatch, examplePath+request.query, "{"+request.members+"}")
			f.expectRecords(formatNamePath("www.example."), "www.example. 300 A 192.0.2.1", `www.example. 300 TXT "public"`)
		})
	}
}

func TestConditionInAnotherLetterCaseApplies(t *testing.T) {
	f := newFixture(t)
	for condition, expected := range map[string]int{
		`"IF_VERSION":"9.9"`: http.StatusPreconditionFailed, `"If_Absent":true`: http.StatusPreconditionFailed,
		`"if_version":""`: http.StatusUnprocessableEntity, `"if_version":9.9`: http.StatusUnprocessableEntity,
	} {
		f.expectStatus(expected, http.MethodPatch, examplePath, formatPatch(addField(formatEdit("DELETE", "www.example.", "A"), condition)))
	}
}
