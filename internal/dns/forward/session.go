package forward

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// A call of a Session lasts as long as its server answers a probe every watchInterval, each within watchTimeout.
	watchInterval, watchTimeout = 5 * time.Second, 20 * time.Second
	// maxCallDuration replaces the default timeout of package transport, which would cancel a change before its own deadline.
	maxCallDuration = time.Hour
)

var (
	// ErrResponseLost means that the server may have executed a request.
	ErrResponseLost = errors.New("the outcome is unknown, because the response of the core is lost")
	errServerSilent = fmt.Errorf("no probe was answered for %v", watchTimeout)
)

// Session carries a request that may be executed only once to one server of the core.
type Session struct {
	routes *kvclient.Routes
	link   *link
}

// OpenSession returns the best server that answers a probe now. It tries until ctx is done.
func (c *Client) OpenSession(ctx context.Context) (*Session, error) {
	signal(c.firstUse)
	for firstIndex := rand.Uint64N(kv.GroupSize); ctx.Err() == nil; {
		if l := c.chooseLink(firstIndex, time.Time{}); l == nil {
			_ = timeutil.Sleep(ctx, linkPollInterval)
		} else if l.confirmResponsive(ctx) && !c.isOutranked(l) {
			return &Session{routes: c.routes, link: l}, nil
		}
	}
	return nil, fmt.Errorf("no server of the core answers: %w", ctx.Err())
}

// confirmResponsive reports whether the server answers a probe before the link falls silent.
func (l *link) confirmResponsive(ctx context.Context) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	period, result := l.period.Load(), make(chan error, 1)
	l.addPending()
	go func() {
		_, err := l.send(ctx, Update{})
		result <- err
	}()
	select {
	case err := <-result:
		return err == nil
	case <-period.ended:
		return false
	}
}

// ConvertTime returns the earliest possible time on the server's clock for localTime, in Unix nanoseconds.
func (s *Session) ConvertTime(localTime time.Time) int64 {
	return s.link.lastReading.Load().estimateServerTime(localTime)
}

// Call runs method on the server of session. Its error wraps ErrResponseLost, unless the handler has not started.
// The handler's error must wrap kv.ErrOverloaded only in that case.
func Call[Request, Response any](ctx context.Context, session *Session, method transport.Method[Request, Response], request Request) (Response, error) {
	ctx, cancel := session.link.startCall(ctx)
	defer cancel()
	response, err := kvclient.Call(ctx, session.routes, session.link.server, method, request)
	switch {
	case err == nil || !mayHaveStarted(err):
		return response, err
	case ctx.Err() != nil:
		err = context.Cause(ctx)
	}
	return response, fmt.Errorf("%w: server %d: %w", ErrResponseLost, session.link.server, err)
}

// startCall returns the context of a call, which ends when the server falls silent.
func (l *link) startCall(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, maxCallDuration)
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	go func() { cancelWithCause(l.waitUntilSilent(ctx)) }()
	return ctx, cancel
}

// waitUntilSilent returns errServerSilent, or the error of ctx. A probe that a draining server refuses counts as answered.
func (l *link) waitUntilSilent(ctx context.Context) error {
	for timeutil.Sleep(ctx, watchInterval) == nil {
		probeContext, cancel := context.WithTimeout(ctx, watchTimeout)
		_, err := l.call(probeContext, l.server, Update{})
		if cancel(); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
			return errServerSilent
		}
	}
	return ctx.Err()
}
