package clusterstatus

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// readTimeout keeps a location available when its shard is not.
const readTimeout = time.Second

// Location says where the stripe of a name is stored, whether or not the name exists.
type Location struct {
	Name string `json:"name"`
	// Exists says whether records are stored at or below Name. It is nil if the stripe cannot be read.
	Exists *bool `json:"exists"`
	// AnsweredBy names the delegation, DNAME record or wildcard that answers for a name that does not exist.
	AnsweredBy string `json:"answered_by,omitempty"`
	// Wildcard is the location of the wildcard that answers, if one does.
	Wildcard *Location  `json:"wildcard,omitempty"`
	Zone     string     `json:"zone"`
	Stripe   string     `json:"stripe"`
	Shard    kv.ShardID `json:"shard"`
	// Nodes is indexed by failure domain.
	Nodes [kv.GroupSize]kv.ServerID `json:"nodes"`
	// Cells holds, by the name of the cell, the servers of the shard's group there, indexed like Nodes.
	Cells map[string][kv.GroupSize]kv.ServerID `json:"cells,omitempty"`
	// Fragments holds each server's fragment index; those below kv.DataFragments are data, the others parity.
	Fragments [kv.GroupSize]int `json:"fragments"`
}

// ParseName converts a name that a person wants to locate. Nothing is stored under it, so unlike other input
// it may have non-ASCII characters, which stand for its xn-- form.
func ParseName(text string) (catalog.Name, error) {
	if strings.Contains(text, "://") {
		return "", fmt.Errorf("%.300q is a URL, expected a domain name: %w", text, catalog.ErrInvalid)
	}
	converted, err := rdata.ConvertToASCII(text)
	if err != nil {
		return "", fmt.Errorf("%w: %w", err, catalog.ErrInvalid)
	}
	return catalog.ParseName(converted)
}

// Locate returns the present members of the shard of name. The error wraps catalog.ErrNotFound if no served zone
// contains the name.
func Locate(ctx context.Context, fleet Fleet, store kv.Store, zoneCatalog *catalog.Catalog, name catalog.Name) (*Location, error) {
	state := getRecentState(ctx, zoneCatalog)
	served := state.Route([]byte(name)).Zone
	if served == nil {
		return nil, fmt.Errorf("zone that contains %s %w", name, catalog.ErrNotFound)
	}
	stripe, exists := findStripe(ctx, store, zoneCatalog, served, name)
	var answeredBy string
	var wildcard catalog.Name
	if exists != nil && !*exists {
		var err error
		if answeredBy, wildcard, err = findAnsweringName(ctx, store, zoneCatalog, served, name); err != nil {
			exists = nil
		}
	}
	location := locateStripe(ctx, fleet, state, served, stripe)
	location.Name, location.Exists, location.AnsweredBy = name.String(), exists, answeredBy
	if wildcard != "" {
		stripe, exists = findStripe(ctx, store, zoneCatalog, served, wildcard)
		location.Wildcard = locateStripe(ctx, fleet, state, served, stripe)
		location.Wildcard.Name, location.Wildcard.Exists = wildcard.String(), exists
	}
	return location, nil
}

func locateStripe(ctx context.Context, fleet Fleet, state *catalog.State, served *catalog.Zone, stripe []byte) *Location {
	key := state.MakeKey(served.ID, stripe)
	location := &Location{
		Zone: served.Name.String(), Stripe: zone.FormatName(stripe), Shard: key.Shard(state.ShardCount),
	}
	location.Nodes = findGroup(ctx, fleet, state, location.Shard).Servers
	location.Cells = map[string][kv.GroupSize]kv.ServerID{}
	for index := range state.Cells {
		if group, isFound := state.Cells[index].FindGroup(location.Shard, catalog.CellServing); isFound {
			location.Cells[state.Cells[index].Name] = group.Servers
		}
	}
	for slot := range location.Fragments {
		location.Fragments[slot] = key.FragmentIndex(kv.Slot(slot))
	}
	return location
}

