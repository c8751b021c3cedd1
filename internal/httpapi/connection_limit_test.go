package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/httpapi/httpserver"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

func TestRequestWithATokenKeepsItsConnectionAtTheLimit(t *testing.T) {
	f, limits := newFixture(t), httpserver.GetDefaultLimits()
	limits.MaxConnections = 1
	server := testutil.RequireValue(httpserver.Listen(httpserver.Config{
		Address: netip.MustParseAddrPort("127.0.0.1:0"), AllowPlaintext: true, Limits: limits, Logger: slog.New(slog.DiscardHandler),
	}, f.handler))
	stopped := make(chan error, 1)
	go func() { stopped <- server.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-stopped) })
	connect := func() net.Conn {
		conn := testutil.RequireValue(net.Dial("tcp", server.GetAddress().String()))
		t.Cleanup(func() { _ = conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(testutil.Timeout)))
		return conn
	}
	conn, body := connect(), `{"rrsets":[`+formatEdit("DELETE", "www.example.", "TXT")+`]}`
	responses := bufio.NewReader(conn)
	requireStatus := func(expected int) {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode)
	}
	fmt.Fprintf(conn, "PATCH %s HTTP/1.1\r\nHost: test\r\nX-API-Key: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n", examplePath, f.token, len(body))
	requireStatus(http.StatusContinue)
	_, err := connect().Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	fmt.Fprint(conn, body)
	requireStatus(http.StatusNoContent)
}
