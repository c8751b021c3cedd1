package main

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	ipOffset, udpOffset, messageOffset = 14, 34, 42
	// resolverCount is the number of source networks of each device.
	resolverCount = 2048
)

// frameSource appends the Ethernet frame of a new query.
type frameSource func(dst []byte) []byte

// newFrameSource returns the queries of the zone's workload, from random ports of resolvers in 10.(16*deviceIndex).0.0/12.
func newFrameSource(zone *registry.Zone, isUniform bool, deviceIndex int, server netip.AddrPort) frameSource {
	random, nameCount := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), uint32(zone.Spec().NameCount)
	zipf := rand.NewZipf(random, 1+1e-6, 1, uint64(nameCount-1))
	nonexistentPercent, opt := 10, dnswire.OPT{UDPSize: 1232}
	if zone.Spec().Workload == registry.Registry {
		nonexistentPercent, opt.DNSSECOK = 30, true
	}
	var name, message []byte
	return func(dst []byte) []byte {
		index := random.Uint32N(nameCount)
		if random.IntN(100) < nonexistentPercent {
			index = nameCount + random.Uint32N(registry.FirstCreatedIndex-nameCount)
		} else if !isUniform {
			index = uint32(zipf.Uint64())
		}
		name = zone.AppendName(name[:0], index)
		message = dnswire.AppendOPT(dnswire.AppendStart(message[:0], uint16(random.Uint32()), 0, name, dns.TypeA, dns.ClassINET), &opt)
		resolver := random.IntN(resolverCount)
		addresses := append([]byte{10, byte(16*deviceIndex + resolver>>8), byte(resolver), 2}, server.Addr().AsSlice()...)
		return appendFrame(dst, addresses, uint16(1024+random.IntN(64000)), server.Port(), message)
	}
}

// appendFrame appends a frame between two devices whose MAC address is 02:00:00:00:00:01.
func appendFrame(dst, addresses []byte, sourcePort, destinationPort uint16, message []byte) []byte {
	udpSize := messageOffset - udpOffset + len(message)
	ipHeader := append([]byte{0x45, 0, 0, byte(udpOffset - ipOffset + udpSize), 0, 0, 0, 0, 64, unix.IPPROTO_UDP, 0, 0}, addresses...)
	binary.BigEndian.PutUint16(ipHeader[10:], computeChecksum(ipHeader))
	datagram := append(binary.BigEndian.AppendUint64(nil, uint64(sourcePort)<<48|uint64(destinationPort)<<32|uint64(udpSize)<<16), message...)
	binary.BigEndian.PutUint16(datagram[6:], computeChecksum(slices.Concat(addresses, []byte{0, unix.IPPROTO_UDP, 0, byte(udpSize)}, datagram)))
	return append(append(append(dst, 2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 1, 8, 0), ipHeader...), datagram...)
}

func computeChecksum(data []byte) uint16 {
	sum := 0
	for index, value := range data {
		sum += int(value) << (8 - index%2*8)
	}
	return ^uint16(sum % 0xffff)
}
