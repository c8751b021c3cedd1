//go:build knownbugs

package cellmember

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

// countUnpacedPages fills server 5 in one shard, and the servers in refilling in another. It counts the pages of the former, which
// keeps its quorum, and those that a loaded member has sent without a pause.
func countUnpacedPages(t *testing.T, refilling ...kv.ServerID) (unpacedCount, pageCount int) {
	const otherShard, servingShard kv.ShardID = 1, 2
	f := newFillFleet(t, 2, 2, 20000)
	f.makeHome()
	findReplica := func(id kv.ServerID, shard kv.ShardID) *replica {
		replicas := f.members[id].replicas
		return replicas[slices.IndexFunc(replicas, func(r *replica) bool { return r.log.Shard == shard })]
	}
	f.alter = func(from kv.ServerID, message cellwire.Message) {
		switch message := message.(type) {
		case *cellwire.FillRequest:
			message.Delay = 10 * time.Millisecond // The pages wait in queues.
		case *cellwire.FillReply:
			if message.Shard == servingShard && len(message.Records) > 0 && !f.isHome(from) {
				if pageCount++; message.Pause == 0 {
					unpacedCount++
				}
			}
		}
	}
	for _, id := range refilling {
		r := findReplica(id, otherShard)
		r.startFill(r.asOf.Index, "test")
	}
	filled := findReplica(kv.GroupSize, servingShard)
	filled.startFill(filled.asOf.Index, "test")
	for !filled.isExact() {
		f.step()
	}
	require.NotZero(t, pageCount)
	return unpacedCount, pageCount
}

func TestKnownBugN564ShardWithoutAQuorumEndsThePacingOfOthers(t *testing.T) {
	unpacedCount, _ := countUnpacedPages(t, 1, 2)
	require.Zero(t, unpacedCount, "pages without a pause while both shards have a quorum")
	unpacedCount, pageCount := countUnpacedPages(t, 1, 2, 3)
	require.Zero(t, unpacedCount, "N564: pages without a pause, among %d of the shard that has a quorum", pageCount)
}
