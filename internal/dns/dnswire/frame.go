package dnswire

import (
	"bufio"
	"encoding/binary"
	"io"
	"slices"
)

// FrameHeaderSize is the length of the prefix that a message has on TCP.
const FrameHeaderSize = 2

// ReadFrame reads one length-prefixed message into buffer, which it grows if necessary.
func ReadFrame(reader *bufio.Reader, buffer []byte) ([]byte, error) {
	prefix, err := reader.Peek(FrameHeaderSize)
	if err != nil {
		return nil, err
	}
	size := readUint16(prefix, 0)
	if _, err := reader.Discard(FrameHeaderSize); err != nil {
		return nil, err
	}
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, err = io.ReadFull(reader, buffer)
	return buffer, err
}

// HasFrame reports whether ReadFrame would return without waiting.
func HasFrame(reader *bufio.Reader) bool {
	buffered, _ := reader.Peek(reader.Buffered()) // Peeking at buffered bytes cannot fail.
	return len(buffered) >= FrameHeaderSize && len(buffered) >= FrameHeaderSize+readUint16(buffered, 0)
}

// AppendFrame appends message, of at most MaxMessageSize bytes, with its length prefix.
func AppendFrame(dst, message []byte) []byte {
	return append(binary.BigEndian.AppendUint16(dst, uint16(len(message))), message...)
}

// TLSProtocol is the ALPN identifier of DNS over TLS, which transfers use too (RFC 9103, section 7.1).
const TLSProtocol = "dot"
