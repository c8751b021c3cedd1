package query_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/readclient"
)

// offloadingDriver offloads every lookup. The test carries its requests and results.
type offloadingDriver struct {
	query.ReadLoop
	driver  *query.Driver[chan outcome]
	token   uint64
	request []byte
	results chan []byte
}

func newOffloadingDriver(t testing.TB, process *querytest.Process, sink query.Sink[chan outcome]) *offloadingDriver {
	d, cluster := &offloadingDriver{results: make(chan []byte, 1)}, process.GetCluster()
	cluster.NewReadLoop = func(handler readclient.Handler) (_ query.ReadLoop, err error) {
		d.ReadLoop, err = process.GetCluster().NewReadLoop(handler)
		return d, err
	}
	var err error
	d.driver, err = query.NewDriver(cluster, sink)
	require.NoError(t, err)
	t.Cleanup(d.driver.Close)
	return d
}

func (*offloadingDriver) CountQuery()                     {}
func (*offloadingDriver) MayOffload(kv.Key) bool          { return true }
func (*offloadingDriver) GetKeyWindowFill(kv.Key) float64 { return 0 }

func (d *offloadingDriver) Offload(token uint64, request []byte) {
	d.token, d.request = token, bytes.Clone(request)
}

func (d *offloadingDriver) FinishExecution(_ readclient.Execution, result []byte) {
	d.results <- bytes.Clone(result)
}

func (d *offloadingDriver) startLookup(t testing.TB, name string) chan outcome {
	outcomes := make(chan outcome, 2)
	d.driver.RunBatch(func() { d.driver.Start(makeQuestion(t, name, dns.TypeA), &outcomes, admitAll) })
	return outcomes
}

func (d *offloadingDriver) executeRequest(request []byte) (result []byte) {
	d.driver.RunBatch(func() { d.driver.Execute(readclient.Execution{}, request) })
	return <-d.results
}

func (d *offloadingDriver) deliverResult(token uint64, result []byte) {
	d.driver.RunBatch(func() { d.driver.CompleteOffload(token, result) })
}

func runOffloadTest(t *testing.T, test func(t *testing.T, process *querytest.Process, origin, executor *offloadingDriver)) {
	synctest.Test(t, func(t *testing.T) {
		writer := querytest.NewCluster(t, exampleZone)
		process := writer.NewProcess()
		test(t, process, newOffloadingDriver(t, process, channelSink{}), newOffloadingDriver(t, writer, channelSink{}))
		time.Sleep(time.Minute) // The background work ends.
	})
}

func TestOffloadedAnswersEqualLocalOnes(t *testing.T) {
	runOffloadTest(t, func(t *testing.T, process *querytest.Process, origin, executor *offloadingDriver) {
		local := newDriverFrontEnd(t, process)
		for _, name := range []string{"www.example.", "absent.example.", "alias.example.", "child.example.", "www.invalid."} {
			expected := local.resolve(name, dns.TypeA)
			readCount, outcomes := process.Store.ReadCalls.Load(), origin.startLookup(t, name)
			origin.deliverResult(origin.token, executor.executeRequest(origin.request))
			require.Equal(t, expected, <-outcomes)
			require.Equal(t, readCount, process.Store.ReadCalls.Load())
		}
		require.Nil(t, executor.request, "an executor offloads nothing")
	})
}

func TestOffloadedLookupIsAnsweredOnce(t *testing.T) {
	runOffloadTest(t, func(t *testing.T, process *querytest.Process, origin, executor *offloadingDriver) {
		release := make(chan struct{})
		process.Store.ReadHook = func(kv.Key) error {
			<-release
			return nil
		}
		outcomes := origin.startLookup(t, "www.example.")
		token, result := origin.token, executor.executeRequest(origin.request)
		origin.deliverResult(token, nil)
		origin.deliverResult(token, result)
		require.Equal(t, "NOERROR A 192.0.2.1", (<-outcomes).text, "the late result precedes the local read")
		close(release)
		synctest.Wait()

		nextOutcomes := origin.startLookup(t, "absent.example.")
		origin.deliverResult(token, result)
		origin.deliverResult(origin.token, nil)
		require.Equal(t, "NXDOMAIN", (<-nextOutcomes).text, "the result of an earlier lookup is ignored")
		require.Empty(t, outcomes)
	})
}

// signalingSink does not parse the answers.
type signalingSink struct{ channelSink }

func (signalingSink) Respond(outcomes *chan outcome, _ *query.Answer, _ error) {
	*outcomes <- outcome{}
}

func FuzzOffloadedData(f *testing.F) {
	process := querytest.NewCluster(f, exampleZone)
	d := newOffloadingDriver(f, process, signalingSink{})
	outcomes := d.startLookup(f, "child.example.")
	f.Add(d.request)
	f.Add(d.executeRequest(d.request))
	d.deliverResult(d.token, nil)
	<-outcomes
	f.Fuzz(func(t *testing.T, data []byte) {
		d.executeRequest(data)
		outcomes := d.startLookup(t, "www.example.")
		d.deliverResult(d.token, data)
		<-outcomes
	})
}
