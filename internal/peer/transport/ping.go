package transport

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
)

// pingSize is the payload of a ping, which is a probe that holds an ID.
const pingSize = 8

// Pinger sends datagrams that a peer port echoes. One goroutine may send while another receives.
type Pinger struct{ socket *Socket }

// NewPinger opens a socket on an ephemeral port. onEcho runs in Receive.
func (p *Peer) NewPinger(onEcho func(id uint64)) (*Pinger, error) {
	socket, err := p.openSocket(false)
	if err != nil {
		return nil, err
	}
	socket.onEcho = func(payload []byte) {
		if len(payload) == pingSize {
			onEcho(binary.BigEndian.Uint64(payload))
		}
	}
	return &Pinger{socket}, nil
}

// Send never blocks. Only a server of the core, or one of this process's realm, can answer.
func (p *Pinger) Send(address netip.AddrPort, id uint64) {
	s := p.socket
	s.sealer.send(kindProbe, &ReturnPath{session: s.useSession(address), remote: address, payloadLimit: MinPayloadLimit}, binary.BigEndian.AppendUint64(nil, id))
	s.Flush()
}

// Receive returns after Close.
func (p *Pinger) Receive() {
	for {
		if _, err := p.socket.read(); errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

// Close closes the socket.
func (p *Pinger) Close() error { return p.socket.Close() }
