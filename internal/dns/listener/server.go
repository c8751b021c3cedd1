// Package listener serves DNS over UDP and TCP: queries, RFC 2136 updates and zone transfers.
// It implements EDNS, cookies, TSIG, rate limits and overload control; package query finds the
// answers.
//
// A worker owns one read loop. Its UDP sockets, its TCP connections and the loop's replies all run
// under the loop's lock, in batches, so a query costs no goroutine, timer or allocation.
// Updates and transfers run in bounded numbers of goroutines.
package listener

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/base/ratelimit"
	"github.com/stripedns/stripedns/internal/base/sched"
	"github.com/stripedns/stripedns/internal/base/slots"
	"github.com/stripedns/stripedns/internal/base/tcp"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/kernelfilter"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/querystats"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/dns/tap"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// drainTimeout is how long Run waits for the requests in progress.
	drainTimeout      = 3 * time.Second
	drainPollInterval = 5 * time.Millisecond
	// maxKeyRefreshes bounds the requests that wait to learn whether their TSIG key is new.
	maxKeyRefreshes = 128
	// maxExpiryReads bounds the SOA queries that wait for their EXPIRE option. Further ones are answered without it.
	maxExpiryReads = 32
	// freePortAttempts is how often Listen looks for a port that is free for both UDP and TCP.
	freePortAttempts = 16
)

// Updater applies RFC 2136 updates, as update.Coordinator does.
type Updater interface {
	Apply(ctx context.Context, request update.Request) update.Result
}

// Backend is what a Server needs from the rest of the process.
type Backend struct {
	// SendsTransfers, unless nil, reports whether this process may send zone transfers.
	SendsTransfers func(*catalog.State) bool
	Cluster        query.Cluster
	Updater        Updater
	TransferSource TransferSource
	Logger         *slog.Logger
	// OnNotify is called when a primary announces a change of a secondary zone. It must not block.
	OnNotify func(catalog.Name)
	// The remaining fields are optional.
	// Forwarder is set in a cell, which passes updates to the core and refuses transfers.
	Forwarder    Forwarder
	TSIGSecrets  *tsigstore.Store
	KernelFilter *kernelfilter.Filter
	Names        admission.NameSet
	Tap          *tap.Tap
	Overload     *overload.Meter
	// ReadAsLookup is set in a cell that allows stale answers. It replaces Cluster.Store, which reads none, in the probes of CheckReady.
	ReadAsLookup func(context.Context, ...kv.Key) ([]kv.ReadResult, error)
	// ReadTimeToExpiry returns the value of the EXPIRE option.
	ReadTimeToExpiry func(context.Context, *catalog.Zone) (time.Duration, error)
}

// Server is a DNS front end. It is also a metrics.Source.
type Server struct {
	config    Config
	backend   Backend
	startedAt time.Time
	addresses []netip.AddrPort

	// limits is config with the changes of SetLimits.
	limits     atomic.Pointer[Config]
	rules      atomic.Pointer[rule.Set]
	queryStats *querystats.Recorder

	nsid             atomic.Pointer[string]
	staleAnswerCount atomic.Uint64

	workers      []*worker
	udpListeners []*udpListener
	xdpListeners []*xdpListener
	steering     steering
	tcpListeners []streamListener
	connections  *tcp.Table[*tcpConnection]
	// connectionYielder paces accepts and transfers.
	connectionYielder *sched.Yielder

	cookieSecrets *cookieSecrets
	policy        *admission.Policy
	rateLimiter   *rateLimiter
	// rejectionLogs limits the log lines that unauthenticated clients cause.
	rejectionLogs   ratelimit.LogLimit
	samplingWarning sync.Once
	neighborGuard   *neighborGuard

	// tasks tracks the goroutines of updates, transfers and key refreshes. taskCtx ends them.
	taskCount                    atomic.Int64
	taskCtx                      context.Context
	cancelTasks                  context.CancelFunc
	updateSlots, keyRefreshSlots *semaphore.Weighted
	expiryReadSlots              *semaphore.Weighted
	updateQueue                  updateQueue
	// An accepted transfer waits for a slot of its kind, so that full ones do not delay incremental ones.
	acceptedTransferSlots                       *semaphore.Weighted
	fullTransferSlots, incrementalTransferSlots *slots.Pool

	isDraining atomic.Bool
	counters   counters
	sampler    sampler
	zoneTotals zoneTotals
	quorum     quorumProbe
}

// Listen binds every address. The caller must then call Run, which releases them.
func Listen(config Config, backend Backend) (*Server, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	config = config.withDefaults()
	s := &Server{
		config: config, backend: backend, startedAt: time.Now(),
		rateLimiter:              newRateLimiter(config.RateLimit),
		neighborGuard:            newNeighborGuard(backend.Logger),
		updateSlots:              semaphore.NewWeighted(int64(config.MaxConcurrentUpdates)),
		updateQueue:              newUpdateQueue(),
		acceptedTransferSlots:    semaphore.NewWeighted(maxAcceptedTransfers),
		fullTransferSlots:        slots.NewPool(config.MaxConcurrentTransfers, maxSlowFullTransfers),
		incrementalTransferSlots: slots.NewPool(config.MaxConcurrentTransfers, maxSlowIncrementalTransfers),
		keyRefreshSlots:          semaphore.NewWeighted(maxKeyRefreshes),
		expiryReadSlots:          semaphore.NewWeighted(maxExpiryReads),
	}
	s.taskCtx, s.cancelTasks = context.WithCancel(context.Background())
	s.connections, s.policy = s.newConnectionTable(), s.newPolicy()
	s.sampler.sampledAt, s.queryStats = s.startedAt, querystats.NewRecorder(s.startedAt)
	s.limits.Store(&config)
	s.SetRules(nil)
	s.SetNSID(config.NSID)
	if err := s.open(); err != nil {
		return nil, errors.Join(err, s.close())
	}
	return s, nil
}

