package dnssec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// A ZSK rolls by pre-publication, and a KSK by double signature (RFC 6781, section 4.1):
//
//	ZSK: pending -> published -> (DNSKEY TTL) -> active -> retired -> (highest TTL) -> removed
//	KSK: pending or standby -> published -> (DNSKEY TTL) -> ready -> (operator) -> active -> retired -> (DS TTL) -> removed
//
// An algorithm rollover (section 4.1.4) is a KSK rollover during which a ZSK of each algorithm signs:
//
//	new ZSK: introduced -> (highest TTL) -> active, when the new KSK is published
//	old ZSK: withdrawn, when the old KSK is removed -> (DNSKEY TTL) -> removed
//
// Each key has its own wait. It starts when a scan has found that the records match the key's state, and includes the
// propagation delay.

// DefaultPropagationSeconds is also the lowest propagation delay that the SOA timers can raise. A lower one states that
// NOTIFY reaches every secondary.
const DefaultPropagationSeconds = 3600

// keyRemoved is the target of a step that removes a key.
const keyRemoved catalog.KeyState = 0

// Step is a change of a zone's keys.
type Step struct {
	// Next is the state after the step.
	Next *catalog.Signing
	// DueAt is the Unix time from which the step is safe. It is valid only if Signing.CompletedAt is set.
	DueAt       int64
	Description string
}

// FindKey returns the index of the first key with this role and state, or -1.
func FindKey(signing *catalog.Signing, isKSK bool, state catalog.KeyState) int {
	return slices.IndexFunc(signing.Keys, func(key catalog.SigningKey) bool { return key.IsKSK == isKSK && key.State == state })
}

// IsSteady reports whether no wait of a rollover counts from Signing.CompletedAt, and no offline signature can expire.
func IsSteady(signing *catalog.Signing) bool {
	return !slices.ContainsFunc(signing.Keys, func(key catalog.SigningKey) bool {
		return key.IsOffline || key.State != catalog.KeyActive && key.State != catalog.KeyPending
	})
}

// HasSeveralAlgorithms reports whether an algorithm rollover is under way.
func HasSeveralAlgorithms(signing *catalog.Signing) bool {
	return slices.ContainsFunc(signing.Keys, func(key catalog.SigningKey) bool {
		return GetAlgorithm(key.Data) != GetAlgorithm(signing.Keys[0].Data)
	})
}

// HasForeignKey reports whether another operator may sign the zone too.
func HasForeignKey(signing *catalog.Signing) bool {
	return slices.ContainsFunc(signing.Keys, func(key catalog.SigningKey) bool { return key.State == catalog.KeyForeign })
}

// RecordSOATimers stores in signing how long a secondary that gets no NOTIFY can lack a change.
func RecordSOATimers(signing *catalog.Signing, soa *zone.SOA, now int64) {
	refresh, retry, _ := soa.GetTimers()
	seconds := int64((refresh + retry).Seconds())
	if seconds < signing.RefreshSeconds {
		signing.OldRefreshEndsAt = max(signing.OldRefreshEndsAt, now+getRefreshSeconds(signing))
	}
	signing.RefreshSeconds = seconds
}

// getRefreshSeconds is capped by the validity, after which the signatures at a secondary have expired anyway.
func getRefreshSeconds(signing *catalog.Signing) int64 {
	return min(signing.RefreshSeconds, signing.Policy.ValiditySeconds)
}

// GetPropagationTime returns the Unix time by which every secondary has a change whose serial existed at completedAt.
func GetPropagationTime(signing *catalog.Signing, completedAt int64) int64 {
	delay := signing.Policy.PropagationSeconds
	if delay < DefaultPropagationSeconds {
		return completedAt + delay
	}
	return max(completedAt+max(delay, getRefreshSeconds(signing)), signing.OldRefreshEndsAt)
}

// SetCompletionTime records that the records have matched the keys since the Unix time completedAt. 0 restarts every wait.
func SetCompletionTime(signing *catalog.Signing, completedAt int64) {
	signing.CompletedAt = completedAt
	for index := range signing.Keys {
		if key := &signing.Keys[index]; key.CompletedAt == 0 || completedAt == 0 {
			key.CompletedAt = completedAt
		}
	}
}

// ListSteps returns the steps that need neither the operator nor a new key, the earliest first.
func ListSteps(signing *catalog.Signing) (steps []*Step) {
	for index := range signing.Keys {
		if step := findKeyStep(signing, index); step != nil {
			steps = append(steps, step)
		}
	}
	slices.SortStableFunc(steps, func(a, b *Step) int { return cmp.Compare(a.DueAt, b.DueAt) })
	return steps
}

