package catalog

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// A cell gets a redacted catalog. It has a hash in place of each TSIG secret, and the realm's datagram secrets in place of the core's.
// A redacted command has the same effect on a redacted State as the original on the original, so cells follow the log like any process.

// GetRealm returns the name of the cells that trust each other, and so share their datagram secret.
func (c *Cell) GetRealm() string {
	if c.TrustGroup != "" {
		return "group " + c.TrustGroup
	}
	return "cell " + c.Name
}

// Redact returns the State for the cells of realm, or s if that is empty or the Realm of s. Otherwise s must not be redacted.
func (s *State) Redact(realm string) *State {
	if realm == "" || realm == s.Realm {
		return s
	}
	redacted := *s
	redacted.Realm, redacted.recentCommands = realm, redactCommands(s.recentCommands, realm)
	redacted.Datagram.Secrets = mapValues(s.Datagram.Secrets, func(secret DatagramSecret) DatagramSecret { return secret.redact(realm) })
	redacted.credentials = newTable(mapValues(s.credentials.listValues(), redactCredential), (*access.Credential).GetKey)
	redacted.DeletedEntries = mapValues(s.DeletedEntries, func(entry Zone) Zone { return *redactZone(&entry) })
	redacted.changes = newTable(mapValues(s.changes.listValues(), func(change *PendingChange) *PendingChange {
		copied := *change
		copied.Zone = redactZone(change.Zone)
		return &copied
	}), func(change *PendingChange) Name { return change.Name })
	if len(s.zones.listValuesWhere(hasSecret)) > 0 {
		redacted.zones = newZoneTable(mapValues(s.zones.listValues(), redactZone))
	}
	return &redacted
}

// EncodeRedactedSince is Redact and EncodeSince. It redacts only what it encodes.
func (s *State) EncodeRedactedSince(knownVersion kv.CatalogVersion, realm string) []byte {
	missingCount := s.Version - min(knownVersion, s.Version)
	if realm == "" || realm == s.Realm || missingCount > kv.CatalogVersion(len(s.recentCommands)) {
		return s.Redact(realm).EncodeSince(knownVersion)
	}
	recent := State{Version: s.Version, recentCommands: redactCommands(s.recentCommands[len(s.recentCommands)-int(missingCount):], realm)}
	return recent.EncodeSince(knownVersion)
}

func mapValues[T any](values []T, convert func(T) T) (converted []T) {
	for _, value := range values {
		converted = append(converted, convert(value))
	}
	return converted
}

func redactSecret(secret []byte) []byte {
	hash := sha256.Sum256(append([]byte("stripedns redacted TSIG key\x00"), secret...))
	return hash[:]
}

func redactCredential(credential *access.Credential) *access.Credential {
	if credential.Kind != access.TSIGKey || credential.IsWithheld {
		return credential
	}
	redacted := *credential
	redacted.Secret, redacted.IsWithheld = redactSecret(credential.Secret), true
	return &redacted
}

func hasSecret(entry *Zone) bool {
	return entry != nil && entry.IsSecondary() && len(entry.Settings.Primary.Secret) > 0
}

func redactZone(entry *Zone) *Zone {
	if !hasSecret(entry) {
		return entry
	}
	redacted, primary := *entry, *entry.Settings.Primary
	primary.Secret = redactSecret(primary.Secret)
	redacted.Settings = entry.Settings.withPrimary(&primary)
	return &redacted
}

func (d DatagramSecret) redact(realm string) DatagramSecret {
	derived := d.GetValue().DeriveForRealm(realm)
	d.Tags = derived[copy(d.Secret[:], derived):]
	return d
}

// GetValue returns the secret in the form of package pki.
func (d DatagramSecret) GetValue() pki.DatagramSecret { return slices.Concat(d.Secret[:], d.Tags) }

func redactCommands(commands [][]byte, realm string) [][]byte {
	return mapValues(commands, func(encoded []byte) []byte { return redactCommand(encoded, realm) })
}

// redactCommand returns nil for a malformed command, and for one with a datagram secret if realm is empty.
func redactCommand(encoded []byte, realm string) []byte {
	entry, err := decodeCommand(encoded)
	if err != nil {
		return nil
	}
	switch entry := entry.(type) {
	case *putCredential:
		entry.Credential = *redactCredential(&entry.Credential)
	case *proposeChange:
		if !hasSecret(entry.Zone) {
			return encoded
		}
		entry.Zone = redactZone(entry.Zone)
	case *advanceDatagramSecrets:
		if realm == "" {
			return nil
		}
		redacted := DatagramSecret{Secret: entry.Secret}.redact(realm)
		entry.Secret, entry.Tags = redacted.Secret, redacted.Tags
	case *authoredCommand:
		entry.Command = redactCommand(entry.Command, realm)
	case *gatewayCommand:
		entry.Command = redactCommand(entry.Command, realm)
	default:
		return encoded
	}
	return schema.EncodeTagged(encoded[0], entry)
}

// attachmentPair is an argument and the result of RedactAttachment.
type attachmentPair struct{ original, redacted []byte }

// RedactAttachment returns the Data of a kv.WritePublish for every cell, or nil. It signs what it has changed.
func (p *publisher) RedactAttachment(data []byte) []byte {
	// Each shard that the server leads passes the same.
	last := cmp.Or(p.lastRedaction.Load(), &attachmentPair{})
	if !bytes.Equal(last.original, data) {
		last = &attachmentPair{original: bytes.Clone(data)}
		last.redacted = p.redactAttachment(last.original)
		p.lastRedaction.Store(last)
	}
	return last.redacted
}

func (p *publisher) redactAttachment(data []byte) []byte {
	var signed signedAttachment
	var original commandRange
	if decodeTagged(signedAttachmentFormat, data, &signed) != nil || decodeTagged(commandsFormat, signed.Commands, &original) != nil {
		return nil
	}
	redacted := &commandRange{FirstVersion: original.FirstVersion, Commands: redactCommands(original.Commands, "")}
	if slices.EqualFunc(original.Commands, redacted.Commands, bytes.Equal) {
		return data
	}
	// A publisher attaches what it does not know to be published, which can begin long before the last publication.
	for hasGap := func(command []byte) bool { return command == nil }; slices.ContainsFunc(redacted.Commands, hasGap); {
		redacted.FirstVersion, redacted.Commands = redacted.FirstVersion+1, redacted.Commands[1:]
	}
	if len(redacted.Commands) == 0 || p.options.Attachments.Verify(signed.Commands, signed.Proof) != nil {
		return nil
	}
	data, _ = p.signAttachment(redacted) // Without an attachment, the cells fetch the commands.
	return data
}
