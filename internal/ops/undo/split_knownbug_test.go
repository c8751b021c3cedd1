//go:build knownbugs

package undo_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/ops/undo"
)

// One serial after the range deletes www.site, splits the stripe of site, and adds the same record again.
func TestKnownBugN220UndoDeletesANameThatIsRegisteredAgainAfterASplit(t *testing.T) {
	const registration = "add www.site 60 A 192.0.2.1"
	c := changelogtest.NewCluster(t)
	from := commitSerial(t, c, "add site 60 A 192.0.2.2")
	to := commitSerial(t, c, registration)
	updates := []string{"delete www.site"}
	for index := range 24 {
		updates = append(updates, fmt.Sprintf("add host%d.site 60 TXT %s", index, strings.Repeat("x", zone.SplitSize/16)))
	}
	commitSerial(t, c, append(updates, registration)...)
	require.EqualValues(t, 1, c.Coordinator.Counters.Splits.Load())
	plan, err := undo.MakePlan(t.Context(), c.Cluster, c.Zone, from, to)
	require.NoError(t, err)
	require.Len(t, plan.RRsets, 1)
	require.NotEmpty(t, plan.RRsets[0].KeptBecause, "the plan deletes www.site, which a later serial has registered again")
}
