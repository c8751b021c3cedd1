package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// removalRetryInterval separates the attempts to remove a cell or a server that the cluster still needs.
const removalRetryInterval = 200 * time.Millisecond

// AddCells provisions the new servers of addition in parentDirectory, and lists them in the cluster file.
func (s *Session) AddCells(ctx context.Context, addition *provision.CellAddition, parentDirectory string) (added []provision.AddedServer, err error) {
	err = config.EditCluster(s.Path, func(file *config.Cluster) (err error) {
		added, err = provision.AddCells(ctx, s.Catalog, file, addition, parentDirectory)
		return err
	})
	return added, err
}

// DescribeCells polls the servers of every cell. It needs no quorum.
func (s *Session) DescribeCells(ctx context.Context) []clusterstatus.CellStatus {
	return clusterstatus.DescribeCells(ctx, s.fleet, s.Catalog.GetState())
}

// RemoveCell removes a drained cell, revokes the access of its servers, and removes it from the cluster file. With isStopped the operator
// states that those servers stay off, and the cell need not be drained.
func (s *Session) RemoveCell(ctx context.Context, name string, isStopped bool) error {
	if isStopped {
		if running := s.ListRunningServers(ctx, name); len(running) > 0 {
			return fmt.Errorf("nothing was changed: server %d of cell %q runs, and could return old answers; stop it, or omit --stopped", running[0], name)
		}
	} else if err := s.waitForCellWitnesses(ctx, name); err != nil {
		return err
	}
	err := s.Catalog.RemoveCell(ctx, name, isStopped)
	for errors.Is(err, catalog.ErrConflict) && s.isCellDraining(name) && timeutil.Sleep(ctx, removalRetryInterval) == nil {
		err = s.Catalog.RemoveCell(ctx, name, isStopped)
	}
	if err != nil {
		return err
	}
	return s.UnlistRemovedServers()
}

// UnlistRemovedServers removes the servers and cells that the catalog has removed from the cluster file.
func (s *Session) UnlistRemovedServers() error {
	isRemoved := func(node config.Node) bool { return s.Catalog.GetState().IsServerRemoved(node.ID) }
	return config.EditCluster(s.Path, func(file *config.Cluster) error {
		file.Nodes = slices.DeleteFunc(file.Nodes, isRemoved)
		for index := range file.Cells {
			file.Cells[index].Servers = slices.DeleteFunc(file.Cells[index].Servers, isRemoved)
		}
		file.Cells = slices.DeleteFunc(file.Cells, func(cell config.Cell) bool { return len(cell.Servers) == 0 })
		return nil
	})
}

func (s *Session) isCellDraining(name string) bool {
	cell := s.Catalog.GetState().FindCell(name)
	return cell != nil && cell.IsDraining
}

// ListRunningServers returns the servers of a cell that reply. One that is silent may still run.
func (s *Session) ListRunningServers(ctx context.Context, cellName string) (running []kv.ServerID) {
	for _, cell := range s.DescribeCells(ctx) {
		for _, server := range cell.Servers {
			if cell.Name == cellName && server.State != clusterstatus.ServerUnreachable {
				running = append(running, server.ID)
			}
		}
	}
	return running
}

// WriteCellTable writes a header and one row with tab-separated columns for each cell.
func WriteCellTable(table io.Writer, cells []clusterstatus.CellStatus) {
	fmt.Fprintln(table, cellTableHeader)
	for index := range cells {
		fmt.Fprintln(table, formatCellRow(&cells[index]))
	}
}
