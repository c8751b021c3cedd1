package scenario

import (
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// A, B and C start without their disks. Each is also in another group, which has a quorum and rebuilds it. The second such
// start finds the database that the first has left in the mount point.
func TestUnmountedStartThatJoinsAnotherGroupLosesNothing(t *testing.T) {
	startUnmountedInTwoGroups(t, false)
}

// Each mount point holds the directory from which its disk was copied.
func TestStartOnAnOlderCopyOfTheDiskLosesNothing(t *testing.T) { startUnmountedInTwoGroups(t, true) }

func startUnmountedInTwoGroups(t *testing.T, hasOlderCopies bool) {
	c := newClusterWithGroups(t, kv.GroupSize, []kv.Group{{Servers: [...]kv.ServerID{6, 2, 3, 9, 10}}, {Servers: [...]kv.ServerID{6, 7, 8, 4, 10}}})
	servers, otherShards := []*world.Server{c.A, c.B, c.C}, []kv.ShardID{2, 2, 3}
	mountPoints := []*world.Backup{{}, {}, {}}
	if hasOlderCopies {
		mountPoints = []*world.Backup{c.A.TakeBackup(), c.B.TakeBackup(), c.C.TakeBackup()}
		c.write()
		c.RunFor(electionPeriod)
	}
	for range 2 {
		var remounts []func()
		for index, server := range servers {
			remounts = append(remounts, server.UnmountDataDirectory())
			server.Disk.Restore(mountPoints[index].GetImage())
		}
		if hasOlderCopies {
			// The marker of a simulated reboot is too old to detect a copy.
			restart(servers...)
		} else {
			reboot(servers...)
		}
		for index, server := range servers {
			c.await("a rebuild in the other group", func() bool { status, _ := server.GetStatus(otherShards[index]); return status.Serving })
		}
		c.RunFor(electionPeriod)
		for index, remount := range remounts {
			mountPoints[index] = servers[index].TakeBackup()
			remount()
		}
		restart(servers...)
		c.requireService()
		c.AwaitConvergence()
	}
	c.verify()
}

func TestOlderCopyOfADisplacedDiskIsStale(t *testing.T) {
	c := newCluster(t)
	backup := c.A.TakeBackup()
	c.write()
	c.emptyDisks(c.A)
	c.A.Start()
	c.AwaitConvergence()
	c.isolate(c.A)
	c.A.Restore(backup, world.DirectoryOnly)
	c.A.Start()
	c.RunFor(electionPeriod)
	if id := getStatus(c.A).ID; id != 0 {
		t.Fatalf("%s A keeps Raft ID %x of an outdated disk", violationPrefix, id)
	}
	c.verify()
}

// A, B and C have each rebuilt on a new disk that is mounted over their first directory. They then start once without the mount.
func TestStartOnTheDirectoryBelowAMountPointLosesNothing(t *testing.T) {
	c := newCluster(t)
	servers := []*world.Server{c.A, c.B, c.C}
	var unmounts, remounts []func()
	for _, server := range servers {
		unmounts = append(unmounts, server.UnmountDataDirectory())
		server.Start()
		c.AwaitConvergence()
	}
	c.write()
	for _, server := range servers {
		remounts = append(remounts, server.UnmountDataDirectory())
	}
	for _, mounts := range [][]func(){unmounts, remounts} {
		for _, mount := range mounts {
			mount()
		}
		reboot(servers...)
		c.RunFor(electionPeriod)
	}
	c.requireService()
	c.verify()
}
