package update

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// failShard makes the reads and writes of front fail in shard. It returns the number of writes that have reached the others.
func (f *fixture) failShard(front *frontEnd, shard kv.ShardID) (writeCount *int) {
	writeCount = new(int)
	front.view.ReadHook = func(key kv.Key) error {
		if key.Shard(f.store.GetShardCount()) == shard {
			return kv.ErrNoQuorum
		}
		return nil
	}
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.GetShard(f.store.GetShardCount()) == shard {
			return kvtest.LoseRequest
		}
		*writeCount++
		return kvtest.NoFault
	}
	return writeCount
}

// Without the cached SOA record, or with a flag, every lookup of the zone would need the apex's shard.
func TestUpdateThatCannotBePublishedLeavesTheCatalogUnchanged(t *testing.T) {
	for _, command := range []string{"add @ 60 SOA ns hostmaster 9 2 3 4 5", "add * 60 A 192.0.2.1"} {
		f := newFixture(t)
		front, before := f.startFrontEnd(), f.getZone()
		f.failShard(front, f.admin.GetState().MakeKey(before.ID, []byte(f.apex)).Shard(f.store.GetShardCount()))
		f.requireRCode(front, dns.RcodeServerFailure, command)
		state, err := f.admin.Refresh(t.Context())
		require.NoError(t, err)
		require.Equal(t, before, state.FindZone(f.apex), command)
	}
}

// A lookup cannot resolve a lock while the shard of its status record has no quorum.
func TestTransactionTakesNoLockWhileOneOfItsShardsIsKnownToFail(t *testing.T) {
	f := newFixture(t)
	front, labels := f.startFrontEnd(), []string{f.findLabelInShard(1), f.findLabelInShard(2)}
	writeCount := f.failShard(front, 1)
	f.requireRCode(front, dns.RcodeServerFailure, setText("1", labels[0])...)
	result, _ := f.execute(front, setText("1", labels...)...)
	require.Equal(t, dns.RcodeServerFailure, result.RCode)
	require.Zero(t, *writeCount)

	front.view.ReadHook, front.view.WriteHook = nil, nil
	f.requireRCode(front, dns.RcodeSuccess, setText("2", labels...)...)
	readCount := front.view.ReadCalls.Load()
	f.requireRCode(front, dns.RcodeSuccess, setText("3", labels...)...)
	require.Equal(t, readCount+1, front.view.ReadCalls.Load(), "reads after the shard has returned")
}

func TestFirstTransactionTakesNoLockWhileItsHomeShardFails(t *testing.T) {
	f := newFixture(t)
	writer, reader, labels := f.startFrontEnd(), f.startFrontEnd(), []string{f.findLabelInShard(1), f.findLabelInShard(2)}
	writeCount := f.failShard(writer, 1)
	f.failShard(reader, 1)
	result, _ := f.execute(writer, setText("1", labels...)...)
	require.Equal(t, dns.RcodeServerFailure, result.RCode)
	require.Zero(t, *writeCount)
	_, err := ReadStripe(t.Context(), reader.view, f.makeKey(labels[1]))
	require.NoError(t, err)
}

func TestTransactionCompletesIfItsHomeShardAnswersOnlyWrites(t *testing.T) {
	f := newFixture(t)
	front, labels := f.startFrontEnd(), []string{f.findLabelInShard(1), f.findLabelInShard(2)}
	f.failShard(front, 1)
	front.view.WriteHook = nil
	f.requireRCode(front, dns.RcodeSuccess, setText("1", labels...)...)
	f.requireText("1", labels...)
}
