package harness

import (
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"testing"

	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

// Tests use ports below the ephemeral range, so that no outgoing connection takes the port of a
// killed process, and above 10080, the highest port to which browsers refuse to connect. Test processes
// reserve blocks of them by binding abstract Unix sockets, which like the ports belong to the network namespace.
const (
	firstTestPort  = 20000
	portBlockSize  = 32
	portBlockCount = 390
)

// ReservePorts returns the first of portCount consecutive loopback ports that are free for UDP and
// TCP. No other test, in any process, receives them until this test ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	blockCount := (portCount + portBlockSize - 1) / portBlockSize
	for _, firstBlock := range rand.Perm(max(0, portBlockCount-blockCount+1)) {
		locks, err := lockPortBlocks(firstBlock, blockCount)
		release := func() {
			for _, lock := range locks {
				_ = lock.Close()
			}
		}
		if err == nil {
			t.Cleanup(release)
			return firstTestPort + firstBlock*portBlockSize
		}
		release()
	}
	t.Fatalf("found no %d consecutive free ports from %d upward", portCount, firstTestPort)
	return 0
}

// lockPortBlocks returns the locks that it took, with an error too.
func lockPortBlocks(firstBlock, blockCount int) (locks []net.Listener, err error) {
	for block := firstBlock; block < firstBlock+blockCount; block++ {
		lock, err := net.Listen("unix", fmt.Sprintf("@stripedns-test-ports-%d", block))
		if err != nil {
			return locks, err
		}
		locks = append(locks, lock)
		for offset := range portBlockSize {
			port := uint16(firstTestPort + block*portBlockSize + offset)
			if err := devcluster.CheckAddressFree(netip.AddrPortFrom(devcluster.Loopback, port)); err != nil {
				return locks, err
			}
		}
	}
	return locks, nil
}
