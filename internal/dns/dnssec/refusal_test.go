package dnssec_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const emptyZone = "$ORIGIN example.\n@ 60 SOA ns. admin. 1 1 1 1 60\n@ NS ns.\n"

func TestEqualConditionalUpdatesOfASignedZoneAreNotBothAcknowledged(t *testing.T) {
	process := querytest.NewCluster(t, emptyZone)
	process.Sign(origin, dnssec.NSEC)
	record := zone.Record{Name: []byte("\x03new\x07example\x00"), Type: dns.TypeA, TTL: 60, Data: []byte{192, 0, 2, 1}}
	creation := &zone.Update{Zone: apex, Changes: []zone.Change{{Kind: zone.AddRecord, Record: record}}}
	send := func(fingerprint uint64, receivedAt int64) int {
		defer process.Coordinator.WaitForCleanups()
		once := kv.IdempotencyKey{Fingerprint: fingerprint, Expiry: 1 << 40, ReceivedAt: receivedAt}
		return process.Coordinator.Apply(t.Context(), update.Request{Update: creation, Credential: process.Catalog.GetState().ListCredentials()[0], IdempotencyKey: once}).RCode
	}
	// The first message writes one key when it is rejected, and the second a transaction.
	for index, otherNames := range [][][]byte{nil, {apex}} {
		creation.Prerequisites = []zone.Prerequisite{{Kind: zone.NameNotInUse, Record: record}}
		for _, name := range otherNames {
			creation.Prerequisites = append(creation.Prerequisites, zone.Prerequisite{Kind: zone.NameInUse, Record: zone.Record{Name: name}})
		}
		fingerprint := uint64(index + 1)
		require.Equal(t, []int{dns.RcodeSuccess, dns.RcodeServerFailure, dns.RcodeSuccess}, []int{send(fingerprint, 0), send(fingerprint, 0), send(fingerprint, 3)})
		process.Update(origin, "delete new")
	}
}
