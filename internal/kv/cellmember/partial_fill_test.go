package cellmember

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// No server remembers the deletions, and server 2 is dead.
func TestPartialFillsOfAllShardsShareTheWaitForADeadServer(t *testing.T) {
	f := newFillFleet(t, 2, 120, 1)
	f.makeHome()
	f.alter = func(from kv.ServerID, message cellwire.Message) {
		if reply, isReply := message.(*cellwire.FillReply); isReply && from == 2 {
			reply.Nonce = 0
		}
	}
	m := f.members[1]
	for _, r := range m.replicas {
		r.asOf.Index = 250
		r.catchUp(300)
		r.asOf.Index = 300
	}
	for _, r := range m.replicas {
		for !r.isExact() {
			f.step()
		}
	}
	require.Less(t, f.now, 15*time.Second)
}
