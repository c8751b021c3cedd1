package query_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
)

// The longest supported round trip exceeds the fixed part of the wait for an optional read.
func TestDistantFrontEndHasGlueFromItsFirstReferral(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The background work ends.
		process := querytest.NewCluster(t, exampleZone).NewProcess()
		process.Store.ReadHook = func(kv.Key) error {
			time.Sleep(180 * time.Millisecond)
			return nil
		}
		reader := newDriverFrontEnd(t, process)
		for range 100 {
			reader.expect("child.example.", dns.TypeA, "NOERROR NS ns.host.example. A 192.0.2.53")
		}
	})
}

func TestLateReadRefreshesTheSOARecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The background work ends.
		writer := querytest.NewCluster(t, exampleZone)
		writer.Sign("example.", dnssec.NSEC3OptOut)
		process, apexKey := writer.NewProcess(), writer.GetKey("example.")
		process.Store.ReadHook = func(key kv.Key) error {
			if key == apexKey {
				time.Sleep(500 * time.Millisecond)
			}
			return nil
		}
		resolve := newMessageResolver(t, process)
		require.Contains(t, resolve(makeQuestion(t, "absent.example.", dns.TypeA)), "hostmaster")
		writer.Update("example.", "add example. 300 SOA ns.invalid. successor.example. 1000 7200 3600 1209600 60")
		var message string
		for range 4 {
			time.Sleep(time.Second)
			message = resolve(makeQuestion(t, "absent.example.", dns.TypeA))
		}
		require.Contains(t, message, "successor")
	})
}

func TestPositiveAnswerNeedsNoPageOfTheNSEC3Chain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Minute) // The background work ends.
		writer := querytest.NewCluster(t, exampleZone)
		writer.Sign("example.", dnssec.NSEC3OptOut)
		process, nameKey := writer.NewProcess(), writer.GetKey("www.example.")
		failedReads := make(chan kv.Key, 100)
		process.Store.ReadHook = func(key kv.Key) error {
			if key == nameKey || key.Zone() != nameKey.Zone() {
				time.Sleep(time.Millisecond) // The other reads fail first.
				return nil
			}
			failedReads <- key
			return fmt.Errorf("read of a page: %w", errors.ErrUnsupported)
		}
		question := makeQuestion(t, "www.example.", dns.TypeA)
		question.IsDNSSECOK = true
		require.Contains(t, newMessageResolver(t, process)(question), "192.0.2.1")
		require.NotEmpty(t, failedReads, "prefetched pages")
	})
}

// newMessageResolver returns a function that answers a question through a Driver, with the text of the whole message.
func newMessageResolver(t *testing.T, process *querytest.Process) func(query.Question) string {
	driver, err := query.NewDriver(process.GetCluster(), messageSink{})
	require.NoError(t, err)
	t.Cleanup(driver.Close)
	return func(question query.Question) string {
		messages := make(chan string, 1)
		driver.RunBatch(func() { driver.Start(question, &messages, admitAll) })
		return <-messages
	}
}
