package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/workload"
)

// countingZone has the keys whose operations evaluateCounting counts.
const countingZone kv.ZoneID = 7

// evaluateCounting stores the operation, and outputs how many have run. Like a journal, it modifies a counter that its own entry
// has stored. The operations below 10 are canceled.
func evaluateCounting(entry kv.Entry, value []byte, version kv.Index, operation []byte) kv.Evaluation {
	if entry.GetKey().Zone() != countingZone {
		return workload.EvaluateRegister(entry, value, version, operation)
	}
	key := entry.MakeKey(kv.JournalZone, 0)
	counter, counterVersion := entry.Get(key)
	if counterVersion != entry.GetIndex() {
		counter = []byte{append(counter, 0)[0]}
	}
	counter[0]++
	entry.Put(key, counter)
	return kv.Evaluation{Changed: true, Value: operation, Output: []byte{counter[0]}, CancelsWrite: operation[0] < 10}
}

func newCountingCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.Config.Evaluate = evaluateCounting
	for _, server := range c.Servers {
		server.Crash()
		server.Start()
	}
	c.AwaitConvergence()
	c.await("the leadership of A", func() bool { return getStatus(c.A).Leading })
	c.write()
	return c
}

// submitTogether gives A one write for each operation before its next flush. The operations 10n to 10n+9 change the same key.
func (c *cluster) submitTogether(operations ...byte) (counts []byte, versions []kv.Index) {
	counts, versions, responseCount := make([]byte, len(operations)), make([]kv.Index, len(operations)), 0
	c.A.Call(func(host *shard.Host) {
		for index, operation := range operations {
			key := kv.MakeShardKey(countingZone, dataShard, c.GetShardCount(), uint64(operation/10))
			write := &kv.Write{Kind: kv.WriteEvaluate, CatalogVersion: kv.AnyCatalog, Key: key, Data: []byte{operation}}
			request := &shard.Request{ID: kv.RequestID{1, operation}, Shard: dataShard, Since: 1 << 60, Write: write}
			host.Submit(request, func(response *shard.Response) {
				require.Equal(c.t, shard.Acknowledged, response.Kind)
				counts[index], versions[index] = response.Result.Output[0], response.Result.Version
				responseCount++
			})
		}
	})
	c.await("the responses", func() bool { return responseCount == len(operations) })
	return counts, versions
}

func TestWritesOfOneKeyShareNoEntry(t *testing.T) {
	c := newCountingCluster(t)
	first := getStatus(c.A).Applied + 1
	_, versions := c.submitTogether(10, 20, 11, 30)
	require.Equal(t, []kv.Index{first, first, first + 1, first + 1}, versions, violationPrefix)
	c.verify()
}

func TestCanceledWriteChangesNoSharedEntry(t *testing.T) {
	c := newCountingCluster(t)
	counts, _ := c.submitTogether(10, 0, 20, 1)
	require.Equal(t, []byte{1, 2, 2, 3}, counts, violationPrefix)
	counts, _ = c.submitTogether(30)
	require.Equal(t, []byte{3}, counts, violationPrefix)
	c.verify()
}

func TestResendFindsItsResultInASharedEntry(t *testing.T) {
	c := newCountingCluster(t)
	c.submitTogether(10, 20, 30)
	counts, _ := c.submitTogether(30, 20, 10, 40)
	require.Equal(t, []byte{3, 2, 1, 4}, counts, violationPrefix)
	c.verify()
}
