package xfrclient

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// parseWord returns an SOA record for a number, and otherwise a TXT record of that name.
func parseWord(t *testing.T, word string) dns.RR {
	text := word + ".test. 60 TXT x"
	if word[0] <= '9' {
		text = "test. 60 SOA ns. admin. " + word + " 1 1 1 1"
	}
	record, err := dns.NewRR(text)
	require.NoError(t, err)
	return record
}

// startServer answers with one message for each word, or with NOTIMP for IXFR if script starts with "!".
func startServer(t *testing.T, script string) Server {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	script, lacksIXFR := strings.CutPrefix(script, "!")
	server := &dns.Server{Listener: listener, Handler: dns.HandlerFunc(func(writer dns.ResponseWriter, request *dns.Msg) {
		defer writer.Close()
		if lacksIXFR && request.Question[0].Qtype == dns.TypeIXFR {
			_ = writer.WriteMsg(new(dns.Msg).SetRcode(request, dns.RcodeNotImplemented))
			return
		}
		for word := range strings.FieldsSeq(script) {
			response := new(dns.Msg).SetReply(request)
			response.Authoritative, response.Answer = true, []dns.RR{parseWord(t, word)}
			_ = writer.WriteMsg(response) // The client closes the connection when it finds a fault.
		}
	})}
	go func() { _ = server.ActivateAndServe() }()
	t.Cleanup(func() { _ = listener.Close() })
	return Server{Address: listener.Addr().String()}
}

func TestTransferChanges(t *testing.T) {
	soa, err := zone.NewRecord(parseWord(t, "5"))
	require.NoError(t, err)
	for script, expected := range map[string]string{
		"5":                       "serial 5, error <nil>",
		"4 a 4":                   "serial 4, error <nil>",
		"7 5 a 6 b c 6 7 7":       "-2+3 -1+1 serial 7, error <nil>",
		"7 a 7":                   "serial 7, error the server offers only a full transfer",
		"7 7":                     "serial 7, error the server offers only a full transfer",
		"8 5 6 7 8 8":             "serial 8, error the deltas after serial 5 are not consecutive",
		"7 5 a 6 b 6 c":           "-2+2 serial 7, error the response is incomplete",
		"6 5 a b c d e f g h 6 6": "serial 6, error a delta has more than 6 records",
		"a":                       "serial 0, error the transfer does not start",
		"7 5 a":                   "serial 7, error the server offers only a full transfer: IXFR: the response is incomplete",
		"!5":                      "serial 5, error <nil>",
		"!6":                      "serial 6, error the server offers only a full transfer",
	} {
		var actual strings.Builder
		server := startServer(t, script)
		state, err := server.TransferChanges(t.Context(), &soa, 6, func(delta *Delta) error {
			fmt.Fprintf(&actual, "-%d+%d ", len(delta.Removed), len(delta.Added))
			return nil
		})
		if fmt.Fprintf(&actual, "serial %d, error %v", state.Serial, err); !strings.HasPrefix(actual.String(), expected) {
			t.Errorf("response %q: %s, expected %s", script, &actual, expected)
		}
	}
}
