package keymanager

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
)

// GetDefaultPolicy returns signatures of 14 days, a ZSK of 90 days, and a propagation delay of an hour.
func GetDefaultPolicy() zonekeys.SigningPolicy {
	const daySeconds = 24 * 3600
	return zonekeys.SigningPolicy{ValiditySeconds: 14 * daySeconds, ZSKLifetimeSeconds: 90 * daySeconds, PropagationSeconds: 3600}
}

// SignOptions configures the first signing of a zone.
type SignOptions struct {
	// Denial defaults to that of a zone that is signed already, and otherwise to NSEC3.
	Denial dnssec.Denial
	// Policy.IsOptOut follows from Denial.
	Policy zonekeys.SigningPolicy
	// Algorithm is that of generated keys.
	Algorithm uint8
	// KeyFiles lists private keys to import.
	KeyFiles []signer.KeyFile
	// DiscardsKeys lets new keys replace those of a zone that was signed elsewhere, which breaks its chain of trust.
	DiscardsKeys bool
	Progress     func(zoneio.Progress)
	// Notify, if set, is told what becomes of each key record of the zone that is not of an active key.
	Notify func(format string, arguments ...any)
}

// SignZone signs a served zone, and has the cluster keep it signed.
func (m *Manager) SignZone(ctx context.Context, name catalog.Name, options SignOptions) (*zonekeys.Signing, error) {
	served, err := m.FindZone(ctx, name)
	switch err = cmp.Or(err, m.Zones.Catalog.GetState().CheckConverted()); {
	case err != nil:
		return nil, err
	case len(m.Zones.Catalog.GetState().ListSigners()) < signer.MinCount:
		return nil, fmt.Errorf("the cluster has %d signers, expected at least %d, so that two lost disks lose no private key: "+
			"set signing_secret in the configuration of one server in each failure domain",
			len(m.Zones.Catalog.GetState().ListSigners()), signer.MinCount)
	case served.Signing != nil:
		return nil, fmt.Errorf("the cluster already signs zone %s: use `stripedns zone keys` or `stripedns zone rebuild`", name)
	case served.Layout.Chain != nil && len(options.KeyFiles) == 0 && !options.DiscardsKeys:
		return nil, fmt.Errorf("zone %s is signed with other keys, which its parent may refer to: import them with --key, or use --new-keys", name)
	}
	apex := served.Layout.Apex
	records, err := m.readRecords(ctx, served, apex)
	if err != nil {
		return nil, err
	}
	if options.Denial == "" {
		if options.Denial, err = m.findDenial(ctx, served); err != nil {
			return nil, err
		}
	}
	options.Policy.IsOptOut = options.Denial == dnssec.NSEC3OptOut
	if err := m.checkColocation(name, options.Policy.Colocation, options.Denial.NewChain()); err != nil {
		return nil, err
	}
	signing, err := m.makeFirstKeys(ctx, apex, records, options)
	if err != nil {
		return nil, err
	}
	if served.Layout.Chain != nil {
		if err := m.checkLostKSKs(ctx, name, dnssec.ListSigningKSKs(records, apex), dnssec.ListLastingKSKs(signing)); err != nil {
			return nil, err
		}
	}
	chooseSigning := func(replaced *catalog.Zone) (*zoneio.Signing, error) {
		if replaced == nil || replaced.ID != served.ID {
			return nil, fmt.Errorf("zone %s was replaced or deleted meanwhile: %w", name, catalog.ErrConflict)
		}
		return &zoneio.Signing{Keys: signing, Chain: options.Denial.NewChain()}, nil
	}
	_, err = m.Zones.Rebuild(ctx, apex, zoneio.Options{Progress: options.Progress, FollowsUpdates: true, ChooseSigning: chooseSigning})
	return signing, err
}

