package querytest

import (
	"context"
	"errors"
	"time"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readclient"
)

// Resolver runs the lookups of a query.Driver in the calling goroutine, one read after another.
type Resolver struct {
	driver *query.Driver[struct{}]
	loop   sequentialLoop
	sink   lastAnswerSink
	now    time.Time
}

// NewResolver returns a front end of the process with empty caches.
func (p *Process) NewResolver() *Resolver {
	r := &Resolver{loop: sequentialLoop{process: p}}
	cluster := p.GetCluster()
	cluster.Now = func() time.Time { return r.now }
	cluster.Go = func(task func()) { r.loop.tasks = append(r.loop.tasks, func(context.Context) { task() }) }
	cluster.NewReadLoop = func(handler readclient.Handler) (query.ReadLoop, error) {
		r.loop.handler = handler
		return &r.loop, nil
	}
	r.driver, _ = query.NewDriver(cluster, &r.sink) // Only NewReadLoop can fail.
	return r
}

// Resolve answers question at the Unix time now. The answer is valid until the next call.
func (r *Resolver) Resolve(ctx context.Context, question query.Question, now int64) (*query.Answer, error) {
	r.now = time.Unix(now, 0)
	r.driver.RunBatch(func() { r.driver.Start(question, &struct{}{}, func(query.Target) bool { return true }) })
	for len(r.loop.tasks) > 0 {
		task := r.loop.tasks[0]
		r.loop.tasks = r.loop.tasks[1:]
		task(ctx)
	}
	return r.sink.answer, r.sink.err
}

type lastAnswerSink struct {
	answer *query.Answer
	err    error
}

func (s *lastAnswerSink) Respond(_ *struct{}, answer *query.Answer, err error) {
	s.answer, s.err = answer, err
}

func (*lastAnswerSink) Flush() {}

// sequentialLoop implements query.ReadLoop by queueing its reads.
type sequentialLoop struct {
	process *Process
	handler readclient.Handler
	tasks   []func(context.Context)
}

func (l *sequentialLoop) StartWithHint(key kv.Key, token uint64) bool {
	l.tasks = append(l.tasks, func(ctx context.Context) {
		result := l.process.readKey(ctx, key)
		if hint := update.MakeHint(result.Value); !l.process.LacksStableIndex && len(hint) > 0 {
			l.handler.(readclient.HintHandler).HandleHint(token, hint)
		}
		l.handler.Complete(token, result)
		l.handler.Flush()
	})
	return true
}

func (*sequentialLoop) Lock()                              {}
func (l *sequentialLoop) Unlock()                          { l.handler.Flush() }
func (l *sequentialLoop) GetSequence() quorumread.Sequence { return l.process.getSequence() }
func (*sequentialLoop) ScheduleFlush(time.Duration)        {}
func (*sequentialLoop) Close()                             {}

func (*sequentialLoop) Watch(udp.Pollable, func() bool) (func(), error) {
	return nil, errors.ErrUnsupported
}
