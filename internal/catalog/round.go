package catalog

import (
	"context"
	"sync"
	"time"
)

// roundTimeout bounds a shared round, which outlives the context of any one caller.
const roundTimeout = 15 * time.Second

// sharedRounds lets concurrent callers share executions of a function. A caller only joins an
// execution that starts after its call, so a shared read stays linearizable.
type sharedRounds struct {
	execute func(context.Context) error
	// interval is the minimum time between the end of a round and the start of the next.
	interval time.Duration
	// isDisabled makes each caller execute the function itself, without a goroutine.
	isDisabled bool

	// mutex guards next and isRunning.
	mutex     sync.Mutex
	next      *round
	isRunning bool
}

type round struct {
	done chan struct{}
	err  error
}

func (s *sharedRounds) join(ctx context.Context) error {
	if s.isDisabled {
		return s.execute(ctx)
	}
	joined := s.getNextRound(ctx)
	select {
	case <-joined.done:
		return joined.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// getNextRound returns a round that starts after the call.
func (s *sharedRounds) getNextRound(ctx context.Context) *round {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.next == nil {
		s.next = &round{done: make(chan struct{})}
	}
	if !s.isRunning {
		s.isRunning = true
		go s.runRounds(context.WithoutCancel(ctx))
	}
	return s.next
}

func (s *sharedRounds) runRounds(ctx context.Context) {
	for {
		s.mutex.Lock()
		current := s.next
		s.next, s.isRunning = nil, current != nil
		s.mutex.Unlock()
		if current == nil {
			return
		}
		roundContext, cancel := context.WithTimeout(ctx, roundTimeout)
		current.err = s.execute(roundContext)
		cancel()
		close(current.done)
		time.Sleep(s.interval)
	}
}
