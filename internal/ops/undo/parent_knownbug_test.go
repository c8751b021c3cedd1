//go:build knownbugs

package undo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

// The name co never has NS records, so its deletion writes no delegation above shop.co.
func TestKnownBugN760DeletionOfAParentDisablesTheUndo(t *testing.T) {
	c := changelogtest.NewCluster(t)
	from := commitSerial(t, c, "add co 60 TXT text", "add shop.co 60 NS ns.other.")
	to := commitSerial(t, c, "delete shop.co NS")
	commitSerial(t, c, "delete co")
	plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
	require.NoError(t, err)
	require.Len(t, plan.RRsets, 1)
	require.Empty(t, plan.RRsets[0].KeptBecause)
}