// findKeyStep returns the next step of one key, or nil.
func findKeyStep(signing *catalog.Signing, index int) *Step {
	key := &signing.Keys[index]
	propagatedAt := GetPropagationTime(signing, cmp.Or(key.CompletedAt, signing.CompletedAt))
	keysExpireAt, signaturesExpireAt := propagatedAt+int64(signing.KeyTTL), propagatedAt+int64(max(key.MaxTTL, signing.MaxTTL))
	newStep := func(state catalog.KeyState, dueAt int64, format string) *Step {
		return &Step{Next: moveKey(signing, index, state), DueAt: dueAt, Description: fmt.Sprintf(format, GetKeyTag(key.Data))}
	}
	switch {
	case key.IsKSK && key.State == catalog.KeyPending && FindKey(signing, false, catalog.KeyIntroduced) < 0:
		return newStep(catalog.KeyPublished, key.DueAt, "publish KSK %d")
	case key.IsKSK && key.State == catalog.KeyPublished:
		return newStep(catalog.KeyReady, keysExpireAt, "publish CDS and CDNSKEY for KSK %d")
	case key.IsKSK && key.State == catalog.KeyRetired:
		step := newStep(keyRemoved, propagatedAt+int64(signing.ParentTTL), "remove KSK %d")
		withdrawAlgorithm(step.Next, GetAlgorithm(key.Data))
		return step
	case key.IsKSK:
		return nil
	case key.State == catalog.KeyPending && key.DueAt != 0 && HasForeignKey(signing):
		// The other operator must publish a ZSK before it signs (RFC 8901, section 6.2), so only a command starts a rollover.
		return nil
	case key.State == catalog.KeyPending:
		return newStep(catalog.KeyPublished, key.DueAt, "publish ZSK %d")
	case key.State == catalog.KeyPublished:
		return newStep(catalog.KeyActive, keysExpireAt, "sign with ZSK %d")
	case key.State == catalog.KeyRetired:
		return newStep(keyRemoved, signaturesExpireAt, "remove ZSK %d")
	case key.State == catalog.KeyIntroduced:
		step := newStep(catalog.KeyActive, signaturesExpireAt, "publish ZSK %d and the KSK of its algorithm")
		if ksk := FindKey(signing, true, catalog.KeyPending); ksk >= 0 {
			step.Next = moveKey(step.Next, ksk, catalog.KeyPublished)
		}
		return step
	case key.State == catalog.KeyWithdrawn:
		return newStep(keyRemoved, keysExpireAt, "remove the signatures of ZSK %d")
	default:
		return nil
	}
}

// withdrawAlgorithm takes the ZSKs of algorithm out of the DNSKEY RRset, if no KSK has that algorithm.
func withdrawAlgorithm(signing *catalog.Signing, algorithm uint8) {
	if slices.ContainsFunc(signing.Keys, func(key catalog.SigningKey) bool { return key.IsKSK && GetAlgorithm(key.Data) == algorithm }) {
		return
	}
	for index := range signing.Keys {
		if key := &signing.Keys[index]; GetAlgorithm(key.Data) == algorithm {
			key.State, key.CompletedAt = catalog.KeyWithdrawn, 0
		}
	}
}

// moveKey returns a copy in which one key has another state. A KSK that becomes active retires the other active KSKs,
// and a ZSK those of its algorithm.
func moveKey(signing *catalog.Signing, index int, state catalog.KeyState) *catalog.Signing {
	next := signing.Clone()
	moved := &next.Keys[index]
	for other := range next.Keys {
		key := &next.Keys[other]
		isReplaced := key.IsKSK == moved.IsKSK && (key.IsKSK || GetAlgorithm(key.Data) == GetAlgorithm(moved.Data))
		if state == catalog.KeyActive && key.State == catalog.KeyActive && isReplaced {
			key.State, key.CompletedAt = catalog.KeyRetired, 0
		}
	}
	moved.State, moved.CompletedAt, next.CompletedAt = state, 0, 0
	if state == keyRemoved {
		next.Keys = slices.Delete(next.Keys, index, index+1)
	}
	return next
}

// ConfirmDS returns the state after the parent has replaced its DS records, whose TTL was parentTTL, by that of the ready KSK.
func ConfirmDS(signing *catalog.Signing, parentTTL uint32) (*catalog.Signing, error) {
	index := FindKey(signing, true, catalog.KeyReady)
	if index < 0 {
		return nil, errors.New("no KSK waits for its DS record: a new KSK is ready once resolvers can have seen it")
	}
	next := moveKey(signing, index, catalog.KeyActive)
	next.ParentTTL = parentTTL
	return next, nil
}
