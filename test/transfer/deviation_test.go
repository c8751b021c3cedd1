package transfer_test

import (
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// deviation describes a primary that answers SOA queries and AXFR, but is unusual in some way.
type deviation struct {
	serial                        uint32
	refreshSeconds, expireSeconds uint32
	// apexRecord is a further record.
	apexRecord string
	// editIXFR changes the response to IXFR, which otherwise holds the whole zone.
	editIXFR        func(response *dns.Msg, clientSOA dns.RR)
	hasEmptyMessage bool
	// timeToExpiry, unless 0, is the value of the EXPIRE option.
	timeToExpiry uint32
	isStopped    bool
}

func (d *deviation) respond(t *testing.T, writer dns.ResponseWriter, request *dns.Msg) {
	defer writer.Close()
	origin := request.Question[0].Name
	lines := []string{
		fmt.Sprintf("%s 60 SOA ns.invalid. admin.invalid. %d %d 1 %d 60", origin, d.serial, max(d.refreshSeconds, 1), d.expireSeconds),
		origin + " 60 NS ns.invalid.", fmt.Sprintf("www.%s 60 TXT %d", origin, d.serial),
	}
	if d.apexRecord != "" {
		lines = append(lines, origin+" 60 "+d.apexRecord)
	}
	response := new(dns.Msg).SetReply(request)
	response.Authoritative, response.Answer = true, harness.ParseRecords(t, append(lines, lines[0])...)
	if d.timeToExpiry != 0 && request.IsEdns0() != nil {
		response.SetEdns0(dns.MinMsgSize, false).IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_EXPIRE{Expire: d.timeToExpiry}}
	}
	switch queryType := request.Question[0].Qtype; {
	case d.isStopped:
		return
	case queryType == dns.TypeSOA:
		response.Answer = response.Answer[:1]
	case queryType == dns.TypeIXFR && d.editIXFR != nil:
		d.editIXFR(response, request.Ns[0])
	}
	parts := [][]dns.RR{response.Answer}
	if d.hasEmptyMessage {
		parts = [][]dns.RR{response.Answer[:1], nil, response.Answer[1:]}
	}
	for _, response.Answer = range parts {
		_ = writer.WriteMsg(response) // The client may close the connection after the first record.
	}
}

// followDeviatingPrimary makes cluster follow the zone origin. The result selects the primary's later behaviour.
func followDeviatingPrimary(t *testing.T, cluster *harness.Cluster, origin string, first deviation) *atomic.Pointer[deviation] {
	var current atomic.Pointer[deviation]
	current.Store(&first)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	handler := func(writer dns.ResponseWriter, request *dns.Msg) { current.Load().respond(t, writer, request) }
	// With the default of 2 s, a stall of this process or of the client makes the primary reset the connection.
	server := &dns.Server{Listener: listener, Handler: dns.HandlerFunc(handler), ReadTimeout: time.Minute}
	go func() { _ = server.ActivateAndServe() }()
	t.Cleanup(func() { _ = listener.Close() })
	cluster.Run("zone", "import", "--origin", origin, "--from-primary", listener.Addr().String(), "--follow")
	return &current
}

func TestClusterFollowsDeviatingPrimaries(t *testing.T) {
	t.Parallel()
	const daySeconds = 86400
	cluster := harness.Start(t, harness.Options{})
	waitForSerial := func(t *testing.T, origin string, serial uint32) {
		harness.WaitUntil(t, "the zone has the primary's serial", func() error {
			return cluster.Gateways[0].CheckAnswer("www."+origin, dns.TypeTXT, fmt.Sprintf(`"%d"`, serial))
		})
	}
	waitForExpiry := func(t *testing.T, origin string) {
		harness.WaitUntil(t, "the zone has expired", func() error {
			if response := cluster.Gateways[0].Query("www."+origin, dns.TypeTXT); response.Rcode != dns.RcodeServerFailure {
				return fmt.Errorf("the response is %s", response)
			}
			return nil
		})
	}
	respondWith := func(rcode int) func(*dns.Msg, dns.RR) {
		return func(response *dns.Msg, _ dns.RR) { response.Rcode, response.Answer = rcode, nil }
	}
	for origin, next := range map[string]deviation{
		"servfail.":   {editIXFR: respondWith(dns.RcodeServerFailure)},
		"refused.":    {editIXFR: respondWith(dns.RcodeRefused)},
		"nodata.":     {editIXFR: respondWith(dns.RcodeSuccess)},
		"disconnect.": {editIXFR: func(response *dns.Msg, clientSOA dns.RR) { response.Answer = []dns.RR{response.Answer[0], clientSOA} }},
		"empty.":      {hasEmptyMessage: true},
		"ds.":         {apexRecord: "DS 1 13 2 " + strings.Repeat("ab", 32)},
		"rrsig.":      {apexRecord: "RRSIG SOA 13 1 60 20400101000000 20260101000000 1 rrsig. " + strings.Repeat("A", 86) + "=="},
	} {
		t.Run(origin, func(t *testing.T) {
			t.Parallel()
			next.serial, next.expireSeconds = 11, daySeconds
			followDeviatingPrimary(t, cluster, origin, deviation{serial: 10, expireSeconds: daySeconds}).Store(&next)
			waitForSerial(t, origin, 11)
		})
	}
	// At serial 10, only a whole zone in response to the present serial ends the expiry.
	for origin, serial := range map[string]uint32{"whole.": 10, "lower.": 5} {
		t.Run(origin, func(t *testing.T) {
			t.Parallel()
			primary := followDeviatingPrimary(t, cluster, origin, deviation{serial: 10, expireSeconds: 5})
			primary.Store(&deviation{isStopped: true})
			waitForExpiry(t, origin)
			primary.Store(&deviation{serial: serial, expireSeconds: 5})
			waitForSerial(t, origin, serial)
		})
	}
	t.Run("requested.", func(t *testing.T) {
		t.Parallel()
		primary := followDeviatingPrimary(t, cluster, "requested.", deviation{serial: 10, refreshSeconds: daySeconds, expireSeconds: daySeconds})
		// The refresh that follows the import can bring the first of these serials.
		for _, serial := range []uint32{11, 12} {
			primary.Store(&deviation{serial: serial, refreshSeconds: daySeconds, expireSeconds: daySeconds})
			url := "http://" + cluster.Nodes[0].HTTP + "/api/v1/servers/localhost/zones/requested./axfr-retrieve"
			request, err := http.NewRequest(http.MethodPut, url, nil)
			require.NoError(t, err)
			request.Header.Set("X-API-Key", cluster.File.APIToken)
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode)
			waitForSerial(t, "requested.", serial)
		}
	})
	t.Run("option.", func(t *testing.T) {
		t.Parallel()
		primary := followDeviatingPrimary(t, cluster, "option.", deviation{serial: 10, expireSeconds: daySeconds})
		primary.Store(&deviation{serial: 11, expireSeconds: daySeconds, timeToExpiry: 5})
		waitForSerial(t, "option.", 11)
		primary.Store(&deviation{isStopped: true})
		waitForExpiry(t, "option.")
	})
}
