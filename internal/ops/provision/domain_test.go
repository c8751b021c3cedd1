package provision

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpacesMakeNoOtherFailureDomain(t *testing.T) {
	inventory := Inventory{}
	for _, domain := range []string{"rack 1", "Rack1", "b", "c", "d"} {
		inventory.Servers = append(inventory.Servers, Member{FailureDomain: domain})
	}
	_, err := listFailureDomains("server", inventory.Servers)
	require.ErrorContains(t, err, "4 failure domains")
	require.Equal(t, 1, findDomain([]string{"rack 1", "rack1"}, "rack1"), "an existing cluster keeps both")
}
