package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
)

func TestExpiredZoneDoesNotHideTheOverdueOnes(t *testing.T) {
	var problems problemList
	status := Status{Signatures: &catalog.SignatureStatus{OverdueZoneCount: 3, ExpiredZoneCount: 1, UnexpiredZones: []string{"a.", "b."}}}
	status.addSignatureProblem(&problems)
	require.Len(t, problems, 2)
	require.Equal(t, "1 zone with expired signatures", problems[0].Title)
	require.Equal(t, "3 zones with overdue signatures", problems[1].Title)
	require.Contains(t, problems[1].Detail, "the others are a., b.")
}
