package keymanager

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
)

// checkLostKSKs fails if a command replaces the KSKs previous by next, which lack one of them, and a parent zone in this cluster has
// DS records that match none of next. Both hold the data of DNSKEY records.
func (m *Manager) checkLostKSKs(ctx context.Context, name catalog.Name, previous, next [][]byte) error {
	if !slices.ContainsFunc(previous, func(key []byte) bool {
		return !slices.ContainsFunc(next, func(kept []byte) bool { return bytes.Equal(kept, key) })
	}) {
		return nil
	}
	return m.checkParentDS(ctx, name, next)
}

// checkParentDS is zoneio.Cluster.CheckParentDS for the KSKs that a command leaves.
func (m *Manager) checkParentDS(ctx context.Context, name catalog.Name, keys [][]byte) error {
	if m.IgnoresParentDS {
		return nil
	}
	if err := m.Zones.CheckParentDS(ctx, name, keys); err != nil {
		return fmt.Errorf("zone %s is unchanged: %w: first change the DS records and wait for their TTL, or use --force", name, err)
	}
	return nil
}
