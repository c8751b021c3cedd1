package catalog

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"

	"github.com/stripedns/stripedns/internal/kv"
)

// Server is a storage server.
type Server struct {
	ID kv.ServerID `cbor:"1,keyasint"`
	// Domain indexes State.FailureDomains; it is the server's slot in each of its groups.
	Domain kv.Slot `cbor:"2,keyasint"`
	// Peer, DNS and HTTP are host:port addresses. DNS and HTTP are informational and may be empty.
	Peer string `cbor:"3,keyasint"`
	DNS  string `cbor:"4,keyasint,omitempty"`
	HTTP string `cbor:"5,keyasint,omitempty"`
	// IsDraining makes the controller move every slot off the server.
	IsDraining bool `cbor:"6,keyasint,omitempty"`
	// Replaces is the server whose slots this one takes over, or 0.
	Replaces kv.ServerID `cbor:"7,keyasint,omitempty"`
	// IsPlannedSigner says that the server was provisioned with the signing secret, and has not called SetSigner yet.
	// It only informs the provisioning of a replacement, so the earlier releases can ignore it.
	IsPlannedSigner bool `cbor:"8,keyasint,omitempty"`
	// Rank, unless 0, stands for ID in the order of a cell's servers, so that a replacement gets the shards of its predecessor.
	Rank kv.ServerID `cbor:"9,keyasint,omitempty"`
	// Label needs kv.Format4.
	Label
}

func compareServers(a, b Server) int { return cmp.Compare(a.ID, b.ID) }

func (s *Server) validate() error {
	if s.Domain >= kv.GroupSize {
		return fmt.Errorf("server %d has failure domain %d, expected 0 to %d: %w", s.ID, s.Domain, kv.GroupSize-1, ErrInvalid)
	}
	if _, _, err := net.SplitHostPort(s.Peer); err != nil {
		return fmt.Errorf("server %d has peer address %q, expected host:port: %w", s.ID, s.Peer, ErrInvalid)
	}
	return nil
}

// FindServer returns the server of the core with this ID, or nil.
func (s *State) FindServer(id kv.ServerID) *Server { return findServer(s.Servers, id) }

func findServer(servers []Server, id kv.ServerID) *Server {
	if index, isFound := slices.BinarySearchFunc(servers, Server{ID: id}, compareServers); isFound {
		return &servers[index]
	}
	return nil
}

// IsServerRemoved reports whether the ID belonged to a server that was removed. It is false for an
// ID that was assigned after this State.
func (s *State) IsServerRemoved(id kv.ServerID) bool {
	cell, _ := s.FindCellServer(id)
	return id != 0 && id <= s.MaxServerID && s.FindServer(id) == nil && cell == nil
}

// ListShards returns the shards in whose recorded group the server is.
func (s *State) ListShards(id kv.ServerID) (shards []kv.ShardID) {
	for shard, group := range s.Groups {
		if _, isMember := group.FindSlot(id); isMember {
			shards = append(shards, kv.ShardID(shard))
		}
	}
	return shards
}

// AddServer registers a server. Its ID must exceed State.MaxServerID; otherwise the result is
// ErrConflict. If server.Replaces is set, that server starts draining.
func (o *fleetOperations) AddServer(ctx context.Context, server Server) error {
	return o.announce(ctx, &addServer{Server: server})
}

// SetDraining starts or cancels the draining of a server.
func (o *fleetOperations) SetDraining(ctx context.Context, id kv.ServerID, isDraining bool) error {
	return o.announce(ctx, &setDraining{ID: id, IsDraining: isDraining})
}

// RemoveServer removes a draining server that is in no recorded group, and starts a rotation of the
// datagram secret. It returns ErrConflict for a signer while a zone is signed: use RemoveSigner.
func (o *fleetOperations) RemoveServer(ctx context.Context, id kv.ServerID) error {
	return o.announce(ctx, &removeServer{ID: id, Now: o.getDeadline(0)})
}

// RemoveSigner is RemoveServer once the other signers of counted hold its keys. It returns ErrConflict if a
// signer has left or a key was added since.
func (o *fleetOperations) RemoveSigner(ctx context.Context, id kv.ServerID, counted *State) error {
	return o.announce(ctx, &removeServer{ID: id, Now: o.getDeadline(0), KeysCountedAfter: counted.Version})
}

