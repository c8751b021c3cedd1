package admin

import (
	"cmp"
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
	"github.com/stripedns/stripedns/internal/ops/fleetchange"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

// AddNode provisions a server or gateway and lists it in the cluster file. It returns the ID and
// the directory of the new process.
func (s *Session) AddNode(ctx context.Context, addition provision.Addition) (id kv.ServerID, directory string, err error) {
	err = config.EditCluster(s.Path, func(file *config.Cluster) (err error) {
		id, directory, err = provision.Add(ctx, s.Catalog, file, addition)
		s.updateDomainNames(file)
		return err
	})
	return id, directory, err
}

// CheckRemoval returns the servers that selectors match, or why they cannot all be removed. With isStopped it includes removed ones.
func (s *Session) CheckRemoval(ctx context.Context, selectors []string, isStopped bool) ([]kv.ServerID, error) {
	state, err := s.Catalog.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	var removed []kv.ServerID
	if isStopped {
		removed, selectors = fleetchange.SelectRemovedServers(state, selectors)
	}
	ids, err := fleetchange.SelectServers(state, selectors)
	for _, id := range ids {
		err = cmp.Or(err, state.CheckNoTransferServer(id))
	}
	if len(ids) > 0 && err == nil {
		// RemoveServers records the statement of isStopped before the drain, and nothing withdraws it.
		_, err = state.TryFleetChange(fleetchange.PlanDrain(ids).Change)
	}
	return slices.Sorted(slices.Values(append(removed, ids...))), cmp.Or(err, checkSignerRemoval(ids, state.ListSigners(), state.ListSignedZones()))
}

// RemoveServers drains the servers of CheckRemoval, revokes the access of all or none of them, and removes them from the cluster file.
// With isStopped the operator states that they have stopped and stay off. onProgress receives the number of shards left.
func (s *Session) RemoveServers(ctx context.Context, ids []kv.ServerID, isStopped bool, onProgress func(int)) error {
	// The statement comes first, because the drain may need a revocation.
	var statementErr error
	if isStopped {
		// `cluster upgrade` needs the removal of the stopped servers, so that goes on without the statement.
		if statementErr = s.declareStopped(ctx, ids); statementErr != nil && !errors.Is(statementErr, kv.ErrUpgradeRequired) {
			return statementErr
		}
		ids = slices.DeleteFunc(slices.Clone(ids), s.Catalog.GetState().IsServerRemoved)
	}
	if len(ids) > 0 {
		if err := s.drainAndRemoveServers(ctx, ids, isStopped, onProgress); err != nil {
			return err
		}
	}
	if statementErr != nil {
		statementErr = fmt.Errorf("the servers are removed, but still count as witnesses; repeat the command after the upgrade: %w", statementErr)
	}
	return errors.Join(statementErr, s.UnlistRemovedServers())
}

func (s *Session) drainAndRemoveServers(ctx context.Context, ids []kv.ServerID, isStopped bool, onProgress func(int)) error {
	if err := fleetchange.PlanDrain(ids).Apply(ctx, s.Catalog); err != nil {
		return err
	}
	if err := controller.WaitForServerDrains(ctx, s.fleet, s.Catalog, ids, onProgress); err != nil {
		return err
	}
	if !isStopped {
		if err := s.waitForWitnesses(ctx, ids); err != nil {
			return err
		}
	}
	return s.removeDrainedServers(ctx, ids)
}

// removeDrainedServers first gives the other signers enough copies of each private key, if one of the servers is a signer.
func (s *Session) removeDrainedServers(ctx context.Context, ids []kv.ServerID) error {
	for {
		state, err := s.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		hasSigner := slices.ContainsFunc(ids, func(id kv.ServerID) bool { return slices.Contains(state.Signers, id) })
		if hasSigner {
			if err := s.copyKeysOfSigners(ctx, state, ids); err != nil {
				return fmt.Errorf("%s: drained, but not removed: %w", fleetchange.FormatServers(ids), err)
			}
		}
		switch {
		case len(ids) > 1:
			change := catalog.FleetChange{Removals: ids}
			if hasSigner {
				change.KeysCountedAfter = state.Version
			}
			err = s.Catalog.ChangeFleet(ctx, change)
		case hasSigner:
			err = s.Catalog.RemoveSigner(ctx, ids[0], state)
		default:
			err = s.Catalog.RemoveServer(ctx, ids[0])
		}
		if !errors.Is(err, catalog.ErrConflict) || timeutil.Sleep(ctx, removalRetryInterval) != nil {
			return err
		}
	}
}

func (s *Session) copyKeysOfSigners(ctx context.Context, state *catalog.State, ids []kv.ServerID) error {
	if err := checkSignerRemoval(ids, state.ListSigners(), state.ListSignedZones()); err != nil {
		return err
	}
	others := slices.DeleteFunc(state.ListSigners(), func(other kv.ServerID) bool { return slices.Contains(ids, other) })
	if err := s.signers.CopyAllKeys(ctx, others, state); err != nil {
		return fmt.Errorf("each private key needs a copy on %d other signers: %w; start or add signers, "+
			"or restore or unsign a zone whose key is lost", signer.MinCount, err)
	}
	return nil
}

// checkSignerRemoval returns an error if a zone is signed, and too few signers would remain without the servers ids.
func checkSignerRemoval(ids, signers []kv.ServerID, zones []*catalog.Zone) error {
	index := slices.IndexFunc(zones, func(served *catalog.Zone) bool { return served.Signing != nil })
	removed := slices.DeleteFunc(slices.Clone(ids), func(id kv.ServerID) bool { return !slices.Contains(signers, id) })
	if index < 0 || len(removed) == 0 || len(signers)-len(removed) >= signer.MinCount {
		return nil
	}
	return fmt.Errorf("server %d is a signer, and the private keys of zone %s need %d others, but there are %d: "+
		"first create another with `stripedns node add --signer`, and start it", removed[0], zones[index].Name, signer.MinCount, len(signers)-len(removed))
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
