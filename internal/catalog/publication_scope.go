package catalog

import (
	"github.com/stripedns/stripedns/internal/kv"
)

// getScope returns the zones whose writes the commands after version since may affect, or nil if
// that may be any zone. Publishing s then leaves the writes of the other zones valid.
func (s *State) getScope(since kv.CatalogVersion) *kv.CatalogScope {
	count := int(s.Version - since)
	if count > len(s.recentCommands) {
		return nil
	}
	scope := &kv.CatalogScope{Since: since}
	addServed := func(name Name) {
		if served := s.FindZone(name); served != nil {
			scope.Zones = append(scope.Zones, served.ID)
		}
	}
	for _, encoded := range s.recentCommands[len(s.recentCommands)-count:] {
		entry, _ := decodeCommand(encoded) // It has been applied, so it is valid.
		if authored, isAuthored := entry.(*authoredCommand); isAuthored {
			entry, _ = decodeCommand(authored.Command)
		}
		switch entry := entry.(type) {
		case *recordPublication, *setSigner, *recordGroups, *renewStaging, *abortStaging, *abortChange, *releaseBarrier, *releaseBarriers,
			*raiseMaxTTL, *setFirstExpiry, *addCellServers, *setCellDraining, *setCellGroups, *removeCell, *changeLeases, *recordOwningLeaves, *colocateZone:
			// These forbid no write that was allowed before.
		case *stageZone:
			addServed(entry.Name)
		case *proposeChange:
			if addServed(entry.Name); s.FindZone(entry.Name) == nil {
				scope.Zones = append(scope.Zones, kv.ProbeZone) // It has the receipts of the zones that are not served.
			}
		case *raiseBarrier:
			addServed(entry.Name)
		case *raiseBarriers:
			scope.Zones = append(scope.Zones, entry.IDs...)
		case *commitChange:
			// The replaced zone is no longer in s. The publication of its pending change has named it.
			if entry.Version > since {
				return nil
			}
		case *prepareWrite:
			scope.Zones = append(scope.Zones, entry.ID)
		case *mirrorSplitRecord:
			scope.Zones = append(scope.Zones, entry.ID)
		case *setSigning:
			scope.Zones = append(scope.Zones, entry.ID)
		case *configureZone:
			scope.Zones = append(scope.Zones, entry.ID)
		case *lockSOA:
			scope.Zones = append(scope.Zones, entry.ID)
		case *cacheSOA:
			scope.Zones = append(scope.Zones, entry.ID)
		default:
			return nil
		}
	}
	return scope
}
