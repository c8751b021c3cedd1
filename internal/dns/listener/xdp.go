package listener

import (
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/base/xdp"
	"github.com/stripedns/stripedns/internal/dns/admission"
)

// xdpListener passes the queries of one AF_XDP socket to the udpListener that would otherwise have received them.
// That listener sends the responses that the socket cannot.
type xdpListener struct {
	worker  *worker
	socket  *xdp.Socket
	backlog backlog
}

// listenXDP spreads the receive queues of Config.XDPInterfaces over the workers.
func (s *Server) listenXDP() error {
	names, err := xdp.ExpandBonds(s.config.XDPInterfaces)
	if err != nil {
		return err
	}
	for _, name := range names {
		sockets, err := s.backend.KernelFilter.Redirect(name)
		if err != nil {
			return err
		}
		for _, socket := range sockets {
			owner := s.workers[len(s.xdpListeners)%len(s.workers)]
			s.xdpListeners = append(s.xdpListeners, &xdpListener{worker: owner, socket: socket})
			owner.driver.RunBatch(func() { owner.xdpSockets = append(owner.xdpSockets, socket) })
		}
		s.backend.Logger.Info("receiving queries through AF_XDP", "interface", name, "queue_count", len(sockets))
	}
	return nil
}

// poll is udpListener.poll for an AF_XDP socket.
func (l *xdpListener) poll() (isBacklogged bool) {
	w := l.worker
	datagrams, fill := l.socket.Receive(w.getBatchSize())
	if len(datagrams) == 0 {
		l.backlog = backlog{}
		return fill > 0
	}
	now := w.driver.GetTime()
	var queue admission.Queue
	if fill > 0 {
		last := udp.Message{ReceivedAt: datagrams[len(datagrams)-1].ReceivedAt}
		queue = admission.Queue{Delay: last.GetAge(now), Fill: fill}
	}
	l.backlog.update(w, &queue)
	w.startBatch(queue)
	for index := range datagrams {
		w.gate.Prefetch(datagrams[index].Remote.Addr())
	}
	for index := range datagrams {
		datagram := &datagrams[index]
		message := udp.Message{Data: datagram.Data, Remote: datagram.Remote, Local: datagram.Local.Addr(), ReceivedAt: datagram.ReceivedAt}
		w.findUDPListener(datagram.Local).handleDatagram(&message, datagram.Neighbor, now, l.backlog.getMaxAge())
	}
	return fill > 0
}

// findUDPListener returns the listener of an address that the kernel filter redirects.
func (w *worker) findUDPListener(local netip.AddrPort) *udpListener {
	return w.udpListeners[slices.IndexFunc(w.udpListeners, func(listener *udpListener) bool {
		bound := listener.conn.LocalAddress()
		return bound == local || bound.Port() == local.Port() && bound.Addr().IsUnspecified() && bound.Addr().Is4() == local.Addr().Is4()
	})]
}

// xdpProgress detects that the queries which the kernel filter redirects do not reach the workers. No other counter sees those.
type xdpProgress struct {
	// redirectCount is the filter's count when arrivalCount last changed.
	arrivalCount, redirectCount uint64
	// waitingSince is when a later redirection was first seen, or zero.
	waitingSince time.Time
}

// checkArrivals returns an error from maxRequestAge after a redirection until any frame arrives. arrivalCount must be read first.
func (p *xdpProgress) checkArrivals(arrivalCount, redirectCount uint64, now time.Time) error {
	switch {
	case arrivalCount != p.arrivalCount || redirectCount <= p.redirectCount:
		*p = xdpProgress{arrivalCount: arrivalCount, redirectCount: redirectCount}
	case p.waitingSince.IsZero():
		p.waitingSince = now
	case now.Sub(p.waitingSince) >= maxRequestAge:
		return fmt.Errorf("none of the last %d queries for AF_XDP has arrived", redirectCount-p.redirectCount)
	}
	return nil
}

// checkXDPLocked needs the mutex of s.quorum.
func (s *Server) checkXDPLocked() error {
	var arrivalCount uint64
	for _, listener := range s.xdpListeners {
		stats := listener.socket.GetStats()
		arrivalCount += stats.ReceivedCount + stats.OverflowCount
	}
	return s.quorum.xdp.checkArrivals(arrivalCount, s.backend.KernelFilter.GetRedirectCount(), time.Now())
}
