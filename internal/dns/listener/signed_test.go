package listener

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func (f *fixture) newAddition(name string) *dns.Msg {
	message := new(dns.Msg).SetUpdate("example.").SetEdns0(1232, false)
	message.Insert([]dns.RR{querytest.ParseRecord(f.t, name+" 60 A 192.0.2.9")})
	return message
}

// expectSigned sends a signed request and verifies the signature of its response.
func (f *fixture) expectSigned(network string, request *dns.Msg, key access.Credential, expected int) *dns.Msg {
	f.t.Helper()
	message, mac := f.sign(request, key, time.Now())
	response, raw := f.expectRcode(network, message, expected)
	if err := dns.TsigVerify(raw, encodeSecret(key), mac, false); err != nil {
		f.t.Fatalf("signature of %v: %v", response, err)
	}
	return response
}

func (f *fixture) expectTSIGError(key access.Credential, signedAt time.Time, expected int) {
	f.t.Helper()
	message, _ := f.sign(f.newAddition("rejected.example."), key, signedAt)
	if response, _ := f.expectRcode("udp", message, dns.RcodeNotAuth); int(response.IsTsig().Error) != expected {
		f.t.Errorf("TSIG error = %d, expected %d", response.IsTsig().Error, expected)
	}
	f.expectRcode("udp", f.pack(newQuery("rejected.example.", dns.TypeA)), dns.RcodeNameError)
}

func TestSignedUpdateAndQuery(t *testing.T) {
	f := startServer(t, Config{})
	for _, network := range []string{"udp", "tcp"} {
		f.expectSigned(network, f.newAddition(network+".example."), f.admin.Key, dns.RcodeSuccess)
		if response := f.expectSigned(network, newQuery(network+".example.", dns.TypeA), f.admin.Key, dns.RcodeSuccess); len(response.Answer) != 1 {
			t.Errorf("response = %v, expected the added record", response)
		}
	}
	testutil.WaitUntil(t, "the update is logged", func() bool {
		return f.log.Contains("msg=update key=admin. client=127.0.0.1:") && f.log.Contains("zone=example. name=tcp.example. result=NOERROR")
	})
}

func TestTruncatedSignedAnswerHasRcodeZero(t *testing.T) {
	f, long := startServer(t, Config{}), strings.Repeat(strings.Repeat("x", 59)+".", 4)
	f.admin.Import("long. 60 SOA " + long + "a. " + long + "b. 1 2 3 4 5\nlong. 60 NS ns.example.\n")
	f.expectSigned("tcp", new(dns.Msg).SetQuestion("absent.long.", dns.TypeA), f.admin.Key, dns.RcodeNameError)
	require.True(t, f.expectSigned("udp", new(dns.Msg).SetQuestion("absent.long.", dns.TypeA), f.admin.Key, dns.RcodeSuccess).Truncated)
}

func TestTransferDoesNotCopyTheCDFlag(t *testing.T) {
	f, request := startServer(t, Config{}), newQuery("example.", dns.TypeAXFR)
	request.CheckingDisabled = true
	require.False(t, f.expectSigned("tcp", request, f.admin.Key, dns.RcodeSuccess).CheckingDisabled)
}

func TestUnauthenticatedUpdates(t *testing.T) {
	f := startServer(t, Config{})
	response, _ := f.expectRcode("udp", f.pack(f.newAddition("rejected.example.")), dns.RcodeRefused)
	if actual := findOption[*dns.EDNS0_EDE](response); !strings.Contains(actual.ExtraText, "TSIG") {
		t.Errorf("extended error = %v", actual)
	}
	f.expectTSIGError(access.NewTSIGKey("unknown.", access.Scope{}), time.Now(), dns.RcodeBadKey)
	f.expectTSIGError(access.NewTSIGKey("admin.", access.Scope{}), time.Now(), dns.RcodeBadSig)
	f.expectTSIGError(f.admin.Key, time.Now().Add(-time.Hour), dns.RcodeBadTime)
	testutil.WaitUntil(t, "the rejection is logged", func() bool { return f.log.Contains("result=BADKEY") })
}

