package backup

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
)

// The first message has no receipt, like one whose receipt was in a recovered shard.
func TestSuccessorOfADamagedZoneRefusesEarlierUpdates(t *testing.T) {
	for name, prepareImport := range map[string]func(*testCluster){
		"replacement":     func(*testCluster) {},
		"deletion":        func(c *testCluster) { require.NoError(c.t, c.Transfer.DeleteZone(c.t.Context(), apex)) },
		"forced deletion": (*testCluster).deleteAndRecord,
	} {
		runWithCluster(t, func(t *testing.T, c *testCluster) {
			signedAt := time.Now()
			c.damageZone()
			prepareImport(c)
			c.Import(formatZone("test.", "192.0.2.20"))
			require.Equal(t, dns.RcodeServerFailure, c.sendSigned(10, signedAt), name)
			require.NotContains(t, c.exportZone(apex), "192.0.2.10", name)
			require.Equal(t, dns.RcodeSuccess, c.sendSigned(30, time.Now()), name)
		})
	}
}
