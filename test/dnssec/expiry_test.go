package dnssec_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// formatSignedZone returns a zone whose NS signature expires at expiry, before the others. No signature is valid.
func formatSignedZone(serial int, expiry time.Time) string {
	formatSignature := func(recordType string, expiry time.Time) string {
		return fmt.Sprintf("@ RRSIG %s 13 1 60 %d %d 1 @ AAAA\n", recordType, expiry.Unix(), expiry.Add(-16*24*time.Hour).Unix())
	}
	later := expiry.Add(10 * 24 * time.Hour)
	return fmt.Sprintf("$ORIGIN static.\n$TTL 60\n@ SOA a. b. %d 2 3 4 5\n@ NS a.\n@ NSEC @ NS SOA RRSIG NSEC\n", serial) +
		formatSignature("SOA", later) + formatSignature("NS", expiry) + formatSignature("NSEC", later)
}

func TestExpiryOfAZoneSignedElsewhereIsReported(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	for index, step := range []struct {
		remaining time.Duration
		isOverdue bool
	}{{24 * time.Hour, true}, {72 * time.Hour, false}} {
		expiry := time.Now().Add(step.remaining).UTC()
		cluster.ImportZone(formatSignedZone(index+1, expiry), "--replace")
		var status string
		harness.WaitUntil(t, "the status has the expiry", func() error {
			if status = cluster.Execute("status").Stdout; !strings.Contains(status, expiry.Format(time.RFC3339)+" (static.)") {
				return fmt.Errorf("the status is %s", status)
			}
			return nil
		})
		require.Equal(t, step.isOverdue, strings.Contains(status, "1 zone with overdue signatures"), status)
	}
}

// Zone example. expires first but is not overdue, because its signatures have a short validity.
func TestStatusNamesTheOverdueZone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Zones: []string{rolloverZone}})
	cluster.Run("zone", "sign", "--signature-validity", "1h", "example.")
	serial := 0
	for remaining, expected := range map[time.Duration]string{
		24 * time.Hour: "1 zone with overdue signatures: the first expires at %s in static.",
		-time.Hour:     "1 zone with expired signatures: the first expired at %s in static.",
	} {
		expiry := time.Now().Add(remaining).UTC()
		serial++
		cluster.ImportZone(formatSignedZone(serial, expiry), "--replace")
		harness.WaitUntil(t, "the status names the zone", func() error {
			if status := cluster.Run("status"); !strings.Contains(status, fmt.Sprintf(expected, expiry.Format(time.RFC3339))) {
				return fmt.Errorf("the status is %s", status)
			}
			return nil
		})
	}
}
