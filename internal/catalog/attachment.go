package catalog

import (
	"context"
	"errors"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

// An attachment holds the commands that a publication carries. Servers adopt them without reading the log, and any peer can
// send a publication in a datagram. A server or an administrator must therefore have signed them.

var errUnsignedAttachment = errors.New("the attachment has no signature")

// AttachmentSigner authenticates attachments.
type AttachmentSigner interface {
	// Sign returns the proof that this process has attached commands.
	Sign(commands []byte) (proof []byte, err error)
	// Verify returns an error unless proof is that of a server or an administrator.
	Verify(commands, proof []byte) error
	// FetchAttachment returns the result of Catalog.BuildAttachment on some server.
	FetchAttachment(ctx context.Context, versions VersionRange) ([]byte, error)
}

// VersionRange selects the commands after version Since, up to version Last.
type VersionRange struct{ Since, Last kv.CatalogVersion }

type signedAttachment struct {
	_ struct{} `cbor:",toarray"`
	// Commands is an encoded commandRange.
	Commands, Proof []byte
}

// BuildAttachment returns the attachment of a gateway's publication, from the commands that this process has read itself.
func (p *publisher) BuildAttachment(ctx context.Context, versions VersionRange) ([]byte, error) {
	if p.GetState().Version < versions.Last {
		_, _ = p.RefreshLimited(ctx) // A failed read can still install the version, from another server.
	}
	state := p.GetState()
	if state.Version < versions.Last {
		return nil, fmt.Errorf("catalog version %d %w", versions.Last, ErrNotFound)
	}
	// A later command can hold a secret that is newer than the one which seals the gateway's datagrams.
	commands := state.listCommandsSince(versions.Since)
	commands.Commands = commands.Commands[:max(versions.Last+1, commands.FirstVersion)-commands.FirstVersion]
	if len(commands.Commands) == 0 {
		return nil, fmt.Errorf("the command of catalog version %d %w", versions.Last, ErrNotFound)
	}
	return p.signAttachment(commands)
}

func (p *publisher) signAttachment(commands *commandRange) (_ []byte, err error) {
	signed := signedAttachment{Commands: schema.EncodeTagged(commandsFormat, commands)}
	if signed.Proof, err = p.options.Attachments.Sign(signed.Commands); err != nil {
		return nil, err
	}
	return schema.EncodeTagged(signedAttachmentFormat, &signed), nil
}

// getAttachment returns the Data of the publication of state. Without one, the servers read the log.
func (p *publisher) getAttachment(ctx context.Context, state *State) (attachment []byte) {
	since := p.getPublishedVersion()
	switch {
	case state.Datagram.IsRotating():
		// The commands hold the new secret, and a datagram is sealed with the old one.
	case p.options.Attachments == nil:
		attachment = schema.EncodeTagged(commandsFormat, state.listCommandsSince(since))
	case len(state.listCommandsSince(since).Commands) == 0:
	case p.options.IsGateway:
		attachment, _ = p.options.Attachments.FetchAttachment(ctx, VersionRange{Since: since, Last: state.Version})
	default:
		attachment, _ = p.signAttachment(state.listCommandsSince(since))
	}
	return attachment
}

// installAttachment ignores data during a rotation, when a withdrawn peer can still send datagrams.
func (p *publisher) installAttachment(data []byte) {
	commands, err := p.verifyAttachment(data)
	if err == nil && !p.GetState().Datagram.IsRotating() {
		if _, err = p.cache.InstallEncoded(commands); err == nil {
			return
		}
	}
	p.counters.skippedAttachments.Add(1)
}

// verifyAttachment returns the argument for Cache.InstallEncoded. Each local shard delivers the same attachment, so it
// returns nil for one that holds nothing new, without the cost of a verification.
func (p *publisher) verifyAttachment(data []byte) ([]byte, error) {
	state := p.GetState()
	var signed signedAttachment
	if err := decodeTagged(signedAttachmentFormat, data, &signed); err != nil || p.options.Attachments == nil {
		if p.options.Attachments != nil {
			return nil, errUnsignedAttachment
		}
		return data, nil
	}
	var commands commandRange
	if err := decodeTagged(commandsFormat, signed.Commands, &commands); err != nil || commands.getNextVersion() <= state.Version+1 {
		return nil, err
	}
	return signed.Commands, p.options.Attachments.Verify(signed.Commands, signed.Proof)
}
