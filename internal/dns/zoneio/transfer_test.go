package zoneio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const smallZone = "$ORIGIN test.\n$TTL 300\n@ SOA ns hostmaster 1 2 3 4 5\na TXT old\nb TXT old\n"

// streamedZone exceeds maxHeldBytes, so its output starts during the scan.
var streamedZone = smallZone + "$GENERATE 1-10000 name$ TXT " + strings.Repeat("x", 250) + "\n"

var apex = []byte("\x04test\x00")

type fixture struct {
	*Cluster
	t     *testing.T
	store *kvtest.Store
}

func newFixture(t *testing.T) *fixture {
	state := catalogtest.NewGenesis(t, 5, access.NewTSIGKey("admin.", access.Scope{}))
	store := kvtest.NewStore(state.ShardCount, update.Evaluate)
	return &fixture{&Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, catalog.NewCache(state), catalog.Options{})}, t, store}
}

func (f *fixture) importText(text string, options Options) (Summary, error) {
	return f.Import(f.t.Context(), FromBackup(strings.NewReader(text)), options)
}

func (f *fixture) requireImport(text string) {
	f.t.Helper()
	if _, err := f.importText(text, Options{Replace: true}); err != nil {
		f.t.Fatal(err)
	}
}

// exportLines returns the SOA record's last field, then the other records, sorted, as "name data".
func (f *fixture) exportLines() []string {
	f.t.Helper()
	var text strings.Builder
	require.NoError(f.t, f.ExportText(f.t.Context(), apex, &text))
	var lines []string
	for line := range strings.Lines(text.String()) {
		if line[0] == ';' {
			continue
		}
		fields := strings.Fields(line)
		if isFirst := len(lines) == 0; isFirst != (fields[3] == "SOA") {
			f.t.Fatalf("line %d is %q; the SOA record must be first, and only there", len(lines)+1, line)
		}
		lines = append(lines, strings.TrimSuffix(fields[0], ".test.")+" "+fields[len(fields)-1])
	}
	slices.Sort(lines[1:])
	return lines
}

func (f *fixture) expectExport(expected string) {
	f.t.Helper()
	if actual := strings.Join(f.exportLines(), ", "); actual != expected {
		f.t.Errorf("export = %s, expected %s", actual, expected)
	}
}

func TestLargeZoneRoundTrip(t *testing.T) {
	f := newFixture(t)
	summary, err := f.importText(smallZone+"$GENERATE 1-60000 n$ NS ns$.example.\n$GENERATE 1-1000 n$.co A 192.0.2.1\n", Options{})
	if err != nil || summary.RecordCount != 61003 || summary.StripeCount != 61003 || summary.SplitPointCount != 1 {
		t.Fatalf("summary %+v, error %v", summary, err)
	}
	expected := []string{`a "old"`, `b "old"`}
	for index := 1; index <= 60000; index++ {
		if expected = append(expected, fmt.Sprintf("n%d ns%d.example.", index, index)); index <= 1000 {
			expected = append(expected, fmt.Sprintf("n%d.co 192.0.2.1", index))
		}
	}
	slices.Sort(expected)
	if actual := f.exportLines()[1:]; !slices.Equal(actual, expected) {
		t.Errorf("the export of %d records differs from the %d imported", len(actual), len(expected))
	}
}

func TestReplacement(t *testing.T) {
	f := newFixture(t)
	f.requireImport(smallZone)
	replacement := strings.Replace(smallZone, "b TXT old", "c TXT new", 1)
	if _, err := f.importText(replacement, Options{}); !errors.Is(err, catalog.ErrExists) {
		t.Errorf("import without Replace: error %v", err)
	}
	_, err := f.importText(replacement+"a CNAME c\n", Options{Replace: true})
	if _, isContentError := errors.AsType[*zonefile.Error](err); !isContentError || len(f.Catalog.GetState().Stagings) > 0 {
		t.Errorf("invalid zone: error %v, stagings %v, expected none", err, f.Catalog.GetState().Stagings)
	}
	f.expectExport(`test. 5, a "old", b "old"`)
	f.requireImport(replacement)
	f.expectExport(`test. 5, a "old", c "new"`)
}

func TestReplacementNeverLowersSerial(t *testing.T) {
	f := newFixture(t)
	now := time.Now().Unix() + 1000
	var previous uint32
	for _, serial := range []uint32{2_000_000_000, 2_000_000_000, 1, 2_100_000_000} {
		f.requireImport(strings.Replace(smallZone, " 1 2 ", fmt.Sprintf(" %d 2 ", serial), 1))
		actual := f.Catalog.GetState().FindZone(catalog.Name(apex)).SOA.GetSerial(now)
		if actual <= previous || actual > max(previous+1, serial+1000) {
			t.Errorf("serial %d after an import with %d, and %d before it", actual, serial, previous)
		}
		previous = actual
	}
}

