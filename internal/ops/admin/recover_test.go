package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

func TestSubstituteHasAWorkingDisk(t *testing.T) {
	type status = clusterstatus.ServerStatus
	state := &catalog.State{Servers: []catalog.Server{{ID: 1}, {ID: 2}, {ID: 3, Replaces: 1}, {ID: 4}}}
	for name, test := range map[string]struct {
		servers  []status
		expected kv.ServerID
	}{
		"replacement":           {[]status{{ID: 2}, {ID: 3}, {ID: 4}}, 3},
		"newest":                {[]status{{ID: 2}, {ID: 4}}, 4},
		"stalled replacement":   {[]status{{ID: 2}, {ID: 3, IsDiskStalled: true}, {ID: 4}}, 4},
		"stalled newest":        {[]status{{ID: 2}, {ID: 4, IsDiskStalled: true}}, 2},
		"full newest":           {[]status{{ID: 2}, {ID: 4, DiskPressure: shard.PressureRefusesImports}}, 2},
		"newest lacks memory":   {[]status{{ID: 2}, {ID: 4, IsShortOfMemory: true}}, 2},
		"only a stalled server": {[]status{{ID: 4, IsDiskStalled: true}}, 4},
	} {
		substitutes, err := chooseSubstitutes(state, &clusterstatus.Status{Servers: test.servers}, []kv.ServerID{1})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, substitutes[1], name)
	}
}
