package shard

import (
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// relayTimeout is how long a follower waits for the leader's response to a relayed request.
const relayTimeout = 5 * time.Second

// relays holds the requests that this server has passed on to their leaders. A leader can be in
// contact with its followers, and so keep leading, while a front end cannot reach it. That front end
// then asks a follower to relay its requests over the follower's own connection.
type relays struct {
	// current is replaced after relayTimeout, and then serves as previous for as long again.
	current, previous map[kv.RequestID]func(*Response)
	replacedAt        time.Duration
}

func (s *relays) expire(now time.Duration) {
	if now-s.replacedAt >= relayTimeout {
		*s = relays{previous: s.current, replacedAt: now}
	}
}

// relayToLeader reports whether the request is on its way to the leader.
func (h *Host) relayToLeader(w *write, leader kv.ServerID) bool {
	s := &h.relays
	if leader == 0 || len(s.current) >= maxPendingWrites {
		return false
	}
	if s.current == nil {
		s.current = map[kv.RequestID]func(*Response){}
	}
	s.current[w.ID] = w.reply
	direct := *w.Request
	direct.NeedsRelay = false
	h.send(leader, message{Shard: w.Shard, RelayedRequest: direct.Encode()})
	return true
}

func (h *Host) handleRelayedRequest(from kv.ServerID, encoded []byte) error {
	request, err := DecodeRequest(encoded)
	if err == nil {
		h.Submit(request, func(response *Response) { h.send(from, message{RelayedResponse: response.Encode()}) })
	}
	return err
}

func (h *Host) handleRelayedResponse(encoded []byte) error {
	response, err := DecodeResponse(encoded)
	if err != nil {
		return err
	}
	for _, waiting := range [...]map[kv.RequestID]func(*Response){h.relays.current, h.relays.previous} {
		// The answer to a probe can arrive after the write of the same ID.
		if reply := waiting[response.ID]; reply != nil {
			if response.Kind != Leading {
				delete(waiting, response.ID)
			}
			reply(response)
			break
		}
	}
	return nil
}
