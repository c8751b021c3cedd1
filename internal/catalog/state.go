package catalog

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/celllease"
)

// GenesisVersion is the version of the State that NewGenesis returns.
const GenesisVersion kv.CatalogVersion = 1

// State is the catalog at one version. It is immutable, including everything that it refers to.
type State struct {
	// Version is the position in the catalog log.
	Version kv.CatalogVersion
	// PublishedVersion is a version that is known to be published. Invariant: at most Version.
	PublishedVersion kv.CatalogVersion
	// Format is the cluster's format, or 0 in a State that format 1 created. Use GetFormat or GetStoredFormat.
	Format kv.Format
	// FormatVersion is the version that first raised Format to kv.MinFormat or later; 0 if the cluster was created with such a format.
	FormatVersion kv.CatalogVersion `cbor:",omitempty"`
	// Signers may include removed servers. Use ListSigners.
	Signers []kv.ServerID `cbor:",omitempty"`
	// KeyVersions orders the additions of private keys and the removals of signers.
	KeyVersions KeyVersions `cbor:",omitzero"`
	// HashSecret derives keys from names. It never changes.
	HashSecret kv.HashSecret
	// ShardCount is the number of data shards, numbered from 1. It never changes.
	ShardCount int
	// FirstWideZone is the lowest zone ID whose keys use all shards. Use IsNarrowZone.
	FirstWideZone kv.ZoneID `cbor:",omitempty"`
	// ColocatedZones needs kv.Format4. It may include dead zones.
	ColocatedZones []ColocatedZone `cbor:",omitempty"`
	// GroupsPerServer is the number of distinct groups that the controller keeps each server in. It
	// is 0 in a State that format 1 created, which did not record it.
	GroupsPerServer int
	// FailureDomains holds the name of the domain of each Slot.
	FailureDomains [kv.GroupSize]string
	// FormerDomains holds the slot of each earlier name of a failure domain.
	FormerDomains map[string]kv.Slot `cbor:",omitempty"`
	// TransferServers, unless empty, lists the only servers that talk to other name servers. It is sorted.
	TransferServers []kv.ServerID `cbor:",omitempty"`
	// Servers is sorted by ID.
	Servers []Server
	// Cells needs kv.Format4. Their servers are not in Servers, which is then the core.
	Cells []Cell `cbor:",omitempty"`
	// MaxGeneration is the highest generation that any cell group has had.
	MaxGeneration kv.Generation `cbor:",omitempty"`
	// CellLeases holds the witnesses and the revocations.
	CellLeases celllease.State `cbor:",omitzero"`
	// Realm, unless empty, says that the State is redacted for the cells of that realm.
	Realm string `cbor:",omitempty"`
	// MaxServerID is the highest ID ever assigned, in the core or in a cell; IDs are not reused.
	MaxServerID kv.ServerID
	// MaxGatewayID is the highest ID of a gateway that was added or removed. IDs are not reused.
	MaxGatewayID    kv.ServerID   `cbor:",omitempty"`
	RemovedGateways []kv.ServerID `cbor:",omitempty"`
	// Groups is indexed by ShardID. It is a cache: each shard's Raft configuration is authoritative.
	Groups []kv.Group
	// Datagram holds the secrets that seal peer datagrams.
	Datagram DatagramSecrets
	// RevokedCertificates is the sorted list of revoked serial numbers, in lower-case hexadecimal.
	RevokedCertificates []string
	// CredentialVersion is the last version that revoked, rotated or limited a credential, or 0.
	CredentialVersion kv.CatalogVersion
	// RevokedAuthors lists the latest credentials that were revoked or rotated at kv.Format4. Use ListAuthors.
	RevokedAuthors []access.Key `cbor:",omitempty"`
	// AdminCertificateExpiry is the latest expiry among the administrators' certificates, or 0.
	AdminCertificateExpiry UnixMilli
	// Stagings lists the imports in progress, sorted by ID.
	Stagings []Staging
	// AcceptedLosses holds, by zone, the version at which the operator last accepted its lost records.
	AcceptedLosses map[kv.ZoneID]kv.CatalogVersion
	// DeletedEntries lists the latest deleted zones, so that a restore continues with their keys and settings.
	DeletedEntries []Zone `cbor:",omitempty"`
	// DeletedSerials lists what the catalog knew of the serials of the latest deleted zones. It needs kv.Format5.
	DeletedSerials []*Zone `cbor:",omitempty"`
	// PendingRepairs lists the restores that have begun to repair damaged zones, and have not succeeded. It needs kv.Format5.
	PendingRepairs []PendingRepair `cbor:",omitempty"`
	// TrustsGateways gives the gateways every TSIG key whose scope does not say otherwise.
	TrustsGateways bool     `cbor:",omitempty"`
	Receipts       Receipts `cbor:",omitzero"`

	zones        zoneTable
	changes      table[Name, *PendingChange]
	deletedZones table[Name, deletedZone]
	// nameSizes contains the size of every key of zones, changes and deletedZones.
	nameSizes    byteSet
	credentials  table[access.Key, *access.Credential]
	tokensByHash table[string, *access.Credential]
	// cellPlans is indexed by shard, and derived from Cells.
	cellPlans []kv.CellPlan
	// rejections lists every rejected command with a version above rejectionFloor.
	rejections     []rejection
	rejectionFloor kv.CatalogVersion
	// recentCommands holds the commands that end at Version, for peers that are slightly behind.
	recentCommands [][]byte
}

