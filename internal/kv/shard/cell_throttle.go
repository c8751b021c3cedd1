package shard

import (
	"math"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// cellThrottle holds writes back while a cell lags. A large write waits so that the cells keep up with an import. A publication waits
// for the loads before it, so that the lookups of a new zone find its keys in their cell.
type cellThrottle struct {
	waiting       []*write
	lastLoadIndex kv.Index
	// allowance is the size of the large writes that this flush may still propose, and streamedIndex the last entry that every cell has.
	allowance     int
	streamedIndex kv.Index
}

// start precedes the evaluation of the queue of p, to whose front it returns the waiting writes. cells may be nil.
func (t *cellThrottle) start(cells *cellGate, p *writePipeline) {
	if len(t.waiting) > 0 {
		p.queue, t.waiting = append(t.waiting, p.queue...), nil
	}
	if t.allowance, t.streamedIndex = math.MaxInt, math.MaxUint64; cells == nil || len(p.queue) == 0 {
		return
	}
	t.allowance, t.streamedIndex = cells.GetAllowance(), cells.GetStreamedIndex()
	for _, w := range p.logged {
		if w.size > largeWriteSize && w.index > p.store.Applied {
			t.allowance -= w.size
		}
	}
}

// admit reports whether w may be evaluated now. If not, w waits for the next flush. A publication waits at most maxLargeWait,
// because it then costs only reads in the core.
func (t *cellThrottle) admit(now time.Duration, w *write) (isAdmitted bool) {
	if w.Write.Kind == kv.WritePublish {
		isAdmitted = w.awaitedIndex <= t.streamedIndex || now-w.arrivedAt > maxLargeWait
	} else if isAdmitted = w.size <= largeWriteSize || t.allowance > 0; isAdmitted && w.size > largeWriteSize {
		t.allowance -= w.size
	}
	if !isAdmitted {
		t.waiting = append(t.waiting, w)
	}
	return isAdmitted
}
