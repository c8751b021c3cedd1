package httpapi

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// HTTP/1.0 has no chunks, so only Content-Length tells a complete body from one whose connection was closed.
func TestStreamOverHTTP10HasALengthOrFails(t *testing.T) {
	f := newFixture(t)
	for _, size := range []int{100, 5 * streamBufferSize} {
		for _, failure := range []error{nil, errors.New("the scan failed")} {
			path, text := fmt.Sprintf("/stream/%d/%t", size, failure == nil), strings.Repeat("x", size)
			f.handler.register(route{http.MethodGet, path, accessToken, func(e *exchange) error {
				body := newStream(e, http.StatusOK, "text/plain")
				if body.writeText(text); failure != nil {
					return failure
				}
				return body.finish("\n")
			}})
			connection, err := net.Dial("tcp", f.server.Listener.Addr().String())
			require.NoError(t, err)
			_, err = fmt.Fprintf(connection, "GET %s HTTP/1.0\r\nX-API-Key: %s\r\n\r\n", path, f.token)
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(connection), nil)
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close(), connection.Close()))
			require.Equal(t, failure == nil, response.StatusCode == http.StatusOK, "status %d for %s", response.StatusCode, path)
			if failure == nil {
				require.Equal(t, text+"\n", string(body))
				require.EqualValues(t, len(body), response.ContentLength)
			}
		}
	}
}
