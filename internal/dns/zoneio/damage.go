package zoneio

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/childcount"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// A zone is damaged in each shard that an operator has recovered since its import. A repair is an import that takes the
// stripes of the intact shards from the frozen zone, and only the others from a backup or from what the recovery has saved.
// Counters, chain and history are therefore new, and become visible together with the records.

// ErrSignedElsewhere means that a zone cannot be repaired from its remaining records, because the cluster cannot sign a new chain.
var ErrSignedElsewhere = errors.New("it is signed elsewhere, and its chain is incomplete: import it again from its signer or primary")

const parallelProbeCount = 64

// FindDamagedShards returns, in order, the shards in which any of zones is damaged. It does not read those in unavailable.
func (c *Cluster) FindDamagedShards(ctx context.Context, zones []*catalog.Zone, unavailable []kv.ShardID) (damaged []kv.ShardID, _ error) {
	state := c.Catalog.GetState()
	ids, isDamaged := state.SelectEarliestDamageable(zones), make([]bool, state.ShardCount+1)
	var probes errgroup.Group
	probes.SetLimit(parallelProbeCount)
	for shard := kv.ShardID(1); int(shard) <= state.ShardCount && len(ids) > 0; shard++ {
		if slices.Contains(unavailable, shard) {
			continue
		}
		keys := make([]kv.Key, len(ids))
		for index, id := range ids {
			keys[index] = kv.MakeShardKey(id, shard, state.ShardCount, 0)
		}
		probes.Go(func() error {
			_, err := c.Store.Read(ctx, keys...)
			if isDamaged[shard] = errors.Is(err, kv.ErrMayBeLost); err != nil && !isDamaged[shard] {
				return fmt.Errorf("check shard %d for damage: %w", shard, err)
			}
			return nil
		})
	}
	err := probes.Wait()
	for shard := range isDamaged {
		if isDamaged[shard] {
			damaged = append(damaged, kv.ShardID(shard))
		}
	}
	return damaged, err
}

// SelectDamagedZones returns those of zones that are damaged in a shard which is not in unavailable.
func (c *Cluster) SelectDamagedZones(ctx context.Context, zones []*catalog.Zone, unavailable []kv.ShardID) ([]*catalog.Zone, error) {
	shards, err := c.FindDamagedShards(ctx, zones, unavailable)
	if err != nil || len(shards) == 0 {
		return nil, err
	}
	shardCount := c.Catalog.GetState().ShardCount
	var damaged []*catalog.Zone
	for _, served := range zones {
		keys := make([]kv.Key, len(shards))
		for index, shard := range shards {
			keys[index] = kv.MakeShardKey(served.ID, shard, shardCount, 0)
		}
		if _, err := c.Store.Read(ctx, keys...); errors.Is(err, kv.ErrMayBeLost) {
			damaged = append(damaged, served)
		} else if err != nil {
			return nil, fmt.Errorf("check zone %s for damage: %w", served.Name, err)
		}
	}
	return damaged, nil
}

// RepairFromBackup replaces the zone options.Origin by the records of its intact shards, and those that backup has for the damaged ones.
func (c *Cluster) RepairFromBackup(ctx context.Context, backup Source, options Options) error {
	if options.Replace = true; options.ChooseSigning == nil {
		options.ChooseSigning = keepSigning
	}
	job := &importJob{Cluster: c, options: options}
	_, err := job.runOrAbort(ctx, func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		saved, err := backup(ctx, zonefile.Options{Origin: options.Origin, IgnoresSignatures: func() bool { return true }})
		if err != nil {
			return nil, err
		}
		defer saved.Close()
		return job.readRepaired(ctx, options, func(r *repair) error { return r.addBackup(ctx, saved) })
	})
	return err
}

// AcceptLoss replaces a zone by the records of its intact shards, and those that the damaged ones still have.
// hasApexNS is false if the NS records of the apex are lost.
func (c *Cluster) AcceptLoss(ctx context.Context, served *catalog.Zone, survivors kv.SurvivorScanner) (hasApexNS bool, err error) {
	job := &importJob{Cluster: c, options: Options{Origin: served.Layout.Apex, Replace: true, AllowsBogus: true, ChooseSigning: keepSigning}}
	if served.IsSecondary() {
		job.options.RefreshedID = served.ID
	}
	job.abandonsRepairs = true
	_, err = job.runOrAbort(ctx, func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
		content, err := job.readRepaired(ctx, options, func(r *repair) error {
			err := r.addSurvivors(ctx, survivors)
			hasApexNS = r.hasApexNS
			return err
		})
		if err == nil && job.replaced.Layout.Chain != nil && job.signing == nil && content.Layout.Chain == nil {
			err = cmp.Or(content.Close(), zonefile.ErrInvalidChain)
		}
		if errors.Is(err, zonefile.ErrInvalidChain) {
			return nil, ErrSignedElsewhere
		}
		return content, err
	})
	return hasApexNS, err
}

