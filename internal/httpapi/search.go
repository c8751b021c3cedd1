package httpapi

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
)

const (
	defaultMatchLimit = "100"
	maxPatternSize    = 1024
)

// searchMatch is a zone or a record in the response of search-data.
type searchMatch struct {
	ObjectType string `json:"object_type"`
	Name       string `json:"name"`
	ZoneID     string `json:"zone_id"`
	*matchedRecord
}

type matchedRecord struct {
	Zone string `json:"zone"`
	Type string `json:"type"`
	TTL  uint32 `json:"ttl"`
	rrset.Record
}

// search is the state of one request.
type search struct {
	// pattern is in lower case.
	pattern    string
	objectType string
	limit      int
	body       *stream
}

var errMatchLimit = errors.New("the search has reached its limit")

func parseSearch(e *exchange) (*search, error) {
	query := e.request.URL.Query()
	limit, err := strconv.Atoi(cmp.Or(query.Get("max"), defaultMatchLimit))
	text, objectType := query.Get("q"), cmp.Or(query.Get("object_type"), "all")
	switch {
	case text == "" || len(text) > maxPatternSize:
		return nil, newError(http.StatusUnprocessableEntity, "parameter q has %d bytes, expected 1 to %d", len(text), maxPatternSize)
	case err != nil || limit < 1:
		return nil, newError(http.StatusUnprocessableEntity, "parameter max is %q, expected a positive number", query.Get("max"))
	case !slices.Contains([]string{"all", "zone", "record", "comment"}, objectType):
		return nil, newError(http.StatusUnprocessableEntity, "parameter object_type is %q, expected all, zone, record or comment", objectType)
	}
	return &search{pattern: strings.ToLower(text), objectType: objectType, limit: limit, body: newStream(e, http.StatusOK, jsonType)}, nil
}

// matches ignores letter case. A final dot of text is optional, because PowerDNS compares names without it.
func (s *search) matches(text []byte) bool {
	lower := strings.ToLower(string(text))
	return matchWildcards(s.pattern, lower) || strings.HasSuffix(lower, ".") && matchWildcards(s.pattern, lower[:len(lower)-1])
}

// matchWildcards reports whether text matches pattern, in which "*" stands for any bytes and "?" for one.
// path.Match would give "/", "[" and "\" a meaning, and regexp is several times slower.
func matchWildcards(pattern, text string) bool {
	// After a mismatch, the last "*" takes one more byte.
	var retryPattern, retryText string
	for hasStar := false; len(text) > 0; {
		switch {
		case strings.HasPrefix(pattern, "*"):
			pattern = pattern[1:]
			hasStar, retryPattern, retryText = true, pattern, text
		case pattern != "" && (pattern[0] == '?' || pattern[0] == text[0]):
			pattern, text = pattern[1:], text[1:]
		case !hasStar:
			return false
		default:
			retryText = retryText[1:]
			pattern, text = retryPattern, retryText
		}
	}
	return strings.Trim(pattern, "*") == ""
}

// searchData lists up to the limit of zones, and then up to the limit of records. Records have no index
// by name or content, so it reads one zone after another.
func (h *Handler) searchData(e *exchange) error {
	s, err := parseSearch(e)
	if err != nil {
		return err
	}
	state, err := h.refreshState(e)
	if err != nil {
		return err
	}
	zones := slices.DeleteFunc(state.ListZones(), func(served *catalog.Zone) bool { return !isZoneVisible(&e.credential.Scope, served.Name) })
	s.body.writeText("[")
	err = s.visitZones("zone", zones, func(served *catalog.Zone, add func(searchMatch) error) error {
		if name := served.Name.String(); s.matches([]byte(name)) {
			return add(searchMatch{Name: name})
		}
		return nil
	})
	if err == nil {
		err = s.visitZones("record", zones, func(served *catalog.Zone, add func(searchMatch) error) error {
			source := omitManaged(served, h.selectSource(e, served))
			err := source(func(records []zone.Record) error { return s.matchRecords(served.Name, records, add) })
			if status, hasStatus := errors.AsType[*statusError](err); hasStatus && errors.Is(status.error, errNoTransfer) {
				return nil // Like a zone outside the token's limits, it is left out.
			}
			return err
		})
	}
	if err != nil {
		return err
	}
	return s.body.finish("]\n")
}

// visitZones calls find for each zone until it has added the limit of matches, unless the request excludes objectType.
func (s *search) visitZones(objectType string, zones []*catalog.Zone, find func(*catalog.Zone, func(searchMatch) error) error) error {
	matchCount := 0
	for _, served := range zones {
		if matchCount == s.limit || s.objectType != "all" && s.objectType != objectType {
			break
		}
		err := find(served, func(match searchMatch) error {
			if matchCount == s.limit {
				return errMatchLimit
			}
			match.ObjectType, match.ZoneID, matchCount = objectType, formatZoneID(served.Name), matchCount+1
			return s.body.writeElement(match)
		})
		// A zone may be deleted during the search.
		if err != nil && !errors.Is(err, errMatchLimit) && !errors.Is(err, catalog.ErrNotFound) {
			return err
		}
	}
	return nil
}

func (s *search) matchRecords(apex catalog.Name, records []zone.Record, add func(searchMatch) error) error {
	var name, content []byte
	for set := range rrset.Split(records) {
		name = rdata.AppendNameText(name[:0], set[0].Name)
		isNameMatched := s.matches(name)
		for index := range set {
			if content = rrset.FormatContent(content, &set[index]); !isNameMatched && !s.matches(content) {
				continue
			}
			record := matchedRecord{apex.String(), rrset.FormatType(set[0].Type), set[0].TTL, rrset.Record{Content: string(content)}}
			if err := add(searchMatch{Name: string(name), matchedRecord: &record}); err != nil {
				return err
			}
		}
	}
	return nil
}
