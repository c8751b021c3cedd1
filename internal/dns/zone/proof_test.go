package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/nsec"
)

func TestAnchorKeyFollowsTheChainAndTheName(t *testing.T) {
	var answerer Answerer
	for _, chain := range []*nsec.Chain{{IsHashed: true}, {IsHashed: true, Salt: []byte{1}}, {IsHashed: true, Iterations: 1}} {
		answerer.query.Chain = chain
		for _, name := range []string{"\x03one\x00", "\x03one\x00", "\x03two\x00", "\x01*\x03two\x00", "\x03one\x00"} {
			require.Equal(t, chain.AppendKey(nil, []byte(name), nil), answerer.getSplitPointKey([]byte(name)))
		}
	}
}
