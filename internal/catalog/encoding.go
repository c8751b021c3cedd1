package catalog

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

// Each format starts with one of these bytes. An incompatible change takes a new value.
const (
	snapshotFormat byte = 1
	commandsFormat byte = 2
	headFormat     byte = 3
	// versionedSnapshotFormat replaces snapshotFormat, which is only read, so that a build that ignores State.Format refuses it.
	versionedSnapshotFormat byte = 4
	zoneBucketFormat        byte = 5
	signedAttachmentFormat  byte = 6
	serverFormat            byte = 7
)

func decodeTagged(tag byte, encoded []byte, value any) error {
	if len(encoded) == 0 || encoded[0] != tag {
		return fmt.Errorf("decode %T: first byte is not %d: %w", value, tag, ErrCorrupt)
	}
	if err := schema.DecodingMode.Unmarshal(encoded[1:], value); err != nil {
		return fmt.Errorf("decode %T: %w: %w", value, err, ErrCorrupt)
	}
	return nil
}

// snapshot is the encoded form of a State: its exported fields, and its tables as lists.
type snapshot struct {
	State          State
	Zones          []*Zone
	Changes        []*PendingChange
	DeletedZones   []deletedZone
	Credentials    []*access.Credential
	Rejections     []rejection
	RejectionFloor kv.CatalogVersion
	// UnpublishedCommands lets a process that starts from the snapshot attach them to a publication.
	UnpublishedCommands [][]byte
	// ZoneBuckets replaces Zones in a large catalog. NameSizes is then State.nameSizes.
	ZoneBuckets []*encodedZoneBucket `cbor:",omitempty"`
	NameSizes   byteSet              `cbor:",omitzero"`
}

// commandRange is a contiguous part of the log.
type commandRange struct {
	FirstVersion kv.CatalogVersion
	Commands     [][]byte
}

func (r *commandRange) getNextVersion() kv.CatalogVersion {
	return r.FirstVersion + kv.CatalogVersion(len(r.Commands))
}

// Encode returns the whole State, including its secrets.
func (s *State) Encode() []byte {
	encoded := &snapshot{
		State:               *s,
		Changes:             s.changes.listValues(),
		DeletedZones:        s.deletedZones.listValues(),
		Credentials:         s.credentials.listValues(),
		Rejections:          s.rejections,
		RejectionFloor:      s.rejectionFloor,
		UnpublishedCommands: s.listCommandsSince(s.PublishedVersion).Commands,
	}
	if s.zones.isLarge() {
		encoded.ZoneBuckets, encoded.NameSizes = s.zones.encodeBuckets(), s.nameSizes
	} else {
		encoded.Zones = s.zones.listValues()
	}
	return schema.EncodeTagged(versionedSnapshotFormat, encoded)
}

func isSnapshot(encoded []byte) bool {
	return len(encoded) > 0 && (encoded[0] == snapshotFormat || encoded[0] == versionedSnapshotFormat)
}

// DecodeState is the inverse of State.Encode.
func DecodeState(encoded []byte) (*State, error) { return decodeState(encoded, &zoneTable{}, false) }

// DecodeStateLazily is DecodeState for a command, which mostly needs few zones. The zones of a large
// catalog are decoded at their first use, which panics if they are malformed.
func DecodeStateLazily(encoded []byte) (*State, error) {
	return decodeState(encoded, &zoneTable{}, true)
}

func decodeState(encoded []byte, previous *zoneTable, isLazy bool) (*State, error) {
	var decoded snapshot
	if !isSnapshot(encoded) {
		return nil, fmt.Errorf("not a catalog snapshot: %w", ErrCorrupt)
	}
	if err := cmp.Or(decodeTagged(encoded[0], encoded, &decoded), decoded.State.checkSupported()); err != nil {
		return nil, err
	}
	if slices.Contains(decoded.Changes, nil) || slices.Contains(decoded.Credentials, nil) {
		return nil, fmt.Errorf("snapshot has a null entry: %w", ErrCorrupt)
	}
	state := decoded.State
	if err := state.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	state.indexCellPlans()
	err := validateZones(decoded.Zones)
	if err == nil && len(decoded.ZoneBuckets) > 0 {
		state.zones, err = decodeZoneTable(decoded.ZoneBuckets, previous, isLazy)
	} else if err == nil {
		state.zones = newZoneTable(decoded.Zones)
	}
	if state.nameSizes = decoded.NameSizes; err != nil {
		return nil, err
	}
	indexName := func(name Name) Name {
		state.nameSizes.add(len(name))
		return name
	}
	for _, served := range decoded.Zones {
		indexName(served.Name)
	}
	state.changes = newTable(decoded.Changes, func(change *PendingChange) Name { return indexName(change.Name) })
	state.deletedZones = newTable(decoded.DeletedZones, func(zone deletedZone) Name { return indexName(zone.Name) })
	state.credentials = newTable(decoded.Credentials, (*access.Credential).GetKey)
	tokens := slices.DeleteFunc(decoded.Credentials, func(credential *access.Credential) bool { return credential.Kind != access.APIToken })
	state.tokensByHash = newTable(tokens, func(token *access.Credential) string { return string(token.Secret) })
	state.rejections, state.rejectionFloor = decoded.Rejections, decoded.RejectionFloor
	if kv.CatalogVersion(len(decoded.UnpublishedCommands)) < state.Version {
		state.recentCommands = decoded.UnpublishedCommands
	}
	return &state, nil
}

// EncodeSince returns what a peer at knownVersion passes to Cache.InstallEncoded to reach this
// State: nothing, the missing commands, or a snapshot.
func (s *State) EncodeSince(knownVersion kv.CatalogVersion) []byte {
	if knownVersion >= s.Version {
		return nil
	}
	missingCount := s.Version - knownVersion
	if missingCount > kv.CatalogVersion(len(s.recentCommands)) {
		return s.Encode()
	}
	commands := s.recentCommands[len(s.recentCommands)-int(missingCount):]
	return schema.EncodeTagged(commandsFormat, &commandRange{FirstVersion: knownVersion + 1, Commands: commands})
}

// listCommandsSince returns the newest commands after version, up to maxAttachmentSize bytes.
func (s *State) listCommandsSince(version kv.CatalogVersion) *commandRange {
	commands := &commandRange{FirstVersion: s.Version + 1}
	for start, size := len(s.recentCommands)-1, 0; start >= 0 && commands.FirstVersion > version+1; start-- {
		if size += len(s.recentCommands[start]); size > maxAttachmentSize {
			break
		}
		commands.FirstVersion, commands.Commands = commands.FirstVersion-1, s.recentCommands[start:]
	}
	return commands
}

// applyEncoded returns the State after an encoded snapshot or commandRange.
func (s *State) applyEncoded(encoded []byte) (*State, error) {
	if isSnapshot(encoded) {
		return decodeState(encoded, &s.zones, false)
	}
	var commands commandRange
	if err := decodeTagged(commandsFormat, encoded, &commands); err != nil {
		return nil, err
	}
	return s.applyCommands(commands.FirstVersion, commands.Commands)
}
