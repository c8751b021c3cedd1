package clustersession

import (
	"context"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// attachmentTimeout is the longest that a gateway's publication waits for its attachment.
const attachmentTimeout = time.Second

var buildAttachmentMethod = transport.Method[catalog.VersionRange, []byte]{Name: "catalog.BuildAttachment"}

// ServeAttachments makes a server sign the attachments of the gateways' publications.
func (s *Session) ServeAttachments() {
	transport.Handle(s.Peer, buildAttachmentMethod, s.Catalog.BuildAttachment)
}

// attachmentSigner is a catalog.AttachmentSigner that uses the certificates of the peers.
type attachmentSigner struct {
	*transport.Peer
	routes *kvclient.Routes
}

func (s attachmentSigner) Verify(commands, proof []byte) error {
	author, err := s.VerifySignature(commands, proof)
	if err == nil && author.Role != pki.RoleServer && author.Role != pki.RoleAdmin {
		return fmt.Errorf("attachment of %s: %w", author, catalog.ErrForbiddenRole)
	}
	return err
}

func (s attachmentSigner) FetchAttachment(ctx context.Context, versions catalog.VersionRange) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, attachmentTimeout)
	defer cancel()
	return kvclient.CallAnyServer(ctx, s.routes, buildAttachmentMethod, versions)
}
