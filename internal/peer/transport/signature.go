package transport

import "github.com/stripedns/stripedns/internal/peer/pki"

// Sign returns a proof that this process is the author of message, for peers that receive it through others.
func (p *Peer) Sign(message []byte) ([]byte, error) { return p.credentials.Sign(message) }

// VerifySignature returns the author of message. It fails if that peer's certificate is revoked.
func (p *Peer) VerifySignature(message, proof []byte) (pki.Identity, error) {
	author, err := p.credentials.VerifySignature(message, proof)
	if err != nil {
		return author, err
	}
	return author, p.checkRevocation(author)
}

// IsOfCluster reports whether the cluster's authority has issued a DER-encoded certificate, which may be expired or revoked.
func (p *Peer) IsOfCluster(certificate []byte) bool { return p.credentials.IsOfCluster(certificate) }
