package xfrrelay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

type relayedConnection struct {
	net.Conn
	idleTimer *time.Timer
	readSize  atomic.Int64
}

// partnerSet holds the primaries and the secondaries of one version of the catalog.
type partnerSet struct {
	version   kv.CatalogVersion
	addresses map[netip.AddrPort]bool
}

// Serve makes peer dial for the other servers, but only the addresses that the catalog lists.
func (r *Relay) Serve(peer *transport.Peer) {
	transport.Handle(peer, openMethod, r.handleOpen)
	transport.Handle(peer, readMethod, r.handleRead)
	transport.Handle(peer, writeMethod, func(_ context.Context, request writeRequest) (struct{}, error) {
		connection, err := r.findConnection(request.Handle)
		if err == nil {
			_, err = connection.Write(request.Data)
		}
		return struct{}{}, err
	})
	transport.Handle(peer, closeMethod, func(_ context.Context, id handle) (struct{}, error) {
		r.closeConnection(id)
		return struct{}{}, nil
	})
}

func (r *Relay) isPartner(address netip.AddrPort) bool {
	state, partners := r.GetState(), r.partners.Load()
	if partners == nil || partners.version != state.Version {
		partners = &partnerSet{state.Version, map[netip.AddrPort]bool{}}
		for served := range state.VisitZones {
			addresses := served.GetSettings().Notify.Addresses
			if served.IsSecondary() {
				addresses = slices.Concat(addresses, served.Settings.Primary.Addresses)
			}
			for _, listed := range addresses {
				partners.addresses[listed] = true
			}
		}
		r.partners.Store(partners)
	}
	return partners.addresses[address]
}

func (r *Relay) handleOpen(ctx context.Context, address netip.AddrPort) (openResponse, error) {
	if !r.isPartner(address) {
		return openResponse{}, fmt.Errorf("%s is neither a primary nor a secondary of a zone", address)
	}
	connection, err := r.dialLocally(ctx, address)
	if failure, isNetworkError := errors.AsType[net.Error](err); err != nil && isNetworkError && failure.Timeout() {
		return openResponse{IsTimeout: true}, nil
	} else if err != nil {
		return openResponse{}, err
	}
	id := handle(rand.Uint64())
	relayed := &relayedConnection{Conn: connection, idleTimer: time.AfterFunc(idleTimeout, func() { r.closeConnection(id) })}
	relayed.readSize.Store(minReadSize)
	r.connections.Store(id, relayed)
	return openResponse{Handle: id}, nil
}

func (r *Relay) findConnection(id handle) (*relayedConnection, error) {
	stored, _ := r.connections.Load(id)
	connection, isOpen := stored.(*relayedConnection)
	if !isOpen {
		return nil, net.ErrClosed
	}
	connection.idleTimer.Reset(idleTimeout)
	return connection, nil
}

func (r *Relay) closeConnection(id handle) {
	stored, _ := r.connections.LoadAndDelete(id)
	if connection, isOpen := stored.(*relayedConnection); isOpen {
		connection.idleTimer.Stop()
		_ = connection.Close() // Nothing more is read or written.
	}
}

// handleRead closes the connection if the call ends first, because the data would be lost.
func (r *Relay) handleRead(ctx context.Context, id handle) ([]byte, error) {
	connection, err := r.findConnection(id)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { r.closeConnection(id) })()
	buffer := make([]byte, connection.readSize.Load())
	count, err := connection.Read(buffer)
	if count == len(buffer) {
		connection.readSize.Store(min(2*int64(count), maxReadSize))
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:count], err
}
