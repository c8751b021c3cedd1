package kernelfilter

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

func TestDroppedQueriesAreSampled(t *testing.T) {
	f := newFixture(t)
	query := dnswire.AppendStart(nil, 1, 0, packName("Absent.example."), dns.TypeMX, dns.ClassINET)
	for client, verdict := range map[netip.Addr]admission.Verdict{resolver: admission.UnknownName, netip.MustParseAddr("198.18.0.1"): admission.UnknownSource} {
		require.Equal(t, verdict, f.getVerdict(buildFrame(client, server, query)))
		expected := DropSample{Client: client, Name: packName("absent.example."), Type: dns.TypeMX, Verdict: verdict, Weight: 1}
		require.Equal(t, slices.Repeat([]DropSample{expected}, 3), f.TakeSamples(), "one for each run of the program")
	}
	frame := buildFrame(resolver6, server6, query)
	for range 300 {
		f.getVerdict(frame)
	}
	require.NotEmpty(t, f.TakeSamples())
	for range 300 {
		f.getVerdict(frame)
	}
	samples := f.TakeSamples()
	require.Less(t, len(samples), 400)
	require.InDelta(t, 900, len(samples)*samples[0].Weight, 500)
}
