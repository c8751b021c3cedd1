package readclient

import (
	"errors"
	"net/netip"
	"time"

	"github.com/stripedns/stripedns/internal/base/sched"
	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A ReadLoop reaches the network, the clock and its timer only through the next two interfaces, so the fleet model of the
// tests runs it in virtual time.

// peerSocket is implemented by transport.Socket.
type peerSocket interface {
	TryRead() ([]transport.Datagram, error)
	IsBacklogged() bool
	CanReach(address netip.AddrPort) bool
	GetPayloadLimit(address netip.AddrPort) int
	SendRequests(address netip.AddrPort, requests []byte)
	SendResponses(to *transport.ReturnPath, responses []byte)
	TrySendExchange(to *transport.ReturnPath, responses []byte, address netip.AddrPort, requests []byte) bool
	Flush()
}

// scheduler decides when ReadLoop.runIteration is called. Its setters are those of udp.Poller.
type scheduler interface {
	// getElapsedTime returns the time since ReadLoop.origin.
	getElapsedTime() time.Duration
	SetTimer(delay time.Duration)
	IgnoreSockets(isIgnoring bool)
}

// descriptors is the scheduler of a real loop, with its other resources of the kernel.
type descriptors struct {
	*udp.Poller
	origin  time.Time
	yielder *sched.Yielder
	socket  *transport.Socket
}

func (d *descriptors) getElapsedTime() time.Duration { return time.Since(d.origin) }

// open leaves the fields nil from the first failure on.
func (d *descriptors) open(peer *transport.Peer) (err error) {
	if d.Poller, err = udp.NewPoller(); err != nil {
		return err
	}
	if d.yielder, err = sched.New(); err != nil {
		return err
	}
	if d.socket, err = peer.NewSocket(); err != nil {
		return err
	}
	return d.Add(d.socket.GetConn())
}

// close ends Poller.Wait, calls waitForUsers, and then closes the rest.
func (d *descriptors) close(waitForUsers func()) (err error) {
	if d.Poller != nil {
		err = d.Close()
	}
	waitForUsers()
	if d.yielder != nil {
		err = errors.Join(err, d.yielder.Close())
	}
	if d.socket != nil {
		err = errors.Join(err, d.socket.Close())
	}
	return err
}
