package zoneio_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

// presignedText has a placeholder signature, which marks the zone as signed and causes only a warning.
const presignedText = apexText + `@ RRSIG SOA 15 1 300 20990101000000 20200101000000 1 example. AAAA
www A 192.0.2.1
www TXT text
*.empty A 192.0.2.2
alias DNAME example.net.
occluded.alias A 192.0.2.3
secure NS ns.secure
secure DS 1 15 1 0000000000000000000000000000000000000000
secure A 192.0.2.4
ns.secure A 192.0.2.4
insecure.branch NS ns.invalid.
`

// listChainTypes returns the bitmaps of the complete NSEC3 chain of presignedText, by owner.
func listChainTypes() map[string]string {
	return map[string]string{
		"example.": "NS SOA NSEC3PARAM", "www.example.": "A TXT", "empty.example.": "", "*.empty.example.": "A", "alias.example.": "DNAME",
		"secure.example.": "NS DS", "branch.example.": "", "insecure.branch.example.": "NS",
	}
}

func hashName(name string) string { return dns.HashName(name, dns.SHA1, 1, "ab") }

// formatNSEC3Zone sets the opt-out flag of each record for whose interval isOptOut returns true.
func formatNSEC3Zone(types map[string]string, isOptOut func(hash, nextHash string) bool) string {
	names := slices.SortedFunc(maps.Keys(types), func(a, b string) int { return strings.Compare(hashName(a), hashName(b)) })
	text := presignedText + "@ NSEC3PARAM 1 0 1 ab\n"
	for index, name := range names {
		flags, nextHash := 0, hashName(names[(index+1)%len(names)])
		if isOptOut(hashName(name), nextHash) {
			flags = 1
		}
		text += fmt.Sprintf("%s NSEC3 1 %d 1 ab %s %s\n", hashName(name), flags, nextHash, types[name])
	}
	return text
}

// formatNSECZone leaves out the names without types.
func formatNSECZone(types map[string]string) string {
	names := slices.DeleteFunc(
		[]string{"example.", "alias.example.", "insecure.branch.example.", "*.empty.example.", "secure.example.", "www.example."},
		func(name string) bool { return types[name] == "" })
	text := presignedText
	for index, name := range names {
		text += fmt.Sprintf("%s NSEC %s %s\n", name, names[(index+1)%len(names)], types[name])
	}
	return text
}

// requireChainError requires that text is valid if expected is empty.
func requireChainError(t *testing.T, text, expected string) {
	t.Helper()
	_, err := zoneio.Check(t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{})
	if expected == "" {
		require.NoError(t, err)
		return
	}
	require.ErrorIs(t, err, zonefile.ErrInvalidChain, expected)
	require.ErrorContains(t, err, expected)
}

func TestChainMustHaveEveryAuthoritativeName(t *testing.T) {
	for _, omitted := range append(slices.Collect(maps.Keys(listChainTypes())), "") {
		types := listChainTypes()
		selectError := func(isValid bool) string {
			if isValid || omitted == "" {
				return ""
			}
			return "chain lacks the name " + omitted
		}
		isEmpty := types[omitted] == ""
		delete(types, omitted)
		for _, isOptOut := range []bool{false, true} {
			text := formatNSEC3Zone(types, func(_, _ string) bool { return isOptOut })
			requireChainError(t, text, selectError(isOptOut && strings.HasSuffix(omitted, "branch.example.")))
		}
		if omitted != "example." {
			requireChainError(t, formatNSECZone(types), selectError(isEmpty))
		}
	}
}

func TestChainMustHaveEveryAuthoritativeType(t *testing.T) {
	for name, omitted := range map[string]string{"www.example.": "TXT", "secure.example.": "DS"} {
		types := listChainTypes()
		types[name] = strings.TrimSuffix(types[name], omitted)
		expected := fmt.Sprintf("record for %s lacks the type %s", name, omitted)
		requireChainError(t, formatNSECZone(types), expected)
		requireChainError(t, formatNSEC3Zone(types, func(_, _ string) bool { return true }), expected)
	}
}

