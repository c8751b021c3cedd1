package presence

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
)

func TestDemotedServerRunsServicesOnlyIfNoOtherMemberCan(t *testing.T) {
	isDemoted := true
	// The metadata group of empty Routes consists of server 0.
	s := &Services{Routes: &kvclient.Routes{}, IsLeader: func() bool { return true }, IsDemoted: func() bool { return isDemoted }}
	require.True(t, s.buildView().IsEligible)
	s.replies[1] = serviceReply{2, serviceStates{2: []singleton.State{{Service: "sequencer", Member: 2}}}, time.Now().Add(time.Hour), 0}
	view := s.buildView()
	require.False(t, view.IsEligible)
	require.False(t, view.IsIsolated)
	isDemoted = false
	require.True(t, s.buildView().IsEligible)
}

// Server 1 runs the sequencer, and has last replied a second ago.
func TestUrgentServiceMovesOnlyIfNoMemberOfAQuorumHearsItsServer(t *testing.T) {
	for name, test := range map[string]struct {
		// ages holds those of the replies of the servers from 2 on, and hearing the servers that pass the state on without IsSilent.
		ages           []time.Duration
		hearing        []kv.ServerID
		isMoveExpected bool
	}{
		"two failed members": {[]time.Duration{time.Second, 0, 0}, []kv.ServerID{2}, true},
		"one broken link":    {[]time.Duration{0, 0, 0}, []kv.ServerID{3}, false},
		"no recent quorum":   {[]time.Duration{time.Second, time.Second, 0}, nil, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Services{Routes: &kvclient.Routes{}, IsLeader: func() bool { return true }}
			running := []singleton.State{{Service: "sequencer", Member: 1, IsRunning: true}}
			s.replies[0] = serviceReply{1, serviceStates{1: running}, time.Now().Add(-time.Second), 0}
			for index, age := range test.ages {
				server := kv.ServerID(2 + index)
				s.replies[1+index] = serviceReply{server, serviceStates{1: markSilent(running, !slices.Contains(test.hearing, server))}, time.Now().Add(-age), 0}
			}
			for _, isUrgent := range []bool{false, true} {
				service := &singleton.Service{Name: "sequencer", Run: func(context.Context) {}, IsUrgent: isUrgent}
				service.Update(t.Context(), s.buildView())
				require.Equal(t, isUrgent && test.isMoveExpected, service.GetState().IsRunning, "%s, isUrgent=%t", name, isUrgent)
			}
		})
	}
}
