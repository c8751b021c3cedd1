package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"unicode/utf8"
)

// A body is received completely before its request waits for capacity to process it, and only the bytes that have
// arrived count against a limit. A slow upload therefore holds nothing that it does not use.
const (
	// maxBufferedBodyBytes bounds the large bodies of the requests in progress. Beyond it, a request gets status 503.
	maxBufferedBodyBytes = 6 * maxCreateBytes
	// tokenShareFactor limits the bytes of one token to this multiple of those that stay free, so that no few tokens take all.
	tokenShareFactor = 2
	// maxUncountedBodyBytes exempts small requests from that limit, and from patchCapacityBytes.
	maxUncountedBodyBytes = 16 << 10
)

var errTooManyLargeRequests = newError(http.StatusServiceUnavailable, "nothing has changed: too many large requests are in progress")

// bodyShares divides maxBufferedBodyBytes among the tokens. The zero value is valid.
type bodyShares struct {
	mutex       sync.Mutex
	totalBytes  int64
	bytesByName map[string]int64
}

// tryAdd changes the bytes of a token by size. It always succeeds if that is negative.
func (s *bodyShares) tryAdd(name string, size int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	heldBytes := s.bytesByName[name] + size
	if size > 0 && heldBytes > tokenShareFactor*(maxBufferedBodyBytes-s.totalBytes-size) {
		return false
	}
	if s.bytesByName == nil {
		s.bytesByName = map[string]int64{}
	}
	if s.totalBytes, s.bytesByName[name] = s.totalBytes+size, heldBytes; heldBytes == 0 {
		delete(s.bytesByName, name)
	}
	return true
}

// countedBody takes from capacity each byte that it returns after the first maxUncountedBodyBytes.
type countedBody struct {
	exchange *exchange
	reader   io.Reader
	capacity *bodyShares
	// extraCopyCount is the number of further copies of the body that the request will hold.
	extraCopyCount int64
	byteCount      int64
}

func (b *countedBody) Read(buffer []byte) (int, error) {
	count, err := b.reader.Read(buffer)
	if b.byteCount += int64(count); b.byteCount > maxUncountedBodyBytes {
		heldBytes := b.byteCount * (1 + b.extraCopyCount)
		if !b.capacity.tryAdd(b.exchange.credential.Name, heldBytes-b.exchange.bodyBytes) {
			return 0, errTooManyLargeRequests
		}
		b.exchange.bodyBytes = heldBytes
	}
	return count, err
}

// readBody returns the request's body, which counts against maxBufferedBodyBytes until releaseBody.
func (h *Handler) readBody(e *exchange, maxBytes int64) ([]byte, error) {
	reader := http.MaxBytesReader(e.ResponseWriter, e.request.Body, maxBytes)
	body, err := io.ReadAll(&countedBody{exchange: e, reader: reader, capacity: &h.bufferedBodyBytes})
	_, isTooLarge := errors.AsType[*http.MaxBytesError](err)
	switch {
	case err == nil:
		return body, nil
	case isTooLarge:
		return nil, newError(http.StatusRequestEntityTooLarge, "the request body exceeds the limit of %d bytes", maxBytes)
	case errors.Is(err, errTooManyLargeRequests):
		return nil, err
	default:
		return nil, newError(http.StatusBadRequest, "read the request body: %w", err)
	}
}

// discardBody precedes an error response, because a client that is still sending would get a connection reset
// instead. It reads nothing of a request without a token. The server's read timeout ends it.
func (h *Handler) discardBody(e *exchange) {
	if h.releaseBody(e); e.credential != nil {
		_, _ = io.Copy(io.Discard, e.request.Body)
	}
}

func (h *Handler) releaseBody(e *exchange) {
	if e.bodyBytes > 0 {
		h.bufferedBodyBytes.tryAdd(e.credential.Name, -e.bodyBytes)
		e.bodyBytes = 0
	}
}

// decodeBody ignores unknown fields, because clients of PowerDNS send many.
func decodeBody[Body any](content []byte) (body Body, err error) {
	// The decoder would replace invalid bytes, and so change a record.
	if err = errors.New("invalid UTF-8"); utf8.Valid(content) {
		err = json.Unmarshal(bytes.TrimPrefix(content, []byte("\ufeff")), &body)
	}
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch && mismatch.Field != "" {
		return body, newError(http.StatusUnprocessableEntity, "field %s cannot be the JSON %s", mismatch.Field, mismatch.Value)
	}
	if err != nil {
		return body, newError(http.StatusBadRequest, "the request body is not a JSON object: %w", err)
	}
	return body, nil
}
