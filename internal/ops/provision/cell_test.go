package provision

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// formatCellInventory returns an inventory with a core of 5, the cell "paris" of 5 and the cell "tokyo" of 10.
func formatCellInventory() string {
	var text strings.Builder
	writeServers := func(key string, network, count int) {
		for index := range count {
			fmt.Fprintf(&text, "[[%s]]\nfailure_domain = \"rack%d\"\naddress = \"10.0.%d.%d\"\n", key, index%kv.GroupSize, network, index+1)
		}
	}
	writeServers("server", 0, 5)
	text.WriteString("[[cell]]\nname = \"paris\"\n")
	writeServers("cell.server", 1, 5)
	text.WriteString("[[cell]]\nname = \"tokyo\"\n")
	writeServers("cell.server", 2, 10)
	return text.String()
}

func loadInventoryText(t *testing.T, text string) (*Inventory, error) {
	path := filepath.Join(t.TempDir(), "inventory.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return LoadInventory(path)
}

func TestProvisionWritesCells(t *testing.T) {
	inventory, err := loadInventoryText(t, formatCellInventory())
	require.NoError(t, err)
	directory := t.TempDir()
	cluster, err := Provision(t.Context(), inventory, directory, config.ClusterFileName)
	require.NoError(t, err)
	require.Len(t, cluster.Nodes, 5)
	require.Equal(t, "tokyo", cluster.Cells[1].Name)
	require.Len(t, cluster.Cells[1].Servers, 10)
	require.Equal(t, "10.0.2.2:7053", cluster.FindNode(config.RoleServer, 12).Peer)

	path := filepath.Join(directory, "node12", ConfigFileName)
	loaded, _, err := LoadProcess(path)
	require.NoError(t, err)
	require.Equal(t, "tokyo", loaded.Cell)
	require.Empty(t, loaded.DataDir+loaded.SigningSecret)
	require.NoDirExists(t, loaded.TSIGDirectory())
	state, err := catalog.ReadStateFile(loaded.GenesisPath())
	require.NoError(t, err)
	require.Equal(t, [...]kv.ServerID{16, 17, 18, 19, 20}, state.GetCellPlan(kv.ShardID(state.ShardCount)).Groups[1].Servers)

	require.NoError(t, config.Edit(path, func(edited *config.Config) error { edited.Cell = "paris"; return nil }))
	_, _, err = LoadProcess(path)
	require.ErrorContains(t, err, `cell is "paris", but server 12 belongs to cell "tokyo"`)
}

func TestInventoryNamesAnInvalidCell(t *testing.T) {
	const lastServer = "failure_domain = \"rack4\"\naddress = \"10.0.2.10\"\n"
	for _, testCase := range []struct{ old, new, expected string }{
		{`"tokyo"`, `"paris"`, `cell "paris": another cell has the same name`},
		{`"tokyo"`, `"<b>"`, `[[cell]] number 2: name is "<b>"`},
		{`name = "tokyo"`, ``, `[[cell]] number 2: name is ""`},
		{"[[cell.server]]\n" + lastServer, ``, `cell "tokyo": the failure domains ["rack0" "rack1" "rack2" "rack3" "rack4"] have [2 2 2 2 1] servers`},
		{lastServer, `address = "10.0.2.10"`, `cell "tokyo": [[cell.server]] number 10: failure_domain is required`},
		{lastServer, strings.Replace(lastServer, "rack4", "rack5", 1), `cell "tokyo": the [[cell.server]] entries name 6 failure domains`},
		{lastServer, lastServer + "[[cell]]\nname = \"empty\"", `cell "empty": the [[cell.server]] entries name 0 failure domains`},
		{"10.0.2.10", "10.0.0.1", `cell "tokyo": [[cell.server]] number 10: address 10.0.0.1:8053 belongs to server 1`},
	} {
		_, err := loadInventoryText(t, strings.Replace(formatCellInventory(), testCase.old, testCase.new, 1))
		require.ErrorContains(t, err, testCase.expected)
	}
}

func TestPlannedServersSuitTheCells(t *testing.T) {
	for cellSize, expected := range map[int]int{5: 5, 10: 5, 15: 15, 30: 15, 35: 35, 60: 30} {
		inventory := Inventory{Servers: make([]Member, 5), Cells: []Cell{{Servers: make([]Member, cellSize)}}}
		require.Equal(t, expected, inventory.ChoosePlannedServers(5), "cell size %d", cellSize)
	}
}
