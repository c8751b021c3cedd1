package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/controller"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// AddNode provisions a server or gateway and lists it in the cluster file. It returns the ID and
// the directory of the new process.
func (s *Session) AddNode(ctx context.Context, addition provision.Addition) (id kv.ServerID, directory string, err error) {
	err = config.EditCluster(s.Path, func(file *config.Cluster) (err error) {
		id, directory, err = provision.Add(ctx, s.Catalog, file, addition)
		return err
	})
	return id, directory, err
}

// DrainServer returns once the server holds no slot. onProgress receives the number of slots left.
func (s *Session) DrainServer(ctx context.Context, id kv.ServerID, onProgress func(int)) error {
	return controller.DrainServer(ctx, s.fleet, s.Catalog, id, onProgress)
}

// RemoveServer drains a server, revokes its access, and removes it from the cluster file.
func (s *Session) RemoveServer(ctx context.Context, id kv.ServerID, onProgress func(int)) error {
	state, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	if err := checkSignerRemoval(id, state.ListSigners(), state.ListSignedZones()); err != nil {
		return err
	}
	if err := s.DrainServer(ctx, id, onProgress); err != nil {
		return err
	}
	if err := s.removeDrainedServer(ctx, id); err != nil {
		return err
	}
	return s.UnlistRemovedServers()
}

// removeDrainedServer first gives the other signers enough copies of each private key, if the server is a signer.
func (s *Session) removeDrainedServer(ctx context.Context, id kv.ServerID) error {
	for {
		state, err := s.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		if slices.Contains(state.Signers, id) {
			if err := s.copyKeysOfSigner(ctx, state, id); err != nil {
				return fmt.Errorf("server %d is drained, but not removed: %w", id, err)
			}
			err = s.Catalog.RemoveSigner(ctx, id, state)
		} else {
			err = s.Catalog.RemoveServer(ctx, id)
		}
		if !errors.Is(err, catalog.ErrConflict) || timeutil.Sleep(ctx, removalRetryInterval) != nil {
			return err
		}
	}
}

func (s *Session) copyKeysOfSigner(ctx context.Context, state *catalog.State, id kv.ServerID) error {
	zones := state.ListSignedZones()
	if err := checkSignerRemoval(id, state.ListSigners(), zones); err != nil {
		return err
	}
	others := slices.DeleteFunc(state.ListSigners(), func(other kv.ServerID) bool { return other == id })
	if err := s.signers.CopyAllKeys(ctx, others, state); err != nil {
		return fmt.Errorf("each private key needs a copy on %d other signers: %w; start or add signers, "+
			"or restore or unsign a zone whose key is lost", signer.MinCount, err)
	}
	return nil
}

// checkSignerRemoval returns an error if a zone is signed, and too few signers would remain without server id.
func checkSignerRemoval(id kv.ServerID, signers []kv.ServerID, zones []*catalog.Zone) error {
	index := slices.IndexFunc(zones, func(served *catalog.Zone) bool { return served.Signing != nil })
	if index < 0 || !slices.Contains(signers, id) || len(signers) > signer.MinCount {
		return nil
	}
	return fmt.Errorf("server %d is a signer, and the private keys of zone %s need %d others, but there are %d: "+
		"first create another with `stripedns node add --signer`, and start it", id, zones[index].Name, signer.MinCount, len(signers)-1)
}

// RemoveGateway revokes every certificate of a gateway, and removes it from the cluster file.
func (s *Session) RemoveGateway(ctx context.Context, id kv.ServerID) error {
	return config.EditCluster(s.Path, func(file *config.Cluster) error {
		gateway := file.FindNode(config.RoleGateway, id)
		if gateway == nil {
			return fmt.Errorf("gateway %d in %s: %w", id, s.Path, catalog.ErrNotFound)
		}
		serials, err := s.ParseSerials(gateway.Serials)
		if err != nil {
			return err
		}
		if err := s.Catalog.RemoveGateway(ctx, id); err != nil {
			return err
		}
		if err := s.Catalog.RevokeCertificates(ctx, serials...); err != nil {
			return err
		}
		file.Gateways = slices.DeleteFunc(file.Gateways, func(node config.Node) bool { return node.ID == id })
		return nil
	})
}
