package zoneio

import (
	"encoding/base64"
	"errors"
	"math"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var primarySecret = []byte("secret of the test primary")

// startPrimary serves one message per element of messages, which lists records on separate lines.
// It signs the first signedCount messages of a response to a signed request.
func startPrimary(t *testing.T, signedCount int, messages ...string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &dns.Server{Listener: listener, TsigSecret: map[string]string{"key.": base64.StdEncoding.EncodeToString(primarySecret)}}
	server.Handler = dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
		defer writer.Close()
		if writer.TsigStatus() != nil {
			_ = writer.WriteMsg(new(dns.Msg).SetRcode(request, dns.RcodeNotAuth))
			return
		}
		for index, text := range messages {
			response := new(dns.Msg).SetReply(request)
			response.Compress = true
			parser := dns.NewZoneParser(strings.NewReader("$TTL 60\n"+text+"\n"), "test.", "")
			for record, isParsed := parser.Next(); isParsed; record, isParsed = parser.Next() {
				response.Answer = append(response.Answer, record)
			}
			if request.IsTsig() != nil && index < signedCount {
				response.SetTsig("key.", dns.HmacSHA256, 300, time.Now().Unix())
			}
			_ = writer.WriteMsg(response) // The client closes the connection when it finds a fault.
			writer.TsigTimersOnly(true)
		}
	})
	go func() { _ = server.ActivateAndServe() }()
	t.Cleanup(func() { _ = listener.Close() })
	return listener.Addr().String()
}

func TestImportFromPrimary(t *testing.T) {
	const soa = "@ SOA ns hostmaster 1 2 3 4 5"
	complete := []string{soa + "\nA MX 1 mail.a", "b CNAME a", soa}
	signed := xfrclient.Server{KeyName: "Key", Secret: primarySecret}
	for description, c := range map[string]struct {
		primary       xfrclient.Server
		signedCount   int
		messages      []string
		expectedError string
	}{
		"unsigned":         {xfrclient.Server{}, 0, complete, ""},
		"signed":           {signed, 3, complete, ""},
		"unsigned start":   {signed, 0, complete, "no TSIG signature"},
		"unsigned ending":  {signed, 2, complete, "no TSIG signature"},
		"wrong secret":     {xfrclient.Server{KeyName: "key", Secret: []byte("wrong")}, 3, complete, "NOTAUTH"},
		"cut off":          {xfrclient.Server{}, 0, complete[:2], "incomplete"},
		"no leading SOA":   {xfrclient.Server{}, 0, complete[1:], "does not start"},
		"other final SOA":  {xfrclient.Server{}, 0, []string{soa, soa + "0"}, "does not end"},
		"name out of zone": {xfrclient.Server{}, 0, []string{soa, "other. A 192.0.2.1", soa}, "record 2: name other. is outside"},
	} {
		f := newFixture(t)
		c.primary.Address = startPrimary(t, c.signedCount, c.messages...)
		switch _, err := f.Import(t.Context(), FromPrimary(c.primary), Options{Origin: apex}); {
		case err == nil && c.expectedError == "":
			f.expectExport("test. 5, a mail.a.test., b a.test.")
		case err == nil || c.expectedError == "" || !strings.Contains(err.Error(), c.expectedError):
			t.Errorf("%s: error %v, expected %q", description, err, c.expectedError)
		}
	}
}

func TestImportTriesTheNextPrimary(t *testing.T) {
	const soa = "@ SOA ns hostmaster 1 2 3 4 5"
	f := newFixture(t)
	failing, working := startPrimary(t, 0, soa, "a TXT partial"), startPrimary(t, 0, soa, "b TXT complete", soa)
	_, err := f.Import(t.Context(), FromPrimary(xfrclient.Server{Address: failing}, xfrclient.Server{Address: working}), Options{Origin: apex})
	require.NoError(t, err)
	f.expectExport(`test. 5, b "complete"`)
}

// A primary closes a connection that is not read, Knot DNS after 500 ms.
func TestTransferIsReadDuringTheFreeze(t *testing.T) {
	const soa = "@ SOA ns hostmaster 1 2 3 4 5"
	primary := xfrclient.Server{Address: startPrimary(t, 0, soa, "other. A 192.0.2.1", soa)}
	isLastRecordRead := make(chan struct{})
	content, err := FromPrimary(primary)(t.Context(), zonefile.Options{
		Origin:      apex,
		OnOutOfZone: func([]byte) { close(isLastRecordRead) },
		FindReplaced: func([]byte) (*zone.SOA, error) {
			select {
			case <-isLastRecordRead:
			case <-time.After(30 * time.Second):
				return nil, errors.New("the transfer was not read during FindReplaced")
			}
			record, err := dns.NewRR("test. 60 SOA ns. hostmaster. 7 2 3 4 5")
			return &zone.SOA{Data: testutil.RequireValue(zone.NewRecord(record)).Data, StoredAt: math.MaxInt64}, err
		},
	})
	require.NoError(t, err)
	defer content.Close()
	require.EqualValues(t, 8, content.SOA.GetSerial(0))
}

// A second call of FindReplaced would take the failed freeze for complete.
func TestFailedFreezeEndsTheImportFromEveryPrimary(t *testing.T) {
	truncating := xfrclient.Server{Address: startPrimary(t, 0, "@ SOA ns hostmaster 1 2 3 4 5")}
	errFreeze, callCount := errors.New("freeze failed"), 0
	_, err := FromPrimary(truncating, truncating)(t.Context(), zonefile.Options{Origin: apex, FindReplaced: func([]byte) (*zone.SOA, error) {
		callCount++
		time.Sleep(50 * time.Millisecond) // The transfer usually fails first.
		return nil, errFreeze
	}})
	require.ErrorIs(t, err, errFreeze)
	require.Equal(t, 1, callCount)
}
