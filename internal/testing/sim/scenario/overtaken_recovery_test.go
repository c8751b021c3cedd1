package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellfeed"
	"github.com/stripedns/stripedns/internal/kv/recovery"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// A recovery of an empty shard makes five calls each to assess, freeze, read, write and restart.
const assessmentCallCount, recoveryCallCount = kv.GroupSize, 5 * kv.GroupSize

// loseThreeDisks returns the members of the new cluster. The caller holds the mutex.
func (f *recoveryFixture) loseThreeDisks(t *testing.T) []*world.Server {
	c := newCluster(t)
	f.cluster = c
	c.AwaitConvergence()
	members := c.Servers[:kv.GroupSize]
	for _, server := range members[2:] {
		server.Restore(&world.Backup{}, world.DirectoryOnly)
	}
	c.Heal()
	c.RunFor(time.Second)
	return members
}

func areAllServing(servers []*world.Server) bool {
	return !slices.ContainsFunc(servers, func(server *world.Server) bool { return !getStatus(server).Serving })
}

func TestSuspendedRecoveryLeavesARecoveredShardServing(t *testing.T) {
	f := newRecoveryFixture(t)
	for callCount := 1; callCount <= recoveryCallCount-kv.GroupSize; callCount++ {
		t.Run(fmt.Sprint(callCount), func(t *testing.T) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			members := f.loseThreeDisks(t)
			var secondErr error
			hasServed := false
			f.whileSuspended = func() {
				secondErr = f.recoverShard(0)
				hasServed = f.cluster.RunUntil(attackInterval, func() bool { return areAllServing(members) })
			}
			require.Error(t, f.recoverShard(callCount))
			require.NoError(t, secondErr)
			require.True(t, hasServed)
			require.True(t, areAllServing(members), f.cluster.DescribeShard(dataShard))
		})
	}
}

// The second recovery is interrupted once it has frozen every replica.
func TestSuspendedRecoveryCannotChangeTheReplicasOfAnother(t *testing.T) {
	f := newRecoveryFixture(t)
	for _, callCount := range []int{recoveryCallCount - 2*kv.GroupSize + 1, recoveryCallCount - kv.GroupSize + 1} {
		t.Run(fmt.Sprint(callCount), func(t *testing.T) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.loseThreeDisks(t)
			f.whileSuspended = func() { _ = f.recoverShard(assessmentCallCount + kv.GroupSize) }
			require.ErrorIs(t, f.recoverShard(callCount), shard.ErrConcurrentChange)
		})
	}
}

// The other run has frozen only the two servers that both runs share.
func TestOvertakenRecoveryRestartsNoSubstitute(t *testing.T) {
	f := newRecoveryFixture(t)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	members := f.loseThreeDisks(t)
	f.group.IsSubstitute = [kv.GroupSize]bool{true, true, true}
	f.whileSuspended = func() {
		for _, server := range members[3:] {
			isFrozen := false
			server.Call(func(host *shard.Host) {
				_, err := host.FreezeAssessed(shard.FreezeRequest{Shard: dataShard, Recovery: 2})
				isFrozen = err == nil
			})
			f.cluster.RunUntil(stepTimeout, func() bool { return isFrozen })
		}
	}
	require.ErrorIs(t, f.recoverShard(recoveryCallCount-kv.GroupSize+1), shard.ErrConcurrentChange)
	for _, server := range members {
		require.Equal(t, shard.Frozen, getStatus(server).Phase, "server %d", server.ID)
	}
}

// The other run does not use server 1, which the first would restart before any other.
func TestRecoveryOfAWholeGroupFencesTheSubstitutesOfAnotherRun(t *testing.T) {
	f := newRecoveryFixture(t)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.loseThreeDisks(t)
	f.group.IsSubstitute = [kv.GroupSize]bool{true, true, true, true, true}
	f.whileSuspended = func() {
		other := f.group
		other.FrozenServers, other.Targets[0] = firstGroup.Servers[:], f.group.Targets[1]
		other.AfterFreeze, f.remainingCallCount = func(context.Context, recovery.FrozenReader) error { return errInterrupted }, 0
		f.mutex.Unlock()
		defer f.mutex.Lock()
		_, _ = other.Recover(t.Context())
	}
	require.ErrorIs(t, f.recoverShard(recoveryCallCount-kv.GroupSize+1), shard.ErrConcurrentChange)
	require.Equal(t, shard.Frozen, getStatus(f.cluster.Servers[0]).Phase)
}

func TestAfterFreezeRunsWhileEveryReplicaIsFrozen(t *testing.T) {
	f := newRecoveryFixture(t)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	members := f.loseThreeDisks(t)
	f.group.AfterFreeze = func(context.Context, recovery.FrozenReader) error { return errInterrupted }
	require.ErrorIs(t, f.recoverShard(0), errInterrupted)
	for _, server := range members {
		require.Equal(t, shard.Frozen, getStatus(server).Phase, "server %d", server.ID)
	}
}

// The abandoned run has restarted only this server, in the epoch that a run with other substitutes has used too.
func TestRestartedReplicaOfAnAbandonedRecoveryAcceptsAMove(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	c.write()
	substitute, membership := c.Servers[kv.GroupSize], getStatus(c.Servers[0]).Membership
	for slot := range membership.Voters {
		membership.Voters[slot].ID += 100
	}
	membership.Voters[0].Server = substitute.ID
	var freezeErr, restartErr, adoptErr error
	substitute.Call(func(host *shard.Host) {
		_, freezeErr = host.Freeze(dataShard)
		restartErr = host.Restart(dataShard, 0, membership, 0, cellfeed.State{}, 0)
		adoptErr = host.AdoptServed(dataShard, firstGroup)
	})
	c.await("the move", func() bool { return getStatus(substitute).Serving })
	require.NoError(t, errors.Join(freezeErr, restartErr, adoptErr))
	c.verify()
}

func TestReplicaOfAnAbandonedRecoveryAcceptsAMove(t *testing.T) {
	c := newClusterWithSpares(t, 1)
	c.write()
	substitute := c.Servers[kv.GroupSize]
	var freezeErr, adoptErr, servedErr error
	substitute.Call(func(host *shard.Host) {
		_, freezeErr = host.Freeze(dataShard)
		adoptErr, servedErr = host.Adopt(dataShard, firstGroup), host.AdoptServed(dataShard, firstGroup)
	})
	c.await("the move", func() bool { return getStatus(substitute).Serving })
	require.NoError(t, freezeErr)
	require.ErrorContains(t, adoptErr, "is being recovered")
	require.NoError(t, servedErr)
	c.verify()
}
