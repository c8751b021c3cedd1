package kv

import "github.com/stripedns/stripedns/internal/base/errorcode"

// Format is the cluster-wide version of the disk and wire formats. A build reads every format up to
// LatestFormat, and writes only what the cluster's format allows. The format rises only when every
// process supports the new one, so old and new builds can run together during a rolling upgrade.
type Format uint8

// The values are part of the disk and wire formats.
const (
	// Format1 is the format of the first release.
	Format1 Format = 1
	// Format2 adds extensible log entries and replica state, and new value tags and catalog commands.
	Format2 Format = 2
	// Format3 adds hints, mirrors, use counts, shared log entries and the journal's ring.
	Format3 Format = 3
	// Format4 adds cells and the routing of reads between them.
	Format4 Format = 4
	// Format5 extends the messages, log entries and catalog commands of cells.
	Format5 Format = 5
	// MinFormat is the lowest format that this build writes. catalog/legacy.go converts the earlier ones.
	MinFormat = Format3
	// LatestFormat is the highest format that this build supports, and that of a new cluster.
	LatestFormat = Format5
)

// ErrUpgradeRequired means that a request needs a higher format than the cluster has.
var ErrUpgradeRequired = errorcode.New("upgrade required",
	"this feature needs a newer storage format: upgrade every process, then run `stripedns cluster upgrade`")