// IsRefreshedMeanwhile reports whether the repair of a damaged secondary zone has failed with err because the refresher, which
// transfers the whole zone when it meets the damage, was first.
func (c *Cluster) IsRefreshedMeanwhile(damaged *catalog.Zone, err error) bool {
	served := c.Catalog.GetState().FindZone(damaged.Name)
	return errors.Is(err, catalog.ErrAborted) && served != nil && served.IsSecondary() && served.ID != damaged.ID
}

// keepSigning differs from the default of Options.ChooseSigning in that the input may have outdated DNSKEY records.
func keepSigning(replaced *catalog.Zone) (*Signing, error) {
	if replaced == nil || replaced.Signing == nil {
		return nil, nil
	}
	return &Signing{Keys: replaced.Signing, Chain: new(*replaced.Layout.Chain)}, nil
}

// repair is the state of reading the content of a repaired zone.
type repair struct {
	*importJob
	state   *catalog.State
	damaged []kv.ShardID
	// pinned has a pin of every shard.
	pinned *Cluster
	emit   func([]zone.Record) error
	// layout knows the split records that the intact shards prove.
	layout zone.Layout
	// isMirrored holds the stripes of damaged shards that a mirror has supplied.
	isMirrored        map[string]bool
	hasSOA, hasApexNS bool
	// isEmptied holds the keys of the intact shards for whose value childcount.IsEmptied holds.
	isEmptied map[kv.Key]bool
}

// readRepaired freezes the zone, and compiles the records of its intact shards together with those of addLost.
func (j *importJob) readRepaired(ctx context.Context, options zonefile.Options, addLost func(*repair) error) (*zonefile.Zone, error) {
	replacedSOA, err := options.FindReplaced(options.Origin)
	if err != nil {
		return nil, err
	}
	if j.replaced == nil {
		return nil, fmt.Errorf("zone %s %w", zone.FormatName(options.Origin), catalog.ErrNotFound)
	}
	options.FindReplaced = func([]byte) (*zone.SOA, error) { return replacedSOA, nil }
	if j.replaced.Layout.Chain == nil {
		options.IgnoresSignatures = func() bool { return true }
	}
	r := &repair{importJob: j, state: j.Catalog.GetState(), layout: j.replaced.Layout, isMirrored: map[string]bool{}, isEmptied: map[kv.Key]bool{}}
	if r.damaged, err = j.FindDamagedShards(ctx, []*catalog.Zone{j.replaced}, nil); err != nil {
		return nil, err
	}
	switch {
	case j.replaced.IsSecondary() || !r.isLost(r.layout.Apex):
		options.SerialIncrement = 0
	case replacedSOA == nil:
		options.SerialIncrement = changelog.MaxSerialIncrement
	default:
		// The serial that is left may exceed the estimate, and must rise too.
		options.SerialIncrement = max(options.SerialIncrement, 1)
	}
	var release func()
	if r.pinned, release, err = j.SkipShards(ctx, nil); err != nil {
		return nil, err
	}
	defer release()
	r.pinned.partial.resolver = j.newLossResolver(r.pinned.partial.pin, r.damaged)
	return readBatches(ctx, options, func(emit func([]zone.Record) error) error {
		r.emit = emit
		if err := r.addIntact(ctx); err != nil {
			return err
		}
		return addLost(r)
	})
}

func (r *repair) isLost(stripeName []byte) bool {
	return r.isKeyLost(r.state.MakeKey(r.replaced.ID, stripeName))
}

func (r *repair) isKeyLost(key kv.Key) bool {
	_, isDamaged := slices.BinarySearch(r.damaged, key.Shard(r.state.ShardCount))
	return isDamaged
}

// isDeletedChild reports whether an intact shard proves that a split had moved name there from the lost stripe, and that it was deleted.
// Each name between the two may have been a split point too.
func (r *repair) isDeletedChild(name, stripeName []byte) bool {
	counted := childcount.Zone{State: r.state, ID: r.replaced.ID, Layout: &r.layout}
	for child := name; len(r.isEmptied) > 0 && len(child) > len(stripeName); child = zone.TrimLabel(child) {
		if r.isEmptied[counted.GetShardCounterKey(child)] {
			return true
		}
	}
	return false
}

// scanStripes passes the stripes of the shards that are not in skipped to visit, one call at a time.
func (r *repair) scanStripes(ctx context.Context, scanner kv.Scanner, skipped []kv.ShardID, visit func(_ *zone.Stripe, isMirror bool) error) error {
	cluster, pin := *r.pinned, r.pinned.partial.pin
	cluster.Scanner, cluster.partial = scanner, &partialSnapshot{pin: pin, unavailable: skipped, resolver: r.pinned.partial.resolver}
	var decoder zone.Decoder
	visitItems := serializeCalls(func(items []kv.Item) error {
		for _, item := range items {
			if childcount.IsEmptied(item.Value) && !r.isKeyLost(item.Key) {
				r.isEmptied[item.Key] = true
			}
			if value, isMirror := mirror.Decode(item.Value); zone.IsStripe(value) {
				decoder.Reset()
				stripe, err := decoder.Decode(value, r.layout.Apex)
				if err == nil {
					err = visit(&stripe, isMirror)
				}
				if err != nil {
					return err
				}
			}
		}
		return nil
	})
	scanned := &snapshot{cluster: &cluster, entry: r.replaced, pin: pin, includesCopies: true}
	if err := scanned.scanStripes(ctx, func() stripeVisitor { return visitItems }); err != nil {
		return err
	}
	return scanned.checkServed(ctx)
}

