package zoneio_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// The zone is too large to be held back, and none of its updates has a serial when the export begins.
func TestResumableExportHoldsEveryAcknowledgedUpdate(t *testing.T) {
	const nameCount = 200
	for name, hasSequencer := range map[string]bool{"with a sequencer": true, "without one": false} {
		t.Run(name, func(t *testing.T) {
			c := changelogtest.NewCluster(t)
			for index := range nameCount {
				c.SetText(strings.TrimSpace(strings.Repeat(strings.Repeat("x", 250)+" ", 32)), fmt.Sprint("n", index))()
			}
			if hasSequencer {
				runRounds := sync.OnceFunc(func() { c.RunRounds(4) })
				// The export also sleeps before its first scan, and a serial from then would need no wait.
				var hasScanned atomic.Bool
				c.Scanner = pagingScanner{c.Memory, func(kv.PinID) error { hasScanned.Store(true); return nil }}
				c.Memory.SleepHook = func(time.Duration) {
					if hasScanned.Load() {
						runRounds()
					}
				}
			}
			counts := map[uint16]int{}
			require.NoError(t, c.ExportResumable(t.Context(), c.Zone.Layout.Apex, func(records []zone.Record) error {
				for _, record := range records {
					if counts[record.Type]++; record.Type == dns.TypeSOA {
						require.Equal(t, hasSequencer, record.GetSerial() > 1)
					}
				}
				return nil
			}))
			require.Equal(t, map[uint16]int{dns.TypeSOA: 1, dns.TypeNS: 1, dns.TypeTXT: nameCount}, counts)
		})
	}
}
