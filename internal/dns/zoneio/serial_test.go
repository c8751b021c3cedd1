package zoneio

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The sequencer takes its serials from the same zone.SOA.GetNextSerial (RFC 2136, section 7.11).
func TestSerialSkipsZero(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		_, err := f.importText(strings.Replace(smallZone, " 1 2 ", " 4294967295 2 ", 1), Options{Replace: true})
		require.NoError(t, err)
	}
	require.EqualValues(t, 1, f.readSerial())
}
