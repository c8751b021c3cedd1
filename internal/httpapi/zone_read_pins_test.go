package httpapi

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// restartingScanner loses one pin in lastShard, after the other shards have been read from it.
type restartingScanner struct {
	kv.Scanner
	lastShard kv.ShardID
	hasFailed atomic.Bool
	// finished holds a channel for each pin, which receives the result of each other shard.
	finished sync.Map
}

func (s *restartingScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	if s.hasFailed.Load() {
		return s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
	}
	stored, _ := s.finished.LoadOrStore(pin, make(chan error, s.lastShard))
	finished := stored.(chan error)
	if shard != s.lastShard {
		err := s.Scanner.ScanPinned(ctx, shard, pin, id, visit)
		finished <- err
		return err
	}
	for range s.lastShard - 1 {
		if err := <-finished; err != nil {
			return err
		}
	}
	s.hasFailed.Store(true)
	return kv.ErrNoQuorum
}

// Three members of a group restart, one after another, once the response has begun.
func TestZoneReadSurvivesLostPins(t *testing.T) {
	const nameCount = 10_000
	f := newFixture(t)
	f.other.Import(exampleZone + "$GENERATE 1-10000 n$ TXT " + strings.Repeat("x", 200) + "\n")
	scanner := &restartingScanner{Scanner: f.process.Store, lastShard: kv.ShardID(f.other.Catalog.GetState().ShardCount)}
	f.process.Transfer.Scanner = scanner
	statusCode, body, err := f.send(http.MethodGet, examplePath, "")
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, statusCode)
	require.Equal(t, nameCount, strings.Count(body, strings.Repeat("x", 200)))
	require.True(t, scanner.hasFailed.Load())
}

// The description is read first, and the records are those of a later serial.
func TestZoneReadDescribesTheSerialOfItsRecords(t *testing.T) {
	soa := testutil.RequireValue(zone.NewRecord(testutil.RequireValue(dns.NewRR("example. 60 SOA ns. admin. 8 1 1 1 1"))))
	for expected, records := range map[string][]zone.Record{`"serial":8,"edited_serial":8,`: {soa}, `"serial":7,"edited_serial":7,`: nil} {
		recorder := httptest.NewRecorder()
		e := &exchange{ResponseWriter: recorder, request: httptest.NewRequest(http.MethodGet, examplePath, nil)}
		require.NoError(t, writeZone(e, http.StatusOK, zoneDescription{Serial: 7, EditedSerial: 7}, func(visit func([]zone.Record) error) error {
			return visit(records)
		}))
		require.Contains(t, recorder.Body.String(), expected)
		require.True(t, json.Valid(recorder.Body.Bytes()))
	}
}
