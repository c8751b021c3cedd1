package transfer_test

import (
	"fmt"
	"net/netip"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

var expireOption = regexp.MustCompile(`; EXPIRE: (\d+)`)

func TestResponsesHaveTheExpireOption(t *testing.T) {
	t.Parallel()
	const daySeconds, hourSeconds = 86400, 3600
	cluster := harness.Start(t, harness.Options{Zones: []string{"$ORIGIN own.\n@ 60 SOA ns. admin. 1 1 1 86400 60\n@ NS ns.\nwww TXT a\n"}})
	address, key := netip.MustParseAddrPort(cluster.Gateways[0].DNS), cluster.File.TSIG
	// queryExpire returns 0 for a response without the option.
	queryExpire := func(arguments ...string) (seconds int) {
		output, err := exec.Command(harness.RequireProgram(t, "dig"), append([]string{
			"@" + address.Addr().String(), "-p", fmt.Sprint(address.Port()), "-y", key.Algorithm + ":" + key.Name + ":" + key.Secret,
		}, append(arguments, "+comments")...)...).Output()
		require.NoError(t, err)
		require.Contains(t, string(output), "status: NOERROR")
		if match := expireOption.FindSubmatch(output); match != nil {
			seconds, _ = strconv.Atoi(string(match[1]))
		}
		return seconds
	}
	primary := followDeviatingPrimary(t, cluster, "followed.", deviation{serial: 10, expireSeconds: daySeconds})
	primary.Store(&deviation{serial: 11, expireSeconds: daySeconds, timeToExpiry: hourSeconds})
	harness.WaitUntil(t, "the secondary zone reports the time that its primary has left", func() error {
		if seconds := queryExpire("followed.", "SOA", "+expire"); seconds == 0 || seconds > hourSeconds {
			return fmt.Errorf("the option has %d seconds", seconds)
		}
		return nil
	})
	for _, arguments := range [][]string{{"SOA"}, {"SOA", "+tcp"}, {"AXFR"}, {"IXFR=1"}, {"IXFR=1", "+notcp"}} {
		require.Equal(t, daySeconds, queryExpire(append([]string{"own."}, append(arguments, "+expire")...)...), arguments)
		require.InDelta(t, hourSeconds, queryExpire(append([]string{"followed."}, append(arguments, "+expire")...)...), 300, arguments)
		require.Zero(t, queryExpire(append([]string{"own."}, arguments...)...), arguments)
	}
	require.Zero(t, queryExpire("own.", "NS", "+expire"))
	require.Zero(t, queryExpire("www.own.", "SOA", "+expire"))
}
