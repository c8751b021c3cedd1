package secondary

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// chainVersion describes one serial of a signed zone.
type chainVersion struct {
	// records are the lines of the zone below its apex, and bitmaps the types in its chain by name. Names are relative.
	records  []string
	bitmaps  map[string]string
	isOptOut bool
}

// copyWith returns the version after edits. "+" and "-" add and remove a record, "NAME=TYPES" sets a bitmap, and "!NAME" removes one.
func (v chainVersion) copyWith(edits ...string) chainVersion {
	v.records, v.bitmaps = slices.Clone(v.records), maps.Clone(v.bitmaps)
	for _, edit := range edits {
		switch name, bitmap, _ := strings.Cut(edit, "="); edit[0] {
		case '+':
			v.records = append(v.records, edit[1:])
		case '-':
			v.records = slices.DeleteFunc(v.records, func(record string) bool { return record == edit[1:] })
		case '!':
			delete(v.bitmaps, edit[1:])
		default:
			v.bitmaps[name] = bitmap
		}
	}
	return v
}

// listLines returns the records with a complete ring of NSEC3 or NSEC records. With NSEC, an empty bitmap omits the name.
func (v chainVersion) listLines(isHashed bool) []string {
	lines, bitmaps := []string{"test. 60 NSEC3PARAM 1 0 0 -"}, map[string]string{"test.": "NS SOA DNSKEY"}
	for _, record := range v.records {
		lines = append(lines, strings.Replace(record, " ", ".test. 60 ", 1))
	}
	for name, bitmap := range v.bitmaps {
		if isHashed || bitmap != "" {
			bitmaps[name+".test."] = bitmap
		}
	}
	getKey := func(name string) string {
		if isHashed {
			return dns.HashName(name, dns.SHA1, 0, "")
		}
		labels := dns.SplitDomainName(name)
		slices.Reverse(labels)
		return strings.Join(labels, " ")
	}
	names := slices.SortedFunc(maps.Keys(bitmaps), func(a, b string) int { return strings.Compare(getKey(a), getKey(b)) })
	for index, name := range names {
		if next := names[(index+1)%len(names)]; isHashed {
			flags := map[bool]int{true: 1}[v.isOptOut]
			lines = append(lines, fmt.Sprintf("%s.test. 60 NSEC3 1 %d 0 - %s %s", strings.ToLower(getKey(name)), flags, getKey(next), bitmaps[name]))
		} else {
			lines = append(lines, fmt.Sprintf("%s 60 NSEC %s %s", name, next, bitmaps[name]))
		}
	}
	return slices.DeleteFunc(lines, func(line string) bool { return !isHashed && strings.Contains(line, "NSEC3PARAM") })
}

// refreshBetween imports the lines before, and refreshes from a primary that has the lines after.
func refreshBetween(t *testing.T, before, after []string) (servedSerial uint32, isIncremental bool, _ error) {
	f := newFixture(t)
	sign, apexRecords := newSigner(t)
	apexRecords = apexRecords[:4] // Without the NSEC record and its signature.
	signDifference := func(lines, others []string) (records []dns.RR) {
		for _, line := range lines {
			if !slices.Contains(others, line) {
				records = append(records, sign(parseRecord(line))...)
			}
		}
		return records
	}
	first, second := sign(makeSOA(1, 600)), sign(makeSOA(2, 600))
	f.followWithRecords(startScriptedPrimary(t, 600, map[uint16][]dns.RR{
		dns.TypeIXFR: slices.Concat(second[:1], first, signDifference(before, after), second, signDifference(after, before), second[:1]),
		dns.TypeAXFR: slices.Concat(second, apexRecords, signDifference(after, nil), second[:1]),
	}), slices.Concat(first, apexRecords, signDifference(before, nil)))
	importedID := f.Catalog.GetState().FindZone(f.served.Name).ID
	err := f.tryRefresh(&followedZone{})
	served := f.Catalog.GetState().FindZone(f.served.Name)
	soa := testutil.RequireValue(f.ReadSOA(t.Context(), served))
	return soa.GetSerial(0), served.ID == importedID, err
}

// makeChainVersion returns a zone in which co and cut are split points.
func makeChainVersion(isOptOut bool) chainVersion {
	version := chainVersion{bitmaps: map[string]string{}, isOptOut: isOptOut}.copyWith(
		"+www A 192.0.2.1", "www=A", "+x.empty A 192.0.2.1", "x.empty=A", "empty=", "co=", "+cut NS ns.", "cut=NS", "+insecure NS ns.")
	if !isOptOut {
		version.bitmaps["insecure"] = "NS"
	}
	for index := range 40 {
		name := fmt.Sprintf("host%d", index)
		version = version.copyWith("+"+name+".co TXT "+strings.Repeat("x", 40), name+".co=TXT", "+"+name+".cut TXT "+strings.Repeat("x", 40))
	}
	return version
}

