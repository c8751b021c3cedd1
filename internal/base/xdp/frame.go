package xdp

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net/netip"

	"golang.org/x/sys/unix"
)

const (
	macSize, vlanTagSize, etherTypeSize = 6, 4, 2
	ipv4Size, ipv6Size, udpSize         = 20, 40, 8
	hopLimit                            = 64
)

// Datagram is a received UDP datagram. Data is valid, and may be modified, until the next Socket.Receive.
type Datagram struct {
	Data          []byte
	Remote, Local netip.AddrPort
	// ReceivedAt is the arrival time in Unix nanoseconds.
	ReceivedAt int64
	// Neighbor delivered the datagram, and takes its response.
	Neighbor *Neighbor
}

// neighborKey is the source address of a frame, followed by its VLAN ID or 0.
type neighborKey uint64

// parse applies the checks of the kernel's IP stack to a frame that the program has redirected, and sets Data, Remote and Local.
// The program has checked that the frame holds an IP header without options and a UDP header.
func (d *Datagram) parse(frame []byte) (sender neighborKey, isValid bool) {
	sender, frame = neighborKey(binary.BigEndian.Uint64(frame[macSize:])&^0xffff), frame[2*macSize:]
	if binary.BigEndian.Uint16(frame) == unix.ETH_P_8021Q {
		sender, frame = sender|neighborKey(binary.BigEndian.Uint16(frame[2:])&0xfff), frame[vlanTagSize:]
	}
	var remote, local netip.Addr
	var addresses, payload []byte
	var payloadSize int
	if header := frame[etherTypeSize:]; binary.BigEndian.Uint16(frame) == unix.ETH_P_IP {
		if foldSum(addWords(0, header[:ipv4Size])) != 0xffff {
			return 0, false
		}
		addresses, payload, payloadSize = header[12:ipv4Size], header[ipv4Size:], int(binary.BigEndian.Uint16(header[2:]))-ipv4Size
		remote, local = netip.AddrFrom4([4]byte(addresses)), netip.AddrFrom4([4]byte(addresses[4:]))
	} else {
		addresses, payload, payloadSize = header[8:ipv6Size], header[ipv6Size:], int(binary.BigEndian.Uint16(header[4:]))
		remote, local = netip.AddrFrom16([16]byte(addresses)), netip.AddrFrom16([16]byte(addresses[16:]))
	}
	size := int(binary.BigEndian.Uint16(payload[4:]))
	if size < udpSize || size > payloadSize || payloadSize > len(payload) {
		return 0, false
	}
	// The program takes a mapped destination for the IPv4 address.
	if local.Is4In6() || remote.Is4In6() || !remote.IsGlobalUnicast() && !remote.IsLinkLocalUnicast() {
		return 0, false
	}
	// A sender on this host leaves the sum of the pseudo-header for a device to complete, and a virtual device does not.
	checksum, pseudoSum := binary.LittleEndian.Uint16(payload[6:]), sumPseudoHeader(addresses, size)
	if checksum == 0 && remote.Is6() || checksum != 0 && checksum != foldSum(pseudoSum) && foldSum(addWords(pseudoSum, payload[:size])) != 0xffff {
		return 0, false
	}
	d.Data = payload[udpSize:size]
	d.Remote, d.Local = netip.AddrPortFrom(remote, binary.BigEndian.Uint16(payload)), netip.AddrPortFrom(local, binary.BigEndian.Uint16(payload[2:]))
	return sender, true
}

// appendFrame appends the frame of a datagram. linkHeader ends before the EtherType.
func appendFrame(frame, linkHeader, data []byte, local, remote netip.AddrPort) []byte {
	frame = append(frame, linkHeader...)
	size, addressSize := udpSize+len(data), remote.Addr().BitLen()/8
	if remote.Addr().Is4() {
		// As with IP_PMTUDISC_OMIT on the sockets, routers may fragment. A predictable identification would let anyone forge a fragment.
		identification := rand.Uint32()
		source, destination, totalSize := local.Addr().As4(), remote.Addr().As4(), ipv4Size+size
		frame = append(frame, 0x08, 0x00, 0x45, 0, byte(totalSize>>8), byte(totalSize), byte(identification>>8), byte(identification), 0, 0, hopLimit, unix.IPPROTO_UDP, 0, 0)
		frame = append(append(frame, source[:]...), destination[:]...)
		header := frame[len(frame)-ipv4Size:]
		binary.LittleEndian.PutUint16(header[10:], ^foldSum(addWords(0, header)))
	} else {
		source, destination := local.Addr().As16(), remote.Addr().As16()
		frame = append(frame, 0x86, 0xdd, 0x60, 0, 0, 0, byte(size>>8), byte(size), unix.IPPROTO_UDP, hopLimit)
		frame = append(append(frame, source[:]...), destination[:]...)
	}
	start := len(frame)
	frame = append(binary.BigEndian.AppendUint64(frame, uint64(local.Port())<<48|uint64(remote.Port())<<32|uint64(size)<<16), data...)
	checksum := ^foldSum(addWords(sumPseudoHeader(frame[start-2*addressSize:start], size), frame[start:]))
	if checksum == 0 {
		checksum = 0xffff // RFC 768: 0 means that there is no checksum.
	}
	binary.LittleEndian.PutUint16(frame[start+6:], checksum)
	return frame
}

func sumPseudoHeader(addresses []byte, size int) uint64 {
	return addWords(unix.IPPROTO_UDP<<8+uint64(bits.ReverseBytes16(uint16(size))), addresses)
}

// addWords adds data to a one's complement sum, in little-endian order (RFC 1071, section 2).
func addWords(sum uint64, data []byte) uint64 {
	for ; len(data) >= 32; data = data[32:] {
		total, carry := bits.Add64(sum, binary.LittleEndian.Uint64(data), 0)
		total, carry = bits.Add64(total, binary.LittleEndian.Uint64(data[8:]), carry)
		total, carry = bits.Add64(total, binary.LittleEndian.Uint64(data[16:]), carry)
		total, carry = bits.Add64(total, binary.LittleEndian.Uint64(data[24:]), carry)
		sum = total + carry
	}
	for ; len(data) >= 8; data = data[8:] {
		total, carry := bits.Add64(sum, binary.LittleEndian.Uint64(data), 0)
		sum = total + carry
	}
	var lastWord uint64
	for index, value := range data {
		lastWord |= uint64(value) << (8 * index)
	}
	total, carry := bits.Add64(sum, lastWord, 0)
	return total + carry
}

func foldSum(sum uint64) uint16 {
	half := uint32((sum + bits.RotateLeft64(sum, 32)) >> 32)
	return uint16((half + bits.RotateLeft32(half, 16)) >> 16)
}