// RecordGroups stores the groups whose epoch is higher than the recorded one.
func (o *fleetOperations) RecordGroups(ctx context.Context, groups map[kv.ShardID]kv.Group) error {
	_, _, err := o.submit(ctx, &recordGroups{Groups: groups})
	return err
}

type addServer struct{ Server Server }

func (s *State) checkNewServer(server Server) error {
	if err := server.validate(); err != nil {
		return err
	}
	for _, other := range s.ListAllServers() {
		if other.Peer == server.Peer && other.ID != server.Replaces {
			return fmt.Errorf("server %d with peer address %s %w", other.ID, other.Peer, ErrExists)
		}
	}
	if server.ID <= s.MaxServerID {
		return fmt.Errorf("server ID %d, expected above %d, %w", server.ID, s.MaxServerID, ErrConflict)
	}
	return nil
}

func (c *addServer) apply(state *State) error {
	if err := state.checkNewServer(c.Server); err != nil {
		return err
	}
	state.Servers = append(slices.Clip(state.Servers), c.Server)
	state.MaxServerID = c.Server.ID
	if err := state.checkLabels(); err != nil || c.Server.Replaces == 0 {
		return err
	}
	replaced := state.FindServer(c.Server.Replaces)
	if replaced == nil || replaced.ID == c.Server.ID {
		return fmt.Errorf("server %d %w", c.Server.Replaces, ErrNotFound)
	}
	if replaced.Domain != c.Server.Domain {
		return fmt.Errorf("server %d is in failure domain %q, and its replacement must be too: %w",
			replaced.ID, state.FailureDomains[replaced.Domain], ErrInvalid)
	}
	replaced.IsDraining = true // append has copied state.Servers.
	return nil
}

type setDraining struct {
	ID         kv.ServerID
	IsDraining bool
}

func (c *setDraining) apply(state *State) error {
	if cell, _ := state.FindCellServer(c.ID); cell != nil {
		return state.setCellServerDraining(cell.Name, c.ID, c.IsDraining)
	}
	state.Servers = slices.Clone(state.Servers)
	server := state.FindServer(c.ID)
	if server == nil {
		return state.CheckCoreServer(c.ID)
	}
	if server.IsDraining == c.IsDraining {
		return errUnchanged
	}
	server.IsDraining = c.IsDraining
	if !slices.ContainsFunc(state.Servers, func(other Server) bool { return other.Domain == server.Domain && !other.IsDraining }) {
		return fmt.Errorf("server %d is the last one in failure domain %q; add or replace a server first: %w",
			c.ID, state.FailureDomains[server.Domain], ErrInvalid)
	}
	return nil
}

type removeServer struct {
	ID  kv.ServerID
	Now UnixMilli
	// KeysCountedAfter is 0 unless the copies of the private keys were counted.
	KeysCountedAfter kv.CatalogVersion `cbor:",omitempty"`
}

func (c *removeServer) apply(state *State) error {
	if cell, _ := state.FindCellServer(c.ID); cell != nil {
		return state.removeCellServer(cell.Name, c.ID, c.Now)
	}
	server := state.FindServer(c.ID)
	if server == nil {
		return state.CheckCoreServer(c.ID)
	}
	if shardCount := len(state.ListShards(c.ID)); !server.IsDraining || shardCount > 0 {
		return fmt.Errorf("server %d is not drained (it holds %d shards): %w", c.ID, shardCount, ErrInvalid)
	}
	if err := cmp.Or(state.CheckNoTransferServer(c.ID), state.checkKeyCopies(c.ID, c.KeysCountedAfter)); err != nil {
		return err
	}
	state.recordSignerRemoval(c.ID)
	state.Servers = slices.DeleteFunc(slices.Clone(state.Servers), func(other Server) bool { return other.ID == c.ID })
	state.Datagram.startRotation(c.Now)
	return nil
}

type recordGroups struct{ Groups map[kv.ShardID]kv.Group }

func (c *recordGroups) apply(state *State) error {
	result := errUnchanged
	state.Groups = slices.Clone(state.Groups)
	for shard, group := range c.Groups {
		if int(shard) < len(state.Groups) && group.Epoch > state.Groups[shard].Epoch {
			state.Groups[shard], result = group, nil
		}
	}
	return result
}