func TestOptOutMustCoverTheNextCloserName(t *testing.T) {
	types := listChainTypes()
	for _, nextCloser := range []string{"insecure.branch.example.", "branch.example."} {
		delete(types, nextCloser)
		isCovering := func(hash, nextHash string) bool {
			isAfter, isBefore := hash < hashName(nextCloser), hashName(nextCloser) < nextHash
			return isAfter && isBefore || hash >= nextHash && (isAfter || isBefore)
		}
		requireChainError(t, formatNSEC3Zone(types, isCovering), "")
		requireChainError(t, formatNSEC3Zone(types, func(hash, nextHash string) bool { return !isCovering(hash, nextHash) }), "lacks the name "+nextCloser)
	}
}

func TestIncompleteChainIsRefusedOnlyInNewInput(t *testing.T) {
	types, name := listChainTypes(), catalogtest.ParseName(t, "example.")
	delete(types, "www.example.")
	text, process := formatNSECZone(types), querytest.NewCluster(t)
	_, err := process.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{})
	require.ErrorContains(t, err, "the NSEC chain lacks the name www.example.")
	require.Nil(t, process.Catalog.GetState().FindZone(name))

	_, err = process.Transfer.Import(t.Context(), zoneio.FromBackup(strings.NewReader(text)), zoneio.Options{ExportedAt: time.Now()})
	require.NoError(t, err)
	_, err = process.Transfer.Rebuild(t.Context(), []byte(name), zoneio.Options{})
	require.NoError(t, err)
	summary, err := process.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{Replace: true, AllowsBogus: true})
	require.NoError(t, err)
	require.ErrorIs(t, summary.SignatureError, zonefile.ErrInvalidChain)
	require.NotNil(t, process.Catalog.GetState().FindZone(name).Layout.Chain)
}

// Knot DNS leaves the NSEC records below a new zone cut outside its chain, and keeps those below a DNAME record in it.
func TestOccludedNSECRecordsMayBeInOrOutsideTheChain(t *testing.T) {
	// 300 children make the occluding name a split point.
	for _, childCount := range []int{2, 300} {
		for _, occluder := range []string{"NS ns.invalid.", "DNAME example.net."} {
			for _, next := range []string{"example.", "host000.zone", "host001.zone"} {
				text := apexText + "@ RRSIG SOA 15 1 300 20990101000000 20200101000000 1 example. AAAA\n@ NSEC zone NS SOA\n" +
					fmt.Sprintf("zone %s\nzone NSEC %s NS DNAME\n", occluder, next)
				for index := range childCount {
					childNext := fmt.Sprintf("host%03d.zone", index+1)
					if index == childCount-1 {
						childNext = "example."
					}
					text += fmt.Sprintf("host%03[1]d.zone A 192.0.2.1\nhost%03[1]d.zone NSEC %[2]s A\n", index, childNext)
				}
				requireChainError(t, text, map[string]string{"host001.zone": "the NSEC chain is broken"}[next])
			}
		}
	}
}

// PowerDNS links to every nested zone cut, and gives the other names below a zone cut no NSEC record.
func TestChainMayLinkToANestedZoneCut(t *testing.T) {
	// 300 children make their parent a split point.
	for _, childCount := range []int{0, 300} {
		for _, record := range []string{"A 192.0.2.1", "DNAME example.net."} {
			text := apexText + "@ RRSIG SOA 15 1 300 20990101000000 20200101000000 1 example. AAAA\n@ NSEC cut NS SOA\n" +
				"cut NS ns.invalid.\ncut NSEC nested.parent.cut NS\nparent.cut " + record + "\n" +
				"nested.parent.cut NS ns.invalid.\nnested.parent.cut NSEC example. NS\n"
			for index := range childCount {
				text += fmt.Sprintf("host%d.parent.cut A 192.0.2.1\n", index)
			}
			requireChainError(t, text, "")
		}
	}
}
