package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/stripedns/stripedns/internal/dns/update"
)

func TestPatchAppliesEachChangeType(t *testing.T) {
	f := newFixture(t)
	path := formatNamePath("WWW.example")
	f.expectPatch(http.StatusNoContent, formatEdit("replace", "Www.example.", "a", "192.0.2.3", "192.0.2.2"), formatEdit("DELETE", "www.example.", "TXT"))
	f.expectRecords(path, "www.example. 60 A 192.0.2.2", "www.example. 60 A 192.0.2.3")
	f.expectPatch(http.StatusNoContent, formatEdit("PRUNE", "www.example.", "A", "192.0.2.2"), formatEdit("EXTEND", "www.example.", "A", "192.0.2.4"))
	f.expectRecords(path, "www.example. 60 A 192.0.2.3", "www.example. 60 A 192.0.2.4")
	f.expectPatch(http.StatusNoContent, formatEdit("REPLACE", "www.example.", "CNAME", "ns1.example."), formatEdit("REPLACE", "www.example.", "A"))
	f.expectRecords(path, "www.example. 60 CNAME ns1.example.")
	f.expectPatch(http.StatusNoContent, formatEdit("DELETE", "www.example.", "ANY"), formatEdit("REPLACE", "www.example.", "TYPE65280", `\# 2 abcd`))
	f.expectRecords(path, `www.example. 60 TYPE65280 \# 2 abcd`)
	f.expectPatch(http.StatusNoContent, formatEdit("REPLACE", "example.", "NS", "ns.other."), formatEdit("REPLACE", "example.", "SOA", "ns.other. h.example. 5000 1 2 3 4"))
	f.expectRecords(formatNamePath("example."), "example. 60 NS ns.other.")
	if serial := f.getZone(examplePath + "?rrsets=false").Serial; serial < 5000 || serial > 5100 {
		t.Errorf("serial = %d, expected a little over 5000", serial)
	}
	for _, expected := range []string{"msg=update token=admin client=127.0.0.1:", "zone=example. name=www.example. rrsets=2 result=204"} {
		if !strings.Contains(f.log.String(), expected) {
			t.Errorf("the log lacks %q:\n%s", expected, f.log)
		}
	}
}