func (s *Server) open() (err error) {
	s.cookieSecrets = newCookieSecrets(s.config.CookieSecrets, s.backend.Cluster.Catalog.GetState().HashSecret)
	if s.connectionYielder, err = sched.New(); err != nil {
		return err
	}
	s.steering.isInCell = s.config.IsInCell
	for range s.config.UDPWorkers {
		created, err := newWorker(s)
		if err != nil {
			return fmt.Errorf("create a DNS worker: %w", err)
		}
		s.workers = append(s.workers, created)
	}
	for _, address := range s.config.Addresses {
		err := s.bind(address)
		for attempt := 1; address.Port() == 0 && errors.Is(err, syscall.EADDRINUSE) && attempt < freePortAttempts; attempt++ {
			err = s.bind(address)
		}
		if err != nil {
			return fmt.Errorf("listen for DNS on %s: %w", address, err)
		}
	}
	if err := s.bindTLS(); err != nil {
		return err
	}
	if len(s.workers) > 1 {
		s.steerQueries(false)
	}
	if grantedBytes := s.udpListeners[0].conn.GetStats().CapacityBytes / 2; grantedBytes < udpReceiveBufferBytes {
		s.backend.Logger.Warn("the kernel caps the UDP receive buffers, so bursts are dropped: raise the sysctl net.core.rmem_max",
			"granted_bytes", grantedBytes, "requested_bytes", udpReceiveBufferBytes)
	}
	return s.listenXDP()
}

// bind takes the TCP port first. That fails if another server has the address, whereas
// SO_REUSEPORT would let the two share its UDP traffic.
func (s *Server) bind(address netip.AddrPort) error {
	listener, err := listenTCP(address)
	if err != nil {
		return err
	}
	address = netip.AddrPortFrom(address.Addr(), listener.Addr().(*net.TCPAddr).AddrPort().Port())
	for _, owner := range s.workers {
		bound, err := listenUDP(owner, address)
		if err != nil {
			return errors.Join(err, listener.Close())
		}
		s.udpListeners = append(s.udpListeners, bound)
	}
	s.tcpListeners, s.addresses = append(s.tcpListeners, streamListener{TCPListener: listener}), append(s.addresses, address)
	return nil
}

// GetAddresses returns Config.Addresses with the ports that were bound.
func (s *Server) GetAddresses() []netip.AddrPort { return s.addresses }

// BeginDrain makes CheckReady fail, so that a load balancer can withdraw the server while it still answers.
func (s *Server) BeginDrain() { s.isDraining.Store(true) }

// Run serves until ctx is done or a socket fails. It then takes no more requests, waits up to
// 3 seconds for those in progress, and closes the server. The Backend must work until it returns.
func (s *Server) Run(ctx context.Context) error {
	listeners, ctx := errgroup.WithContext(ctx)
	for _, listener := range s.udpListeners {
		listeners.Go(func() error { return listener.worker.serveSocket(ctx, listener.conn, listener.poll) })
	}
	for _, listener := range s.xdpListeners {
		listeners.Go(func() error { return listener.worker.serveSocket(ctx, listener.socket, listener.poll) })
	}
	for _, listener := range s.tcpListeners {
		listeners.Go(func() error {
			s.acceptConnections(listener)
			return nil
		})
	}
	if s.backend.KernelFilter != nil {
		listeners.Go(func() error {
			s.workers[0].refreshKernelLevel(ctx)
			return nil
		})
	}
	<-ctx.Done()
	s.BeginDrain()
	for _, listener := range s.tcpListeners {
		_ = listener.SetDeadline(time.Now()) // It fails only if the listener is closed.
	}
	failure := listeners.Wait()
	s.connections.ForEach((*tcpConnection).stopReading)
	s.waitUntilIdle()
	return errors.Join(failure, s.close())
}

func (s *Server) waitUntilIdle() {
	for deadline := time.Now().Add(drainTimeout); time.Now().Before(deadline); time.Sleep(drainPollInterval) {
		busyCount := int(s.taskCount.Load()) + s.connections.Len()
		for _, w := range s.workers {
			w.driver.RunBatch(func() { busyCount += w.driver.GetLookupCount() })
		}
		if busyCount == 0 {
			return
		}
	}
}

func (s *Server) close() error {
	s.cancelTasks()
	s.connections.ForEach((*tcpConnection).abort)
	var closers []io.Closer
	if s.connectionYielder != nil {
		closers = append(closers, s.connectionYielder)
	}
	for _, w := range s.workers {
		w.driver.RunBatch(func() { w.xdpSockets = nil })
		w.driver.Close()
		closers = append(closers, w.yielder)
	}
	for _, listener := range s.tcpListeners {
		closers = append(closers, listener)
	}
	for _, listener := range s.udpListeners {
		closers = append(closers, listener.conn)
	}
	for _, listener := range s.xdpListeners {
		closers = append(closers, listener.socket)
	}
	var err error
	for _, closer := range closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// tryStartTask runs task in a goroutine if limit has room.
func (s *Server) tryStartTask(limit *semaphore.Weighted, task func(ctx context.Context)) bool {
	if !limit.TryAcquire(1) {
		return false
	}
	s.taskCount.Add(1)
	go func() {
		defer s.taskCount.Add(-1)
		defer limit.Release(1)
		sched.GrowStack()
		task(s.taskCtx)
	}()
	return true
}
