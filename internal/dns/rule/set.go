package rule

import (
	"bytes"
	"net/netip"
	"slices"
	"sync/atomic"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// Query is what a rule can test.
type Query struct {
	Client netip.Addr
	// Name is in lower-case wire format.
	Name       []byte
	Type       uint16
	IsDatagram bool
	// IsProbe marks a query for the server's identity, or one of a load balancer itself. Only a rule with networks matches it.
	IsProbe bool
	// IsApexSOA marks the query with which secondaries and update clients begin. Only a rule with networks or with the type SOA matches it.
	IsApexSOA bool
}

// Matcher is a compiled Rule.
type Matcher struct {
	action  Action
	isTrial bool
	// networks is sorted, and its elements do not overlap.
	networks   []netip.Prefix
	suffixes   [][]byte
	types      []uint16
	matchCount *atomic.Uint64
}

// Compile takes a normalized rule. Set.Apply adds each match to matchCount.
func Compile(source Rule, matchCount *atomic.Uint64) *Matcher {
	m := &Matcher{action: source.Action, isTrial: source.IsTrial, matchCount: matchCount}
	var networks []netip.Prefix
	for _, text := range source.Networks {
		networks = append(networks, netip.MustParsePrefix(text))
	}
	// A prefix sorts before those that it contains.
	slices.SortFunc(networks, netip.Prefix.Compare)
	for _, network := range networks {
		if len(m.networks) == 0 || !m.networks[len(m.networks)-1].Overlaps(network) {
			m.networks = append(m.networks, network)
		}
	}
	for _, text := range source.Suffixes {
		name, _ := zone.ParseName(text) // Normalize has formatted it.
		m.suffixes = append(m.suffixes, name)
	}
	for _, text := range source.Types {
		recordType, _ := ParseType(text) // Normalize has formatted it.
		m.types = append(m.types, recordType)
	}
	return m
}

// Matches reports whether the rule applies to query, as a trial too.
func (m *Matcher) Matches(query *Query) bool {
	switch {
	case m.action == Override, m.action == Truncate && !query.IsDatagram:
		return false
	case len(m.networks) == 0 && (query.IsProbe || query.IsApexSOA && !slices.Contains(m.types, dns.TypeSOA)):
		return false
	}
	return m.matchesType(query.Type) && m.matchesName(query.Name) && m.matchesClient(query.Client)
}

func (m *Matcher) matchesType(recordType uint16) bool {
	return len(m.types) == 0 || slices.Contains(m.types, recordType)
}

func (m *Matcher) matchesName(name []byte) bool {
	for _, suffix := range m.suffixes {
		if bytes.HasSuffix(name, suffix) && zone.IsSubdomain(name, suffix) {
			return true
		}
	}
	return len(m.suffixes) == 0
}

func (m *Matcher) matchesClient(client netip.Addr) bool {
	index, isFound := slices.BinarySearchFunc(m.networks, client, func(network netip.Prefix, client netip.Addr) int { return network.Addr().Compare(client) })
	return len(m.networks) == 0 || isFound || index > 0 && m.networks[index-1].Contains(client)
}

// Set holds the rules of one front end. It is immutable, apart from the counts of matches.
type Set []*Matcher

// Apply counts query for each rule that matches. It returns Drop if one of those drops, or else Truncate, or the empty Action.
func (s Set) Apply(query *Query) (action Action) {
	for _, m := range s {
		if !m.Matches(query) {
			continue
		}
		if m.matchCount.Add(1); !m.isTrial && action != Drop {
			action = m.action
		}
	}
	return action
}

// Blocks reports whether Apply would return an action. It counts nothing.
func (s Set) Blocks(query *Query) bool {
	return slices.ContainsFunc(s, func(m *Matcher) bool { return !m.isTrial && m.Matches(query) })
}