func TestInvalidPatchChangesNothing(t *testing.T) {
	f := newFixture(t)
	before := f.listRecords(examplePath)
	valid := formatEdit("REPLACE", "new.example.", "A", "192.0.2.9")
	var largeRRset []string
	for index := range 300 {
		largeRRset = append(largeRRset, fmt.Sprintf(`"%0250d"`, index))
	}
	for expected, edit := range map[string]string{
		"not canonical":        formatEdit("REPLACE", "a.example", "A", "192.0.2.1"),
		"out of zone":          formatEdit("REPLACE", "a.other.", "A", "192.0.2.1"),
		"BOGUS":                formatEdit("REPLACE", "a.example.", "BOGUS", "1"),
		"changetype":           formatEdit("ADD", "a.example.", "A", "192.0.2.1"),
		"record 2":             formatEdit("REPLACE", "a.example.", "A", "192.0.2.1", "192.0.2"),
		"record 1":             formatEdit("REPLACE", "a.example.", "A", "192.0.2.1\nb.example. 1 IN A 192.0.2.2"),
		"relative":             formatEdit("REPLACE", "a.example.", "CNAME", "www"),
		"duplicate record":     formatEdit("REPLACE", "a.example.", "A", "192.0.2.1", "192.0.2.1"),
		"duplicate RRset":      formatEdit("DELETE", "new.example.", "A"),
		"only a DELETE":        formatEdit("DELETE", "new.example.", "ANY"),
		"CNAME":                formatEdit("REPLACE", "a.example.", "CNAME", "b.example.", "c.example."),
		"conflicts":            formatEdit("REPLACE", "www.example.", "CNAME", "b.example."),
		"an NS record":         formatEdit("DELETE", "example.", "NS"),
		"can only be replaced": formatEdit("DELETE", "example.", "SOA"),
		"type ANY":             formatEdit("REPLACE", "www.example.", "ANY"),
		"64000":                formatEdit("REPLACE", "a.example.", "TXT", largeRRset...),
		"records is missing":   `{"name":"www.example.","type":"A","changetype":"REPLACE","ttl":1}`,
		"ttl is missing":       `{"name":"a.example.","type":"A","changetype":"REPLACE","records":[{"content":"192.0.2.1"}]}`,
		"TTL":                  `{"name":"a.example.","type":"A","changetype":"REPLACE","ttl":2147483648,"records":[{"content":"192.0.2.1"}]}`,
		"rrsets.ttl":           `{"name":"a.example.","type":"A","changetype":"REPLACE","ttl":-1,"records":[]}`,
		"disabled":             `{"name":"a.example.","type":"A","changetype":"REPLACE","ttl":1,"records":[{"content":"192.0.2.1","disabled":true}]}`,
		"comments":             addField(formatEdit("DELETE", "www.example.", "A"), `"comments":[{"content":"text"}]`),
		"two numbers":          addField(formatEdit("DELETE", "www.example.", "A"), `"if_version":""`),
	} {
		if message := f.expectPatch(http.StatusUnprocessableEntity, valid, edit); !strings.Contains(message, expected) {
			t.Errorf("error for %.100s is %s, expected it to contain %q", edit, message, expected)
		}
	}
	for _, body := range []string{"", "[]", `{"rrsets":[`, formatPatch(valid) + "x", strings.Replace(formatPatch(valid), "new", "\xff", 1)} {
		f.expectStatus(http.StatusBadRequest, http.MethodPatch, examplePath, body)
	}
	f.expectStatus(http.StatusUnprocessableEntity, http.MethodPatch, examplePath, "{}")
	f.expectStatus(http.StatusBadRequest, http.MethodPatch, examplePath, formatPatch(valid), "If-Match", `"1.1"`)
	f.expectStatus(http.StatusNotFound, http.MethodPatch, zonesPath+"/new.example.", formatPatch(valid))
	f.expectRecords(examplePath, before...)
}

func TestPatchLimits(t *testing.T) {
	f := newFixture(t)
	before := f.listRecords(examplePath)
	var edits []string
	for index := range update.MaxStripes + 1 {
		edits = append(edits, formatEdit("REPLACE", fmt.Sprintf("n%d.example.", index), "A", "192.0.2.1"))
	}
	f.expectPatch(http.StatusUnprocessableEntity, edits...)
	body := formatPatch(edits[1:]...)
	body += strings.Repeat(" ", maxPatchBytes-len(body))
	f.expectStatus(http.StatusRequestEntityTooLarge, http.MethodPatch, examplePath, body+" ")
	f.expectRecords(examplePath, before...)
	f.expectStatus(http.StatusNoContent, http.MethodPatch, examplePath, body)
	if actual, expected := len(f.listRecords(examplePath)), len(before)+update.MaxStripes; actual != expected {
		t.Errorf("record count = %d, expected %d", actual, expected)
	}
}

func requireVersion(edit, version string) string {
	return addField(edit, fmt.Sprintf(`"if_version":%q`, version))
}

func TestConditionsGuardTheWholePatch(t *testing.T) {
	f := newFixture(t)
	editWWW, editNew := formatEdit("REPLACE", "www.example.", "A", "192.0.2.2"), formatEdit("REPLACE", "new.example.", "A", "192.0.2.3")
	version, absent := f.getZone(formatNamePath("www.example.")).Version, f.getZone(formatNamePath("new.example.")).Version
	if absent != "0.0" {
		t.Errorf("version of an absent name = %q, expected 0.0", absent)
	}
	f.expectPatch(http.StatusPreconditionFailed, editNew, requireVersion(editWWW, version+"0"))
	f.expectPatch(http.StatusPreconditionFailed, editNew, requireVersion(editWWW, "0.0"))
	if actual := f.getZone(formatNamePath("www.example.")).Version; actual != version {
		t.Errorf("version after stale conditions = %q, expected %q", actual, version)
	}
	f.expectPatch(http.StatusPreconditionFailed, editNew, requireVersion(addField(editWWW, `"if_absent":true`), version))
	f.expectRecords(formatNamePath("new.example."))
	// That request ran as a transaction, which raises the version even if it fails.
	version = f.getZone(formatNamePath("www.example.")).Version

	body := formatPatch(requireVersion(editWWW, version), addField(requireVersion(editNew, absent), `"if_absent":true`))
	versions := decodeJSON[patchResponse](t, f.expectStatus(http.StatusOK, http.MethodPatch, examplePath+"?versions=true", body)).Versions
	f.expectStatus(http.StatusPreconditionFailed, http.MethodPatch, examplePath, body)
	for _, name := range []string{"www.example.", "new.example."} {
		if expected := f.getZone(formatNamePath(name)).Version; versions[name] != expected {
			t.Errorf("returned version of %s = %q, expected %q", name, versions[name], expected)
		}
		f.expectPatch(http.StatusNoContent, requireVersion(formatEdit("DELETE", name, "A"), versions[name]))
	}
}

