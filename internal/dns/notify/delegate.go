package notify

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// delegationTimeout covers responseTimeout, and a handshake with a distant server.
const delegationTimeout = 2 * responseTimeout

// sendMethod makes a server send one NOTIFY, to a secondary that its own catalog lists.
var sendMethod = transport.Method[sendRequest, struct{}]{Name: "notify.send", Roles: []pki.Role{pki.RoleServer}}

type sendRequest struct {
	Zone    kv.ZoneID
	Address netip.AddrPort
}

var errNotListed = errors.New("the secondary is not in the zone's NOTIFY list")

// Serve lets this server send for the Notifier of another, and delegate to the others through routes. It must precede Run.
func (n *Notifier) Serve(peer *transport.Peer, routes *kvclient.Routes, server kv.ServerID) {
	transport.Handle(peer, sendMethod, func(ctx context.Context, request sendRequest) (struct{}, error) {
		return struct{}{}, n.sendMessage(ctx, destination{request.Zone, request.Address})
	})
	n.server = server
	n.delegate = func(ctx context.Context, server kv.ServerID, request sendRequest) error {
		_, err := kvclient.Call(ctx, routes, server, sendMethod, request)
		return err
	}
}

// sendFrom has server send the message. It does not wrap the error of another server, whose refusal does not end the attempts.
func (n *Notifier) sendFrom(ctx context.Context, server kv.ServerID, target destination) error {
	if server == n.server {
		return n.sendMessage(ctx, target)
	}
	ctx, cancel := context.WithTimeout(ctx, delegationTimeout)
	defer cancel()
	if err := n.delegate(ctx, server, sendRequest{target.zone, target.address}); err != nil {
		return fmt.Errorf("from server %d: %s", server, err.Error())
	}
	return nil
}

// listSenders returns the transfer servers, or else this server and the metadata group, whose members are in distinct failure domains.
// Any of those can run the Notifier, so the secondaries accept their addresses.
func (n *Notifier) listSenders() []kv.ServerID {
	state, servers := n.Catalog.GetState(), []kv.ServerID{n.server}
	if len(state.TransferServers) > 0 {
		return state.TransferServers
	}
	for _, member := range state.Groups[kv.CatalogShard].Servers {
		if member != n.server && n.delegate != nil {
			servers = append(servers, member)
		}
	}
	return servers
}

// chooseSender returns the sender that is stepCount positions after previous, or the first if previous is none any more.
func (n *Notifier) chooseSender(previous kv.ServerID, stepCount int) kv.ServerID {
	servers := n.listSenders()
	return servers[max(slices.Index(servers, previous)+stepCount, 0)%len(servers)]
}