func TestDeltaMustKeepTheChainComplete(t *testing.T) {
	const all, hashed = "NSEC NSEC3 opt-out", "NSEC3 opt-out"
	for _, test := range []struct {
		edits []string
		// refusingKinds lists the kinds of chain that the edits leave incomplete. The others must need no full transfer.
		refusingKinds string
	}{
		{[]string{"+new A 192.0.2.1"}, all},
		{[]string{"+new A 192.0.2.1", "new=A"}, ""},
		{[]string{"+new.co A 192.0.2.1", "new.co=A"}, ""},
		{[]string{"+x.new A 192.0.2.1", "x.new=A"}, hashed},
		{[]string{"+x.new A 192.0.2.1", "x.new=A", "new="}, ""},
		{[]string{"+www TXT text"}, all},
		{[]string{"+www TXT text", "www=A TXT"}, ""},
		{[]string{"+co TXT text", "co=TXT"}, ""},
		{[]string{"www=TXT"}, all},
		{[]string{"!www"}, all},
		{[]string{"!www", "-www A 192.0.2.1"}, ""},
		{[]string{"!empty"}, hashed},
		{[]string{"!empty", "!x.empty", "-x.empty A 192.0.2.1"}, ""},
		{[]string{"!co", "!host0.co", "-host0.co TXT " + strings.Repeat("x", 40)}, hashed},
		{[]string{"+new NS ns."}, "NSEC NSEC3"},
		{[]string{"!insecure"}, "NSEC NSEC3"},
		{[]string{"+new.cut A 192.0.2.1"}, ""},
		{[]string{"-cut NS ns.", "cut="}, all},
	} {
		for kind := range strings.FieldsSeq(all) {
			t.Run(fmt.Sprint(kind, test.edits), func(t *testing.T) {
				t.Parallel()
				before := makeChainVersion(kind == "opt-out")
				serial, isIncremental, err := refreshBetween(t, before.listLines(kind != "NSEC"), before.copyWith(test.edits...).listLines(kind != "NSEC"))
				require.True(t, isIncremental)
				if slices.Contains(strings.Fields(test.refusingKinds), kind) {
					require.ErrorContains(t, err, "lacks the")
					require.EqualValues(t, 1, serial)
				} else {
					require.NoError(t, err)
					require.EqualValues(t, 2, serial)
				}
			})
		}
	}
}

func TestDeltaMustNotRemoveOptOutFromAnOmittedDelegation(t *testing.T) {
	before := makeChainVersion(true)
	after := before.copyWith()
	after.isOptOut = false
	_, _, err := refreshBetween(t, before.listLines(true), after.listLines(true))
	require.ErrorContains(t, err, "lacks the name insecure.test.")
	serial, _, err := refreshBetween(t, before.listLines(true), after.copyWith("insecure=NS").listLines(true))
	require.NoError(t, err)
	require.EqualValues(t, 2, serial)
}

func TestDeltaMustLinkToANewNSEC3Record(t *testing.T) {
	version := makeChainVersion(false)
	before := version.listLines(true)
	added := slices.DeleteFunc(version.copyWith("+new A 192.0.2.1", "new=A").listLines(true), func(line string) bool {
		return !strings.HasPrefix(line, "new.") && !strings.HasPrefix(line, strings.ToLower(dns.HashName("new.test.", dns.SHA1, 0, "")))
	})
	_, _, err := refreshBetween(t, before, slices.Concat(before, added))
	require.ErrorContains(t, err, "the NSEC3 chain is broken")
}

// BIND signs the SOA record first, and announces the chain at the apex only when that is complete.
func TestIncrementalSigningNeedsOneFullTransfer(t *testing.T) {
	for _, denial := range []string{"NSEC", "NSEC3"} {
		complete := makeChainVersion(false).listLines(denial == "NSEC3")
		unannounced := slices.DeleteFunc(slices.Clone(complete), func(line string) bool { return strings.HasPrefix(line, "test. ") })
		partial := slices.DeleteFunc(slices.Clone(unannounced), func(line string) bool { return strings.Contains(line, " 60 NSEC") })
		for _, test := range []struct {
			name          string
			before, after []string
			isIncremental bool
		}{
			{"the chain grows", partial, unannounced, true},
			{"the apex announces the chain", unannounced, complete, false},
			{"the apex withdraws the chain", complete, unannounced, false},
		} {
			t.Run(denial+"/"+test.name, func(t *testing.T) {
				t.Parallel()
				serial, isIncremental, err := refreshBetween(t, test.before, test.after)
				require.NoError(t, err)
				require.EqualValues(t, 2, serial)
				require.Equal(t, test.isIncremental, isIncremental)
			})
		}
	}
}
