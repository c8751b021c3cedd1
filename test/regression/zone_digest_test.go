package regression

import (
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestStaleZoneDigestIsNotServed(t *testing.T) {
	digest := "ZONEMD 1 1 1 " + strings.Repeat("ab", 48)
	makeZone := func(origin string) string {
		return "$ORIGIN " + origin + "\n$TTL 60\n@ SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n@ " + digest + "\n"
	}
	c := harness.Start(t, harness.Options{})
	gateway := c.Gateways[0]
	// countDigests returns the number of ZONEMD records in the transfer that request asks for.
	countDigests := func(request *dns.Msg) (count int) {
		key := c.File.TSIG
		request.SetTsig(key.Name, dns.HmacSHA256, 300, 0)
		envelopes, err := (&dns.Transfer{TsigSecret: map[string]string{key.Name: key.Secret}}).In(request, gateway.DNS)
		require.NoError(t, err)
		for envelope := range envelopes {
			require.NoError(t, envelope.Error)
			for _, record := range envelope.RR {
				if record.Header().Rrtype == dns.TypeZONEMD {
					count++
				}
			}
		}
		return count
	}
	for origin, changeZone := range map[string]func(){
		"updated.": func() { gateway.SetRecords("updated.", "www.updated. 60 A 192.0.2.1") },
		"soa.":     func() { gateway.SetRecords("soa.", "soa. 60 SOA ns. admin. 9 1 1 1 60") },
		"signed.":  func() { c.Run("zone", "sign", "signed.") },
		"rebuilt.": func() { c.Run("zone", "rebuild", "rebuilt.") },
	} {
		c.ImportZone(makeZone(origin))
		require.Equal(t, 1, countDigests(new(dns.Msg).SetAxfr(origin)), origin)
		changeZone()
		require.Zero(t, countDigests(new(dns.Msg).SetAxfr(origin)), origin)
		require.Equal(t, dns.RcodeRefused, gateway.Update(harness.NewReplacement(t, origin, origin+" 60 "+digest)), origin)
	}
	gateway.SetRecords("updated.", "www.updated. 60 A 192.0.2.2")
	require.Zero(t, countDigests(new(dns.Msg).SetAxfr("updated.")))
	require.LessOrEqual(t, countDigests(new(dns.Msg).SetIxfr("updated.", 1, ".", ".")), 1, "an IXFR deletes the record twice")
}
