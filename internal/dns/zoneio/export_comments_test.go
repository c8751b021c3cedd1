package zoneio_test

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
)

func exportText(t *testing.T, p *querytest.Process) string {
	var text strings.Builder
	require.NoError(t, p.Transfer.ExportText(t.Context(), []byte(pairZone), &text))
	return text.String()
}

func replaceUnlessRisky(t *testing.T, p *querytest.Process, text string) error {
	options := zoneio.Options{Replace: true, AcceptRisk: func(risk error) error { return risk }}
	_, err := p.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), options)
	return err
}

func TestOutdatedExportIsRecognizedUnderANewZoneID(t *testing.T) {
	const edit = "edited.example. 60 A 192.0.2.1\n"
	for name, changeID := range map[string]func(t *testing.T, p *querytest.Process, export string){
		"import": func(t *testing.T, p *querytest.Process, export string) {
			require.NoError(t, replaceUnlessRisky(t, p, export+"earlier."+edit))
		},
		"rebuild": func(t *testing.T, p *querytest.Process, _ string) {
			require.NoError(t, findCommand("rebuild")(t.Context(), p))
		},
		"sign": func(_ *testing.T, p *querytest.Process, _ string) { p.Sign("example.", dnssec.NSEC) },
		"import and sign": func(t *testing.T, p *querytest.Process, export string) {
			require.NoError(t, replaceUnlessRisky(t, p, export+"earlier."+edit))
			p.Sign("example.", dnssec.NSEC)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for _, expected := range []error{nil, zoneio.ErrOutdatedExport} {
					p := querytest.NewCluster(t, apexText)
					export := exportText(t, p)
					if changeID(t, p, export); expected != nil {
						p.Update("example.", "add new 60 A 192.0.2.7")
						p.Coordinator.WaitForCleanups()
					}
					require.ErrorIs(t, replaceUnlessRisky(t, p, export+edit), expected)
				}
			})
		})
	}
}

func TestExportIsOutdatedAfterTheImportOfALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := querytest.NewCluster(t, apexText)
		earlier := exportText(t, p)
		p.Update("example.", "add new 60 A 192.0.2.7")
		p.Coordinator.WaitForCleanups()
		require.NoError(t, replaceUnlessRisky(t, p, exportText(t, p)))
		require.ErrorIs(t, replaceUnlessRisky(t, p, earlier), zoneio.ErrOutdatedExport)
	})
}

func TestOtherSignaturesUnderTheSameSerialAreARisk(t *testing.T) {
	var files [2]string
	for index := range files {
		signer := querytest.NewCluster(t, apexText)
		signer.Sign("example.", dnssec.NSEC)
		files[index] = exportText(t, signer)
	}
	p := querytest.NewCluster(t, files[0])
	require.NoError(t, replaceUnlessRisky(t, p, files[0]))
	require.ErrorIs(t, replaceUnlessRisky(t, p, files[1]), zoneio.ErrRepeatedSerial)
}

func TestExportHasTheContentOfItsSerial(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.RunRounds(2)
	c.SetText("acknowledged", "a")()
	var text strings.Builder
	require.ErrorIs(t, c.ExportSerial(t.Context(), c.Zone.Layout.Apex, &text), changelog.ErrNotSealed)
	require.Empty(t, text.String())

	// The sequencer runs while the export waits, and another update follows the seal.
	isSealing := false
	c.Memory.SleepHook = func(time.Duration) {
		if !isSealing {
			isSealing = true
			c.RunRounds(4)
			c.SetText("later", "b")()
		}
	}
	require.NoError(t, c.ExportSerial(t.Context(), c.Zone.Layout.Apex, &text))
	require.Equal(t, "2", strings.Fields(text.String())[6])
	require.Contains(t, text.String(), "acknowledged")
	require.NotContains(t, text.String(), "later")
}

func TestExportIsOutdatedAfterTheImportOfAnEqualOne(t *testing.T) {
	p := querytest.NewCluster(t, apexText)
	first, second := exportText(t, p), exportText(t, p)
	require.NoError(t, replaceUnlessRisky(t, p, first+"first.example. 60 A 192.0.2.1\n"))
	require.ErrorIs(t, replaceUnlessRisky(t, p, second+"second.example. 60 A 192.0.2.2\n"), zoneio.ErrOutdatedExport)
}

func TestSecondaryIsRepairedFromItsPrimaryAtTheSameSerial(t *testing.T) {
	p := querytest.NewCluster(t)
	follow := func(label, address string) error {
		primary := &catalog.Primary{Addresses: []netip.AddrPort{netip.MustParseAddrPort(address)}}
		return makeImport(label, zoneio.Options{Replace: true, Primary: primary, AcceptRisk: func(risk error) error { return risk }})(t.Context(), p)
	}
	require.NoError(t, follow("incomplete", "192.0.2.1:53"))
	require.NoError(t, follow("complete", "192.0.2.1:53"))
	require.ErrorIs(t, follow("other", "192.0.2.2:53"), zoneio.ErrRepeatedSerial)
}

// The release of format 2 reads only the first two fields of the last line, and expects a tag that identifies the zone's ID.
func TestPreviousReleaseRecognizesAnExport(t *testing.T) {
	p := querytest.NewCluster(t, apexText)
	state := p.Catalog.GetState()
	key := state.HashSecret.MakeKey(state.FindZone("\x07example\x00").ID, []byte("\xfeexport"))
	require.Contains(t, exportText(t, p), fmt.Sprintf("; stripedns export ends: zone %x content ", key[8:]))
}
