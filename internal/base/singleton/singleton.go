package singleton

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

const (
	stallTimeout = 5 * time.Second
	// A member forgets its count after a delay that doubles with each stall, since each move interrupts the other subjects.
	minRetryDelay = time.Minute
	maxRetryDelay = time.Hour
)

// Name identifies a service.
type Name string

// State is what one member says about one service.
type State struct {
	Service Name
	Member  uint32
	// IsPreferred decides between members that are otherwise equal.
	IsPreferred  bool
	IsRunning    bool
	StalledCount int
	// Failure describes one stalled subject.
	Failure string
	// IsSettled says that the service has run here for minRetryDelay without a stall.
	IsSettled bool
	// BusySubjects lists, in order, the subjects of the work in progress, which can outlast IsRunning; see BeginWork.
	BusySubjects []string
	// IsSilent is set by the other members, and says that Member has probably failed.
	IsSilent bool
}

func compareStates(a, b State) int {
	preferTrue := func(value bool) int {
		if value {
			return 0
		}
		return 1
	}
	return cmp.Or(
		cmp.Compare(a.StalledCount, b.StalledCount),
		cmp.Compare(preferTrue(a.IsRunning), preferTrue(b.IsRunning)),
		cmp.Compare(preferTrue(a.IsPreferred), preferTrue(b.IsPreferred)),
		cmp.Compare(a.Member, b.Member),
	)
}

// Service is one member's instance of a service. The zero value of its unexported fields is valid.
type Service struct {
	Name Name
	// Run returns when its context is done. It passes that context to ReportProgress.
	Run    func(context.Context)
	Logger *slog.Logger
	// RunsWithoutQuorum makes every member run the service that has reached no quorum of the group for stallTimeout.
	RunsWithoutQuorum bool
	// IsUrgent moves the service as soon as its State.IsSilent is set.
	IsUrgent bool

	// mutex guards the fields below.
	mutex    sync.Mutex
	state    State
	failures map[string]failure
	// cancel ends the last call of Run, and done is closed when that has returned.
	cancel context.CancelFunc
	done   chan struct{}
	// unstalledSince is when the service was started or last had a stalled subject.
	unstalledSince time.Time
	retryAt        time.Time
	retryDelay     time.Duration
	// isolatedSince is zero unless the member reaches no quorum of its group.
	isolatedSince time.Time
	// work holds the subjects between BeginWork and its end, and otherWork the BusySubjects of the other members.
	work, otherWork map[string]bool
	// isDraining says that the service has moved, and that Run continues only until work is empty.
	isDraining bool
}

type failure struct {
	since time.Time
	err   error
}

type contextKey struct{}

// ReportProgress records the result of an attempt. A subject that ceases to exist must be reported with a nil error.
// It does nothing if ctx is done, or does not come from a Service.
func ReportProgress(ctx context.Context, subject string, err error) {
	s, isService := ctx.Value(contextKey{}).(*Service)
	if !isService {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case err == nil:
		delete(s.failures, subject)
	default:
		s.failures[subject] = failure{cmp.Or(s.failures[subject].since, time.Now()), err}
	}
}

// BeginWork keeps subject on this member until end is called, because a move would discard the work. If the service moves
// meanwhile, ctx stays valid and the new member serves the other subjects. It returns nil unless IsAssigned is true.
func BeginWork(ctx context.Context, subject string) (end func()) {
	s, isService := ctx.Value(contextKey{}).(*Service)
	if !isService {
		return func() {}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if ctx.Err() != nil || !s.isAssignedLocked(subject) {
		return nil
	}
	work := s.work
	work[subject] = true
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(work, subject)
	}
}

