package dnssec_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
)

// Each deleted host owns the NSEC3 record that covers the wildcard, which the front end has just cached.
func TestNameErrorHasNoRecordOfTheDeletedName(t *testing.T) {
	text := "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n"
	getHash := func(name string) string { return dns.HashName(name, dns.SHA1, 0, "") }
	hosts := []string{"*.example."}
	for index := range 24 {
		hosts = append(hosts, fmt.Sprintf("!%d.example.", index)) // "!" sorts before "*".
		text += hosts[index+1] + " A 192.0.2.1\n"
	}
	slices.SortFunc(hosts, func(a, b string) int { return strings.Compare(getHash(b), getHash(a)) })
	wildcardIndex := slices.Index(hosts, "*.example.")
	hosts = slices.Concat(hosts[wildcardIndex+1:], hosts[:wildcardIndex])
	for _, denial := range denials {
		process := querytest.NewCluster(t, text)
		process.Sign(origin, denial)
		for _, host := range hosts {
			resolver := process.NewResolver()
			_, err := resolveWithDO(t.Context(), resolver, "absent.example.", dns.TypeA, 1)
			require.NoError(t, err)
			process.Update(origin, "delete "+host)
			response, err := resolveWithDO(t.Context(), resolver, host, dns.TypeA, 1)
			require.NoError(t, err)
			require.Equal(t, dns.RcodeNameError, response.Rcode)
			authority := strings.ToUpper(fmt.Sprint(response.Ns))
			require.NotContains(t, authority, getHash(host), denial)
			require.NotContains(t, authority, strings.ToUpper(host), denial)
		}
	}
}

// The deleted host lies below its stripe's name, and its hash is the closest one before that of the wildcard.
func TestNameErrorHasNoRecordOfADeletedNameBelowItsStripe(t *testing.T) {
	getHash := func(name string) string { return dns.HashName(name, dns.SHA1, 0, "") }
	host, hostHash := "", ""
	for index := range 5000 {
		name := fmt.Sprintf("www.shop%d.example.", index)
		if hash := getHash(name); hash < getHash("*.example.") && hash > hostHash {
			host, hostHash = name, hash
		}
	}
	process := querytest.NewCluster(t, "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n$GENERATE 1-50 host$ A 192.0.2.1\n"+host+" A 192.0.2.1\n")
	process.Sign(origin, dnssec.NSEC3OptOut)
	resolver := process.NewResolver()
	resolveAuthority := func(name string) string {
		response, err := resolveWithDO(t.Context(), resolver, name, dns.TypeA, 1)
		require.NoError(t, err)
		require.Equal(t, dns.RcodeNameError, response.Rcode)
		return strings.ToUpper(fmt.Sprint(response.Ns))
	}
	// The first answer caches the record, and the second leaves a template with it.
	for range 2 {
		require.Contains(t, resolveAuthority("absent.example."), hostHash+".EXAMPLE.")
	}
	process.Update(origin, "delete "+host)
	require.NotContains(t, resolveAuthority(host), hostHash+".EXAMPLE.")
}
