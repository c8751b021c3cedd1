package admin

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/ops/certificates"
	"github.com/stripedns/stripedns/internal/peer/pki"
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
	listed, err := s.ListCertificates(ctx)
	if err != nil {
		return nil, err
	}
	var uses []string
	for _, entry := range listed {
		if entry.State == certificates.Unknown {
			unchecked = append(unchecked, entry.FormatProcess())
		} else if entry.State == certificates.InUse && slices.ContainsFunc(serials, func(serial *big.Int) bool { return serial.Text(16) == entry.Serial }) {
			uses = append(uses, entry.FormatProcess()+" uses "+entry.Serial)
		}
	}
	if len(uses) > 0 {
		return unchecked, fmt.Errorf("%w: %s", ErrCertificateInUse, strings.Join(uses, ", "))
	}
	return unchecked, nil
}

// ListCertificates returns the certificate of this session, those of certificates.List, and the gateways' unused ones of the cluster file.
func (s *Session) ListCertificates(ctx context.Context) ([]certificates.Certificate, error) {
	state, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	listed, err := certificates.List(ctx, s.Peer, s.Routes, state)
	for _, gateway := range s.File.Gateways {
		isRunning := slices.ContainsFunc(listed, func(entry certificates.Certificate) bool {
			return entry.Role == pki.RoleGateway && entry.ID == gateway.ID && entry.State == certificates.InUse
		})
		for _, serial := range gateway.Serials {
			if isRunning && !slices.ContainsFunc(listed, func(entry certificates.Certificate) bool { return entry.Serial == serial }) {
				listed = append(listed, certificates.Certificate{Role: pki.RoleGateway, ID: gateway.ID, State: certificates.Unused, Serial: serial})
			}
		}
	}
	own := certificates.Certificate{Role: pki.RoleAdmin, ID: 1, State: certificates.InUse, Serial: s.serial, ExpiresAt: s.expiresAt}
	return append([]certificates.Certificate{own}, listed...), err
}
