package provision

import (
	"path/filepath"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// isIncomplete reports whether directory is left from an addition of server id to the cluster of state that had an
// unknown outcome. Its genesis file does not list the server, and it has no deferred entry, so no process can have run in it.
func isIncomplete(directory string, id kv.ServerID, state *catalog.State) bool {
	loaded, err := config.Load(filepath.Join(directory, ConfigFileName))
	if err != nil || loaded.Role != config.RoleServer || kv.ServerID(loaded.ID) != id || checkAbsent(loaded.DeferredEntryPath()) != nil {
		return false
	}
	genesis, err := catalog.ReadStateFile(loaded.GenesisPath())
	return err == nil && genesis.HashSecret == state.HashSecret && genesis.MaxServerID < id
}

// planRegistered returns the process that an earlier run of the same addition has registered and left incomplete, or nil.
func (a Addition) planRegistered(state *catalog.State, cluster *config.Cluster) *process {
	for _, server := range state.Servers {
		if a.Role != config.RoleServer || cluster.FindNode(a.Role, server.ID) != nil {
			continue
		}
		planned, err := a.plan(state, server.ID)
		if server.IsDraining, server.IsPlannedSigner = false, false; err == nil && a.describeServer(planned, state) == server &&
			isIncomplete(planned.getDirectory(a.ParentDirectory), server.ID, state) {
			return planned
		}
	}
	return nil
}
