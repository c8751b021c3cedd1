package quorumread

import "github.com/stripedns/stripedns/internal/kv"

// StartWithHint is Start. If a member's record of key has a hint (kv.TagHinted), Output.DeliverHint gets it as soon
// as the first reply is known here.
func (q *Reader) StartWithHint(now MonotonicTime, key kv.Key, token uint64) bool {
	q.now = now
	return q.selectByKey(key).addWaiter(key, waiter{token: token, needsHint: true})
}

// deliverHint passes hint, unless it is empty, to the waiters of r that need it.
func (q *Reader) deliverHint(r *read, hint []byte) {
	r.needsHint = false
	if len(hint) == 0 {
		return
	}
	for i := range r.waiters {
		switch w := &r.waiters[i]; {
		case !w.needsHint:
		case w.role != roleFrontEnd:
			notice := q.makeNotice(w, StatusHint)
			notice.Data = hint
			q.config.Output.Respond(w.token, notice)
		default:
			q.config.Output.DeliverHint(w.token, hint)
		}
	}
}