// IsAssigned reports whether this member serves subject. A service that calls BeginWork must leave the other subjects alone.
// It is true if ctx does not come from a Service.
func IsAssigned(ctx context.Context, subject string) bool {
	s, isService := ctx.Value(contextKey{}).(*Service)
	if !isService {
		return true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isAssignedLocked(subject)
}

// HasMoved reports whether the service has moved to another member, so that ctx ends with the work in progress; see BeginWork.
func HasMoved(ctx context.Context) bool {
	s, isService := ctx.Value(contextKey{}).(*Service)
	if !isService {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.isDraining
}

func (s *Service) isAssignedLocked(subject string) bool {
	return s.work[subject] || s.state.IsRunning && !s.otherWork[subject]
}

func (s *Service) isOutranked(others []State) bool {
	return slices.ContainsFunc(others, func(other State) bool { return compareStates(other, s.state) < 0 })
}

// GetState returns the result of the last Update.
func (s *Service) GetState() State {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// View is what a member knows about its group.
type View struct {
	Member      uint32
	IsPreferred bool
	// IsEligible says that the member belongs to the group and reaches a quorum of it.
	IsEligible bool
	// IsNew says that the member has just become eligible, so Others may lack members that did so too. Only the
	// preferred member starts the service then.
	IsNew bool
	// IsIsolated says that the member belongs to the group and reaches no quorum of it.
	IsIsolated bool
	// Others holds the recent states of the other members, for all services.
	Others []State
}

// Update starts or stops the service. It does not block.
func (s *Service) Update(ctx context.Context, view View) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	others := slices.DeleteFunc(slices.Clone(view.Others), func(other State) bool { return other.Service != s.Name || s.IsUrgent && other.IsSilent })
	s.state.Service, s.state.Member, s.state.IsPreferred = s.Name, view.Member, view.IsPreferred
	switch {
	case s.state.IsRunning:
		s.countStalledLocked(now)
	case slices.ContainsFunc(others, func(other State) bool { return other.IsSettled }):
		s.state.StalledCount, s.retryDelay = 0, 0
	case !now.Before(s.retryAt):
		s.state.StalledCount = 0
	}
	s.otherWork = map[string]bool{}
	for _, other := range others {
		for _, subject := range other.BusySubjects {
			s.otherWork[subject] = true
		}
	}
	isChosen := view.IsEligible && !s.isOutranked(others)
	if !view.IsIsolated || !s.RunsWithoutQuorum {
		s.isolatedSince = time.Time{}
	} else if s.isolatedSince = cmp.Or(s.isolatedSince, now); s.state.IsRunning || now.Sub(s.isolatedSince) >= stallTimeout {
		isChosen = true
	}
	switch {
	case isChosen && !s.state.IsRunning && (!view.IsNew || view.IsPreferred):
		s.startLocked(ctx, now)
	case !isChosen && s.state.IsRunning:
		s.stopLocked(now)
	}
	if s.isDraining && (len(s.work) == 0 || !view.IsEligible) {
		s.cancel()
		s.isDraining, s.work = false, nil
	}
	s.state.BusySubjects = slices.Sorted(maps.Keys(s.work))
}

func (s *Service) countStalledLocked(now time.Time) {
	s.state.StalledCount, s.state.Failure = 0, ""
	for subject, failed := range s.failures {
		if now.Sub(failed.since) >= stallTimeout {
			s.state.StalledCount++
			s.state.Failure, s.unstalledSince = max(s.state.Failure, subject+": "+failed.err.Error()), now
		}
	}
	s.state.IsSettled = now.Sub(s.unstalledSince) >= minRetryDelay
}

func (s *Service) startLocked(ctx context.Context, now time.Time) {
	s.state.IsRunning, s.failures, s.unstalledSince = true, map[string]failure{}, now
	if s.isDraining {
		s.isDraining = false
		return
	}
	previous, done := s.done, make(chan struct{})
	ctx, s.cancel = context.WithCancel(context.WithValue(ctx, contextKey{}, s))
	s.work, s.done = map[string]bool{}, done
	go func() {
		defer close(done)
		if previous != nil {
			<-previous
		}
		s.Run(ctx)
	}()
}

func (s *Service) stopLocked(now time.Time) {
	s.state.IsRunning, s.state.IsSettled, s.isDraining = false, false, true
	if s.state.StalledCount > 0 {
		s.retryDelay = timeutil.DoubleDelay(s.retryDelay, minRetryDelay, maxRetryDelay)
		s.retryAt = now.Add(s.retryDelay)
		s.Logger.Warn("moving a stalled service to another server", "service", s.Name, "error", s.state.Failure)
	}
}

// Wait returns once the service has ended. Call it after the last Update, whose context must be done.
func (s *Service) Wait() {
	if s.done != nil {
		<-s.done
	}
}
