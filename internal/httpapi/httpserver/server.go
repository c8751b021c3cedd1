// Package httpserver serves HTTP/1.1 over TLS, with limits on connections and time.
package httpserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/tcp"
)

// Limits bounds what clients can hold. A connection carries one request at a time, so
// MaxConnections also bounds the requests in progress.
type Limits struct {
	MaxConnections, MaxHeaderBytes int
	// HeaderTimeout limits the TLS handshake and the request header, and ReadTimeout the whole request.
	HeaderTimeout, ReadTimeout time.Duration
	// WriteTimeout limits a response, unless its handler extends the deadline.
	WriteTimeout time.Duration
	// IdleTimeout closes a connection between requests.
	IdleTimeout time.Duration
	// ShutdownTimeout is how long the requests in progress may continue after Run's context is done.
	ShutdownTimeout time.Duration
}

// GetDefaultLimits returns the limits that docs/api.md states.
func GetDefaultLimits() Limits {
	return Limits{
		MaxConnections: 1024, MaxHeaderBytes: 16 << 10,
		HeaderTimeout: 5 * time.Second, ReadTimeout: 30 * time.Second, WriteTimeout: 30 * time.Second,
		IdleTimeout: 2 * time.Minute, ShutdownTimeout: 5 * time.Second,
	}
}

// Config describes a Server.
type Config struct {
	Address        netip.AddrPort
	GetCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	// AllowPlaintext also accepts HTTP without TLS on the same port.
	AllowPlaintext bool
	Limits         Limits
	Logger         *slog.Logger
}

// Server is one listening port. It is a metrics.Source.
type Server struct {
	*connectionTracker
	listener        net.Listener
	http            *http.Server
	shutdownTimeout time.Duration
}

// maxUnsentBytes bounds what the kernel buffers for a slow client. By default that is several megabytes for each.
const maxUnsentBytes = 128 << 10

// limitUnsentBytes applies maxUnsentBytes to a listening socket, whose connections inherit it.
func limitUnsentBytes(socket syscall.RawConn) error {
	return tcp.SetOption(socket, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
}

// Listen opens the port. Requests wait until Run is called.
func Listen(config Config, handler http.Handler) (*Server, error) {
	port, err := tcp.Listen("tcp", config.Address, limitUnsentBytes)
	if err != nil {
		return nil, fmt.Errorf("http address: %w", err)
	}
	var listener net.Listener = timedListener{port}
	tlsConfig := &tls.Config{GetCertificate: config.GetCertificate, MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"}}
	if config.AllowPlaintext {
		listener = &mixedListener{listener, tlsConfig}
	} else {
		listener = tls.NewListener(listener, tlsConfig)
	}
	limits := config.Limits
	connections := newConnectionTracker(limits.MaxConnections)
	return &Server{connectionTracker: connections, listener: listener, shutdownTimeout: limits.ShutdownTimeout, http: &http.Server{
		Handler: recordArrivals(handler), ConnState: connections.setState, ConnContext: connections.makeContext, MaxHeaderBytes: limits.MaxHeaderBytes,
		ReadHeaderTimeout: limits.HeaderTimeout, ReadTimeout: limits.ReadTimeout, WriteTimeout: limits.WriteTimeout, IdleTimeout: limits.IdleTimeout,
		ErrorLog: slog.NewLogLogger(errorLogHandler{config.Logger.Handler()}, slog.LevelError),
	}}, nil
}

// GetAddress returns the listen address.
func (s *Server) GetAddress() net.Addr { return s.listener.Addr() }

// Run serves until ctx is done, and returns when every handler has returned.
func (s *Server) Run(ctx context.Context) error {
	served := make(chan error, 1)
	go func() { served <- s.http.Serve(s.listener) }()
	var err error
	select {
	case err = <-served:
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), s.shutdownTimeout)
	defer cancel()
	// Shutdown would wait for connections that have not sent a request, such as a browser's spare ones.
	s.isStopping.Store(true)
	s.table.EvictIdle()
	if s.http.Shutdown(shutdownContext) != nil {
		_ = s.http.Close() // It cancels the contexts of the remaining requests.
	}
	if err == nil {
		err = <-served
	}
	s.open.Wait()
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}
