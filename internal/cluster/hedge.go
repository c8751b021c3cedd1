package cluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/stripedns/stripedns/internal/transport"
)

const (
	// The delay before a further server is asked starts above a local TLS handshake and grows by half.
	firstHedgeDelay = 20 * time.Millisecond
	// lastCallTimeout is how long the calls may take after the last has started.
	lastCallTimeout = 5 * time.Second
)

var errNoUsableResponse = errors.New("no usable response")

// callHedged calls targets in order, each after the previous one failed or was slow, and passes the
// responses to accept, in the caller's goroutine, until that returns true.
func callHedged[Request, Response any](ctx context.Context, peer *transport.Peer, targets []transport.Target,
	method transport.Method[Request, Response], request Request, accept func(transport.Target, Response) bool,
) error {
	type outcome struct {
		target   transport.Target
		response Response
		err      error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan outcome, len(targets))
	lastErr, delay := errNoUsableResponse, firstHedgeDelay
	for startedCount, finishedCount := 0, 0; finishedCount < len(targets); {
		if startedCount < len(targets) {
			go func(target transport.Target) {
				response, err := transport.Call(ctx, peer, target, method, request)
				outcomes <- outcome{target, response, err}
			}(targets[startedCount])
			startedCount++
		}
		if startedCount == len(targets) {
			delay = lastCallTimeout
		}
		select {
		case result := <-outcomes:
			finishedCount++
			if result.err != nil {
				lastErr = result.err
			} else if accept(result.target, result.response) {
				return nil
			}
		case <-time.After(delay):
			if delay += delay / 2; startedCount == len(targets) {
				return fmt.Errorf("%d of %d servers did not respond: %w", len(targets)-finishedCount, len(targets), context.DeadlineExceeded)
			}
		}
	}
	return fmt.Errorf("asked %d servers: %w", len(targets), lastErr)
}