// Genesis describes a new cluster.
type Genesis struct {
	FailureDomains [kv.GroupSize]string
	Servers        []Server
	Placement      placement.Options
	// Cells have only a name, failure domains and servers.
	Cells []Cell
	// Credentials come from NewTSIGKey and NewAPIToken.
	Credentials    []access.Credential
	TrustsGateways bool
}

func listCandidates(servers []Server) []placement.Server {
	candidates := make([]placement.Server, len(servers))
	for index, server := range servers {
		candidates[index] = placement.Server{ID: server.ID, Domain: server.Domain}
	}
	return candidates
}

// NewGenesis returns the first State of a cluster, with its groups planned and a random HashSecret.
func NewGenesis(genesis Genesis) (*State, error) {
	groups, err := placement.Plan(listCandidates(genesis.Servers), genesis.Placement)
	if err != nil {
		return nil, fmt.Errorf("plan placement: %w", err)
	}
	state := &State{
		Version:          GenesisVersion,
		PublishedVersion: GenesisVersion,
		Format:           kv.LatestFormat,
		ShardCount:       len(groups) - 1,
		GroupsPerServer:  cmp.Or(genesis.Placement.GroupsPerServer, placement.DefaultGroupsPerServer),
		FailureDomains:   genesis.FailureDomains,
		Servers:          slices.SortedFunc(slices.Values(genesis.Servers), compareServers),
		Groups:           groups,
		TrustsGateways:   genesis.TrustsGateways,
	}
	_, _ = rand.Read(state.HashSecret[:]) // crypto/rand.Read never returns an error.
	for _, server := range state.Servers {
		state.MaxServerID = server.ID
	}
	if err := state.addFoundingCells(genesis.Cells); err != nil {
		return nil, err
	}
	if err := state.validate(); err != nil {
		return nil, err
	}
	if err := state.checkLabels(); err != nil {
		return nil, err
	}
	for _, credential := range genesis.Credentials {
		if err := (&putCredential{Credential: credential}).apply(state); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// validate checks the invariants that the methods of State rely on.
func (s *State) validate() error {
	if s.ShardCount < 1 || len(s.Groups) != s.ShardCount+1 {
		return fmt.Errorf("%d groups for %d data shards, expected at least 1 data shard and the metadata group: %w",
			len(s.Groups), s.ShardCount, ErrInvalid)
	}
	return cmp.Or(validateServers(s.Servers), s.validateCells())
}

func validateServers(servers []Server) error {
	var previousID kv.ServerID
	for _, server := range servers {
		if server.ID <= previousID {
			return fmt.Errorf("server ID %d is zero, repeated or out of order: %w", server.ID, ErrInvalid)
		}
		if err := server.validate(); err != nil {
			return err
		}
		previousID = server.ID
	}
	return nil
}

// byteSet is a set of integers from 0 to 255.
type byteSet [4]uint64

func (b *byteSet) add(value int) { b[value>>6&3] |= 1 << (value & 63) }

func (b *byteSet) contains(value int) bool { return b[value>>6&3]&(1<<(value&63)) != 0 }

// SharesLeaders reports whether all shards of a group prefer the same leader, as they do from two groups on. With cells the leaders are spread,
// because a leader sends each write to every cell.
func (s *State) SharesLeaders() bool {
	return len(s.Cells) == 0 && s.HasSeveralGroups()
}
