package update

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// ScannedRenewal is the argument of RenewScanned.
type ScannedRenewal struct {
	Zone kv.ZoneID
	// Now is dnssec.Keys.Now. Signing is deterministic, so the copies of a record stay equal if their renewals have the same time.
	Now int64
	// Items holds stripes and pages as a scan has shown them. They may have changed since.
	Items []kv.Item
	// SkipsMirrors leaves the mirrors of Items as they are, so that no other shard is needed.
	SkipsMirrors bool
}

// RenewScanned replaces the signatures that are due or by an inactive key, with one call of the signers, one round of writes and no read.
// It returns the indexes of the items that need RenewSignatures or RenewValue, because they are locked or would grow.
func (c *Coordinator) RenewScanned(ctx context.Context, renewal ScannedRenewal) (remaining []int, err error) {
	state := c.catalog.GetState()
	served := state.FindZoneByID(renewal.Zone)
	if served == nil || served.Signing == nil {
		return nil, fmt.Errorf("zone with ID %d: %w", renewal.Zone, ErrZoneNotServed)
	}
	var decoder zone.Decoder
	oldRecords := make([][]zone.Record, len(renewal.Items))
	for index, item := range renewal.Items {
		if oldRecords[index], err = served.Layout.ListValueRecords(&decoder, item.Value); err != nil {
			return nil, fmt.Errorf("key %s: %w", item.Key, err)
		}
	}
	keys := dnssec.Keys{Apex: served.Layout.Apex, Signing: served.Signing, Signer: c.signer, Now: renewal.Now}
	newRecords, err := keys.RenewValues(ctx, oldRecords, served.SOA)
	txn := Transaction{Zone: served.ID, CatalogVersion: state.Version, Class: kv.ClassReplacement, skipsMirrors: renewal.SkipsMirrors}
	isRemaining := map[kv.Key]bool{}
	for index := 0; index < len(renewal.Items) && err == nil; index++ {
		item := renewal.Items[index]
		if isRemaining[item.Key] = measureData(newRecords[index]) > measureData(oldRecords[index]); isRemaining[item.Key] {
			continue
		}
		encoded, single := served.Layout.EncodeRecordRenewal(oldRecords[index], newRecords[index]), txn
		single.Mutations = []Mutation{{Key: item.Key, Kind: MutationPut, Value: item.Value}}
		for _, target := range slices.Concat(single.Mutations, c.listMirrorWrites(state, &single)) {
			txn.Mutations = append(txn.Mutations, Mutation{Key: target.Key, Kind: mutationRenew, Value: encoded})
		}
	}
	var locked []Mutation
	if err == nil {
		locked, err = c.newExecution(Request{}).writeUnlocked(ctx, &txn)
	}
	isOutdated := isLostRace(err) || errors.Is(err, ErrStaleCatalog)
	if err != nil && !isOutdated {
		return nil, err
	}
	for _, mutation := range locked {
		isRemaining[mutation.Key] = true
	}
	for index, item := range renewal.Items {
		if isOutdated || isRemaining[item.Key] {
			remaining = append(remaining, index)
		}
	}
	return remaining, nil
}

func measureData(records []zone.Record) (size int) {
	for index := range records {
		size += len(records[index].Data)
	}
	return size
}
