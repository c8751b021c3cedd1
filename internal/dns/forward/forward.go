// Package forward carries signed DNS updates from a cell to the core.
//
// The message stays unchanged, so the cell needs no TSIG secret: a server of the core verifies it, applies it and signs the response.
// A Client keeps a link to one server in each failure domain of the core. If that server falls silent while another answers,
// the Client sends a copy of the update to that one. The shards apply only one copy of a signed message.
package forward

import (
	"context"
	"net/netip"
	"time"

	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

var forwardMethod = transport.Method[Update, timedResponse]{Name: "dns.forwardUpdate", Roles: []pki.Role{pki.RoleCell}}

// Update is a request as a cell has received it. One without a Message is a probe.
type Update struct {
	Message    []byte         `cbor:"1,keyasint,omitempty"`
	Client     netip.AddrPort `cbor:"2,keyasint,omitzero"`
	IsDatagram bool           `cbor:"3,keyasint,omitempty"`
	// ArrivedAt is in Unix nanoseconds, on the clock of the process that holds the Update. The Client converts it to the earliest
	// possible time on the server's clock, so that an update that has waited in a paused server is not applied after its timeout.
	ArrivedAt int64 `cbor:"4,keyasint,omitempty"`
	// HasEarlierCopy says that another server may yet apply the message. An outcome is then definite only if it has a receipt.
	HasEarlierCopy bool `cbor:"5,keyasint,omitempty"`
	// Nonce is the same in all copies of one call of Client.Forward. It tells them from a new update with the same bytes.
	Nonce uint64 `cbor:"6,keyasint,omitempty"`
}

// Response is the outcome of an Update.
type Response struct {
	// Message is the whole response to the client.
	Message []byte `cbor:"1,keyasint,omitempty"`
	// IsFinal says that the outcome has a receipt, so that it holds for every copy.
	IsFinal bool `cbor:"2,keyasint,omitempty"`
	// IsAuthentic says that the signature was valid, and IsReplay that the shards had seen the message before.
	IsAuthentic bool `cbor:"3,keyasint,omitempty"`
	IsReplay    bool `cbor:"4,keyasint,omitempty"`
}

type timedResponse struct {
	Response Response `cbor:"1,keyasint"`
	// SentAt is the server's clock in Unix nanoseconds.
	SentAt int64 `cbor:"2,keyasint"`
	// IsSlow asks the cell to prefer other servers.
	IsSlow bool `cbor:"3,keyasint,omitempty"`
}

// Handler applies an update. Its error wraps kv.ErrOverloaded if it has not started to.
type Handler func(context.Context, Update) (Response, error)

// Serve makes a server of the core pass updates and probes to handle. isSlow reports whether it is much slower than the
// other servers. The latencies do not show that while each commit waits for it, whichever server has the update.
func Serve(peer *transport.Peer, handle Handler, isSlow func() bool) {
	transport.Handle(peer, forwardMethod, func(ctx context.Context, update Update) (timedResponse, error) {
		response, err := handle(ctx, update)
		return timedResponse{response, time.Now().UnixNano(), isSlow()}, err
	})
}
