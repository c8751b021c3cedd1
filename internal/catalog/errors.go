package catalog

import (
	"errors"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

// An operation that returns one of these errors has changed nothing.
var (
	// ErrInvalid means that an argument is malformed or exceeds a limit.
	ErrInvalid = schema.ErrInvalid
	// ErrExists means that the zone, credential or server already exists.
	ErrExists = errors.New("already exists")
	// ErrNotFound means that the zone, credential or server does not exist.
	ErrNotFound = errors.New("not found")
	// ErrAborted means that a staged import, pending change or barrier was aborted before it completed.
	ErrAborted = errors.New("aborted")
	// ErrConflict means that a concurrent change invalidated the operation.
	ErrConflict = errors.New("conflicts with another change")
	// ErrRevoked means that the credential on whose behalf a command ran was revoked or rotated.
	ErrRevoked = errors.New("the key or token is revoked")
)

// ErrUnpublished means that a change is recorded, but that some shard has not applied it yet.
var ErrUnpublished = errors.New("the change is recorded but not yet in force on every shard")

// ErrCorrupt means that a stored or received catalog cannot be decoded by this version of the program.
var ErrCorrupt = errors.New("the catalog is corrupt or has an unsupported format")

// ErrLogLost means that the metadata group has lost part of the log. Catalog.Reseed repairs it.
var ErrLogLost = errors.New("the metadata group has lost part of its log: run `stripedns shard recover`")

// errUnchanged is returned by a command whose effect is already part of the State.
var errUnchanged = errors.New("already applied")

// rejectionCauses is indexed by rejection.Cause, so its order is part of the disk format.
var rejectionCauses = []error{
	ErrInvalid, ErrExists, ErrNotFound, ErrAborted, ErrConflict, kv.ErrUnknownOutcome, ErrRevoked, ErrForbiddenRole, ErrProtected,
}

// rejection records a command that was appended to the log and failed when it was applied.
type rejection struct {
	Version kv.CatalogVersion
	Cause   uint8
	Message string
}

func newRejection(version kv.CatalogVersion, err error) rejection {
	cause := slices.IndexFunc(rejectionCauses, func(cause error) bool { return errors.Is(err, cause) })
	return rejection{Version: version, Cause: uint8(max(cause, 0)), Message: err.Error()}
}

func (r rejection) Error() string { return r.Message }

func (r rejection) Unwrap() error {
	if int(r.Cause) >= len(rejectionCauses) {
		return nil
	}
	return rejectionCauses[r.Cause]
}
