package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInventorySettingsMayHaveRemovedKeys(t *testing.T) {
	actual, expected := Default(), Default()
	require.NoError(t, actual.ApplyInventorySettings(""))
	require.NoError(t, actual.ApplyInventorySettings("[limits]\nmin_flood_budget = 100\nmax_flood_budget = 200\ntcp_connections = 7\n"))
	require.NoError(t, expected.ApplySettings([]string{"limits.tcp_connections=7"}))
	require.Equal(t, expected, actual)
	require.ErrorContains(t, actual.ApplyInventorySettings("limits.other = 1"), `unknown key "limits.other"`)
	require.Error(t, actual.ApplyInventorySettings("[limits"))
}
