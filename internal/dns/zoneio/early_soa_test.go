package zoneio_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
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

// transferWithSlowPin returns the records of a transfer whose serial takes 2 s and whose pins take 13 s of virtual time, and the longest
// time between two of its messages. onSeal runs once the serial is sealed.
func transferWithSlowPin(t *testing.T, onSeal func(*changelogtest.Cluster)) (records []string, longestGap time.Duration, err error) {
	synctest.Test(t, func(t *testing.T) {
		c := changelogtest.NewCluster(t)
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add @ 60 NS a.", "add @ 60 NS b.", "add @ 60 NS c.", "add d 60 NS a.")).Err)
		store := c.Memory.NewView()
		store.SleepHook = func(time.Duration) {
			time.Sleep(2 * time.Second)
			c.RunRounds(3)
			onSeal(c)
		}
		store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WritePin && write.Shard == 1 {
				time.Sleep(13 * time.Second)
			}
			return kvtest.NoFault
		}
		frontEnd := &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog.NewCatalog(store, c.Catalog.GetCache(), catalog.Options{DisableSharing: true})}
		flushedAt := time.Now()
		flush := func() error {
			longestGap, flushedAt = max(longestGap, time.Since(flushedAt)), time.Now()
			return nil
		}
		err = frontEnd.TransferCurrentZone(t.Context(), c.Zone, func(batch []zone.Record) error {
			for _, record := range batch {
				if description := zone.FormatName(record.Name) + " " + dns.Type(record.Type).String(); record.Type == dns.TypeNS {
					records = append(records, description+" "+zone.FormatName(record.Data))
				} else {
					records = append(records, description)
				}
			}
			return nil
		}, flush)
		require.NoError(t, flush())
	})
	return records, longestGap, err
}

func TestSlowTransferSendsRecordsOfTheApexAhead(t *testing.T) {
	records, longestGap, err := transferWithSlowPin(t, func(*changelogtest.Cluster) {})
	require.NoError(t, err)
	require.Less(t, longestGap, 4*time.Second)
	require.Equal(t, []string{"test. SOA", "test. NS a.", "test. NS b.", "test. NS c.", "test. NS ns.", "d.test. NS a.", "test. SOA"}, records)
}

func TestTransferFailsIfARecordThatItSentAheadIsNotInItsSerial(t *testing.T) {
	records, _, err := transferWithSlowPin(t, func(c *changelogtest.Cluster) {
		require.NoError(t, c.Coordinator.Apply(t.Context(), c.NewRequest("add @ 60 NS 0.")).Err)
	})
	require.ErrorIs(t, err, catalog.ErrConflict)
	require.Contains(t, records, "test. NS 0.")
	require.NotContains(t, records[1:], "test. SOA")
}
