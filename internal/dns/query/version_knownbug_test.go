//go:build knownbugs

package query_test

import (
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/query/querytest"
)

func TestKnownBugJ9DeletedNameHasNoVersion(t *testing.T) {
	runBothWays(t, makeZone("example.", "www A 192.0.2.1"), func(t *testing.T, writer *querytest.Process, reader *frontEnd) {
		before := reader.resolve("www.example.", dns.TypeA).version
		writer.Update("example.", "delete www.example.")
		require.Greater(t, reader.resolve("www.example.", dns.TypeA).version.Index, before.Index)
	})
}
