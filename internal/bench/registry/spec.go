// Package registry defines a synthetic registry zone. Every name and record is a pure function of
// a Spec and a name index, so a load generator can verify answers without storing the zone.
package registry

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/miekg/dns"
)

const (
	// MaxNameCount leaves the upper half of the 32-bit index space to nonexistent and created names.
	MaxNameCount = 1 << 31
	// FirstCreatedIndex is the lowest index of the names that updates create.
	FirstCreatedIndex = 15 << 28
	// TTL is the time to live of every record, in seconds.
	TTL = 3600
	// maxOriginLength keeps the longest generated name and its answer far below the DNS limits.
	maxOriginLength = 100
	// providerInterval is the distance between the names whose glue other delegations refer to.
	providerInterval = 100
	// popularProviderPercent of the delegations with sibling glue use a popular provider, if the zone has any.
	popularProviderPercent = 20
	// headerPrefix starts the first line of a generated master file. The Spec follows as JSON.
	headerPrefix = "; stripedns bench zone v1 "
)

// Spec holds all parameters of a zone. Percentages range from 0 to 100.
type Spec struct {
	Origin    string `json:"origin"`
	Seed      uint64 `json:"seed"`
	NameCount int    `json:"name_count"`
	// DelegationPercent of the names have two NS records. The others are hosts, with A and AAAA.
	DelegationPercent int `json:"delegation_percent"`
	// GluePercent of the delegations have one name server below the delegation itself.
	GluePercent int `json:"glue_percent"`
	// SiblingGluePercent of the delegations have one name server below another delegation.
	SiblingGluePercent int `json:"sibling_glue_percent"`
	// DSPercent of the delegations have a DS record.
	DSPercent int `json:"ds_percent"`
	// LargePercent of the hosts have LargeRecordCount address records below them.
	LargePercent     int `json:"large_percent"`
	LargeRecordCount int `json:"large_record_count"`
	// ProviderCount of the delegations are popular providers, each with glue for ProviderHostCount name servers.
	ProviderCount     int `json:"provider_count,omitempty"`
	ProviderHostCount int `json:"provider_host_count,omitempty"`
	// SecondLevelPercent of the names lie below the label "co" instead of directly below the origin.
	SecondLevelPercent int `json:"second_level_percent,omitempty"`
	// ChangingDSPercent of the delegations gain or lose their DS record with each update. Half of them start with one.
	ChangingDSPercent int `json:"changing_ds_percent,omitempty"`
	// Workload selects the default lookups and updates. Empty means Plain.
	Workload Workload `json:"workload,omitempty"`
}

// Workload names a zone's composition together with its traffic.
type Workload string

// The workloads.
const (
	Plain    Workload = "plain"
	Registry Workload = "registry"
)

// NewRegistrySpec returns the zone of the Registry workload. It has a popular provider for every 10,000 names, up to 20.
func NewRegistrySpec(nameCount int) Spec {
	s := NewSpec(nameCount)
	s.Workload, s.DelegationPercent, s.GluePercent, s.SecondLevelPercent = Registry, 98, 3, 5
	s.DSPercent, s.ChangingDSPercent = 10, 4
	s.ProviderCount, s.ProviderHostCount = min(20, nameCount/10_000), 500
	if nameCount >= providerInterval {
		s.SiblingGluePercent = 30
	}
	return s
}

// NewSpec returns the zone of the Plain workload: 70% delegations to out-of-zone name servers and 30% hosts.
func NewSpec(nameCount int) Spec {
	return Spec{Origin: "bench.test.", Seed: 1, NameCount: nameCount, DelegationPercent: 70, LargeRecordCount: 200}
}

func (s Spec) validate() error {
	if _, ok := dns.IsDomainName(s.Origin); !ok || len(s.Origin) > maxOriginLength || strings.ContainsAny(s.Origin, "\\ \t\r\n;()\"@$") {
		return fmt.Errorf("origin %q is not a plain domain name of at most %d characters", s.Origin, maxOriginLength)
	}
	for _, limit := range []struct {
		name                    string
		value, minimum, maximum int
	}{
		{"name count", s.NameCount, 1, MaxNameCount},
		{"delegation percentage", s.DelegationPercent, 0, 100},
		{"glue percentage", s.GluePercent, 0, 100},
		{"sibling glue percentage", s.SiblingGluePercent, 0, 100 - s.GluePercent},
		{"DS percentage", s.DSPercent, 0, 100},
		{"large stripe percentage", s.LargePercent, 0, 100},
		{"large stripe record count", s.LargeRecordCount, 0, 100_000},
		{"provider count", s.ProviderCount, 0, s.NameCount / providerInterval},
		{"provider host count", s.ProviderHostCount, min(s.ProviderCount, 1), 100_000},
		{"second-level percentage", s.SecondLevelPercent, 0, 100},
		{"changing DS percentage", s.ChangingDSPercent, 0, 2 * min(s.DSPercent, 100-s.DSPercent)},
	} {
		if limit.value < limit.minimum || limit.value > limit.maximum {
			return fmt.Errorf("%s is %d, expected %d to %d", limit.name, limit.value, limit.minimum, limit.maximum)
		}
	}
	if s.SiblingGluePercent > 0 && s.NameCount < providerInterval {
		return fmt.Errorf("name count is %d, expected at least %d with sibling glue", s.NameCount, providerInterval)
	}
	return nil
}

// ParseHeader returns the Spec in the first line of a master file from WriteMasterFile.
func ParseHeader(line string) (Spec, error) {
	text, found := strings.CutPrefix(line, headerPrefix)
	if !found {
		return Spec{}, fmt.Errorf("first line does not start with %q: expected a file from `stripedns bench generate`", headerPrefix)
	}
	var spec Spec
	if err := json.Unmarshal([]byte(text), &spec); err != nil {
		return Spec{}, fmt.Errorf("parse zone header: %w", err)
	}
	return spec, spec.validate()
}
