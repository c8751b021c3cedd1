package signer

import (
	"bytes"
	"context"
	"sync"
	"time"
)

const (
	// batchDelay is the time for which the first request of a batch waits for others.
	batchDelay = 24 * time.Millisecond
	// Requests wait only while their mean gap, over about gapSmoothing requests, is below maxMeanGap, and for up to maxOverlapAge
	// after two were in progress at once. One caller that waits for each result is therefore not delayed.
	maxOverlapAge = time.Second
	maxMeanGap    = batchDelay * 3 / 4
	gapSmoothing  = 16
	// maxBatchMessages bounds the messages of a batch.
	maxBatchMessages = 32
	// batchTimeout bounds the call for a batch, which outlives the context of any one request.
	batchTimeout = 5 * time.Second
)

// batcher joins frequent small requests for one key into one call. The few signers of a cluster would otherwise each
// handle several packets for every signed update of the whole fleet (journal/update-packets.md).
type batcher struct {
	call func(context.Context, signRequest) ([][]byte, error)

	mutex sync.Mutex // guards the fields below
	// open holds the batches that take further requests, by KeyName.encode.
	open map[string]*batch
	// overlapAt is when a request last arrived while runningCount was above 0.
	lastArrival, overlapAt time.Time
	runningCount           int
	// gapDeficit is batchDelay less the mean gap, so that the zero value stands for rare requests.
	gapDeficit time.Duration
}

// batch has its result when done is closed.
type batch struct {
	request    signRequest
	done       chan struct{}
	signatures [][]byte
	err        error
}

func (b *batcher) sign(ctx context.Context, request signRequest) ([][]byte, error) {
	if len(request.Messages) > maxBatchMessages/4 {
		return b.call(ctx, request)
	}
	joined, offset := b.joinBatch(request)
	defer b.endRequest()
	if joined == nil {
		return b.call(ctx, request)
	}
	select {
	case <-joined.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if joined.err != nil || len(joined.signatures) != len(joined.request.Messages) {
		// A signer refuses a whole batch for one message, which may be of another request.
		return b.call(ctx, request)
	}
	end := offset + len(request.Messages)
	return joined.signatures[offset:end:end], nil
}

// joinBatch returns the batch that has taken the messages of request and the index of the first, or nil.
func (b *batcher) joinBatch(request signRequest) (joined *batch, offset int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, name := time.Now(), string(request.encode())
	gap := min(now.Sub(b.lastArrival), 2*batchDelay)
	b.lastArrival, b.gapDeficit = now, b.gapDeficit+(batchDelay-gap-b.gapDeficit)/gapSmoothing
	if b.runningCount++; b.runningCount > 1 {
		b.overlapAt = now
	}
	if joined = b.open[name]; joined == nil || len(joined.request.Messages)+len(request.Messages) > maxBatchMessages {
		if batchDelay-b.gapDeficit >= maxMeanGap || now.Sub(b.overlapAt) > maxOverlapAge {
			return nil, 0
		}
		joined = &batch{request: signRequest{KeyName: request.KeyName}, done: make(chan struct{})}
		if b.open == nil {
			b.open = map[string]*batch{}
		}
		b.open[name] = joined
		time.AfterFunc(batchDelay, func() { b.sendBatch(name, joined) })
	}
	offset = len(joined.request.Messages)
	for _, message := range request.Messages {
		joined.request.Messages = append(joined.request.Messages, bytes.Clone(message)) // The caller may return before the batch is sent.
	}
	return joined, offset
}

func (b *batcher) endRequest() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.runningCount--
}

func (b *batcher) sendBatch(name string, closed *batch) {
	b.mutex.Lock()
	if b.open[name] == closed {
		delete(b.open, name)
	}
	b.mutex.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), batchTimeout)
	defer cancel()
	closed.signatures, closed.err = b.call(ctx, closed.request)
	close(closed.done)
}
