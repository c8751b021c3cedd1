package catalog

import (
	"context"
	"errors"
	"fmt"
	"reflect"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
)

// ErrForbiddenRole means that the certificate of a process does not allow a command.
var ErrForbiddenRole = errors.New("a gateway's certificate does not allow this change")

// WithholdsKey reports whether a new secret of a TSIG key with scope is kept from the gateways. By default that holds for
// a key that may change every zone.
func (s *State) WithholdsKey(scope *access.Scope) bool {
	if scope.AllowsGateways != nil {
		return !*scope.AllowsGateways
	}
	return !s.TrustsGateways && scope.AllowsCluster() && !scope.IsReadOnly
}

// gatewayCommand applies Command only if a gateway may submit it. It is the only write to the
// metadata group that a server accepts from a gateway. The log decides, so the result depends on no server's cache.
type gatewayCommand struct{ Command []byte }

func (c *gatewayCommand) apply(state *State) error {
	entry, err := decodeCommand(c.Command)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if !isAllowedForGateway(entry) {
		return fmt.Errorf("%w (%s)", ErrForbiddenRole, reflect.TypeOf(entry).Elem().Name())
	}
	return state.applyCommand(entry)
}

// isAllowedForGateway lists what a front end needs for updates, exports and the HTTP API.
func isAllowedForGateway(entry command) bool {
	switch typed := entry.(type) {
	case *prepareWrite, *lockSOA, *cacheSOA, *raiseMaxTTL, *raiseBarrier, *releaseBarrier, *raiseBarriers, *releaseBarriers,
		*renewStaging, *abortStaging, *commitChange, *abortChange, *recordPublication, *unfreezeOriginal, *mirrorSplitRecord:
		return true
	case *authoredCommand:
		inner, err := decodeCommand(typed.Command)
		_, isNested := inner.(*authoredCommand)
		return err == nil && !isNested && (isAllowedForGateway(inner) || isAllowedForToken(inner))
	default:
		return false
	}
}

// isAllowedForToken lists the creation of a zone without keys or settings, and the deletion of an unprotected one.
func isAllowedForToken(entry command) bool {
	switch typed := entry.(type) {
	case *setZoneLabels:
		return true
	case *stageZone:
		return !typed.MayReplace
	case *proposeChange:
		return !typed.MayReplace && !typed.IgnoresProtection && (typed.Zone == nil || typed.Zone.Signing == nil && typed.Zone.Settings == nil)
	default:
		return false
	}
}

// AllowsGatewayWrite reports whether a server may pass a gateway's write on to the metadata group. A gateway must not
// compact the log, because a checkpoint replaces the whole State.
func (s *State) AllowsGatewayWrite(write *kv.Write) bool {
	var operation headOperation
	if write.Kind != kv.WriteEvaluate || write.Key != headKey || len(write.Items) > 0 {
		return false
	}
	err := decodeTagged(OperationTag, write.Data, &operation)
	return err == nil && len(operation.Blobs) == 0 && len(operation.Command) > 0 &&
		int(operation.Command[0]) == getCommandKind(&gatewayCommand{})
}

// markGatewayCommand returns the form of an encoded command that the servers accept from this process.
func (l *commandLog) markGatewayCommand(state *State, encoded []byte) ([]byte, error) {
	if !l.options.IsGateway {
		return encoded, nil
	}
	marked := &gatewayCommand{Command: encoded}
	if _, err := state.tryCommand(marked); errors.Is(err, ErrForbiddenRole) {
		return nil, err
	}
	return encodeCommand(marked)
}

// CompactLog reads the log and compacts it if that is due. A server calls it after a gateway's command.
func (l *commandLog) CompactLog(ctx context.Context) error {
	state, log, err := l.readLog(ctx)
	if err == nil {
		l.compactLog(ctx, state, log)
	}
	return err
}
