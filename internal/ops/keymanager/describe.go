package keymanager

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// Description is the state of a signed zone for an operator.
type Description struct {
	Denial dnssec.Denial `json:"denial"`
	Keys   []Key         `json:"keys"`
	// IsColocated is catalog.State.IsColocatedZone.
	IsColocated bool `json:"colocated,omitempty"`
	// DS lists the records that the parent should have.
	DS []string `json:"ds"`
	// NextStep says what the zone's keys wait for.
	NextStep                 string    `json:"next_step"`
	EarliestExpiry           time.Time `json:"earliest_signature_expiry"`
	SignatureValiditySeconds int64     `json:"signature_validity_seconds"`
	ZSKLifetimeSeconds       int64     `json:"zsk_lifetime_seconds"`
	// PropagationDelaySeconds includes the effect of the SOA timers.
	PropagationDelaySeconds int64  `json:"propagation_delay_seconds"`
	CDS                     string `json:"cds"`
}

// Key describes one key in one role.
type Key struct {
	Tag       uint16 `json:"tag"`
	Role      string `json:"role"`
	Algorithm uint8  `json:"algorithm"`
	State     string `json:"state"`
	IsOffline bool   `json:"offline"`
}

// DescribeZone returns the description of a zone that the cluster signs.
func (m *Manager) DescribeZone(ctx context.Context, name catalog.Name) (*Description, error) {
	served, err := m.FindSignedZone(ctx, name)
	if err != nil {
		return nil, err
	}
	signing, policy, now := served.Signing.Clone(), served.Signing.Policy, time.Now()
	// If the apex is unavailable, the timers of the last scan apply.
	if soa, err := m.Zones.ReadSOA(ctx, served); err == nil {
		dnssec.RecordSOATimers(signing, &soa, now.Unix())
	}
	description := &Description{
		Denial: dnssec.GetDenial(served.Layout.Chain, policy.IsOptOut), DS: FormatDS(signing, served.Name),
		NextStep: describeNextStep(served, signing, now), EarliestExpiry: time.Unix(signing.EarliestExpiry, 0).UTC(),
		SignatureValiditySeconds: policy.ValiditySeconds, ZSKLifetimeSeconds: policy.ZSKLifetimeSeconds,
		PropagationDelaySeconds: dnssec.GetPropagationTime(signing, now.Unix()) - now.Unix(), CDS: policy.CDS.String(),
		IsColocated: m.Zones.Catalog.GetState().IsColocatedZone(served.ID),
	}
	for _, key := range signing.Keys {
		described := Key{dnssec.GetKeyTag(key.Data), "ZSK", dnssec.GetAlgorithm(key.Data), key.State.String(), key.IsOffline}
		if key.IsKSK || key.State == zonekeys.KeyForeign && dnssec.HasFlag(key.Data, dns.SEP) {
			described.Role = "KSK"
		}
		if dnssec.HasFlag(key.Data, dns.REVOKE) {
			described.State = "revoked"
		}
		description.Keys = append(description.Keys, described)
	}
	slices.SortStableFunc(description.Keys, func(a, b Key) int { return strings.Compare(a.Role, b.Role) })
	return description, nil
}

// CheckValidity returns a warning for each way in which a cache or a secondary can serve a record after its signature has expired.
func (m *Manager) CheckValidity(ctx context.Context, name catalog.Name) (warnings []string) {
	served := m.Zones.Catalog.GetState().FindZone(name)
	if served == nil || served.Signing == nil {
		return nil
	}
	validitySeconds := served.Signing.Policy.ValiditySeconds
	if int64(served.Signing.MaxTTL) > validitySeconds/2 {
		warnings = append(warnings, fmt.Sprintf("zone %s has a TTL of at least %d s, but a served signature can have only %d s left, so a cache that "+
			"does not validate can hand out expired ones: raise --signature-validity above twice the highest TTL", name, served.Signing.MaxTTL, validitySeconds/2))
	}
	if soa, err := m.Zones.ReadSOA(ctx, served); err == nil {
		if _, _, expire := soa.GetTimers(); int64(expire.Seconds()) > validitySeconds {
			warnings = append(warnings, fmt.Sprintf("the SOA record of zone %s has an EXPIRE of %.0f s, but its signatures are valid for %d s, so a secondary "+
				"that is cut off serves expired ones: lower EXPIRE to %d s, or lengthen --signature-validity", name, expire.Seconds(), validitySeconds, validitySeconds/3))
		}
	}
	return warnings
}

// FormatDS returns the DS records for the parent as lines of a master file.
func FormatDS(signing *zonekeys.Signing, name catalog.Name) (lines []string) {
	for _, record := range dnssec.ListDS(signing, []byte(name)) {
		lines = append(lines, strings.TrimSpace(string(zonefile.AppendRecord(nil, &record))))
	}
	return lines
}

func describeNextStep(served *catalog.Zone, signing *zonekeys.Signing, now time.Time) string {
	if ready := dnssec.FindKey(signing, true, zonekeys.KeyReady); ready >= 0 {
		return fmt.Sprintf("replace the DS record at the parent, then run `stripedns zone keys confirm %s %d`", served.Name, dnssec.GetKeyTag(signing.Keys[ready].Data))
	}
	if signing.CompletedAt == 0 {
		return "bring the records in line with the keys, now"
	}
	steps := dnssec.ListSteps(signing)
	if len(steps) == 0 && signing.Policy.ZSKLifetimeSeconds != 0 && dnssec.HasForeignKey(signing) {
		return "none, because a foreign key suspends the scheduled ZSK rollovers"
	}
	if len(steps) == 0 || steps[0].DueAt == never {
		return "none"
	}
	step := steps[0]
	dueAt := max(step.DueAt, now.Unix())
	text := fmt.Sprintf("%s, at %s", step.Description, time.Unix(dueAt, 0).UTC().Format(time.RFC3339))
	if err := (&dnssec.Keys{Apex: served.Layout.Apex, Signing: step.Next, Now: dueAt}).CheckOfflineSignatures(); err != nil {
		text += "; before that, " + err.Error()
	}
	return text
}
