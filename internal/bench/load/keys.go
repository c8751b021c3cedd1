package load

import (
	"fmt"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/verify"
)

// signatureSampleInterval is the number of responses for each one whose signatures are verified. A verification
// takes about 100 times the CPU time of a lookup.
const signatureSampleInterval = 1024

const keyRetryInterval = 200 * time.Millisecond

// fetchKeysBeforeStart retries until the start, because a generator that gives up is missing from its whole run.
func (g *Generator) fetchKeysBeforeStart() error {
	for {
		if err := g.fetchKeys(); err == nil || time.Until(g.config.Start) < keyRetryInterval {
			return err
		}
		time.Sleep(keyRetryInterval)
	}
}

// fetchKeys stores the zone's DNSKEY records, as the first server of the lookups has them.
func (g *Generator) fetchKeys() error {
	origin, server := g.config.Zone.Spec().Origin, g.listLookupServers()[0]
	query := new(dns.Msg).SetQuestion(origin, dns.TypeDNSKEY)
	response, _, err := (&dns.Client{Net: "tcp", Timeout: g.config.Timeout}).Exchange(query, server.String())
	if err == nil && response.Rcode != dns.RcodeSuccess {
		err = fmt.Errorf("RCODE is %s", dns.RcodeToString[response.Rcode])
	}
	if err != nil {
		return fmt.Errorf("query %s DNSKEY at %s: %w", origin, server, err)
	}
	var keys []*dns.DNSKEY
	for _, record := range response.Answer {
		if key, isKey := record.(*dns.DNSKEY); isKey {
			keys = append(keys, key)
		}
	}
	g.keys.Store(&keys)
	return nil
}

// verifySignatures fetches the keys again before it reports an error, since they may have rolled.
func (g *Generator) verifySignatures(response []byte) error {
	signatureCount, err := verify.CheckSignatures(response, *g.keys.Load(), time.Now())
	if err != nil && g.fetchKeys() == nil {
		signatureCount, err = verify.CheckSignatures(response, *g.keys.Load(), time.Now())
	}
	g.verifiedSignatureCount.Add(uint64(signatureCount))
	return err
}
