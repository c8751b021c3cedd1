package admin

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/ops/presence"
)

const (
	// identityTimeout bounds the wait for a server that is paused or cut off.
	identityTimeout        = 3 * time.Second
	parallelHandshakeCount = 256
)

// ErrCertificateInUse means that a running server or gateway has no other certificate than one that is to be revoked.
var ErrCertificateInUse = errors.New("running processes would lose their access")

// ParseSerials converts the hexadecimal serial numbers of certificates to revoke. It refuses that of the session.
func (s *Session) ParseSerials(texts []string) (serials []*big.Int, _ error) {
	for _, text := range texts {
		serial, isValid := new(big.Int).SetString(text, 16)
		if !isValid || serial.Sign() <= 0 {
			return nil, fmt.Errorf("serial number %q is not a positive hexadecimal number", text)
		}
		if serial.Text(16) == s.serial {
			return nil, fmt.Errorf("certificate %s is the one in %s: first run `stripedns cert rotate --admin`", text, s.Path)
		}
		serials = append(serials, serial)
	}
	return serials, nil
}

// CheckCertificatesUnused returns ErrCertificateInUse if a running process presents one of serials. unchecked names the
// processes that have not answered.
func (s *Session) CheckCertificatesUnused(ctx context.Context, serials []*big.Int) (unchecked []string, _ error) {
	processes, err := s.listCertificates(ctx)
	if err != nil {
		return nil, err
	}
	var uses []string
	for _, process := range processes {
		if process.serial == "" {
			unchecked = append(unchecked, process.name)
		} else if slices.ContainsFunc(serials, func(serial *big.Int) bool { return serial.Text(16) == process.serial }) {
			uses = append(uses, process.name+" uses "+process.serial)
		}
	}
	if len(uses) > 0 {
		return unchecked, fmt.Errorf("%w: %s", ErrCertificateInUse, strings.Join(uses, ", "))
	}
	return unchecked, nil
}

// processCertificate has an empty serial if the process has not answered.
type processCertificate struct{ name, serial string }

// listCertificates makes a handshake with each server, and waits for the next report of each gateway.
func (s *Session) listCertificates(ctx context.Context) ([]processCertificate, error) {
	state, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	servers := state.ListAllServers()
	processes := make([]processCertificate, len(servers))
	var calls errgroup.Group
	calls.SetLimit(parallelHandshakeCount)
	calls.Go(func() error { return presence.WaitForNewReports(ctx, s.Routes) })
	for index, server := range servers {
		calls.Go(func() error {
			callCtx, cancel := context.WithTimeout(ctx, identityTimeout)
			defer cancel()
			target, _ := s.Routes.GetTarget(server.ID)
			identity, _ := s.Peer.FetchIdentity(callCtx, target)
			processes[index] = processCertificate{fmt.Sprint("server ", server.ID), identity.Serial}
			return ctx.Err()
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, fmt.Errorf("ask the processes for their certificates: %w", err)
	}
	for _, report := range presence.List(ctx, s.Routes) {
		if !report.IsRecent() {
			report.Serial = ""
		}
		processes = append(processes, processCertificate{fmt.Sprint("gateway ", report.ID), report.Serial})
	}
	return processes, ctx.Err()
}