func TestVersionOfAnAbsentNameGuardsOneChange(t *testing.T) {
	f := newFixture(t)
	creation, deletion := formatEdit("REPLACE", "new.example.", "A", "192.0.2.3"), formatEdit("DELETE", "new.example.", "A")
	version := "0.0"
	for _, expected := range []string{"0.1", "0.2"} {
		f.expectPatch(http.StatusNoContent, requireVersion(creation, version))
		response := f.expectStatus(http.StatusOK, http.MethodPatch, examplePath+"?versions=true", formatPatch(deletion))
		f.expectPatch(http.StatusPreconditionFailed, requireVersion(creation, version))
		version = f.getZone(formatNamePath("new.example.")).Version
		if returned := decodeJSON[patchResponse](t, response).Versions["new.example."]; version != expected || returned != expected {
			t.Errorf("version of the deleted name = %q from GET and %q from PATCH, expected %q", version, returned, expected)
		}
	}
}

func TestVersionOfAReplacedZoneFailsWithAnEqualIndex(t *testing.T) {
	f := newFixture(t)
	oldCatalog, _, _ := strings.Cut(f.getZone(formatNamePath("www.example.")).Version, ".")
	f.other.Import(exampleZone)
	version := f.getZone(formatNamePath("www.example.")).Version
	_, index, _ := strings.Cut(version, ".")
	edit := formatEdit("DELETE", "www.example.", "A")
	f.expectPatch(http.StatusPreconditionFailed, requireVersion(edit, oldCatalog+"."+index))
	f.expectPatch(http.StatusNoContent, requireVersion(edit, version))
}

// Each writer appends a record that holds the number of records that it read, in a patch of two
// stripes. A lost update would repeat a number.
func TestConditionalWritersLoseNoUpdate(t *testing.T) {
	const writerCount, maxAttempts = 8, 500
	f := newFixture(t)
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for range maxAttempts {
				if statusCode, err := f.appendCount(writer); statusCode != http.StatusPreconditionFailed {
					if statusCode != http.StatusNoContent {
						t.Errorf("status %d and error %v, expected 204 or 412", statusCode, err)
					}
					return
				}
			}
			t.Errorf("writer %d failed %d times", writer, maxAttempts)
		})
	}
	writers.Wait()
	for _, name := range []string{"counts.example.", "writers.example."} {
		if records := f.listRecords(formatNamePath(name)); len(records) != writerCount {
			t.Errorf("records = %q, expected %d", records, writerCount)
		}
	}
}

func (f *fixture) appendCount(writer int) (statusCode int, err error) {
	var read zoneResponse
	_, body, err := f.send(http.MethodGet, formatNamePath("counts.example."), "")
	if err = errors.Join(err, json.Unmarshal([]byte(body), &read)); err != nil {
		return 0, err
	}
	count := 0
	for _, set := range read.RRsets {
		count += len(set.Records)
	}
	statusCode, _, err = f.send(http.MethodPatch, examplePath, formatPatch(
		requireVersion(formatEdit("EXTEND", "counts.example.", "TXT", fmt.Sprint(count)), read.Version),
		formatEdit("EXTEND", "writers.example.", "TXT", fmt.Sprint(writer))))
	return statusCode, err
}
