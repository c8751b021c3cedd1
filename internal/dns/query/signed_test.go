package query_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

func TestImportStoresPageDeltas(t *testing.T) {
	process := querytest.NewCluster(t)
	const hash = "3msev9usmd4br9s97v51r2tdvmr9iqo1"
	text := makeZone("example.", "@ RRSIG SOA 13 1 300 20460101000000 20260101000000 1 example. AAAA", "@ NSEC3PARAM 1 0 0 -", hash+" NSEC3 1 1 0 - "+hash+" NS SOA")
	_, err := process.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{})
	require.NoError(t, err)
	require.True(t, process.Catalog.GetState().FindZone("\x07example\x00").Layout.Chain.HasDeltas)
}

// A template must not extend the second for which the NSEC3 record of the apex may be outdated.
func TestDenialTemplateExpiresWithItsValues(t *testing.T) { synctest.Test(t, testTemplateExpiry) }

func testTemplateExpiry(t *testing.T) {
	defer time.Sleep(time.Minute) // The background work ends.
	writer := querytest.NewCluster(t, makeZone("example.", listRegistryLines(100)...))
	writer.Sign("example.", dnssec.NSEC3OptOut)
	now, cluster := time.Now(), writer.NewProcess().GetCluster()
	cluster.Now = func() time.Time { return now }
	driver, err := query.NewDriver(cluster, messageSink{})
	require.NoError(t, err)
	defer driver.Close()
	requireMailbox := func(delay time.Duration, expected string) {
		t.Helper()
		driver.RunBatch(func() { now = now.Add(delay) })
		for range 300 {
			question, messages := makeQuestion(t, "absent2.example.", dns.TypeA), make(chan string, 1)
			question.IsDNSSECOK = true
			driver.RunBatch(func() { driver.Start(question, &messages, admitAll) })
			require.Contains(t, <-messages, expected)
		}
	}
	// An answer then precedes the refresh of the shared values, unless it waits for them.
	cluster.Store.(*kvtest.Store).ReadHook = func(key kv.Key) error {
		if key != writer.GetKey("absent2.example.") {
			time.Sleep(10 * time.Millisecond)
		}
		return nil
	}
	requireMailbox(0, "NS SOA RRSIG")
	writer.Update("example.", "add example. 60 TXT text")
	requireMailbox(time.Second, "NS SOA TXT RRSIG")
}

// However busy the front end is, the record that covers the queried name is that of the last acknowledged update.
func TestCoveringRecordIsCurrentUnderLoad(t *testing.T) { synctest.Test(t, testCoveringRecord) }

func testCoveringRecord(t *testing.T) {
	defer time.Sleep(time.Minute) // The background work ends.
	const nameCount = 100
	writer := querytest.NewCluster(t, makeZone("example.", listRegistryLines(nameCount)...))
	writer.Sign("example.", dnssec.NSEC3OptOut)
	now, cluster := time.Now(), writer.NewProcess().GetCluster()
	cluster.Now = func() time.Time { return now }
	driver, err := query.NewDriver(cluster, messageSink{})
	require.NoError(t, err)
	defer driver.Close()
	queryAbsentNames := func() string {
		var responses strings.Builder
		for index := range 500 {
			question, messages := makeQuestion(t, fmt.Sprintf("absent%d.example.", index), dns.TypeA), make(chan string, 1)
			question.IsDNSSECOK = true
			driver.RunBatch(func() { driver.Start(question, &messages, admitAll) })
			responses.WriteString(<-messages)
		}
		return strings.ToLower(responses.String())
	}
	hash := strings.ToLower(dns.HashName("secure7.example.", dns.SHA1, 0, ""))
	require.Positive(t, strings.Count(queryAbsentNames(), hash))
	writer.Update("example.", "delete secure7.example. DS")
	driver.RunBatch(func() { now = now.Add(time.Second) }) // The proofs about the apex expire.
	require.Zero(t, strings.Count(queryAbsentNames(), hash), "NSEC3 records with the hash of a name that has left the chain")
}

type messageSink struct{ channelSink }

func (messageSink) Respond(messages *chan string, answer *query.Answer, err error) {
	var message dns.Msg
	err = errors.Join(err, message.Unpack(answer.Message))
	*messages <- fmt.Sprint(&message, err)
}
