//go:build knownbugs

package changelog_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// The inputs equal those of TestSerialDoesNotWaitForAnUncommittedTransaction, except for the format.
func TestKnownBugN214TransferWaitsForAnUncommittedTransaction(t *testing.T) {
	const transferClientTimeout = 5 * time.Second
	require.Less(t, measureSerialWait(t, kv.Format2), transferClientTimeout)
}
