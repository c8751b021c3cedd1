package catalog

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxCommandSize admits about 10,000 split points in one zone.
	maxCommandSize = 384 << 10
	// maxRejections bounds State.rejections. A command is checked against a fresh State before it
	// is appended, so only the losers of races are rejected.
	maxRejections = 128
	// maxRecentCommands bounds State.recentCommands; a peer that is further behind gets a snapshot.
	maxRecentCommands = 128
)

// command is an entry of the catalog log. Every process applies every command, so apply must be
// deterministic, and its behavior must never change: add a new command type instead.
type command interface {
	// apply modifies state, a shallow copy whose Version is the command's position in the log. It
	// must copy whatever it changes behind a reference. After an error, state is discarded.
	apply(state *State) error
}

// commandTypes is indexed by the first byte of an encoded command. Only append to it.
var commandTypes = []reflect.Type{
	reflect.TypeFor[recordPublication](),
	reflect.TypeFor[stageZone](),
	reflect.TypeFor[renewStaging](),
	reflect.TypeFor[abortStaging](),
	reflect.TypeFor[proposeChange](),
	reflect.TypeFor[commitChange](),
	reflect.TypeFor[abortChange](),
	reflect.TypeFor[prepareWrite](),
	reflect.TypeFor[lockSOA](),
	reflect.TypeFor[cacheSOA](),
	reflect.TypeFor[raiseBarrier](),
	reflect.TypeFor[releaseBarrier](),
	reflect.TypeFor[putCredential](),
	reflect.TypeFor[revokeCredential](),
	reflect.TypeFor[addServer](),
	reflect.TypeFor[setDraining](),
	reflect.TypeFor[removeServer](),
	reflect.TypeFor[recordGroups](),
	reflect.TypeFor[advanceDatagramSecrets](),
	reflect.TypeFor[revokeCertificate](),
	// Format 2:
	reflect.TypeFor[raiseFormat](),
	reflect.TypeFor[authoredCommand](),
	reflect.TypeFor[recordAdminCertificate](),
	reflect.TypeFor[setZoneLabels](),
	reflect.TypeFor[setAuditNeeded](),
	reflect.TypeFor[configureZone](),
	reflect.TypeFor[acceptLoss](),
	reflect.TypeFor[setSigning](),
	reflect.TypeFor[setSigner](),
	reflect.TypeFor[setGroupsPerServer](),
	reflect.TypeFor[raiseBarriers](),
	reflect.TypeFor[releaseBarriers](),
	reflect.TypeFor[freezeOriginal](),
	reflect.TypeFor[raiseSigningTime](),
	reflect.TypeFor[raiseMaxTTL](),
	reflect.TypeFor[setFirstExpiry](),
	// Format 3:
	reflect.TypeFor[recordKeyBackups](),
	reflect.TypeFor[setHistoryRetention](),
	reflect.TypeFor[gatewayCommand](),
	reflect.TypeFor[setProtection](),
	reflect.TypeFor[unfreezeOriginal](),
	reflect.TypeFor[recordHints](),
	reflect.TypeFor[mirrorSplitRecord](),
	reflect.TypeFor[addGateway](),
	reflect.TypeFor[removeGateway](),
	// Format 4:
	reflect.TypeFor[endCellGenerations](),
	reflect.TypeFor[addCellServers](),
	reflect.TypeFor[setCellDraining](),
	reflect.TypeFor[setCellGroups](),
	reflect.TypeFor[removeCell](),
	reflect.TypeFor[changeLeases](),
	reflect.TypeFor[recordOwningLeaves](),
	reflect.TypeFor[colocateZone](),
	reflect.TypeFor[setDeletionLimit](),
	reflect.TypeFor[changeFleet](),
	// Format 5:
	reflect.TypeFor[declareStopped](),
	reflect.TypeFor[setRepairPending](),
}

func getCommandKind(entry command) int {
	return slices.Index(commandTypes, reflect.TypeOf(entry).Elem())
}

func encodeCommand(entry command) ([]byte, error) {
	encoded := schema.EncodeTagged(byte(getCommandKind(entry)), entry)
	if len(encoded) > maxCommandSize {
		return nil, fmt.Errorf("catalog change of %d bytes exceeds the limit of %d: %w", len(encoded), maxCommandSize, ErrInvalid)
	}
	return encoded, nil
}

func decodeCommand(encoded []byte) (command, error) {
	if len(encoded) == 0 || int(encoded[0]) >= len(commandTypes) {
		return nil, fmt.Errorf("unknown catalog command: %w", ErrCorrupt)
	}
	entry, _ := reflect.New(commandTypes[encoded[0]]).Interface().(command)
	return entry, decodeTagged(encoded[0], encoded, entry)
}

// tryCommand returns the State that would result from appending entry to the log.
func (s *State) tryCommand(entry command) (*State, error) {
	next := *s
	next.Version++
	return &next, next.applyCommand(entry)
}

// applyCommands returns the State after commands, the first of which has version firstVersion.
// It skips those that s already includes.
func (s *State) applyCommands(firstVersion kv.CatalogVersion, commands [][]byte) (*State, error) {
	if firstVersion > s.Version+1 {
		return nil, fmt.Errorf("commands start at version %d, expected at most %d: %w", firstVersion, s.Version+1, ErrCorrupt)
	}
	for _, encoded := range commands[min(s.Version+1-firstVersion, kv.CatalogVersion(len(commands))):] {
		entry, err := decodeCommand(encoded)
		if err != nil {
			return nil, fmt.Errorf("apply catalog version %d: %w", s.Version+1, err)
		}
		next, err := s.tryCommand(entry)
		if err != nil {
			*next = *s
			next.Version++
			next.recordRejection(next.Version, err)
		}
		next.recentCommands = appendBounded(s.recentCommands, encoded, maxRecentCommands)
		s = next
	}
	return s, s.checkSupported()
}

func (s *State) recordRejection(version kv.CatalogVersion, err error) {
	if errors.Is(err, errUnchanged) {
		return
	}
	if len(s.rejections) >= maxRejections {
		s.rejectionFloor = max(s.rejectionFloor, s.rejections[0].Version)
	}
	s.rejections = appendBounded(s.rejections, newRejection(version, err), maxRejections)
}

// getCommandResult returns the result of the command at version, which is at most s.Version.
func (s *State) getCommandResult(version kv.CatalogVersion) error {
	if version <= s.rejectionFloor {
		return fmt.Errorf("result of catalog version %d is no longer recorded: %w", version, kv.ErrUnknownOutcome)
	}
	for _, rejected := range s.rejections {
		if rejected.Version == version {
			return rejected
		}
	}
	return nil
}

// appendBounded returns a new slice with the last limit elements of values and value.
func appendBounded[T any](values []T, value T, limit int) []T {
	return slices.Concat(values[max(0, len(values)-limit+1):], []T{value})
}

// recordPublication raises State.PublishedVersion.
type recordPublication struct {
	Version kv.CatalogVersion
	// ReceiptExpiry is the Receipts.PublishedExpiry that belongs to Version.
	ReceiptExpiry int64 `cbor:",omitempty"`
}

func (c *recordPublication) apply(state *State) error {
	if c.Version <= state.PublishedVersion {
		return errUnchanged
	}
	state.raisePublication(c.Version, c.ReceiptExpiry)
	return nil
}

func (s *State) raisePublication(version kv.CatalogVersion, receiptExpiry int64) {
	s.PublishedVersion = max(s.PublishedVersion, min(version, s.Version))
	s.Receipts.PublishedExpiry = max(s.Receipts.PublishedExpiry, receiptExpiry)
}
