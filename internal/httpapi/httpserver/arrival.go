package httpserver

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/stripedns/stripedns/internal/base/tcp"
)

// timedListener accepts connections that know the arrival of their bytes.
type timedListener struct{ net.Listener }

func (l timedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return tcp.NewTimedConn(conn.(*net.TCPConn)), nil
}

// socketKey is the context key of a connection's *tcp.TimedConn, and bodyKey that of a request's *timedBody.
type (
	socketKey struct{}
	bodyKey   struct{}
)

// addSocket returns ctx with the socket of conn.
func addSocket(ctx context.Context, conn net.Conn) context.Context {
	switch wrapper := conn.(type) {
	case *tls.Conn:
		conn = wrapper.NetConn()
	case *mixedConn:
		conn = wrapper.Conn
	}
	return context.WithValue(ctx, socketKey{}, conn)
}

// timedBody keeps the arrival of a request's last bytes. The server reads on after them, and later bytes must not count.
type timedBody struct {
	io.ReadCloser
	socket  *tcp.TimedConn
	arrival time.Time
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.arrival = b.socket.GetArrival()
	}
	return count, err
}

// recordArrivals returns handler with the requests that GetArrival needs.
func recordArrivals(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(socketKey{}).(*tcp.TimedConn)
		body := &timedBody{request.Body, socket, socket.GetArrival()}
		request = request.WithContext(context.WithValue(request.Context(), bodyKey{}, body))
		request.Body = body
		handler.ServeHTTP(writer, request)
	})
}

// GetArrival returns a time before which the last bytes that were read of request had not reached this machine. For a request of
// another server than Server, it returns the present time.
func GetArrival(request *http.Request) time.Time {
	if body, isTimed := request.Context().Value(bodyKey{}).(*timedBody); isTimed {
		return body.arrival
	}
	return time.Now()
}
