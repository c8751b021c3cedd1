// Package forward carries signed DNS updates and requests of the API from a cell to the core.
//
// A Client keeps a link to one server in each failure domain of the core. Both kinds of request share the choice among the links
// (selection.go), the conversion of their arrival to the server's clock, and the rule for an unknown outcome.
//
// A DNS message stays unchanged, so the cell needs no TSIG secret: a server of the core verifies it, applies it and signs the response.
// If that server falls silent or loses its quorum while another answers, the Client sends a copy of the update to that one.
// The shards apply only one copy of a signed message. Any other request is sent once, through a Session.
package forward

import (
	"context"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

var (
	forwardMethod = transport.Method[Update, timedResponse]{Name: "dns.forwardUpdate", Roles: []pki.Role{pki.RoleCell}}
	// pingMethod is the probe of a gateway, which forwards no updates. The response of a release before kv.Format5 is empty.
	pingMethod = transport.Method[struct{}, timedResponse]{Name: "http.ping", Roles: []pki.Role{pki.RoleCell, pki.RoleGateway}}
)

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
	// LacksQuorum says that the server's last check has reached no quorum. It sets IsSlow too, for the cells of earlier releases.
	LacksQuorum bool `cbor:"4,keyasint,omitempty"`
}

// Handler applies an update. Its error wraps kv.ErrOverloaded if it has not started to.
type Handler func(context.Context, Update) (Response, error)

// Serve makes a server of the core pass updates and probes to handle. isSlow reports whether it is much slower than the
// other servers. The latencies do not show that while each commit waits for it, whichever server has the update.
// checkQuorum returns an error if the server reaches no quorum, and may block.
func Serve(peer *transport.Peer, handle Handler, isSlow func() bool, checkQuorum func() error) {
	quorum := &quorumMonitor{check: checkQuorum}
	respond := func(ctx context.Context, update Update) (timedResponse, error) {
		if len(update.Message) == 0 {
			quorum.startCheck()
		}
		response, err := handle(ctx, update)
		lacksQuorum := quorum.hasFailed.Load()
		return timedResponse{Response: response, SentAt: time.Now().UnixNano(), IsSlow: lacksQuorum || isSlow(), LacksQuorum: lacksQuorum}, err
	}
	transport.Handle(peer, forwardMethod, respond)
	transport.Handle(peer, pingMethod, func(ctx context.Context, _ struct{}) (timedResponse, error) { return respond(ctx, Update{}) })
}

// quorumCheckInterval separates the end of a check from the start of the next.
const quorumCheckInterval = 250 * time.Millisecond

// quorumMonitor runs check in the background, because a probe that waited for it would make its link silent.
type quorumMonitor struct {
	check             func() error
	isBusy, hasFailed atomic.Bool
}

func (m *quorumMonitor) startCheck() {
	if m.isBusy.CompareAndSwap(false, true) {
		go func() {
			m.hasFailed.Store(m.check() != nil)
			time.AfterFunc(quorumCheckInterval, func() { m.isBusy.Store(false) })
		}()
	}
}
