package scenario

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/pagemerge"
	"github.com/stripedns/stripedns/internal/kv/recovery"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var recoverySeedCount = flag.Uint64("recovery-seeds", 75, "the number of seeds of TestInterruptedRecoveryFinishes")

var errInterrupted = errors.New("the command was interrupted")

// recoveryFixture passes the calls of a recovery.Group, which arrive over loopback, to the simulated servers.
type recoveryFixture struct {
	group recovery.Group
	// mutex guards the fields below, and the world.
	mutex   sync.Mutex
	cluster *cluster
	// The call that lowers remainingCallCount to 0 takes effect, but its reply is lost.
	remainingCallCount int
	// hasThawed says that the last run has let a server rebuild.
	hasThawed bool
	// whileSuspended, unless nil, runs once before the call that would be interrupted, which then proceeds.
	whileSuspended func()
}

func serveCall[Request, Response any](
	f *recoveryFixture, peer *transport.Peer, id kv.ServerID, method transport.Method[Request, Response],
	call func(*shard.Host, Request) (Response, error),
) {
	transport.Handle(peer, method, func(_ context.Context, request Request) (response Response, err error) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if run := f.whileSuspended; run != nil && f.remainingCallCount == 1 {
			f.whileSuspended = nil
			run()
			f.remainingCallCount = 0
		}
		isDone := false
		f.cluster.GetServer(id).Call(func(host *shard.Host) {
			response, err = call(host, request)
			isDone = true
		})
		f.remainingCallCount--
		if !f.cluster.RunUntil(stepTimeout, func() bool { return isDone }) || f.remainingCallCount == 0 {
			return response, errInterrupted
		}
		return response, err
	})
}

func newRecoveryFixture(t *testing.T) *recoveryFixture {
	authority := testutil.RequireValue(pki.NewAuthority())
	newPeer := func(role pki.Role, id kv.ServerID) *transport.Peer {
		peer := transport.NewPeer(testutil.RequireValue(authority.Issue(role, uint32(id))), slog.New(slog.DiscardHandler))
		t.Cleanup(peer.Close)
		return peer
	}
	f := &recoveryFixture{group: recovery.Group{Peer: newPeer(pki.RoleAdmin, 1), Shard: dataShard}}
	f.group.GetTarget = func(id kv.ServerID) (transport.Target, bool) { return f.group.Targets[id-1], true }
	for slot, id := range firstGroup.Servers {
		peer := newPeer(pki.RoleServer, id)
		serveCall(f, peer, id, storagerpc.GetStatus, func(host *shard.Host, _ struct{}) (storagerpc.Status, error) {
			return storagerpc.Status{Server: id, Replicas: host.GetStatus()}, nil
		})
		serveCall(f, peer, id, storagerpc.FreezeAssessed, (*shard.Host).FreezeAssessed)
		serveCall(f, peer, id, storagerpc.ReadFrozen, func(host *shard.Host, request storagerpc.ScanRequest) (*pagemerge.Page, error) {
			return host.ReadFrozen(request.Shard, request.First)
		})
		serveCall(f, peer, id, storagerpc.WriteFrozen, func(host *shard.Host, request storagerpc.WriteFrozenRequest) (struct{}, error) {
			return struct{}{}, host.WriteFrozen(request.Shard, request.Recovery, request.Records)
		})
		serveCall(f, peer, id, storagerpc.Restart, func(host *shard.Host, request storagerpc.RestartRequest) (struct{}, error) {
			return struct{}{}, host.Restart(request.Shard, request.Recovery, request.Membership, request.CatalogVersion, request.Cells, request.ReceiptFloor)
		})
		serveCall(f, peer, id, storagerpc.ConfirmRecovered, (*shard.Host).ConfirmRecovered)
		serveCall(f, peer, id, storagerpc.Thaw, func(host *shard.Host, request storagerpc.AdoptRequest) (struct{}, error) {
			f.hasThawed = true
			return struct{}{}, host.Thaw(request.Shard, request.Group)
		})
		listener := testutil.RequireValue(peer.Listen(netip.MustParseAddrPort("127.0.0.1:0"), 1, transport.Handlers{}))
		t.Cleanup(func() { _ = listener.Close() })
		f.group.Targets[slot] = transport.Target{ID: id, Address: listener.Address()}
	}
	return f
}

