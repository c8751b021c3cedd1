package registry

import (
	"bytes"
	"math"
	"path/filepath"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

func newTestZone(t *testing.T, spec Spec) *Zone {
	t.Helper()
	zone, err := NewZone(spec)
	require.NoError(t, err)
	return zone
}

func newMixedSpec() Spec {
	spec := NewSpec(3000)
	spec.GluePercent, spec.SiblingGluePercent, spec.DSPercent, spec.LargePercent, spec.LargeRecordCount = 20, 20, 30, 5, 10
	return spec
}

func TestDefaultZoneHasDistinctLabelsAndStatedShares(t *testing.T) {
	const nameCount = 200_000
	zone := newTestZone(t, NewSpec(nameCount))
	seen, delegationCount, lengths := map[string]bool{}, 0, map[byte]bool{}
	for index := range uint32(nameCount) {
		for _, name := range [][]byte{zone.AppendName(nil, index), zone.AppendName(nil, math.MaxUint32-index)} {
			if seen[string(name)] || name[0] < 8 || name[0] > 16 {
				t.Fatalf("name %q at index %d is repeated or does not have 8 to 16 letters", name, index)
			}
			seen[string(name)], lengths[name[0]] = true, true
		}
		if zone.GetKind(index) == Delegation {
			delegationCount++
		}
	}
	if share := float64(delegationCount) / nameCount; math.Abs(share-0.7) > 0.01 || len(lengths) != 9 {
		t.Errorf("delegation share = %v with %d label lengths, expected 0.7 with 9", share, len(lengths))
	}
	if kind := zone.GetKind(nameCount); kind != Nonexistent {
		t.Errorf("kind past the last name = %v, expected Nonexistent", kind)
	}
}

func TestMasterFileHoldsTheComputedRecords(t *testing.T) {
	zone := newTestZone(t, newMixedSpec())
	var text bytes.Buffer
	require.NoError(t, zone.WriteMasterFile(&text))
	parser, parsed := dns.NewZoneParser(&text, "", ""), map[string]bool{}
	for record, ok := parser.Next(); ok; record, ok = parser.Next() {
		parsed[record.String()] = true
	}
	require.NoError(t, parser.Err())
	expectParsed := func(records []Record) {
		for _, record := range records {
			header := dns.RR_Header{Name: string(appendNameText(nil, record.Owner)), Rrtype: record.Type, Class: dns.ClassINET, Ttl: TTL, Rdlength: uint16(len(record.Data))}
			if expected, _, err := dns.UnpackRRWithHeader(header, record.Data, 0); err != nil || !parsed[expected.String()] {
				t.Fatalf("master file lacks %v (error: %v)", expected, err)
			}
		}
	}
	builder, recordCount := zone.NewBuilder(), 3 // The apex has SOA and two NS.
	for index := range uint32(zone.spec.NameCount) {
		subtree := builder.BuildSubtree(index)
		recordCount += len(subtree)
		expectParsed(subtree)
		rrset, glue := builder.BuildAnswer(index, Stamp{})
		expectParsed(rrset)
		expectParsed(glue)
	}
	if len(parsed) != recordCount {
		t.Errorf("master file has %d records, expected %d", len(parsed), recordCount)
	}
}

func TestLoadZoneRestoresTheSpec(t *testing.T) {
	expected, path := newMixedSpec(), filepath.Join(t.TempDir(), "zone")
	expected.Seed = math.MaxUint64
	require.NoError(t, newTestZone(t, expected).SaveMasterFile(path))
	if actual, err := LoadZone(path); err != nil || actual.Spec() != expected {
		t.Errorf("LoadZone = %+v, %v, expected %+v", actual, err, expected)
	}
}

func TestStampIsRecoveredFromEveryKind(t *testing.T) {
	builder := newTestZone(t, newMixedSpec()).NewBuilder()
	for index := range uint32(200) {
		for _, expected := range []Stamp{{}, {1, 1}, {MaxStampField, MaxStampField}} {
			if rrset, _ := builder.BuildAnswer(index, expected); ExtractStamp(rrset) != expected {
				t.Fatalf("stamp at index %d = %+v, expected %+v", index, ExtractStamp(rrset), expected)
			}
		}
	}
}

func TestInvalidSpecIsRejected(t *testing.T) {
	for expected, edit := range map[string]func(*Spec){
		"name count":              func(s *Spec) { s.NameCount = 0 },
		"origin":                  func(s *Spec) { s.Origin = "a b" },
		"sibling glue percentage": func(s *Spec) { s.GluePercent, s.SiblingGluePercent = 60, 60 },
		"with sibling glue":       func(s *Spec) { s.NameCount, s.SiblingGluePercent = 99, 1 },
	} {
		spec := NewSpec(1000)
		edit(&spec)
		if _, err := NewZone(spec); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one about %q", err, expected)
		}
	}
}

func FuzzParseHeader(f *testing.F) {
	f.Add(headerPrefix + `{"origin":"Test","name_count":100,"sibling_glue_percent":50,"delegation_percent":100}`)
	f.Add(headerPrefix + `{"origin":".","name_count":1}`)
	f.Fuzz(func(t *testing.T, line string) {
		spec, err := ParseHeader(line)
		if err != nil {
			return
		}
		if zone, err := NewZone(spec); err == nil && len(zone.NewBuilder().BuildSubtree(0)) < 2 {
			t.Errorf("first name of %+v has fewer than 2 records", spec)
		}
	})
}
