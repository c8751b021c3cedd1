package zoneio_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// traceTransfer lists the pin, the flush, and the SOA and TXT records of a transfer. On its clock, each wait for the
// sequencer takes waitDuration and the pin takes pinDuration. onWait runs at the end of each wait.
func traceTransfer(t *testing.T, c *changelogtest.Cluster, waitDuration, pinDuration time.Duration, onWait, onFlush func()) (trace []string, _ error) {
	store, now := c.Memory.NewView(), time.Now()
	store.SleepHook = func(time.Duration) {
		now = now.Add(waitDuration)
		c.RunRounds(3)
		onWait()
	}
	var pinOnce sync.Once
	store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WritePin {
			pinOnce.Do(func() { now, trace = now.Add(pinDuration), append(trace, "pin") })
		}
		return kvtest.NoFault
	}
	options := catalog.Options{DisableSharing: true, Now: func() time.Time { return now }}
	frontEnd := &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, c.Catalog.GetCache(), options)}
	err := frontEnd.TransferCurrentZone(t.Context(), c.Zone, func(records []zone.Record) error {
		for _, record := range records {
			switch record.Type {
			case dns.TypeSOA:
				trace = append(trace, fmt.Sprint("serial ", record.GetSerial()))
			case dns.TypeTXT:
				trace = append(trace, string(record.Data[1:]))
			}
		}
		return nil
	}, func() error {
		trace = append(trace, "flush")
		onFlush()
		return nil
	})
	return trace, err
}

func TestSlowTransferSendsItsSOARecordEarly(t *testing.T) {
	for description, test := range map[string]struct {
		waitDuration, pinDuration time.Duration
		expected                  []string
	}{
		"fast":      {0, 0, []string{"pin", "serial 2", "acknowledged", "serial 2"}},
		"slow wait": {3 * time.Second, 0, []string{"serial 2", "flush", "pin", "acknowledged", "serial 2"}},
		"slow pin":  {0, 3 * time.Second, []string{"pin", "serial 2", "flush", "acknowledged", "serial 2"}},
	} {
		c := changelogtest.NewCluster(t)
		c.SetText("acknowledged", "a")()
		trace, err := traceTransfer(t, c, test.waitDuration, test.pinDuration, func() {}, func() {
			c.SetText("later", "a", "b")()
			c.RunRounds(3)
		})
		require.NoError(t, err, description)
		require.Equal(t, test.expected, trace, description)
	}
}

func TestTransferFailsIfItsEarlySOARecordWasWrong(t *testing.T) {
	c := changelogtest.NewCluster(t)
	c.SetText("acknowledged", "a")()
	trace, err := traceTransfer(t, c, 3*time.Second, 0, func() {
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add @ 60 SOA ns. admin. 100 7 7 7 7")).Err)
	}, func() {})
	require.ErrorIs(t, err, catalog.ErrConflict)
	require.Equal(t, []string{"serial 2", "flush", "pin"}, trace)
}
