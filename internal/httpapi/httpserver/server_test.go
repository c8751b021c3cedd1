package httpserver

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// testServer answers at once, except for /block, which waits for release or a disconnection.
type testServer struct {
	t                *testing.T
	address          string
	tlsConfig        *tls.Config
	started, release chan struct{}
	stop             context.CancelFunc
	stopped          chan struct{}
}

func startServer(t *testing.T, edit func(*Config)) *testServer {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.Issue(pki.RoleServer, 1, "127.0.0.1")
	require.NoError(t, err)
	s := &testServer{t: t, tlsConfig: &tls.Config{RootCAs: x509.NewCertPool()}, started: make(chan struct{}, 8), release: make(chan struct{}), stopped: make(chan struct{})}
	s.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(authority.CACertificate()))
	config := Config{
		Address: netip.MustParseAddrPort("127.0.0.1:0"), GetCertificate: credentials.GetCertificate,
		AllowPlaintext: true, Limits: GetDefaultLimits(), Logger: slog.New(slog.DiscardHandler),
	}
	edit(&config)
	server, err := Listen(config, s)
	require.NoError(t, err)
	var ctx context.Context
	ctx, s.stop = context.WithCancel(t.Context())
	s.address = server.GetAddress().String()
	go func() {
		defer close(s.stopped)
		if err := server.Run(ctx); err != nil {
			t.Error(err)
		}
	}()
	t.Cleanup(func() { <-s.stopped })
	return s
}

func (s *testServer) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	if request.URL.Path == "/block" {
		if !request.URL.Query().Has("anonymous") {
			MarkBusy(request, "client")
		}
		s.started <- struct{}{}
		select {
		case <-s.release:
		case <-request.Context().Done():
		}
	}
}

// connect opens a connection without TLS and writes text.
func (s *testServer) connect(text string) net.Conn {
	conn, err := net.Dial("tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = conn.Close() })
	_ = conn.SetDeadline(time.Now().Add(testutil.Timeout))
	_, _ = io.WriteString(conn, text) // The server may have closed the connection, which a read shows.
	return conn
}

func (s *testServer) startBlockedRequest() net.Conn {
	conn := s.connect(formatRequest("/block"))
	<-s.started
	return conn
}

func formatRequest(path string) string {
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", path)
}

func expectStatus(t *testing.T, conn net.Conn, expected int) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != expected {
		t.Errorf("status = %d, expected %d", response.StatusCode, expected)
	}
}

func expectClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	if text, err := io.ReadAll(conn); errors.Is(err, os.ErrDeadlineExceeded) || strings.Contains(string(text), "200 OK") {
		t.Errorf("read %q with error %v, expected a closed connection", text, err)
	}
}

func TestPlaintextNeedsItsSetting(t *testing.T) {
	for allowPlaintext, expected := range map[bool]int{true: http.StatusOK, false: http.StatusBadRequest} {
		s := startServer(t, func(config *Config) { config.AllowPlaintext = allowPlaintext })
		s.connect("")
		expectStatus(t, s.connect(formatRequest("/")), expected)
		conn, err := tls.Dial("tcp", s.address, s.tlsConfig)
		require.NoError(t, err)
		for range 2 {
			_, err = io.WriteString(conn, formatRequest("/"))
			require.NoError(t, err)
			expectStatus(t, conn, http.StatusOK)
		}
		require.NoError(t, conn.Close())
	}
}

func TestSlowAndLargeRequestsAreClosed(t *testing.T) {
	s := startServer(t, func(config *Config) { config.Limits.HeaderTimeout = 50 * time.Millisecond })
	for _, text := range []string{"", "GET / HT", "\x16\x03"} {
		expectClosed(t, s.connect(text))
	}
	s = startServer(t, func(config *Config) { config.Limits.IdleTimeout = 50 * time.Millisecond })
	idle := s.connect(formatRequest("/"))
	expectStatus(t, idle, http.StatusOK)
	expectClosed(t, idle)
	expectStatus(t, s.connect(formatRequest("/"+strings.Repeat("a", 2*GetDefaultLimits().MaxHeaderBytes))), http.StatusRequestHeaderFieldsTooLarge)
}