// addIntact adds the stripes of the intact shards, and their mirrors of lost stripes, which are equally current.
func (r *repair) addIntact(ctx context.Context) error {
	return r.scanStripes(ctx, r.Scanner, r.damaged, func(stripe *zone.Stripe, isMirror bool) error {
		if isMirror {
			if !r.isLost(stripe.Name) || r.isMirrored[string(stripe.Name)] {
				return nil
			}
			r.isMirrored[string(stripe.Name)] = true
		}
		// The split record of an ancestor may be lost, but only a split point has stripes below it.
		splitPoint := stripe.Name
		if !stripe.SplitRecord.Exists {
			splitPoint = zone.TrimLabel(splitPoint)
		}
		for ; len(splitPoint) > len(r.layout.Apex) && !r.layout.SplitRecords.Known[string(splitPoint)].Exists; splitPoint = zone.TrimLabel(splitPoint) {
			r.layout.SplitRecords.Add(splitPoint, zone.SplitRecord{Exists: true})
		}
		return r.addRecords(stripe.Records)
	})
}

func (r *repair) addRecords(records []zone.Record) error {
	r.hasSOA = r.hasSOA || zone.FindSOA(records) != nil
	r.hasApexNS = r.hasApexNS || slices.ContainsFunc(records, func(record zone.Record) bool {
		return record.Type == dns.TypeNS && len(record.Name) == len(r.layout.Apex)
	})
	return r.emit(records)
}

// addLostRecords adds those of records that belong to a stripe of which the intact shards know nothing.
func (r *repair) addLostRecords(records []zone.Record) error {
	return r.addRecords(slices.DeleteFunc(records, func(record zone.Record) bool {
		stripeName := r.layout.Route(record.Name).Stripe
		return !r.isLost(stripeName) || r.isMirrored[string(stripeName)] || r.isDeletedChild(record.Name, stripeName)
	}))
}

func (r *repair) addBackup(ctx context.Context, saved *zonefile.Zone) error {
	splitPoints, err := dnssec.ReadSplitPoints(ctx, saved)
	if err != nil {
		return err
	}
	wasSigned := slices.ContainsFunc(splitPoints.ApexRecords, func(record zone.Record) bool { return record.IsSOASignature() })
	return saved.VisitValues(ctx, func(_, value []byte) error {
		records, err := zone.ListRecords(value, r.layout.Apex)
		if err != nil {
			return err
		}
		if wasSigned {
			records = dnssec.RemoveManaged(records, r.layout.Apex)
		}
		return r.addLostRecords(records)
	})
}

// survivorScanner presents a kv.SurvivorScanner as a kv.Scanner.
type survivorScanner struct {
	kv.Scanner
	survivors kv.SurvivorScanner
}

func (s survivorScanner) ScanPinned(ctx context.Context, shard kv.ShardID, pin kv.PinID, id kv.ZoneID, visit func([]kv.Item) error) error {
	return s.survivors.ScanSurvivors(ctx, shard, pin, id, visit)
}

// addSurvivors takes a lost apex from its copy in the history, or else only its SOA record from the catalog.
func (r *repair) addSurvivors(ctx context.Context, survivors kv.SurvivorScanner) error {
	intact := r.pinned.partial.resolver.IntactShards
	var mirroredApex []byte
	err := r.scanStripes(ctx, survivorScanner{r.Scanner, survivors}, intact, func(stripe *zone.Stripe, isMirror bool) (err error) {
		if !isMirror {
			return r.addLostRecords(stripe.Records)
		}
		if bytes.Equal(stripe.Name, r.layout.Apex) {
			mirroredApex, err = stripe.AppendValue(nil, r.layout.Apex)
		}
		return err
	})
	if err != nil || r.hasSOA {
		return err
	}
	value, err := r.GetLog().ReadApexCopy(ctx, r.replaced.ID)
	if value == nil {
		value = mirroredApex
	}
	records, listErr := zone.ListRecords(value, r.layout.Apex)
	if err = cmp.Or(err, listErr); err != nil {
		return err
	}
	if len(records) == 0 && r.replacedSOA != nil {
		records = []zone.Record{r.replacedSOA.ToRecord(r.layout.Apex, time.Now().Unix())}
	}
	return r.addRecords(records)
}