// recoverShard runs the command, and interrupts it after callCount calls unless that is 0. The caller holds the mutex.
func (f *recoveryFixture) recoverShard(callCount int) error {
	f.remainingCallCount, f.hasThawed = callCount, false
	f.mutex.Unlock()
	defer f.mutex.Lock()
	_, err := f.group.Recover(f.cluster.t.Context())
	return err
}

// Two disks are emptied and a third is rolled back, which leaves three fragments of each value. The seed selects the call
// after which the recovery ends, and the faults of the servers. No server gets `node confirm`.
func TestInterruptedRecoveryFinishes(t *testing.T) {
	// A recovery of the three pages takes maxCallCount calls, of which the last five restart the servers.
	const valueCount, maxCallCount = 5, 45
	f := newRecoveryFixture(t)
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			c, random := newCluster(t), rand.New(rand.NewPCG(seed, 0))
			f.cluster = c
			versions := map[kv.Key]kv.Index{}
			for suffix := range uint64(valueCount) {
				versions[kv.MakeShardKey(2, dataShard, 1, suffix)] = c.storeLargeValue(suffix, 0).Version
			}
			c.AwaitConvergence()
			members := slices.Clone(c.Servers[:kv.GroupSize])
			random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
			backups := []*world.Backup{members[0].TakeBackup(), {}, {}}
			c.write()
			c.AwaitConvergence()
			for index, backup := range backups {
				members[index].Restore(backup, world.DirectoryOnly)
			}
			c.Heal()
			c.RunFor(time.Second)

			callCount := 1 + int(seed%maxCallCount)
			if seed >= maxCallCount {
				callCount = maxCallCount - int(seed%kv.GroupSize)
			}
			for round := range 1 + random.IntN(3) {
				err := f.recoverShard(callCount)
				if t.Logf("after %d calls: %v", callCount, err); round == 0 && callCount == maxCallCount {
					require.ErrorContains(t, err, storagerpc.Restart.Name+" on server 5")
				}
				c.RunFor(time.Duration(random.IntN(2)*random.IntN(2000)) * time.Millisecond)
				if f.hasThawed {
					// Until its rebuild ends, that server counts as a lost disk, beside which rebooted members need `node confirm`.
					c.RunFor(attackInterval)
				}
				// Half of the faults are a power loss of every server.
				isGeneral := random.IntN(2) == 0
				for _, server := range members {
					switch fault := random.IntN(4); {
					case isGeneral || fault == 0:
						server.CutPower()
					case fault == 1:
						server.Crash()
					case fault == 2:
						server.Disk.Pressure = shard.PressureRefusesGrowth
					}
					server.Start()
				}
				c.RunFor(time.Duration(1+random.IntN(3000)) * time.Millisecond)
				callCount = 1 + random.IntN(maxCallCount)
			}
			c.Heal()
			isServing := func() bool {
				return !slices.ContainsFunc(members, func(server *world.Server) bool { return !getStatus(server).Serving })
			}
			for attempt, err := 0, error(nil); !c.RunUntil(attackInterval, isServing); attempt++ {
				require.Less(t, attempt, 5, "%s %v%s", violationPrefix, err, c.DescribeShard(dataShard))
				err = f.recoverShard(0)
			}
			c.requireNoViolation()
			for key, version := range versions {
				for _, server := range members {
					require.Equal(t, version, server.GetRecord(key).Version, "%s key %s on server %d", violationPrefix, key, server.ID)
				}
			}
		})
	}
}
