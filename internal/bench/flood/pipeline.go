package flood

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/netip"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// pipelineCount is the default limit of a server on the connections of one client.
const pipelineCount = 64

// getNetworkAddress returns an address in one of Options.NetworkCount networks, which lie in 127.32.0.0/13.
func getNetworkAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 32 + byte(index>>8), byte(index), 53})
}

// dialFrom connects from the machine's own address if source is zero.
func dialFrom(ctx context.Context, source netip.Addr, target *port) (*net.TCPConn, error) {
	return (&net.Dialer{}).DialTCP(ctx, "tcp", netip.AddrPortFrom(source, 0), target.address)
}

// proveNetworks sends one query over TCP from each network, so that the target cannot take it for a forged one.
func proveNetworks(ctx context.Context, target *port, networkCount int, query []byte) error {
	var group errgroup.Group
	group.SetLimit(pipelineCount)
	for index := range networkCount {
		group.Go(func() error {
			conn, err := dialFrom(ctx, getNetworkAddress(index), target)
			if err != nil {
				return err
			}
			defer conn.Close()
			defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
			if _, err = conn.Write(dnswire.AppendFrame(nil, query)); err == nil {
				_, err = conn.Read(make([]byte, 1))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("query %s from each network of the flood: %w", target.address, err)
	}
	return nil
}

// pipelineQueries sends queries over one connection as fast as the target reads them, until ctx ends.
func pipelineQueries(ctx context.Context, target *port, source *datagramSource) error {
	conn, err := dialFrom(ctx, source.startRun(target), target)
	if ctx.Err() != nil && err != nil {
		return nil
	} else if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	var group errgroup.Group
	group.Go(func() (err error) {
		reader := bufio.NewReaderSize(conn, 64<<10)
		for response := []byte{}; ; target.responseCount.Add(1) {
			if response, err = dnswire.ReadFrame(reader, response); err != nil {
				return err
			}
		}
	})
	for stream := []byte{}; err == nil; stream = stream[:0] {
		for range burstSize {
			stream = dnswire.AppendFrame(stream, source.buildDatagram())
		}
		_, err = conn.Write(stream)
		target.sentCount.Add(burstSize)
	}
	_ = group.Wait() // The connection ends with an error in either case.
	if ctx.Err() == nil {
		target.dropCount.Add(1)
	}
	return nil
}
