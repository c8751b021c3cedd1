package transport

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/stripedns/stripedns/internal/base/errorcode"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// defaultCallTimeout applies to a Call whose context has no deadline.
const defaultCallTimeout = time.Minute

// Go strings hold wire-format names, which need not be UTF-8. MaxMessageSize bounds the counts.
var (
	rpcEncoding = mustSucceed(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	rpcDecoding = mustSucceed(cbor.DecOptions{MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32, UTF8: cbor.UTF8DecodeInvalid}.DecMode())
)

// Method declares an RPC, whose request and response are encoded in CBOR.
type Method[Request, Response any] struct {
	// Name is unique in the cluster and has at most 255 bytes.
	Name string
	// Roles lists those that may call the method. The default is pki.WriterRoles, so a cell may call only what names it.
	Roles []pki.Role
}

// Call runs method on target. It does not retry. The error is that of ctx, ErrUnreachable or a
// *RemoteError, wrapped.
func Call[Request, Response any](ctx context.Context, peer *Peer, target Target, method Method[Request, Response], request Request) (Response, error) {
	var response Response
	encoded, err := rpcEncoding.Marshal(request)
	if err == nil {
		encoded, err = peer.call(ctx, target, slices.Concat([]byte{byte(len(method.Name))}, []byte(method.Name), encoded))
	}
	if err == nil {
		err = rpcDecoding.Unmarshal(encoded, &response)
	}
	if err != nil {
		return response, fmt.Errorf("%s on %s: %w", method.Name, target, err)
	}
	return response, nil
}

func (p *Peer) call(ctx context.Context, target Target, body []byte) ([]byte, error) {
	if err := errors.Join(ctx.Err(), checkMessageSize(int64(len(body)))); err != nil {
		return nil, err
	}
	if _, ok := ctx.Deadline(); !ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, defaultCallTimeout)
		defer cancel()
	}
	c := p.getConnection(connectionKey{target: target, protocol: protocolRPC})
	callID, result := c.calls.add()
	defer c.calls.remove(callID)
	if err := c.send(ctx, frame{kind: frameCall, callID: callID, body: body}); err != nil {
		return nil, err
	}
	select {
	case f := <-result:
		return decodeResult(f)
	case <-ctx.Done():
		c.trySend(frame{kind: frameCancel, callID: callID})
		return nil, ctx.Err()
	case <-c.ctx.Done():
		if len(result) > 0 {
			return decodeResult(<-result)
		}
		return nil, c.getCloseError()
	}
}

func decodeResult(f frame) ([]byte, error) {
	if f.kind == frameResult {
		return f.body, nil
	}
	remoteErr := &RemoteError{}
	if err := rpcDecoding.Unmarshal(f.body, remoteErr); err != nil {
		return nil, err
	}
	return nil, remoteErr
}

// RemoteError is an error that a handler returned. errors.Is matches the sentinels of package
// errorcode that it wrapped, and no other error.
type RemoteError struct {
	Message string
	Codes   []errorcode.Code `cbor:"Causes"`
}

// Error returns the text of the handler's error.
func (e *RemoteError) Error() string { return e.Message }

// Is reports whether the handler's error wrapped a sentinel with the code of target.
func (e *RemoteError) Is(target error) bool {
	sentinel, hasCode := target.(*errorcode.Error)
	return hasCode && slices.Contains(e.Codes, sentinel.GetCode())
}

// callTable holds the calls that wait on one connection.
type callTable struct {
	mutex   sync.Mutex
	lastID  uint32
	results map[uint32]chan frame
}

func (t *callTable) add() (uint32, chan frame) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.results == nil {
		t.results = map[uint32]chan frame{}
	}
	t.lastID++
	t.results[t.lastID] = make(chan frame, 1)
	return t.lastID, t.results[t.lastID]
}

// remove returns nil for an unknown callID.
func (t *callTable) remove(callID uint32) chan frame {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	result := t.results[callID]
	delete(t.results, callID)
	return result
}

func (t *callTable) complete(f frame) {
	if result := t.remove(f.callID); result != nil {
		result <- f
	}
}

func (t *callTable) isEmpty() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.results) == 0
}
