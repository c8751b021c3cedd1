package zoneio

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func formatDelegations(first, last int, host string) string {
	return fmt.Sprintf("$GENERATE %d-%d n$ NS %s\n", first, last, host)
}

func TestLargeReductionNeedsConfirmation(t *testing.T) {
	const host = "ns.example.net."
	served := formatDelegations(1, 5000, host) + formatDelegations(1, 5000, "b."+host)
	for name, test := range map[string]struct{ text, expected string }{
		"last 2% missing":             {formatDelegations(1, 5000, host) + formatDelegations(1, 4800, "b."+host), "at least 200 of the 10003"},
		"additions hide the deletion": {formatDelegations(2501, 15000, host), "of the 10003 served records"},
		"last 0.5% missing":           {formatDelegations(1, 5000, host) + formatDelegations(1, 4950, "b."+host), ""},
		"every record changed":        {formatDelegations(1, 5000, "c."+host) + formatDelegations(1, 5000, "d."+host), ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.requireImport(smallZone + served)
			_, err := f.importText(smallZone+test.text, guardedReplacement)
			if test.expected == "" {
				require.NoError(t, err)
				return
			}
			require.ErrorIs(t, err, ErrLargeReduction)
			require.ErrorContains(t, err, test.expected)
			require.Len(t, f.exportLines(), 10003)
		})
	}
}

func TestSmallReductionIsCounted(t *testing.T) {
	f := newFixture(t)
	f.requireImport(smallZone + formatDelegations(1, 10, "ns."))
	summary, err := f.importText(smallZone+"c TXT new\n", guardedReplacement)
	require.NoError(t, err)
	require.EqualValues(t, 10, summary.DeletedCount)
}

func TestAcceptedRiskDoesNotCoverAnother(t *testing.T) {
	f := newFixture(t)
	f.requireImport(smallZone + formatDelegations(1, 100, "ns."))
	_, err := f.importText(ExportStartComment+"\n"+smallZone, Options{Replace: true, AcceptRisk: func(risk error) error {
		if errors.Is(risk, ErrIncompleteExport) {
			return nil
		}
		return risk
	}})
	require.ErrorIs(t, err, ErrLargeReduction)
}

func TestEachTruncationOfTheLastLineIsRefused(t *testing.T) {
	for _, line := range []string{
		"c NS ns.example.net.", "c 60 IN A 192.0.2.200", "c AAAA 2001:db8::1:53", "c MX 10 Mail.a", `c TXT "first" "second"`, "c TXT unquoted",
	} {
		f := newFixture(t)
		f.requireImport(smallZone + line + "\n")
		for size := 2; size < len(line); size++ {
			_, err := f.importText(smallZone+line[:size], guardedReplacement)
			require.Error(t, err, "last line %q", line[:size])
		}
		_, err := f.importText(smallZone+line, guardedReplacement)
		require.NoError(t, err, "last line %q", line)
	}
}

func TestLastLineWithoutALineBreak(t *testing.T) {
	const served = "c NS ns.example.net.\nd A 192.0.2.12\n"
	for text, isRefused := range map[string]bool{
		served + "new NS ns.exam":                true,
		served + "new NS ns.example.":            true,
		"c NS ns.example.net.\nd A 192.0.2.1":    true,
		"c NS ns.example.net.\nd A 192.0.2.1\r":  false,
		"c NS ns.example.net.\nd A 192.0.2.1 ;":  false,
		"c NS ns.example.net.\nd A (192.0.2.1)":  false,
		"c NS ns.example.net.\nd A 192.0.2.13":   false,
		served + "d A 192.0.2.1":                 false,
		served + "new A 192.0.2.1":               false,
		served + "new NS ns.example.net.":        false,
		served + "new NS other.example.net.":     false,
		served + "$GENERATE 1-2 n$ NS ns.exam$.": false,
	} {
		f := newFixture(t)
		f.requireImport(smallZone + served)
		_, err := f.importText(smallZone+text, guardedReplacement)
		require.Equal(t, []bool{isRefused, isRefused}, []bool{err != nil, errors.Is(err, ErrTruncatedRecord)}, "text %q: error %v", text, err)
	}
}

func TestIncludedFileThatEndsInsideARecordIsRefused(t *testing.T) {
	f, directory := newFixture(t), t.TempDir()
	f.requireImport(smallZone + "c NS ns.example.net.\n")
	path := filepath.Join(directory, "main.zone")
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(smallZone, "a TXT", "@ NS ns.\n$INCLUDE part.zone\na TXT", 1)), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "part.zone"), []byte("\nc NS ns.exam"), 0o600))
	_, err := f.Import(t.Context(), FromFile(path), guardedReplacement)
	require.ErrorContains(t, err, "part.zone: line 2 has no line break, and its data is the start of the served ns.example.net.")
}

func TestSmallPartOfALargeZoneNeedsAnExpectedCount(t *testing.T) {
	f, options := newFixture(t), guardedReplacement
	f.requireImport(smallZone + formatDelegations(1, 20000, "ns."))
	text := smallZone + formatDelegations(1, 19810, "ns.")
	for _, options.ExpectedDeletions = range []*uint32{nil, new(uint32(0)), new(uint32(189))} {
		_, err := f.importText(text, options)
		require.ErrorIs(t, err, ErrLargeReduction)
	}
	options.ExpectedDeletions = new(uint32(190))
	_, err := f.importText(ExportStartComment+"\n"+text, options)
	require.ErrorIs(t, err, ErrIncompleteExport)
	_, err = f.importText(text, options)
	require.NoError(t, err)
}
