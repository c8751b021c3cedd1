// Package certificates lists the certificates that the processes of a cluster use.
package certificates

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// identityTimeout bounds the wait for a server that is paused or cut off.
	identityTimeout        = 3 * time.Second
	parallelHandshakeCount = 256
)

// State says what is known about a certificate.
type State string

// The states.
const (
	InUse State = "in_use"
	// Unknown means that the process has not answered.
	Unknown State = "unknown"
	// Unused is a valid certificate that no running process presents.
	Unused  State = "unused"
	Revoked State = "revoked"
)

// Certificate describes one certificate, or a process whose certificate is Unknown.
type Certificate struct {
	// Role and ID are empty for a revoked certificate, of which the catalog has only the serial number.
	Role      pki.Role    `json:"role,omitempty"`
	ID        kv.ServerID `json:"id,omitempty"`
	Name      string      `json:"name,omitempty"`
	Site      string      `json:"site,omitempty"`
	State     State       `json:"state"`
	Serial    string      `json:"serial,omitempty"`
	ExpiresAt time.Time   `json:"expires_at,omitzero"`
}

// FormatProcess returns a text such as "server 3".
func (c *Certificate) FormatProcess() string {
	if c.Role.IsServer() {
		return fmt.Sprint("server ", c.ID)
	}
	return fmt.Sprint(c.Role, " ", c.ID)
}

// List makes a handshake with each server, and waits for the next report of each gateway. It ends with the revoked certificates.
func List(ctx context.Context, peer *transport.Peer, routes *kvclient.Routes, state *catalog.State) (listed []Certificate, _ error) {
	for server := range state.VisitFleet {
		role := pki.RoleServer
		if server.Cell != nil {
			role = pki.RoleCell
		}
		listed = append(listed, Certificate{Role: role, ID: server.ID, Name: server.GetName(), Site: server.GetSite(), State: Unknown})
	}
	var calls errgroup.Group
	calls.SetLimit(parallelHandshakeCount)
	calls.Go(func() error { return presence.WaitForNewReports(ctx, routes) })
	for index := range listed {
		calls.Go(func() error {
			callCtx, cancel := context.WithTimeout(ctx, identityTimeout)
			defer cancel()
			entry := &listed[index]
			target, _ := routes.GetTarget(entry.ID)
			if certificate, err := peer.FetchCertificate(callCtx, target); err == nil {
				entry.State, entry.Serial, entry.ExpiresAt = InUse, certificate.SerialNumber.Text(16), certificate.NotAfter
			}
			return ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, fmt.Errorf("ask the processes for their certificates: %w", err)
	}
	for _, report := range presence.List(ctx, routes) {
		entry := Certificate{Role: pki.RoleGateway, ID: report.ID, Name: report.GetName(), Site: report.Site, State: Unknown}
		if report.IsRecent() {
			entry.State, entry.Serial, entry.ExpiresAt = InUse, report.Serial, report.ExpiresAt.UTC()
		}
		listed = append(listed, entry)
	}
	for _, serial := range state.RevokedCertificates {
		listed = append(listed, Certificate{State: Revoked, Serial: serial})
	}
	return listed, ctx.Err()
}
