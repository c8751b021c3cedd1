package zoneio

import (
	"bytes"
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"github.com/ulikunitz/xz"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

var guardedReplacement = Options{Replace: true, AcceptRisk: func(risk error) error { return risk }}

// applyUpdate uses a front end whose cached catalog is state.
func (f *fixture) applyUpdate(state *catalog.State, commands ...string) update.Result {
	coordinator := update.NewCoordinator(f.store, catalog.NewCatalog(f.store, catalog.NewCache(state), catalog.Options{}), update.Options{})
	defer coordinator.WaitForCleanups()
	return coordinator.Apply(f.t.Context(), update.Request{Update: parseUpdate(f.t, commands...), Credential: state.ListCredentials()[0]})
}

func (f *fixture) exportText() string {
	var text strings.Builder
	require.NoError(f.t, f.ExportText(f.t.Context(), apex, &text))
	return text.String()
}

func (f *fixture) readSerial() uint32 {
	record, err := dns.NewRR(f.exportText())
	require.NoError(f.t, err)
	return record.(*dns.SOA).Serial
}

func TestReplacementRefusesConcurrentUpdates(t *testing.T) {
	f := newFixture(t)
	f.requireImport(smallZone)
	earlierState := f.Catalog.GetState()
	_, err := f.Import(t.Context(), func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		content, err := zonefile.Read(ctx, strings.NewReader(smallZone+"@ NS ns\n"), options)
		for _, command := range []string{"add c 1 TXT new", "add @ 1 SOA ns hostmaster 1000000 2 3 4 5"} {
			result := f.applyUpdate(earlierState, command)
			require.ErrorIs(t, result.Err, catalog.ErrZoneFrozen)
			require.Equal(t, dns.RcodeRefused, result.RCode)
		}
		return content, err
	}, Options{Replace: true})
	require.NoError(t, err)
	require.NoError(t, f.applyUpdate(earlierState, "add c 1 TXT new").Err)
}

func TestUpdateAbortsStalledReplacement(t *testing.T) {
	f := newFixture(t)
	f.requireImport(smallZone)
	staged, err := f.Catalog.StageZone(t.Context(), catalog.Name(apex), true)
	require.NoError(t, err)
	f.store.SleepHook = func(time.Duration) {}
	require.NoError(t, f.applyUpdate(f.Catalog.GetState(), "add c 1 TXT new").Err)
	require.ErrorIs(t, staged.Commit(t.Context(), zone.Layout{Apex: apex}, nil), catalog.ErrAborted)
}

func TestReplacementByExport(t *testing.T) {
	f := newFixture(t)
	f.requireImport(smallZone)
	outdated := f.exportText()
	require.NoError(t, f.applyUpdate(f.Catalog.GetState(), "add c 1 TXT new").Err)
	_, err := f.importText(strings.ReplaceAll(outdated, "\n", "\r\n"), guardedReplacement)
	require.ErrorIs(t, err, ErrOutdatedExport)
	current := f.exportText()
	_, err = f.importText(current[:strings.LastIndex(current, ";")], guardedReplacement)
	require.ErrorIs(t, err, ErrIncompleteExport)
	for _, addedLine := range []string{"d.test. 1 TXT first\n", "d.test. 1 TXT second\n"} {
		_, err = f.importText(current+addedLine, guardedReplacement)
		require.NoError(t, err)
	}
	f.expectExport(`test. 5, a "old", b "old", c "new", d "second"`)
}

func TestTruncatedExportOfANewZoneNeedsConfirmation(t *testing.T) {
	source, target := newFixture(t), newFixture(t)
	source.requireImport(smallZone)
	export := source.exportText()
	_, err := target.importText(export[:strings.LastIndex(export, ";")], guardedReplacement)
	require.ErrorIs(t, err, ErrIncompleteExport)
	_, err = target.importText(export, guardedReplacement)
	require.NoError(t, err)
}

func TestCompressedInput(t *testing.T) {
	for format, newWriter := range map[string]func(io.Writer) (io.WriteCloser, error){
		"gzip": func(w io.Writer) (io.WriteCloser, error) { return gzip.NewWriterLevel(w, gzip.BestSpeed) },
		"zstd": func(w io.Writer) (io.WriteCloser, error) { return zstd.NewWriter(w) },
		"xz":   func(w io.Writer) (io.WriteCloser, error) { return xz.NewWriter(w) },
	} {
		var compressed bytes.Buffer
		writer, err := newWriter(&compressed)
		require.NoError(t, err)
		_, err = io.WriteString(writer, smallZone+"@ NS ns\n")
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		for size := compressed.Len(); size > 0; size-- {
			_, err := Check(t.Context(), FromReader(bytes.NewReader(compressed.Bytes()[:size])), Options{})
			require.Equal(t, size == compressed.Len(), err == nil, "%d of %d bytes of %s: error %v", size, compressed.Len(), format, err)
		}
	}
}

func TestRestoredSerialIsNotLower(t *testing.T) {
	f := newFixture(t)
	_, err := f.importText(smallZone, Options{ExportedAt: time.Now().Add(-time.Hour)})
	require.NoError(t, err)
	require.Greater(t, f.readSerial(), uint32(3600))
}

func TestRestoreContinuesAboveTheSerialOfTheDeletedZone(t *testing.T) {
	f := newFixture(t)
	f.requireImport(strings.Replace(smallZone, " 1 2 ", " 1000000 2 ", 1))
	require.NoError(t, f.DeleteZone(t.Context(), catalog.Name(apex)))
	_, err := f.importText(smallZone, Options{ExportedAt: time.Now()})
	require.NoError(t, err)
	require.EqualValues(t, 1000001, f.readSerial())
}
