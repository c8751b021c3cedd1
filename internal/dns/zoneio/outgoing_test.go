package zoneio_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Each transfer starts while the client of the one before it has yet to read its first record.
func TestIncrementalTransfersShareTheirMemory(t *testing.T) {
	const changeMiB = 8
	c := changelogtest.NewCluster(t)
	text := strings.Repeat(strings.Repeat("x", 255)+" ", 128)
	for index := range changeMiB * 32 {
		c.SetText(text, fmt.Sprint("n", index))()
	}
	c.RunRounds(8)
	errStopped := errors.New("stopped")
	var countTransfers func(limit int) int
	countTransfers = func(limit int) (count int) {
		err := c.TransferChanges(t.Context(), c.Zone, 1, func([]zone.Record) error {
			if count = 1; limit > 1 {
				count += countTransfers(limit - 1)
			}
			return errStopped
		})
		require.ErrorIs(t, err, []error{changelog.ErrNoHistory, errStopped}[min(count, 1)])
		return count
	}
	for range 2 {
		require.InDelta(t, 128/changeMiB, countTransfers(24), 1)
	}
}
