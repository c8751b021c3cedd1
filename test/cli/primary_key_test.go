package cli

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func TestGatewaysLackTheKeyOfAPrimary(t *testing.T) {
	const origin = "followed."
	cluster, _ := startDeployment(t)
	// The REFRESH interval is a day, so only a NOTIFY causes a transfer.
	primary := harness.Start(t, harness.Options{Zones: []string{"$ORIGIN followed.\n@ 60 SOA ns.example. admin 1 86400 86400 864000 60\n@ NS ns.example.\n"}})
	key, gateway := primary.File.TSIG, cluster.Gateways[0]
	keyFile := harness.WriteFile(t, "primary.key", fmt.Sprintf("key %s { algorithm hmac-sha256; secret %q; };", key.Name, key.Secret))
	cluster.Run("zone", "import", "--origin", origin, "--from-primary", primary.Nodes[0].DNS, "--key-file", keyFile, "--follow")
	sendNotify := func(process *harness.Process) int {
		response, _ := harness.Exchange("tcp", process.DNS, new(dns.Msg).SetNotify(origin), &key)
		require.NotNil(t, response)
		return response.Rcode
	}
	for index, server := range cluster.Nodes {
		require.Equal(t, dns.RcodeSuccess, sendNotify(server), "server index %d", index)
	}
	require.Equal(t, dns.RcodeNotAuth, sendNotify(gateway))
	gateway.Stop()
	require.False(t, containsSecret(t, filepath.Dir(gateway.ConfigPath()), key))

	harness.KillAll(cluster.Nodes...)
	for _, process := range cluster.Processes() {
		process.Restart()
	}
	cluster.WaitUntilHealthy()
	primary.Nodes[0].SetRecords(origin, "new.followed. 60 A 192.0.2.9")
	primary.Nodes[0].WaitUntilSerialAbove(origin, 1)
	testutil.WaitUntil(t, "the change has arrived", func() bool {
		return sendNotify(cluster.Nodes[0]) == dns.RcodeSuccess && gateway.CheckAnswer("new.followed.", dns.TypeA, "192.0.2.9") == nil
	})
	cluster.Run("zone", "promote", origin, "--yes")
}
