package writes_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

const (
	// updateTimeout is the time after its arrival in which an update can enter a log.
	updateTimeout = 5 * time.Second
	// lateNameCount is enough for every shard to hold some of the names.
	lateNameCount = 40
)

// forEachName calls action concurrently with an update that gives each name this address. The update exceeds a
// datagram between servers, so it travels in a TCP stream, which keeps it while the receiver is paused.
func forEachName(t *testing.T, address string, action func(update *dns.Msg)) {
	var group sync.WaitGroup
	for index := range lateNameCount {
		name := fmt.Sprintf("late%d.example. 60 ", index)
		update := harness.NewReplacement(t, "example.", name+"A "+address, name+"TXT "+strings.Repeat(strings.Repeat("x", 250)+" ", 6))
		group.Go(func() { action(update) })
	}
	group.Wait()
}

func sendToEachName(t *testing.T, frontEnd *harness.Process, address string, expectedRCode int) {
	forEachName(t, address, func(update *dns.Msg) {
		if response, err := frontEnd.TryUpdate(update); assert.NoError(t, err) {
			assert.Equal(t, expectedRCode, response.Rcode, "%s", response)
		}
	})
}

// resumeAndCheck requires that the updates which waited for the paused processes change no address.
func resumeAndCheck(t *testing.T, c *harness.Cluster, expected string, paused ...*harness.Process) {
	for _, process := range paused {
		process.Resume()
	}
	c.WaitUntilHealthy()
	time.Sleep(time.Second)
	for index := range lateNameCount {
		assert.NoError(t, c.Gateways[0].CheckAnswer(fmt.Sprintf("late%d.example.", index), dns.TypeA, expected))
	}
}

func TestUpdateExpiresAtAPausedLeader(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	sendToEachName(t, c.Gateways[0], "192.0.2.1", dns.RcodeSuccess)
	for _, server := range c.Nodes {
		server.Pause()
	}
	sendToEachName(t, c.Gateways[0], "192.0.2.2", dns.RcodeServerFailure)
	resumeAndCheck(t, c, "192.0.2.1", c.Nodes...)
}

func TestUpdateExpiresAtAPausedFrontEnd(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	paused := c.Gateways[0]
	api, err := tls.Dial("tcp", paused.HTTP, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The test's own process.
	require.NoError(t, err)
	defer api.Close()
	responses := bufio.NewReader(api)
	expectStatus := func(expected int) {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		defer response.Body.Close()
		content, _ := io.ReadAll(response.Body)
		require.Equal(t, expected, response.StatusCode, "%s", content)
	}
	// The first request of a connection has a timeout of its own.
	_, err = io.WriteString(api, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	expectStatus(http.StatusOK)

	paused.Pause()
	forEachName(t, "192.0.2.1", func(update *dns.Msg) {
		if conn, err := dns.Dial("tcp", paused.DNS); assert.NoError(t, err) {
			_, err = conn.Write(c.SignUpdate(update))
			assert.NoError(t, err)
			assert.NoError(t, conn.Close())
		}
	})
	require.NoError(t, newLatePatch(t, c, paused).Write(api))

	time.Sleep(updateTimeout)
	sendToEachName(t, c.Nodes[0], "192.0.2.2", dns.RcodeSuccess)
	resumeAndCheck(t, c, "192.0.2.2", paused)
	expectStatus(http.StatusServiceUnavailable)
}

// The kernel records only the arrival of a connection's newest bytes.
func TestLaterBytesDoNotReviveAnExpiredUpdate(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	paused := c.Gateways[0]
	api := dialAPI(t, paused)
	accepted, err := dns.Dial("tcp", paused.DNS)
	require.NoError(t, err)
	defer accepted.Close()
	query := new(dns.Msg).SetQuestion("example.", dns.TypeSOA)
	_, _, err = new(dns.Client).ExchangeWithConn(query, accepted)
	require.NoError(t, errors.Join(err, accepted.SetDeadline(time.Time{})))

	paused.Pause()
	queued, err := dns.Dial("tcp", paused.DNS)
	require.NoError(t, err)
	defer queued.Close()
	for index, conn := range []*dns.Conn{accepted, queued} {
		_, err = conn.Write(c.SignUpdate(harness.NewReplacement(t, "example.", fmt.Sprintf("late%d.example. 60 A 192.0.2.1", index+1))))
		require.NoError(t, err)
	}
	require.NoError(t, newLatePatch(t, c, paused).Write(api))

	time.Sleep(updateTimeout)
	sendToEachName(t, c.Nodes[0], "192.0.2.2", dns.RcodeSuccess)
	require.NoError(t, errors.Join(accepted.WriteMsg(query), queued.WriteMsg(query), api.CloseWrite()))
	resumeAndCheck(t, c, "192.0.2.2", paused)
}

// Each client sends more than the paused gateway's receive window holds, so the end reaches its machine only after it has resumed.
func TestFullReceiveWindowDoesNotReviveAnExpiredUpdate(t *testing.T) {
	t.Parallel()
	const paddingSize = 300 << 10
	c := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	paused := c.Gateways[0]
	api := dialAPI(t, paused)
	patch := newLatePatch(t, c, paused)
	patch.Body, patch.ContentLength = io.NopCloser(io.MultiReader(strings.NewReader(strings.Repeat(" ", paddingSize)), patch.Body)), patch.ContentLength+paddingSize
	query := new(dns.Msg).SetQuestion("example.", dns.TypeSOA).SetEdns0(1232, false)
	query.IsEdns0().Option = []dns.EDNS0{&dns.EDNS0_PADDING{Padding: make([]byte, 1<<10)}}
	update := c.SignUpdate(harness.NewReplacement(t, "example.", "late1.example. 60 A 192.0.2.1"))

	paused.Pause()
	pipelined, err := dns.Dial("tcp", paused.DNS)
	require.NoError(t, err)
	defer pipelined.Close()
	// A write may block until the gateway resumes, and may then fail because it closes the connection.
	var writers sync.WaitGroup
	writers.Go(func() { _ = patch.Write(api) })
	writers.Go(func() {
		for range paddingSize >> 10 {
			_ = pipelined.WriteMsg(query)
		}
		_, _ = pipelined.Write(update)
	})

	time.Sleep(updateTimeout + time.Second)
	sendToEachName(t, c.Nodes[0], "192.0.2.2", dns.RcodeSuccess)
	resumeAndCheck(t, c, "192.0.2.2", paused)
	require.NoError(t, errors.Join(api.SetDeadline(time.Now()), pipelined.SetDeadline(time.Now())))
	writers.Wait()
}

// dialAPI returns a connection that has served a request, so that the timeout for a header does not end it.
func dialAPI(t *testing.T, frontEnd *harness.Process) *tls.Conn {
	api, err := tls.Dial("tcp", frontEnd.HTTP, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The test's own process.
	require.NoError(t, err)
	t.Cleanup(func() { api.Close() })
	_, err = io.WriteString(api, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	require.NoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(api), nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	return api
}

// newLatePatch returns a request for frontEnd that changes the address of late0.example.
func newLatePatch(t *testing.T, c *harness.Cluster, frontEnd *harness.Process) *http.Request {
	body := `{"rrsets": [{"name": "late0.example.", "type": "A", "ttl": 60, "changetype": "REPLACE", "records": [{"content": "192.0.2.3"}]}]}`
	patch, err := http.NewRequest(http.MethodPatch, "https://"+frontEnd.HTTP+"/api/v1/servers/localhost/zones/example.", strings.NewReader(body))
	require.NoError(t, err)
	patch.Header.Set("X-API-Key", c.File.APIToken)
	return patch
}
