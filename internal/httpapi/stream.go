package httpapi

import (
	"bufio"
	"encoding/json"
	"fmt"
	"strconv"
)

// streamBufferSize is the size up to which a failure still gives an error status instead of a truncated body.
const streamBufferSize = 32 << 10

// stream writes a response of any size in bounded memory. After an error, every write fails.
type stream struct {
	*bufio.Writer
	response   deferredResponse
	hasElement bool
}

// deferredResponse sends the header with the first write.
type deferredResponse struct {
	exchange    *exchange
	statusCode  int
	contentType string
}

func (r deferredResponse) Write(data []byte) (int, error) {
	if !r.exchange.request.ProtoAtLeast(1, 1) {
		return r.exchange.spool.Write(data)
	}
	r.writeHeader()
	return r.exchange.Write(data)
}

func (r deferredResponse) writeHeader() {
	if r.exchange.statusCode == 0 {
		r.exchange.Header().Set("Content-Type", r.contentType)
		r.exchange.WriteHeader(r.statusCode)
	}
}

func newStream(e *exchange, statusCode int, contentType string) *stream {
	response := deferredResponse{e, statusCode, contentType}
	return &stream{Writer: bufio.NewWriterSize(response, streamBufferSize), response: response}
}

// writeText leaves an error to the next write or to finish.
func (s *stream) writeText(text string) { _, _ = s.WriteString(text) }

// writeElement appends value to the one JSON array of the response.
func (s *stream) writeElement(value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return s.writeEncoded(encoded)
}

func (s *stream) writeEncoded(element json.RawMessage) error {
	if s.hasElement {
		s.writeText(",")
	}
	s.hasElement = true
	_, _ = s.Write(element) // The next write returns the same error.
	return s.WriteByte('\n')
}

func (s *stream) finish(suffix string) error {
	s.writeText(suffix)
	e := s.response.exchange
	if err := s.Flush(); err != nil || e.request.ProtoAtLeast(1, 1) {
		return err
	}
	e.Header().Set("Content-Length", strconv.FormatInt(e.spool.size, 10))
	s.response.writeHeader()
	return e.spool.copyTo(e)
}

// encodeJSON encodes a value whose type always has an encoding.
func encodeJSON[T string | zoneDescription](value T) string {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return string(encoded)
}
