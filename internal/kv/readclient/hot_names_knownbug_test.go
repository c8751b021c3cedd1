//go:build knownbugs

package readclient

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readwire"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A part that exceeds a datagram becomes StatusTooLarge, after which each front end reads from the members.
func TestKnownBugJ17LargeValueIsNotCombined(t *testing.T) {
	maxDataSize := readwire.GetMaxDataSize(transport.MinPayloadLimit)
	response := &quorumread.Response{}
	response.Data = make([]byte, 20<<10)
	quorumread.SplitResponse(response, maxDataSize, func(part *quorumread.Response) {
		require.LessOrEqual(t, len(part.Data), maxDataSize)
	})
}
