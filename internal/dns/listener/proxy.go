package listener

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
)

// The header of the PROXY protocol, version 2: signature, version and command, address family and
// transport, length of the rest, addresses, and options, which are ignored. A load balancer puts it
// before each datagram, and at the start of a connection. Responses have none.
const (
	proxySignature       = "\r\n\r\n\x00\r\nQUIT\n"
	proxyCommandOffset   = len(proxySignature)
	proxyFamilyOffset    = proxyCommandOffset + 1
	proxyLengthOffset    = proxyFamilyOffset + 1
	proxyFixedHeaderSize = proxyLengthOffset + 2

	// proxyCommandLocal marks the load balancer's own request, such as a health check.
	proxyCommandLocal = 0x20
	proxyCommandProxy = 0x21
	proxyFamilyIPv4   = 1
	proxyFamilyIPv6   = 2
	// The transport is that between the client and the load balancer.
	proxyTransportStream = 1
	// The specification requires a receiver to reject higher values: the last are AF_UNIX and DGRAM.
	maxProxyFamily    = 3
	maxProxyTransport = 2
)

var errBadProxyHeader = errors.New("message has no valid header of the PROXY protocol, version 2")

// cutProxyHeader returns the client that the header names, or else proxy, and the rest of data.
func cutProxyHeader(data []byte, proxy origin) (client origin, rest []byte, err error) {
	size, isHeader := getProxyHeaderSize(data)
	if !isHeader || size > len(data) {
		return proxy, nil, errBadProxyHeader
	}
	var addressSize int
	switch command, family, transport := data[proxyCommandOffset], data[proxyFamilyOffset]>>4, data[proxyFamilyOffset]&0x0f; {
	case command == proxyCommandProxy && (family > maxProxyFamily || transport > maxProxyTransport):
		return proxy, nil, errBadProxyHeader
	case command == proxyCommandProxy && family == proxyFamilyIPv4:
		addressSize = 4
	case command == proxyCommandProxy && family == proxyFamilyIPv6:
		addressSize = 16
	case command == proxyCommandProxy, command == proxyCommandLocal:
		return proxy, data[size:], nil
	default:
		return proxy, nil, errBadProxyHeader
	}
	// The order is source address, destination address, source port, destination port.
	addresses := data[proxyFixedHeaderSize:size]
	if len(addresses) < 2*addressSize+4 {
		return proxy, nil, errBadProxyHeader
	}
	source, _ := netip.AddrFromSlice(addresses[:addressSize])
	port, isStream := binary.BigEndian.Uint16(addresses[2*addressSize:]), data[proxyFamilyOffset]&0x0f == proxyTransportStream
	return origin{netip.AddrPortFrom(source.Unmap(), port), isStream}, data[size:], nil
}

func getProxyHeaderSize(data []byte) (size int, isHeader bool) {
	if len(data) < proxyFixedHeaderSize || !bytes.HasPrefix(data, []byte(proxySignature)) {
		return 0, false
	}
	return proxyFixedHeaderSize + int(binary.BigEndian.Uint16(data[proxyLengthOffset:])), true
}

// readProxyHeader consumes the header at the start of a connection from proxy.
func readProxyHeader(reader *bufio.Reader, proxy origin) (client origin, err error) {
	start, err := reader.Peek(proxyFixedHeaderSize)
	if err != nil {
		return proxy, err
	}
	size, _ := getProxyHeaderSize(start)
	header := make([]byte, size)
	if _, err := io.ReadFull(reader, header); err != nil {
		return proxy, err
	}
	client, _, err = cutProxyHeader(header, proxy)
	return client, err
}
