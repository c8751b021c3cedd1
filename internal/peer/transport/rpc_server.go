package transport

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/stripedns/stripedns/internal/base/errorcode"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// maxConcurrentCalls bounds the running handlers of one connection. At capacity a call fails with
// kv.ErrOverloaded.
const maxConcurrentCalls = 1024

var (
	// ErrUnknownMethod means that the server has no handler for the method.
	ErrUnknownMethod = errorcode.New("unknown method", "the server does not have this method")
	// ErrForbidden means that the caller's role may not call the method.
	ErrForbidden = errorcode.New("forbidden", "forbidden")
)

type rpcHandler func(ctx context.Context, caller pki.Identity, request []byte) ([]byte, error)

// Handle makes peer answer method, before or after Listen. Each call runs in its own goroutine;
// its context ends when the caller cancels or the connection closes.
func Handle[Request, Response any](peer *Peer, method Method[Request, Response], handler func(ctx context.Context, request Request) (Response, error)) {
	roles := method.Roles
	if len(roles) == 0 {
		roles = pki.WriterRoles
	}
	peer.methods.Store(method.Name, rpcHandler(func(ctx context.Context, caller pki.Identity, encoded []byte) ([]byte, error) {
		if !slices.Contains(roles, caller.Role) {
			return nil, fmt.Errorf("%w for %s", ErrForbidden, caller)
		}
		var request Request
		if err := rpcDecoding.Unmarshal(encoded, &request); err != nil {
			return nil, fmt.Errorf("decode request: %w", err)
		}
		response, err := handler(context.WithValue(ctx, callerKey{}, caller), request)
		if err != nil {
			return nil, err
		}
		return rpcEncoding.Marshal(response)
	}))
}

type callerKey struct{}

// GetCaller returns the identity of the peer whose call a handler with the context ctx answers.
func GetCaller(ctx context.Context) pki.Identity {
	caller, _ := ctx.Value(callerKey{}).(pki.Identity)
	return caller
}

// rpcServer runs the calls of one inbound connection.
type rpcServer struct {
	connection *connection
	caller     pki.Identity
	goroutines sync.WaitGroup

	mutex   sync.Mutex // guards cancels
	cancels map[uint32]context.CancelFunc
}

func newRPCServer(c *connection, caller pki.Identity) *rpcServer {
	return &rpcServer{connection: c, caller: caller, cancels: map[uint32]context.CancelFunc{}}
}

func (s *rpcServer) handleFrame(f frame) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cancel, isRunning := s.cancels[f.callID]
	switch {
	case f.kind == frameCancel && isRunning:
		cancel()
	case f.kind != frameCall || isRunning:
	case len(s.cancels) >= maxConcurrentCalls:
		s.connection.peer.counters.add(queueDrops, 1)
		s.connection.trySend(encodeError(f.callID, fmt.Errorf("more than %d concurrent calls: %w", maxConcurrentCalls, kv.ErrOverloaded)))
	default:
		ctx, cancel := context.WithCancel(s.connection.ctx)
		s.cancels[f.callID] = cancel
		s.goroutines.Go(func() {
			defer cancel()
			s.runCall(ctx, f)
		})
	}
}

func (s *rpcServer) runCall(ctx context.Context, call frame) {
	body, err := s.dispatch(ctx, call.body)
	if err == nil {
		err = checkMessageSize(int64(len(body)))
	}
	result := frame{kind: frameResult, callID: call.callID, body: body}
	if err != nil {
		result = encodeError(call.callID, err)
	}
	// An error means that the caller is no longer waiting.
	_ = s.connection.send(ctx, result)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.cancels, call.callID)
}

func (s *rpcServer) dispatch(ctx context.Context, body []byte) ([]byte, error) {
	if len(body) == 0 || int(body[0]) >= len(body) {
		return nil, fmt.Errorf("call of %d bytes has a truncated method name", len(body))
	}
	nameEnd := 1 + int(body[0])
	handler, ok := s.connection.peer.methods.Load(string(body[1:nameEnd]))
	if !ok {
		return nil, ErrUnknownMethod
	}
	return handler.(rpcHandler)(ctx, s.caller, body[nameEnd:])
}

func encodeError(callID uint32, err error) frame {
	return frame{kind: frameError, callID: callID, body: mustSucceed(rpcEncoding.Marshal(RemoteError{Message: err.Error(), Codes: errorcode.List(err)}))}
}
