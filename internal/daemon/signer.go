package daemon

import (
	"github.com/stripedns/stripedns/internal/dns/signer"
)

// openSigners creates the client of the signers, and makes this server one if it has the signing secret.
func (p *process) openSigners() error {
	var service *signer.Service
	if p.config.SigningSecret != "" {
		secret, err := signer.ReadSecret(p.config.SigningSecret)
		if err != nil {
			return err
		}
		if service, err = signer.NewService(secret, p.config.KeyDirectory(), p.session.Catalog.GetState().HashSecret.GetClusterID()); err != nil {
			return err
		}
		p.registerMetrics(service)
	}
	signer.ServeTime(p.session.Peer)
	p.signers = signer.NewClient(p.session.Routes, p.session.Catalog, service)
	p.session.Catalog.SetAgreedClock(p.signers)
	if service != nil {
		service.Serve(p.session.Peer, p.signers)
	}
	return nil
}