// findStripe reads the stripes above name, which say where they are split. If that fails, it returns the
// deepest stripe that this process knows of.
func findStripe(ctx context.Context, store kv.Store, zones *catalog.Catalog, served *catalog.Zone,
	name catalog.Name) (stripe []byte, exists *bool) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	routed, err := update.ReadRouted(ctx, store, zones, served, []byte(name))
	if err != nil {
		layout := zones.GetLayout(served)
		return layout.Route([]byte(name)).Stripe, nil
	}
	if _, isPresent, err := readNode(routed, []byte(name)); err == nil {
		exists = &isPresent
	}
	return routed.Layout.Route([]byte(name)).Stripe, exists
}

// readNode returns the types that name has, and whether records are stored at or below it.
func readNode(routed *update.RoutedStripes, name []byte) (types []uint16, exists bool, err error) {
	value := routed.GetResult(name).Value
	records, err := zone.ListRecords(value, routed.Layout.Apex)
	for _, record := range records {
		if exists = exists || zone.IsSubdomain(record.Name, name); bytes.Equal(record.Name, name) {
			types = append(types, record.Type)
		}
	}
	if len(routed.Layout.Route(name).SplitPoint) == len(name) {
		exists = zone.Exists(value, true, false)
	}
	return types, exists, err
}

// findAnsweringName describes what answers for a name that does not exist, or returns "" for NXDOMAIN. wildcard is empty unless one answers.
func findAnsweringName(
	ctx context.Context, store kv.Store, zones *catalog.Catalog, served *catalog.Zone, name catalog.Name,
) (description string, wildcard catalog.Name, _ error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	var ancestors, wildcards [][]byte
	for ancestor := zone.TrimLabel([]byte(name)); len(ancestor) >= len(served.Name); ancestor = zone.TrimLabel(ancestor) {
		ancestors, wildcards = append(ancestors, ancestor), append(wildcards, append([]byte("\x01*"), ancestor...))
		if len(ancestor) == len(served.Name) {
			break
		}
	}
	routed, err := update.ReadRouted(ctx, store, zones, served, slices.Concat(ancestors, wildcards)...)
	if err != nil {
		return "", "", err
	}
	for index, ancestor := range slices.Backward(ancestors) {
		types, exists, err := readNode(routed, ancestor)
		_, hasWildcard, wildcardErr := readNode(routed, wildcards[index])
		switch {
		case err != nil || wildcardErr != nil:
			return "", "", cmp.Or(err, wildcardErr)
		case slices.Contains(types, dns.TypeNS) && len(ancestor) > len(served.Name):
			return "the delegation " + zone.FormatName(ancestor), "", nil
		case slices.Contains(types, dns.TypeDNAME):
			return "the DNAME record of " + zone.FormatName(ancestor), "", nil
		case hasWildcard:
			description, wildcard = "the wildcard "+zone.FormatName(wildcards[index]), catalog.Name(wildcards[index])
		case exists:
			description, wildcard = "", "" // Only the wildcard of the closest existing ancestor applies (RFC 4592).
		}
	}
	return description, wildcard, nil
}

// findGroup asks the recorded members, because the record lags behind a move. A quorum of replies
// includes one that has applied every completed replacement.
func findGroup(ctx context.Context, fleet Fleet, state *catalog.State, id kv.ShardID) kv.Group {
	group := state.Groups[id]
	members := slices.DeleteFunc(slices.Clone(state.Servers),
		func(server catalog.Server) bool { return group.Servers[server.Domain] != server.ID })
	for _, reported := range pollServers(ctx, pollStorage(fleet), members, kv.Quorum) {
		for _, replica := range reported.Replicas {
			if replica.Shard == id && replica.Membership.Epoch > group.Epoch {
				group = replica.Membership.GetGroup()
			}
		}
	}
	return group
}
