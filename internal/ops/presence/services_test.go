package presence

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
)

func TestDemotedServerRunsServicesOnlyIfNoOtherMemberCan(t *testing.T) {
	isDemoted := true
	// The metadata group of empty Routes consists of server 0.
	s := &Services{Routes: &kvclient.Routes{}, IsLeader: func() bool { return true }, IsDemoted: func() bool { return isDemoted }}
	require.True(t, s.buildView().IsEligible)
	s.replies[1] = serviceReply{2, serviceStates{2: []singleton.State{{Service: "sequencer", Member: 2}}}, time.Now().Add(time.Hour)}
	view := s.buildView()
	require.False(t, view.IsEligible)
	require.False(t, view.IsIsolated)
	isDemoted = false
	require.True(t, s.buildView().IsEligible)
}