// Rebuild writes a zone again under a new ID, which chooses its split points and sizes its pages anew.
// If the cluster signs it, it gets new signatures and a new chain: of the kind denial, unless that is empty.
// colocation, unless automatic, replaces that of its policy.
func (m *Manager) Rebuild(
	ctx context.Context, name catalog.Name, denial dnssec.Denial, colocation zonekeys.Colocation, progress func(zoneio.Progress),
) (zoneio.Summary, error) {
	options := zoneio.Options{Progress: progress, FollowsUpdates: true}
	if denial != "" || colocation != zonekeys.ColocationAutomatic {
		options.ChooseSigning = func(replaced *catalog.Zone) (*zoneio.Signing, error) {
			if replaced == nil || replaced.Signing == nil {
				return nil, fmt.Errorf("the cluster does not sign zone %s, so it cannot change its chain", name)
			}
			signing, chain := replaced.Signing.Clone(), new(*replaced.Layout.Chain)
			if denial != "" {
				signing.Policy.IsOptOut, chain = denial == dnssec.NSEC3OptOut, denial.NewChain()
			}
			signing.Policy.Colocation = cmp.Or(colocation, signing.Policy.Colocation)
			return &zoneio.Signing{Keys: signing, Chain: chain, Origin: zonekeys.KeyOrigin{IsCommand: true}}, m.checkColocation(name, colocation, chain)
		}
	}
	return m.Zones.Rebuild(ctx, []byte(name), options)
}

func (m *Manager) checkColocation(name catalog.Name, choice zonekeys.Colocation, chain *nsec.Chain) error {
	switch state := m.Zones.Catalog.GetState(); {
	case choice != zonekeys.ColocationAutomatic && state.GetFormat() < kv.Format4:
		return fmt.Errorf("--colocate: %w", kv.ErrUpgradeRequired)
	case choice != zonekeys.ColocationAlways:
		return nil
	case !chain.IsHashed:
		return fmt.Errorf("only a zone with NSEC3 can be colocated: choose another --denial: %w", catalog.ErrInvalid)
	default:
		return state.CheckColocation(name)
	}
}

// UnsignZone removes a zone's keys, signatures and chain.
func (m *Manager) UnsignZone(ctx context.Context, name catalog.Name, progress func(zoneio.Progress)) error {
	_, err := m.Zones.Rebuild(ctx, []byte(name), zoneio.Options{Progress: progress, FollowsUpdates: true, ChooseSigning: func(replaced *catalog.Zone) (*zoneio.Signing, error) {
		if replaced == nil || replaced.Layout.Chain == nil {
			return nil, fmt.Errorf("zone %s is not signed", name)
		}
		return &zoneio.Signing{}, m.checkParentDS(ctx, name, nil)
	}})
	return err
}

func (m *Manager) readRecords(ctx context.Context, served *catalog.Zone, stripe []byte) ([]zone.Record, error) {
	result, err := update.ReadStripe(ctx, m.Zones.Store, m.Zones.Catalog.GetState().MakeKey(served.ID, stripe))
	if err != nil {
		return nil, err
	}
	records, err := zone.ListRecords(result.Value, served.Layout.Apex)
	if err == nil && len(records) == 0 {
		err = fmt.Errorf("%s has no records", zone.FormatName(stripe))
	}
	return records, err
}

// findDenial takes opt-out from the NSEC3 record of the apex.
func (m *Manager) findDenial(ctx context.Context, served *catalog.Zone) (dnssec.Denial, error) {
	chain, apex := served.Layout.Chain, served.Layout.Apex
	if chain == nil {
		return dnssec.NSEC3, nil
	}
	records, err := m.readRecords(ctx, served, chain.AppendOwner(nil, chain.AppendKey(nil, apex, apex), apex))
	return dnssec.GetDenial(chain, slices.ContainsFunc(records, func(record zone.Record) bool {
		link, _ := chain.ParseLink(record.Data)
		return record.Type == dns.TypeNSEC3 && link.IsOptOut
	})), err
}
