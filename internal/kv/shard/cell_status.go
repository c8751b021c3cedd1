package shard

import (
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// HasDeactivated reports whether a generation that the catalog has retired at version since is inactive, and no leader can activate it.
func (s *ReplicaStatus) HasDeactivated(generation kv.Generation, since kv.CatalogVersion) bool {
	return s.Serving && s.CellVersion >= since && !slices.Contains(s.CellGenerations, generation)
}