func TestKeysChangeWithoutRestart(t *testing.T) {
	f := startServer(t, Config{})
	scope := access.Scope{Subtrees: []catalog.Name{catalogtest.ParseName(t, "owner.example.")}}
	created, rotated := access.NewTSIGKey("owner.", scope), access.NewTSIGKey("owner.", scope)
	require.NoError(t, f.admin.Catalog.CreateCredential(t.Context(), created))
	f.expectSigned("udp", f.newAddition("a.owner.example."), created, dns.RcodeSuccess)
	f.expectSigned("udp", f.newAddition("other.example."), created, dns.RcodeRefused)
	f.expectSigned("tcp", newQuery("example.", dns.TypeAXFR), created, dns.RcodeRefused)
	require.NoError(t, f.admin.Catalog.ReplaceCredential(t.Context(), rotated))
	f.expectSigned("udp", f.newAddition("b.owner.example."), rotated, dns.RcodeSuccess)
	f.expectTSIGError(created, time.Now(), dns.RcodeBadSig)
}

func TestReplayIsNotApplied(t *testing.T) {
	f := startServer(t, Config{})
	message, _ := f.sign(f.newAddition("new.example."), f.admin.Key, time.Now())
	f.expectRcode("udp", message, dns.RcodeSuccess)
	f.admin.Update("example.", "delete new.example.")
	message[0]++ // The signature covers the original ID, not that of the header.
	conn := f.dial("tcp")
	f.write(conn, message)
	if response, _ := f.read(conn); !strings.Contains(findOption[*dns.EDNS0_EDE](response).ExtraText, "not applied again") {
		t.Errorf("response = %v, expected one that reports the copy", response)
	}
	f.expectRcode("udp", f.pack(newQuery("new.example.", dns.TypeA)), dns.RcodeNameError)
}

// blockingUpdater reports each update on its channel and succeeds when the test sends on it.
type blockingUpdater chan struct{}

func (u blockingUpdater) Apply(context.Context, update.Request) update.Result {
	u <- struct{}{}
	<-u
	return update.Result{}
}

func TestUpdateConcurrencyIsBounded(t *testing.T) {
	updater := make(blockingUpdater)
	f := startServer(t, Config{MaxConcurrentUpdates: 1}, func(backend *Backend) { backend.Updater = updater })
	conn := f.dial("udp")
	first, _ := f.sign(f.newAddition("first.example."), f.admin.Key, time.Now())
	f.write(conn, first)
	<-updater
	f.expectSigned("udp", f.newAddition("second.example."), f.admin.Key, dns.RcodeServerFailure)
	updater <- struct{}{}
	if response, _ := f.read(conn); response.Rcode != dns.RcodeSuccess {
		t.Errorf("first update = %v", response)
	}
}

func TestTransfer(t *testing.T) {
	f := startServer(t, Config{})
	text := testZone
	for index := range 3000 {
		text += fmt.Sprintf("host%d A 192.0.2.1\nhost%d MX 10 mail.host%d\n", index, index, index)
	}
	f.admin.Import(text)
	expected := map[string]bool{}
	parser := dns.NewZoneParser(strings.NewReader(text), "", "")
	for record, ok := parser.Next(); ok; record, ok = parser.Next() {
		expected[record.String()] = true
	}
	for _, request := range []*dns.Msg{new(dns.Msg).SetAxfr("example."), new(dns.Msg).SetIxfr("example.", 0, "ns.example.", "hostmaster.example.")} {
		transfer := dns.Transfer{TsigSecret: map[string]string{"admin.": encodeSecret(f.admin.Key)}, ReadTimeout: testutil.Timeout}
		envelopes, err := transfer.In(request.SetTsig("admin.", dns.HmacSHA256, 300, time.Now().Unix()), f.address)
		require.NoError(t, err)
		var records []dns.RR
		for envelope := range envelopes {
			if envelope.Error != nil {
				t.Fatal(envelope.Error)
			}
			records = append(records, envelope.RR...)
		}
		if len(records) != len(expected)+1 || records[0].String() != records[len(records)-1].String() {
			t.Fatalf("transfer has %d records, expected %d between two equal SOA records", len(records), len(expected)-1)
		}
		for _, record := range records[1 : len(records)-1] {
			if !expected[record.String()] {
				t.Fatalf("unexpected record %v", record)
			}
		}
	}
}

