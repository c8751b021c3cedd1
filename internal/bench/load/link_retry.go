package load

import (
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	// retryInterval is about the first timeout of a resolver.
	retryInterval = 400 * time.Millisecond
	// MaxRetryCount bounds Stream.RetryCount.
	MaxRetryCount = 10
)

// sentBatch holds the queries of one attempt.
type sentBatch struct {
	messages                [][]byte
	serverIndex, retryCount int
	retryAt                 time.Time
}

// retryingLink repeats each unanswered query at the next server, as a resolver does. Only the worker's goroutine calls it.
type retryingLink struct {
	link
	stream  *Stream
	receive receiveFunc
	now     func() time.Time
	// batches is ordered by retryAt.
	batches []sentBatch
	// mayRetry is indexed by message ID. It is false after an answer, and after the last attempt.
	mayRetry [idCount]bool
}

func openRetryingLink(stream *Stream, receive receiveFunc) (_ link, err error) {
	l := &retryingLink{stream: stream, receive: receive, now: time.Now}
	l.link, err = openUDPLink(stream, l.filterResponses)
	return l, err
}

func (l *retryingLink) send(messages [][]byte, serverIndex int) {
	copies := make([][]byte, len(messages))
	for index, message := range messages {
		copies[index] = slices.Clone(message)
	}
	l.sendAttempt(sentBatch{messages: copies, serverIndex: serverIndex})
}

func (l *retryingLink) sendAttempt(batch sentBatch) {
	mayRetry := batch.retryCount < l.stream.RetryCount
	for _, message := range batch.messages {
		l.mayRetry[dnswire.GetID(message)] = mayRetry
	}
	if l.link.send(batch.messages, batch.serverIndex); mayRetry {
		batch.retryAt = l.now().Add(retryInterval)
		l.batches = append(l.batches, batch)
	}
}

func (l *retryingLink) poll() {
	l.link.poll()
	for now := l.now(); len(l.batches) > 0 && !now.Before(l.batches[0].retryAt); l.batches = l.batches[1:] {
		batch := l.batches[0]
		if batch.messages = slices.DeleteFunc(batch.messages, func(message []byte) bool { return !l.mayRetry[dnswire.GetID(message)] }); len(batch.messages) > 0 {
			batch.serverIndex, batch.retryCount = (batch.serverIndex+1)%len(l.stream.Servers), batch.retryCount+1
			l.sendAttempt(batch)
		}
	}
}

// filterResponses withholds SERVFAIL and truncated responses from the worker while their queries have a further attempt.
func (l *retryingLink) filterResponses(responses []response) {
	l.receive(slices.DeleteFunc(responses, func(received response) bool {
		if len(received.message) < dnswire.HeaderSize {
			return true
		}
		id, flags := dnswire.GetID(received.message), dnswire.GetFlags(received.message)
		l.mayRetry[id] = l.mayRetry[id] && (flags.Rcode() == dns.RcodeServerFailure || flags&dnswire.FlagTruncated != 0)
		return l.mayRetry[id]
	}))
}
