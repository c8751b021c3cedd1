package listener

import (
	"net/netip"
	"slices"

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
	for _, name := range s.config.XDPInterfaces {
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
		w.findUDPListener(datagram.Local).handleDatagram(&message, datagram.Neighbor, now)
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