func TestTransferErrors(t *testing.T) {
	f := startServer(t, Config{})
	f.expectSigned("udp", newQuery("example.", dns.TypeAXFR), f.admin.Key, dns.RcodeFormatError)
	response := f.expectSigned("udp", newQuery("example.", dns.TypeIXFR), f.admin.Key, dns.RcodeSuccess)
	if response.Question[0].Qtype != dns.TypeIXFR || len(response.Answer) != 1 || response.Answer[0].Header().Rrtype != dns.TypeSOA {
		t.Errorf("IXFR over UDP = %v, expected only the SOA record", response)
	}
	message, _ := f.sign(newQuery("www.example.", dns.TypeAXFR), f.admin.Key, time.Now())
	f.expectRcode("tcp", message, dns.RcodeNotAuth)
	require.NoError(t, f.admin.Catalog.RevokeCredential(t.Context(), access.TSIGKey, "admin."))
	f.expectSigned("tcp", newQuery("example.", dns.TypeAXFR), f.admin.Key, dns.RcodeRefused)
}

func TestRateLimitedRejectionIsNoAcknowledgement(t *testing.T) {
	f := startServer(t, Config{RateLimit: RateLimit{ResponsesPerSecond: 1}})
	testutil.WaitUntil(t, "a rejection is truncated", func() bool {
		response, _ := f.expectRcode("udp", f.pack(f.newAddition("rejected.example.")), dns.RcodeRefused)
		return response.Truncated
	})
}

func TestSignedNotifyGetsASignedResponse(t *testing.T) {
	f := startServer(t, Config{})
	f.expectSigned("udp", new(dns.Msg).SetNotify("example."), f.admin.Key, dns.RcodeRefused)
}

func TestSlowReaderGetsTheWholeTransfer(t *testing.T) {
	const idleTimeout, recordCount = 100 * time.Millisecond, 40_000
	f := startServer(t, Config{TCPIdleTimeout: idleTimeout})
	f.process.Import(fmt.Sprintf("$ORIGIN slow.\n@ 60 SOA ns. admin. 1 1 1 1 1\n@ NS ns.\n$GENERATE 1-%d n$ TXT %0250d\n", recordCount, 0))
	transfer := dns.Transfer{TsigSecret: map[string]string{"admin.": encodeSecret(f.admin.Key)}, ReadTimeout: testutil.Timeout}
	envelopes, err := transfer.In(new(dns.Msg).SetAxfr("slow.").SetTsig("admin.", dns.HmacSHA256, 300, time.Now().Unix()), f.address)
	require.NoError(t, err)
	actualCount := len((<-envelopes).RR)
	time.Sleep(10 * idleTimeout)
	for envelope := range envelopes {
		require.NoError(t, envelope.Error)
		actualCount += len(envelope.RR)
	}
	require.Equal(t, recordCount+3, actualCount)
}

func TestKeyIsNotRejectedFromAnUnconfirmedCatalog(t *testing.T) {
	f := startServer(t, Config{})
	created := access.NewTSIGKey("new.", access.Scope{})
	require.NoError(t, f.admin.Catalog.CreateCredential(t.Context(), created))
	message, _ := f.sign(f.newAddition("new.example."), created, time.Now())
	require.True(t, f.keyRefreshSlots.TryAcquire(maxKeyRefreshes))
	f.expectRcode("udp", message, dns.RcodeServerFailure)
	f.keyRefreshSlots.Release(maxKeyRefreshes)
	f.setReadHook(func(kv.Key) error { return kv.ErrNoQuorum })
	f.expectRcode("udp", message, dns.RcodeServerFailure)
	f.setReadHook(nil)
	f.expectRcode("udp", message, dns.RcodeSuccess)
}

func TestKeyThatIsImportedAgainHasItsNewScope(t *testing.T) {
	f := startServer(t, Config{})
	key := access.NewTSIGKey("owner.", access.Scope{Subtrees: []catalog.Name{catalogtest.ParseName(t, "owner.example.")}})
	require.NoError(t, f.admin.Catalog.CreateCredential(t.Context(), key))
	f.expectSigned("udp", f.newAddition("owner.example."), key, dns.RcodeSuccess)
	require.NoError(t, f.admin.Catalog.RevokeCredential(t.Context(), key.Kind, key.Name))
	key.Scope = access.Scope{}
	require.NoError(t, f.admin.Catalog.CreateCredential(t.Context(), key))
	f.expectSigned("udp", f.newAddition("other.example."), key, dns.RcodeSuccess)

	require.NoError(t, f.admin.Catalog.ReplaceCredential(t.Context(), access.NewTSIGKey(key.Name, access.Scope{})))
	f.expectSigned("udp", f.newAddition("rejected.example."), key, dns.RcodeRefused)
}
