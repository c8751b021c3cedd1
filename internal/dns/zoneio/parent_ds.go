package zoneio

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// ErrUnmatchedDS means that a served zone has DS records for a child zone, and that none of them refers to a key of the child.
var ErrUnmatchedDS = errors.New("validation fails without a DS record that matches a KSK")

// CheckParentDS returns ErrUnmatchedDS if the cluster serves DS records for the zone name, and none matches one of
// keys, which holds the data of DNSKEY records.
func (c *Cluster) CheckParentDS(ctx context.Context, name catalog.Name, keys [][]byte) error {
	parent := c.Catalog.GetState().RouteToParent([]byte(name), nil).Zone
	if parent == nil {
		return nil
	}
	records, err := c.readRecords(ctx, parent, []byte(name))
	if err != nil {
		return fmt.Errorf("read the DS records of %s in zone %s: %w", name, parent.Name, err)
	}
	return checkDS(parent.Name, slices.DeleteFunc(records, func(record zone.Record) bool {
		return record.Type != dns.TypeDS || !bytes.Equal(record.Name, []byte(name))
	}), keys)
}

// ReadKSKs returns the data of the keys that sign the DNSKEY records of served, except those that a rollover is about to remove.
func (c *Cluster) ReadKSKs(ctx context.Context, served *catalog.Zone) ([][]byte, error) {
	switch {
	case served.Layout.Chain == nil:
		return nil, nil
	case served.Signing != nil:
		return dnssec.ListLastingKSKs(served.Signing), nil
	}
	records, err := c.readRecords(ctx, served, served.Layout.Apex)
	if err != nil {
		return nil, fmt.Errorf("read the keys of zone %s: %w", served.Name, err)
	}
	return dnssec.ListSigningKSKs(records, served.Layout.Apex), nil
}

// readRecords returns the records of the stripe of name.
func (c *Cluster) readRecords(ctx context.Context, served *catalog.Zone, name []byte) ([]zone.Record, error) {
	routed, err := update.ReadRouted(ctx, c.Store, c.Catalog, served, name)
	if err != nil {
		return nil, err
	}
	return zone.ListRecords(routed.GetResult(name).Value, served.Layout.Apex)
}

// checkDS accepts an empty RRset, which makes the child insecure.
func checkDS(parent catalog.Name, rrset []zone.Record, keys [][]byte) error {
	var lines []string
	for _, record := range rrset {
		if slices.ContainsFunc(keys, func(key []byte) bool { return dnssec.MatchesDS(&record, key) }) {
			return nil
		}
		lines = append(lines, fmt.Sprintf("%q", fmt.Sprintf("%s DS %s", zone.FormatName(record.Name), rdata.AppendText(nil, dns.TypeDS, record.Data))))
	}
	if len(lines) == 0 {
		return nil
	}
	return fmt.Errorf("%w, and zone %s has only %s", ErrUnmatchedDS, parent, strings.Join(lines, " and "))
}

// checkInputKSKs fails if the served parent refers to no key of content. That is no change for an unsigned zone that stays unsigned.
func (j *importJob) checkInputKSKs(ctx context.Context, content *zonefile.Zone) error {
	apex := content.Layout.Apex
	parent := j.Catalog.GetState().RouteToParent(apex, nil).Zone
	isSigned := content.Layout.Chain != nil
	switch {
	case parent == nil || j.signing != nil || !isSigned && (j.replaced != nil || parent.Layout.Chain == nil):
		return nil
	case !isSigned:
		return j.CheckParentDS(ctx, catalog.Name(apex), nil)
	}
	splitPoints, err := dnssec.ReadSplitPoints(ctx, content)
	if err != nil {
		return err
	}
	return j.CheckParentDS(ctx, catalog.Name(apex), dnssec.ListSigningKSKs(splitPoints.ApexRecords, apex))
}

// checkInputDS fails if the input changes the DS records of a served child, so that they no longer match its keys.
func (j *importJob) checkInputDS(ctx context.Context, compared *comparison) (err error) {
	state := compared.input.state
	for _, name := range slices.Sorted(maps.Keys(compared.input.childDS)) {
		if parent := state.RouteToParent([]byte(name), nil).Zone; parent == nil || parent.Name != j.replaced.Name {
			continue
		}
		keys, risk := j.ReadKSKs(ctx, state.FindZone(name))
		if risk == nil && checkDS(j.replaced.Name, compared.served.childDS[name], keys) == nil {
			risk = checkDS(j.replaced.Name, compared.input.childDS[name], keys)
		}
		if risk != nil {
			err = errors.Join(err, fmt.Errorf("after the replacement, %w", risk))
		}
	}
	return err
}
