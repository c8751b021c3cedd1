package history

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"syscall"

	"github.com/miekg/dns"
)

type apiRecord struct {
	Content string `json:"content"`
}

type apiRRset struct {
	Name       string      `json:"name"`
	Type       string      `json:"type"`
	TTL        uint32      `json:"ttl,omitempty"`
	Records    []apiRecord `json:"records,omitempty"`
	ChangeType string      `json:"changetype"`
	IfVersion  string      `json:"if_version,omitempty"`
	IfAbsent   bool        `json:"if_absent,omitempty"`
}

// apiZone is the body of a PATCH, and of the response to a GET.
type apiZone struct {
	RRsets  []apiRRset `json:"rrsets"`
	Version string     `json:"version,omitempty"`
}

// Without keep-alive, the transport never repeats a request.
var httpClient = &http.Client{Timeout: updateTimeout, Transport: &http.Transport{DisableKeepAlives: true}}

// CallAPI sends one request to the plain HTTP port at address. path starts with the name of a zone.
func CallAPI(address, token, method, path string, body []byte) (status int, response []byte, err error) {
	request, err := http.NewRequest(method, "http://"+address+"/api/v1/servers/localhost/zones/"+path, bytes.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("X-API-Key", token)
	result, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer result.Body.Close()
	response, err = io.ReadAll(result.Body)
	return result.StatusCode, response, err
}

// exchangeOverHTTP sets the operation's times and its outcome, and returns the response's body.
func (r *Recorder) exchangeOverHTTP(operation *Operation, method, path string, body []byte) []byte {
	operation.Call = r.GetElapsed()
	status, response, err := CallAPI(r.options.HTTPAddresses[operation.Address], r.options.APIToken, method, path, body)
	operation.Return = r.GetElapsed()
	switch {
	case errors.Is(err, syscall.ECONNREFUSED):
		operation.Outcome = NotDelivered
	case err != nil:
		operation.Outcome, operation.Detail = Unknown, err.Error()
	case status == http.StatusServiceUnavailable:
		operation.Outcome, operation.Detail = Unknown, string(response)
	case status == http.StatusOK || status == http.StatusNoContent:
		operation.Outcome = Succeeded
	case status == http.StatusPreconditionFailed && operation.Kind == CompareAndSwap && operation.Expected == Absent:
		operation.Outcome = Rejected
	case status == http.StatusPreconditionFailed && operation.Kind == CompareAndSwap:
		// A version may rise without a change of the value.
		operation.Outcome = NotApplied
	case status == http.StatusConflict && !operation.IsRead() && r.isReadOnlyRefusal(operation.Call, string(response)):
		operation.Outcome = NotApplied
	default:
		operation.Outcome, operation.Detail = Invalid, fmt.Sprintf("status %d: %s", status, response)
	}
	return response
}

// readOverHTTP reads all RRsets of the name that answers question, and returns its version.
func (r *Recorder) readOverHTTP(operation *Operation, target *register, question view) string {
	owner := target.buildRecords(1)[question.start].Header().Name
	operation.Question = owner
	response := r.exchangeOverHTTP(operation, http.MethodGet, target.zone+"?rrset_name="+url.QueryEscape(owner), nil)
	if operation.Outcome != Succeeded {
		return ""
	}
	records, version, err := parseRRsets(response)
	if err != nil || len(records) == 0 {
		operation.SetReadResult(Absent, err)
		return version
	}
	var catalogVersion, index uint64
	_, err = fmt.Sscanf(version, "%d.%d", &catalogVersion, &index)
	operation.Version = fmt.Sprintf("%016x%016x", catalogVersion, index)
	value := Value(records[0].Header().Ttl)
	expected := slices.DeleteFunc(target.buildRecords(value), func(record dns.RR) bool { return record.Header().Name != owner })
	operation.SetReadResult(value, errors.Join(err, compareRecords(records, expected)))
	return version
}

func parseRRsets(response []byte) (records []dns.RR, version string, err error) {
	var zone apiZone
	if err := json.Unmarshal(response, &zone); err != nil {
		return nil, "", err
	}
	for _, set := range zone.RRsets {
		for _, item := range set.Records {
			record, err := dns.NewRR(fmt.Sprintf("%s %d %s %s", set.Name, set.TTL, set.Type, item.Content))
			if err != nil {
				return nil, "", err
			}
			records = append(records, record)
		}
	}
	return records, zone.Version, nil
}

// patchOverHTTP sends an update. A CompareAndSwap first reads the version to compare with, and
// becomes a Set if that read fails.
func (r *Recorder) patchOverHTTP(target *register, operation Operation) Operation {
	var patch apiZone
	for _, owner := range target.listOwners() {
		patch.RRsets = append(patch.RRsets, apiRRset{Name: owner, Type: "ANY", ChangeType: "DELETE"})
	}
	firstIndex := len(patch.RRsets)
	if operation.Value != Absent {
		patch.RRsets = append(patch.RRsets, buildReplacements(target.buildRecords(operation.Value))...)
	}
	if operation.Kind == CompareAndSwap {
		read := Operation{Register: target.name, Kind: Lookup, Address: operation.Address, Network: HTTP}
		version := r.readOverHTTP(&read, target, target.listViews()[0])
		r.AppendOperation(read)
		switch operation.Expected = read.Value; {
		case read.Outcome != Succeeded:
			operation.Kind = Set
		case read.Value == Absent:
			patch.RRsets[firstIndex].IfAbsent = true
		default:
			patch.RRsets[firstIndex].IfVersion = version
		}
	}
	body, _ := json.Marshal(patch)
	r.exchangeOverHTTP(&operation, http.MethodPatch, target.zone, body)
	return operation
}

// buildReplacements groups records, in which the members of each RRset are adjacent.
func buildReplacements(records []dns.RR) (sets []apiRRset) {
	for _, record := range records {
		header := record.Header()
		set := apiRRset{Name: header.Name, Type: dns.TypeToString[header.Rrtype], TTL: header.Ttl, ChangeType: "REPLACE"}
		if len(sets) == 0 || sets[len(sets)-1].Name != set.Name || sets[len(sets)-1].Type != set.Type {
			sets = append(sets, set)
		}
		last := &sets[len(sets)-1]
		last.Records = append(last.Records, apiRecord{Content: strings.TrimPrefix(record.String(), header.String())})
	}
	return sets
}
