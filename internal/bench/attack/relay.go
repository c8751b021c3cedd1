package attack

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

const (
	// RelayDevice is the interface to which nftables forwards the packets that are to be delayed.
	RelayDevice = "delay0"
	// relayQueueLength and maxRelayBytes bound the delayed packets. At either limit a packet is dropped.
	relayQueueLength   = 1 << 20
	maxRelayBytes      = 1 << 30
	ethernetHeaderSize = 14
	// DropPacket is the delay of a packet that is lost.
	DropPacket time.Duration = -1
)

// Relay delays packets without netem, which not every kernel has. nftables forwards them to the TAP
// device RelayDevice, and the relay sends them again from a raw socket, with the firewall mark RelayedMark.
type Relay struct {
	tap         *os.File
	rawSocket   int
	queuedBytes atomic.Int64
	dropCount   atomic.Uint64
	cancel      context.CancelFunc
	group       sync.WaitGroup
}

type delayedPacket struct {
	data  []byte
	dueAt time.Time
}

// StartRelay starts a Relay in the current network namespace. getDelay is called from one goroutine with each IPv4 packet.
func StartRelay(getDelay func(packet []byte) time.Duration) (*Relay, error) {
	tap, err := openTAP()
	if err != nil {
		return nil, fmt.Errorf("create TAP device %s: %w", RelayDevice, err)
	}
	rawSocket, err := unix.Socket(unix.AF_INET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.IPPROTO_RAW)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open a raw socket: %w", err), tap.Close())
	}
	ctx, cancel := context.WithCancel(context.Background())
	r := &Relay{tap: tap, rawSocket: rawSocket, cancel: cancel}
	if err := errors.Join(
		unix.SetsockoptInt(rawSocket, unix.SOL_SOCKET, unix.SO_MARK, RelayedMark),
		runProgram("", "ip", "link", "set", RelayDevice, "up", "mtu", "65521", "txqueuelen", "32767"),
	); err != nil {
		r.Stop()
		return nil, err
	}
	r.group.Go(func() { r.readPackets(ctx, getDelay) })
	return r, nil
}

func openTAP() (*os.File, error) {
	request, err := unix.NewIfreq(RelayDevice)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return os.NewFile(uintptr(descriptor), RelayDevice), nil
}

func (r *Relay) readPackets(ctx context.Context, getDelay func(packet []byte) time.Duration) {
	// Packets with one delay are due in the order of their arrival.
	queues := map[time.Duration]chan delayedPacket{}
	defer func() {
		for _, queue := range queues {
			close(queue)
		}
	}()
	frame := make([]byte, 1<<16+ethernetHeaderSize)
	for {
		length, err := r.tap.Read(frame)
		if err != nil {
			return
		}
		// The kernel's own IPv6 neighbor discovery appears here too.
		if length <= ethernetHeaderSize || binary.BigEndian.Uint16(frame[ethernetHeaderSize-2:]) != unix.ETH_P_IP {
			continue
		}
		packet := frame[ethernetHeaderSize:length]
		delay := getDelay(packet)
		if delay == DropPacket {
			continue
		}
		queue := queues[delay]
		if queue == nil {
			queue = make(chan delayedPacket, relayQueueLength)
			queues[delay] = queue
			r.group.Go(func() { r.sendPackets(ctx, queue) })
		}
		if len(queue) == relayQueueLength || r.queuedBytes.Load() > maxRelayBytes {
			r.dropCount.Add(1)
			continue
		}
		r.queuedBytes.Add(int64(len(packet)))
		queue <- delayedPacket{bytes.Clone(packet), time.Now().Add(delay)}
	}
}

func (r *Relay) sendPackets(ctx context.Context, queue <-chan delayedPacket) {
	destination := &unix.SockaddrInet4{Addr: devcluster.Loopback.As4()}
	for packet := range queue {
		if time.Until(packet.dueAt) > 0 && !bench.SleepUntil(ctx, packet.dueAt) {
			return
		}
		r.queuedBytes.Add(-int64(len(packet.data)))
		if unix.Sendto(r.rawSocket, packet.data, 0, destination) != nil {
			r.dropCount.Add(1)
		}
	}
}

// Stop discards the delayed packets, and removes the device.
func (r *Relay) Stop() {
	r.cancel()
	_ = r.tap.Close()
	r.group.Wait()
	_ = unix.Close(r.rawSocket)
}
