package clusterstatus

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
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

// isolatedMonitors is a Fleet in which the monitor of server 4 ran before the metadata group lost its quorum.
type isolatedMonitors struct{ Fleet }

func (isolatedMonitors) GetZoneReport(ctx context.Context, server kv.ServerID) (report zonemonitor.Report, _ error) {
	if server < 4 {
		<-ctx.Done()
	} else if server == 4 && ctx.Err() == nil {
		report.FailingZoneCount = 1
	}
	return report, ctx.Err()
}

func TestStaleZoneIsReportedWithoutTheMetadataGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		view := &View{
			Shards:  []ShardView{{Group: kv.Group{Servers: [...]kv.ServerID{1, 2, 3, 4, 5}}}},
			Reports: map[kv.ServerID]*Report{1: {err: errNoReply}, 2: {err: errNoReply}, 3: {err: errNoReply}, 4: {}, 5: {}},
		}
		require.Equal(t, 1, view.getZoneReport(t.Context(), isolatedMonitors{}, nil).FailingZoneCount)
	})
}