func TestLoadFaults(t *testing.T) {
	for _, c := range []struct {
		fault      kvtest.Fault
		faultCount int64
		// isIDKept says whether the first zone ID may be committed.
		isIDKept    bool
		expectedErr error
	}{
		{kvtest.Shed, 5, true, nil},
		{kvtest.LoseRequest, 1, false, nil},
		{kvtest.LoseResponse, 1, false, nil},
		{kvtest.LoseResponse, 1000, false, ErrLoadFailed},
	} {
		f := newFixture(t)
		var loadCount, firstID atomic.Int64
		f.store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind != kv.WriteLoad || loadCount.Add(1) > c.faultCount {
				return kvtest.NoFault
			}
			firstID.CompareAndSwap(0, int64(write.Items[0].Key.Zone()))
			return c.fault
		}
		_, err := f.importText(smallZone, Options{})
		state := f.Catalog.GetState()
		if !errors.Is(err, c.expectedErr) || errors.Is(err, kv.ErrUnknownOutcome) || len(state.Stagings) > 0 || state.IsZoneDead(kv.ZoneID(firstID.Load())) == c.isIDKept {
			t.Errorf("%+v: error %v, stagings %v", c, err, state.Stagings)
		}
		if err == nil {
			f.expectExport(`test. 5, a "old", b "old"`)
		} else if len(state.ListZones()) > 0 {
			t.Errorf("%+v: a zone is served after the error", c)
		}
	}
}

// The coordinator stops after each of its writes in turn. Every export holds all changes or none.
func TestExportDuringTransaction(t *testing.T) {
	const before, after = `test. 5, a "old", b "old"`, `test. 9, a "new"`
	for writeLimit, isApplied := int64(0), false; !isApplied; writeLimit++ {
		f := newFixture(t)
		f.requireImport(smallZone)
		ctx, stopCoordinator := context.WithCancel(t.Context())
		view := f.store.NewView()
		var writeCount atomic.Int64
		view.WriteHook = func(kv.Write) kvtest.Fault {
			if writeCount.Add(1) <= writeLimit {
				return kvtest.NoFault
			}
			stopCoordinator()
			return kvtest.LoseRequest
		}
		state := f.Catalog.GetState()
		coordinator := update.NewCoordinator(view, catalog.NewCatalog(view, catalog.NewCache(state), catalog.Options{DisableSharing: true}), update.Options{})
		request := update.Request{
			Update:     parseUpdate(t, "delete a", "add a 1 TXT new", "delete b", "add @ 1 SOA ns hostmaster 1000 2 3 4 9"),
			Credential: state.ListCredentials()[0],
		}
		result, _ := coordinator.Execute(ctx, request)
		stopCoordinator()
		isApplied = result.RCode == dns.RcodeSuccess
		if actual := strings.Join(f.exportLines(), ", "); actual != after && (isApplied || actual != before) || writeLimit > 100 {
			t.Fatalf("after %d writes with result %+v: export = %s", writeLimit, result, actual)
		}
	}
}

func parseUpdate(t *testing.T, commands ...string) *zone.Update {
	message, err := zonetest.MakeUpdate("test.", commands...)
	require.NoError(t, err)
	packed, err := message.Pack()
	parsed, parseErr := zone.ParseUpdate(packed)
	if err = errors.Join(err, parseErr); err != nil {
		t.Fatal(err)
	}
	return parsed
}

func TestExportErrors(t *testing.T) {
	f := newFixture(t)
	if err := f.ExportText(t.Context(), apex, new(strings.Builder)); !errors.Is(err, catalog.ErrNotFound) {
		t.Errorf("missing zone: error %v", err)
	}
	f.requireImport(streamedZone)
	err := f.ExportRecords(t.Context(), apex, func(records []zone.Record) error {
		if records[0].Type == dns.TypeSOA {
			f.requireImport(smallZone)
		}
		return nil
	})
	if !errors.Is(err, catalog.ErrConflict) {
		t.Errorf("zone replaced during the export: error %v", err)
	}
}

// failingScanner fails a scan if getError returns an error after it.
type failingScanner struct {
	kv.Scanner
	getError func(kv.ShardID) error
}

func (s failingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	return errors.Join(s.Scanner.ScanPinned(ctx, shard, pin, id, visit), s.getError(shard))
}

func TestExportRestartsAfterLostPins(t *testing.T) {
	f := newFixture(t)
	f.requireImport(smallZone)
	var attemptCount atomic.Int32
	f.Scanner = failingScanner{f.store, func(shard kv.ShardID) error {
		if shard == 1 && attemptCount.Add(1) < maxSnapshotCount {
			return kv.ErrNoQuorum
		}
		return nil
	}}
	f.expectExport(`test. 5, a "old", b "old"`)
}

func TestExportDoesNotRestartAfterOutput(t *testing.T) {
	f := newFixture(t)
	f.requireImport(streamedZone)
	var soaCount atomic.Int32
	f.Scanner = failingScanner{f.store, func(kv.ShardID) error {
		if soaCount.Load() > 0 {
			return kv.ErrNoQuorum
		}
		return nil
	}}
	require.ErrorIs(t, f.ExportRecords(t.Context(), apex, func(records []zone.Record) error {
		if records[0].Type == dns.TypeSOA {
			soaCount.Add(1)
		}
		return nil
	}), kv.ErrNoQuorum)
	require.EqualValues(t, 1, soaCount.Load())
}
