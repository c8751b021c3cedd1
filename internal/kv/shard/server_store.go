package shard

import (
	"cmp"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/zonepurge"
)

// serverStore is the disk of a server, and the stored state that its replicas share.
type serverStore struct {
	// Pins holds the views that exports read.
	Pins Pins

	env   *environment
	disk  Disk
	state serverState
	// diskFormat is the value of formatKey, or 0.
	diskFormat kv.Format
	// replicaStores is in the order of Host.replicas.
	replicaStores    []*replicaStore
	syncer           syncer
	memory           memoryPressure
	rollbackDetector rollbackDetector
	purger           zonepurge.Purger
	// fullSince is the first tick of the present period of PressureFull, or 0.
	fullSince time.Duration
	// err is the first disk error. After it the host neither sends nor acknowledges.
	err error

	applying decodedEntry
	scratch  scratch
}

// fail records a disk error, and reports whether there was one.
func (s *serverStore) fail(err error) bool {
	s.err = cmp.Or(s.err, err)
	return err != nil
}

// commit applies the batch without waiting for it to be durable. A crash can end the disk after any
// batch, so each one holds the state of every replica whose log it changes.
func (s *serverStore) commit() {
	s.raiseDiskFormat(s.env.options.GetFormat())
	for _, store := range s.replicaStores {
		store.save()
	}
	if s.err == nil {
		s.fail(s.disk.Commit())
	}
}

// raiseCatalogFloor must precede the loss of a dead zone's record. From then on every reply tells
// a front end that still routes to that zone to refresh its catalog, and not to trust the reply.
func (s *serverStore) raiseCatalogFloor(version kv.CatalogVersion) {
	if version > s.state.CatalogFloor {
		s.state.CatalogFloor = version
		s.disk.Set([]byte{prefixServer}, encode(&s.state))
		s.env.options.Tables.RaiseCatalogFloor(version)
		s.env.options.OnCatalogVersion(version)
	}
}