func TestConnectionLimitSparesRequestsInProgress(t *testing.T) {
	s := startServer(t, func(config *Config) { config.Limits.MaxConnections, config.Limits.HeaderTimeout = 2, time.Hour })
	first := s.startBlockedRequest()
	incomplete := s.connect("GET / HT")
	second := s.startBlockedRequest()
	expectClosed(t, incomplete)
	expectClosed(t, s.connect(formatRequest("/")))
	close(s.release)
	expectStatus(t, first, http.StatusOK)
	expectStatus(t, second, http.StatusOK)
	testutil.WaitUntil(t, "a connection that was busy is evicted for a new one", func() bool {
		conn := s.connect(formatRequest("/"))
		defer conn.Close()
		_, err := conn.Read(make([]byte, 1))
		return err == nil
	})
}

// net/http answers the last two requests itself, and then waits for their bodies.
func TestAnonymousRequestDoesNotHoldAConnectionAtTheLimit(t *testing.T) {
	const stalledBody = " HTTP/1.1\r\nHost: test\r\nContent-Length: 10\r\n"
	s := startServer(t, func(config *Config) { config.Limits.MaxConnections, config.Limits.ReadTimeout = 1, time.Hour })
	blocked := s.connect(formatRequest("/block?anonymous"))
	<-s.started
	expectStatus(t, s.connect(formatRequest("/")), http.StatusOK)
	expectClosed(t, blocked)
	for request, statusCode := range map[string]int{
		"OPTIONS *" + stalledBody + "Expect: 100-continue\r\n\r\n": http.StatusContinue,
		"GET /" + stalledBody + "Expect: other\r\n\r\n":            http.StatusExpectationFailed,
	} {
		stalled := s.connect(request)
		response, err := http.ReadResponse(bufio.NewReader(stalled), nil)
		require.NoError(t, err)
		require.Equal(t, statusCode, response.StatusCode)
		expectStatus(t, s.connect(formatRequest("/")), http.StatusOK)
		_ = response.Body.Close()
	}
}

func TestOneClientCannotKeepEveryConnectionBusy(t *testing.T) {
	const maxCount = 90
	s := startServer(t, func(config *Config) { config.Limits.MaxConnections = maxCount })
	var blocked []net.Conn
	for range maxCount {
		blocked = append(blocked, s.startBlockedRequest())
	}
	expectStatus(t, s.connect(formatRequest("/")), http.StatusOK)
	close(s.release)
	for _, conn := range blocked[:maxCount*2/3] {
		expectStatus(t, conn, http.StatusOK)
	}
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	s := startServer(t, func(config *Config) {
		config.Limits.ShutdownTimeout, config.Limits.HeaderTimeout = time.Hour, time.Hour
	})
	silent := s.connect("")
	busy := s.startBlockedRequest()
	s.stop()
	expectClosed(t, silent)
	close(s.release)
	expectStatus(t, busy, http.StatusOK)
}

func TestShutdownFinishesARequestThatIsNotAuthenticatedYet(t *testing.T) {
	s := startServer(t, func(config *Config) {
		config.Limits.ShutdownTimeout, config.Limits.HeaderTimeout = time.Hour, time.Hour
	})
	silent, blocked := s.connect(""), s.connect(formatRequest("/block?anonymous"))
	<-s.started
	s.stop()
	expectClosed(t, silent)
	close(s.release)
	expectStatus(t, blocked, http.StatusOK)
}

func TestShutdownCancelsRequestsAfterItsTimeout(t *testing.T) {
	s := startServer(t, func(config *Config) { config.Limits.ShutdownTimeout = 10 * time.Millisecond })
	busy := s.startBlockedRequest()
	s.stop()
	expectClosed(t, busy)
}
