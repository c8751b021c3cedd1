package harness

import (
	"fmt"
	"path/filepath"
	"strings"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

// ReserveNodes returns the addresses of count new servers.
func (c *Cluster) ReserveNodes(count int) (nodes []config.Node) {
	basePort := ReservePorts(c.t, count*devcluster.PortsPerProcess)
	for index := range count {
		formatAddress := func(offset int) string {
			return fmt.Sprint("127.0.0.1:", basePort+index*devcluster.PortsPerProcess+offset)
		}
		nodes = append(nodes, config.Node{DNS: formatAddress(0), HTTP: formatAddress(1), Peer: formatAddress(2)})
	}
	return nodes
}

// FormatCell returns the [[cell]] table of a cell with the addresses of nodes, which take the five failure domains in turn.
func FormatCell(name string, nodes []config.Node) string {
	text := fmt.Sprintf("[[cell]]\nname = %q\n", name)
	for index, node := range nodes {
		text += fmt.Sprintf("[[cell.server]]\nfailure_domain = %q\ndns = [%q]\nhttp = %q\npeer = %q\n",
			devcluster.FormatDomain(index%kv.GroupSize), node.DNS, node.HTTP, node.Peer)
	}
	return text
}

// AddCellServers runs `cell add` with the text of a file, and starts the servers that it creates.
func (c *Cluster) AddCellServers(text string) (added []*Process) {
	c.t.Helper()
	for _, row := range strings.Split(strings.TrimSpace(c.Run("cell", "add", WriteFile(c.t, "cells.toml", text))), "\n")[1:] {
		added = append(added, c.StartProcess(filepath.Join(strings.Fields(row)[0], "config.toml")))
	}
	return added
}
