package clusterstatus

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
)

// Servers 1 and 2 are evacuated. The shards tolerate two further failures, but the first set of witnesses none.
func TestEvacuatedWitnessesAreLostUntilTheirSetIsRefused(t *testing.T) {
	status := &Status{MetadataGroup: celllease.Members{6, 7, 3, 4, 5}}
	for _, id := range status.MetadataGroup {
		status.Servers = append(status.Servers, ServerStatus{ID: id, State: ServerUp})
	}
	leases := &celllease.State{WitnessSets: []celllease.WitnessSet{{Number: 1, Groups: []celllease.Members{{1, 2, 3, 4, 5}}}}}
	require.Equal(t, []kv.ServerID{1, 2}, status.listLostFormerWitnesses(leases))
	leases.WitnessSets = append(leases.WitnessSets, celllease.WitnessSet{Number: 2, Groups: []celllease.Members{status.MetadataGroup}})
	leases.RetiredSet = 1
	require.Equal(t, []kv.ServerID{1, 2}, status.listLostFormerWitnesses(leases))
	leases.RefusedSet = 1
	require.Empty(t, status.listLostFormerWitnesses(leases))
}
