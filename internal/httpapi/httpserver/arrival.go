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

// minStall is the wait of received bytes from which the process counts as stalled. It exceeds the error of tcp.TimedConn.GetArrival.
const minStall = time.Second

// arrivalEstimate dates a request by its last bytes, so that a slow client has time to send. While the process is stalled, its full
// receive window can keep those bytes in the client's kernel, so the time of each stall is subtracted.
type arrivalEstimate struct {
	arrival time.Time
	// stallTime is the total length of the stalls, the last of which ended at stallEnd.
	stallTime time.Duration
	stallEnd  time.Time
}

// recordRead takes bytes that were read at now, and had not reached the machine before arrival.
func (e *arrivalEstimate) recordRead(arrival, now time.Time) {
	if wait := now.Sub(arrival); wait >= minStall {
		e.stallTime, e.stallEnd = e.stallTime+min(wait, now.Sub(e.stallEnd)), now
	}
	if e.arrival = now.Add(-e.stallTime); arrival.Before(e.arrival) {
		e.arrival = arrival
	}
}

// timedBody keeps the arrival of a request. The server reads on after its last bytes, and later ones must not count.
type timedBody struct {
	io.ReadCloser
	arrivalEstimate
	socket *tcp.TimedConn
}

func (b *timedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.recordRead(b.socket.GetArrival(), time.Now())
	}
	return count, err
}

// recordArrivals returns handler with the requests that GetArrival needs.
func recordArrivals(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket := request.Context().Value(socketKey{}).(*tcp.TimedConn)
		body := &timedBody{ReadCloser: request.Body, socket: socket}
		body.recordRead(socket.GetArrival(), time.Now())
		request = request.WithContext(context.WithValue(request.Context(), bodyKey{}, body))
		request.Body = body
		handler.ServeHTTP(writer, request)
	})
}

// WithArrival returns the context of a request that another process has received at arrival.
func WithArrival(ctx context.Context, arrival time.Time) context.Context {
	return context.WithValue(ctx, bodyKey{}, &timedBody{arrivalEstimate: arrivalEstimate{arrival: arrival}})
}

// GetArrival returns a time before which the last bytes that were read of request would not have reached this machine, even without
// a stall of this process. For a request of another server than Server, it returns the time of WithArrival, or else the present time.
func GetArrival(request *http.Request) time.Time {
	if body, isTimed := request.Context().Value(bodyKey{}).(*timedBody); isTimed {
		return body.arrival
	}
	return time.Now()
}
