// Package commandlog puts the changes that a command performs itself into the log of a server, beside those of the front ends.
package commandlog

import (
	"context"
	"log/slog"
	"time"

	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// sendTimeout is the longest that a command waits for a server to log its change.
const sendTimeout = 3 * time.Second

var logMethod = transport.Method[Change, struct{}]{Name: "command.log", Roles: []pki.Role{pki.RoleAdmin}}

// Change describes one run of a command.
type Change struct {
	// Command is its name, such as "zone import", and Client that of its host.
	Command, Client string
	// Zone and Name are empty if they are unknown or do not apply.
	Zone, Name string
	// Reason is empty after a success.
	Result, Reason string
}

// Send makes one server log change, even if ctx is done.
func Send(ctx context.Context, routes *kvclient.Routes, change Change) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sendTimeout)
	defer cancel()
	// A hedged call of logMethod would reach several servers.
	status, err := kvclient.CallAnyServer(ctx, routes, storagerpc.GetStatus, struct{}{})
	if err == nil {
		_, err = kvclient.Call(ctx, routes, status.Server, logMethod, change)
	}
	return err
}

// Serve makes a server write each Change that it receives to logger.
func Serve(peer *transport.Peer, logger *slog.Logger) {
	transport.Handle(peer, logMethod, func(ctx context.Context, change Change) (struct{}, error) {
		attributes := []slog.Attr{slog.String("certificate", transport.GetCaller(ctx).Serial)}
		for _, attribute := range []slog.Attr{
			slog.String("client", change.Client), slog.String("command", change.Command), slog.String("zone", change.Zone),
			slog.String("name", change.Name), slog.String("result", change.Result), slog.String("reason", change.Reason),
		} {
			if attribute.Value.String() != "" {
				attributes = append(attributes, attribute)
			}
		}
		logger.LogAttrs(ctx, slog.LevelInfo, "command", attributes...)
		return struct{}{}, nil
	})
}
