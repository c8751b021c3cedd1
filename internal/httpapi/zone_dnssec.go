package httpapi

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// cryptokey is a PowerDNS Cryptokey, always without its private key.
type cryptokey struct {
	Type string `json:"type"`
	// ID is the key tag, which no two keys of a zone share.
	ID        uint16 `json:"id"`
	KeyType   string `json:"keytype"`
	Active    bool   `json:"active"`
	Published bool   `json:"published"`
	Flags     int    `json:"flags"`
	Algorithm string `json:"algorithm"`
	Bits      int    `json:"bits"`
	DNSKEY    string `json:"dnskey"`
	// DS is set only for the keys that the parent should refer to.
	DS []string `json:"ds,omitempty"`
}

func describeKeys(served *catalog.Zone) []cryptokey {
	keys := []cryptokey{}
	if served.Signing == nil {
		return keys
	}
	for _, key := range served.Signing.Keys {
		if key.State == zonekeys.KeyForeign {
			continue
		}
		described := cryptokey{
			Type: "Cryptokey", ID: dnssec.GetKeyTag(key.Data), KeyType: "zsk", Active: key.IsSigning(), Published: key.IsPublished(),
			Flags: int(key.Data[0])<<8 | int(key.Data[1]), Algorithm: dns.AlgorithmToString[dnssec.GetAlgorithm(key.Data)],
			DNSKEY: string(rdata.AppendText(nil, dns.TypeDNSKEY, key.Data)), Bits: dnssec.GetBitCount(key.Data),
		}
		if key.IsKSK {
			described.KeyType = "ksk"
		}
		for _, record := range dnssec.ListDS(served.Signing, served.Layout.Apex) {
			if slices.Equal(record.Data, dnssec.MakeDS(record.Name, key.Data, 0).Data) {
				described.DS = append(described.DS, string(rdata.AppendText(nil, dns.TypeDS, record.Data)))
			}
		}
		if index := slices.IndexFunc(keys, func(listed cryptokey) bool { return listed.DNSKEY == described.DNSKEY }); index >= 0 {
			keys[index].KeyType, keys[index].Active = "csk", keys[index].Active || described.Active
		} else if key.State != zonekeys.KeyPending {
			keys = append(keys, described)
		}
	}
	return keys
}

// getCryptokeys serves the list, and one key if the path has an ID. Any query reveals the same keys.
func (h *Handler) getCryptokeys(e *exchange) error {
	apex, err := e.getApex()
	if err != nil {
		return err
	}
	if !isZoneVisible(&e.credential.Scope, apex) {
		return e.forbid("read zone " + apex.String())
	}
	stripe, err := h.readStripe(e, apex, apex)
	if err != nil {
		return err
	}
	keys, id := describeKeys(stripe.Zone), e.request.PathValue("cryptokey_id")
	if id == "" {
		return e.writeJSON(http.StatusOK, keys)
	}
	if index := slices.IndexFunc(keys, func(key cryptokey) bool { return strconv.Itoa(int(key.ID)) == id }); index >= 0 {
		return e.writeJSON(http.StatusOK, keys[index])
	}
	return newError(http.StatusNotFound, "zone %s has no key with the ID %q", apex, id)
}

// omitManaged leaves out the records that the cluster maintains, as PowerDNS does. A client that
// synchronizes a zone would otherwise try to delete them.
func omitManaged(served *catalog.Zone, source recordSource) recordSource {
	if served.Signing == nil {
		return source
	}
	return func(visit func([]zone.Record) error) error {
		return source(func(records []zone.Record) error { return visit(dnssec.RemoveManaged(records, served.Layout.Apex)) })
	}
}
