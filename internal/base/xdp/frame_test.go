package xdp

import (
	"encoding/binary"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
)

var (
	serverMAC, routerMAC = net.HardwareAddr{2, 0, 0, 0, 0, 1}, net.HardwareAddr{2, 0, 0, 0, 0, 2}
	plainHeader          = slices.Concat(serverMAC, routerMAC)
	client, server       = netip.MustParseAddrPort("198.51.100.1:4000"), netip.MustParseAddrPort("192.0.2.53:53")
	client6, server6     = netip.MustParseAddrPort("[2001:db8:1::1]:4000"), netip.MustParseAddrPort("[2001:db8::53]:53")
)

func TestSumEqualsThatOfRFC1071(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for size := range 300 {
		data, expected := make([]byte, size), uint32(0)
		for index := range data {
			data[index] = byte(random.Uint32() | uint32(size%2*0xfe))
			expected += uint32(data[index]) << (index % 2 * 8)
			expected = expected&0xffff + expected>>16
		}
		require.Equal(t, uint16(expected), foldSum(addWords(0, data)), "size %d", size)
	}
}

func TestParseAcceptsAFrameAndRefusesAnyChangedBit(t *testing.T) {
	for tag, expectedVLAN := range map[string]neighborKey{"": 0, "\x81\x00\xe0\x05": 5} {
		for remote, local := range map[netip.AddrPort]netip.AddrPort{client: server, client6: server6} {
			frame := appendFrame(nil, slices.Concat(plainHeader, []byte(tag)), []byte("a query"), remote, local)
			var datagram Datagram
			sender, isValid := datagram.parse(append(frame, "padding"...))
			require.True(t, isValid)
			require.Equal(t, Datagram{Data: []byte("a query"), Remote: remote, Local: local}, datagram)
			require.Equal(t, 0x020000000002<<16|expectedVLAN, sender)

			// No checksum covers the first 8 bytes of an IPv6 header.
			for index := len(plainHeader) + len(tag) + etherTypeSize + remote.Addr().BitLen()/128*8; index < len(frame); index++ {
				for bit := range 8 {
					changed := slices.Clone(frame)
					changed[index] ^= 1 << bit
					_, isValid = datagram.parse(changed)
					require.False(t, isValid, "bit %d of byte %d from %s", bit, index, remote)
				}
			}
		}
	}
}

func TestParseRefusesWhatTheKernelRefuses(t *testing.T) {
	for _, text := range []string{"127.0.0.1", "0.0.0.0", "224.0.0.1", "255.255.255.255", "::1", "ff02::1", "::ffff:192.0.2.1"} {
		remote, local := netip.AddrPortFrom(netip.MustParseAddr(text), 4000), server
		if remote.Addr().Is6() {
			local = server6
		}
		_, isValid := new(Datagram).parse(appendFrame(nil, plainHeader, nil, remote, local))
		require.False(t, isValid, text)
	}
	mapped := netip.AddrPortFrom(netip.AddrFrom16(server.Addr().As16()), server.Port())
	_, isValid := new(Datagram).parse(appendFrame(nil, plainHeader, nil, client6, mapped))
	require.False(t, isValid, "an IPv6 packet to %s", mapped)
	for remote, local := range map[netip.AddrPort]netip.AddrPort{client: server, client6: server6} {
		frame := appendFrame(nil, plainHeader, []byte("ab"), remote, local)
		binary.BigEndian.PutUint16(frame[len(frame)-4:], 0)
		_, isValid := new(Datagram).parse(frame)
		require.Equal(t, remote.Addr().Is4(), isValid, "only IPv4 may omit the checksum")
		_, isValid = new(Datagram).parse(frame[:len(frame)-1])
		require.False(t, isValid, "the frame is truncated")
	}
}

func TestLinkHeaderFollowsTheRoute(t *testing.T) {
	const interfaceIndex = 7
	makeVLAN := func(parentIndex int) netlink.Link {
		attributes := netlink.LinkAttrs{Index: 9, ParentIndex: parentIndex, HardwareAddr: serverMAC}
		return &netlink.Vlan{LinkAttrs: attributes, VlanId: 300, VlanProtocol: netlink.VLAN_PROTOCOL_8021Q}
	}
	device := &netlink.Device{LinkAttrs: netlink.LinkAttrs{Index: interfaceIndex, HardwareAddr: serverMAC}}
	require.EqualValues(t, slices.Concat(routerMAC, serverMAC), buildLinkHeader(interfaceIndex, device, routerMAC))
	require.EqualValues(t, slices.Concat(routerMAC, serverMAC, []byte{0x81, 0, 1, 44}), buildLinkHeader(interfaceIndex, makeVLAN(interfaceIndex), routerMAC))
	require.Nil(t, buildLinkHeader(interfaceIndex, makeVLAN(interfaceIndex+1), routerMAC))
	require.Nil(t, buildLinkHeader(interfaceIndex+1, device, routerMAC))
}

func TestRoutersMayFragmentAnIPv4Response(t *testing.T) {
	identifications := map[uint16]bool{}
	for range 100 {
		header := appendFrame(nil, plainHeader, []byte("a response"), server, client)[len(plainHeader)+etherTypeSize:]
		require.Zero(t, binary.BigEndian.Uint16(header[6:]), "flags and fragment offset")
		identifications[binary.BigEndian.Uint16(header[4:])] = true
	}
	require.Greater(t, len(identifications), 50, "distinct identifications, which keep the fragments of two responses apart")
}
