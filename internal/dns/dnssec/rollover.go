package dnssec

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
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
const keyRemoved zonekeys.KeyState = 0

// Step is a change of a zone's keys.
type Step struct {
	// Next is the state after the step.
	Next *zonekeys.Signing
	// DueAt is the Unix time from which the step is safe. It is valid only if Signing.CompletedAt is set.
	DueAt       int64
	Description string
}

// FindKey returns the index of the first key with this role and state, or -1.
func FindKey(signing *zonekeys.Signing, isKSK bool, state zonekeys.KeyState) int {
	return slices.IndexFunc(signing.Keys, func(key zonekeys.SigningKey) bool { return key.IsKSK == isKSK && key.State == state })
}

// IsSteady reports whether no wait of a rollover counts from Signing.CompletedAt, and no offline signature can expire.
func IsSteady(signing *zonekeys.Signing) bool {
	return !slices.ContainsFunc(signing.Keys, func(key zonekeys.SigningKey) bool {
		return key.IsOffline || key.State != zonekeys.KeyActive && key.State != zonekeys.KeyPending
	})
}

// HasSeveralAlgorithms reports whether an algorithm rollover is under way.
func HasSeveralAlgorithms(signing *zonekeys.Signing) bool {
	return slices.ContainsFunc(signing.Keys, func(key zonekeys.SigningKey) bool {
		return GetAlgorithm(key.Data) != GetAlgorithm(signing.Keys[0].Data)
	})
}

// HasForeignKey reports whether another operator may sign the zone too.
func HasForeignKey(signing *zonekeys.Signing) bool {
	return slices.ContainsFunc(signing.Keys, func(key zonekeys.SigningKey) bool { return key.State == zonekeys.KeyForeign })
}

// RecordSOATimers stores in signing how long a secondary that gets no NOTIFY can lack a change.
func RecordSOATimers(signing *zonekeys.Signing, soa *zone.SOA, now int64) {
	refresh, retry, _ := soa.GetTimers()
	seconds := int64((refresh + retry).Seconds())
	if seconds < signing.RefreshSeconds {
		signing.OldRefreshEndsAt = max(signing.OldRefreshEndsAt, now+getRefreshSeconds(signing))
	}
	signing.RefreshSeconds = seconds
}

// getRefreshSeconds is capped by the validity, after which the signatures at a secondary have expired anyway.
func getRefreshSeconds(signing *zonekeys.Signing) int64 {
	return min(signing.RefreshSeconds, signing.Policy.ValiditySeconds)
}

// GetPropagationTime returns the Unix time by which every secondary has a change whose serial existed at completedAt.
func GetPropagationTime(signing *zonekeys.Signing, completedAt int64) int64 {
	delay := signing.Policy.PropagationSeconds
	if delay < DefaultPropagationSeconds {
		return completedAt + delay
	}
	return max(completedAt+max(delay, getRefreshSeconds(signing)), signing.OldRefreshEndsAt)
}

// SetCompletionTime records that the records have matched the keys since the Unix time completedAt. 0 restarts every wait.
func SetCompletionTime(signing *zonekeys.Signing, completedAt int64) {
	signing.CompletedAt = completedAt
	for index := range signing.Keys {
		if key := &signing.Keys[index]; key.CompletedAt == 0 || completedAt == 0 {
			key.CompletedAt = completedAt
		}
	}
}

// ListSteps returns the steps that need neither the operator nor a new key, the earliest first.
func ListSteps(signing *zonekeys.Signing) (steps []*Step) {
	for index := range signing.Keys {
		if step := findKeyStep(signing, index); step != nil {
			steps = append(steps, step)
		}
	}
	slices.SortStableFunc(steps, func(a, b *Step) int { return cmp.Compare(a.DueAt, b.DueAt) })
	return steps
}

// findKeyStep returns the next step of one key, or nil.
func findKeyStep(signing *zonekeys.Signing, index int) *Step {
	key := &signing.Keys[index]
	propagatedAt := GetPropagationTime(signing, cmp.Or(key.CompletedAt, signing.CompletedAt))
	keysExpireAt, signaturesExpireAt := propagatedAt+int64(signing.KeyTTL), propagatedAt+int64(max(key.MaxTTL, signing.MaxTTL))
	newStep := func(state zonekeys.KeyState, dueAt int64, format string) *Step {
		return &Step{Next: moveKey(signing, index, state), DueAt: dueAt, Description: fmt.Sprintf(format, GetKeyTag(key.Data))}
	}
	switch {
	case key.IsKSK && key.State == zonekeys.KeyPending && FindKey(signing, false, zonekeys.KeyIntroduced) < 0:
		return newStep(zonekeys.KeyPublished, key.DueAt, "publish KSK %d")
	case key.IsKSK && key.State == zonekeys.KeyPublished:
		return newStep(zonekeys.KeyReady, keysExpireAt, "publish CDS and CDNSKEY for KSK %d")
	case key.IsKSK && key.State == zonekeys.KeyRetired:
		step := newStep(keyRemoved, propagatedAt+int64(signing.ParentTTL), "remove KSK %d")
		withdrawAlgorithm(step.Next, GetAlgorithm(key.Data))
		return step
	case key.IsKSK:
		return nil
	case key.State == zonekeys.KeyPending && key.DueAt != 0 && HasForeignKey(signing):
		// The other operator must publish a ZSK before it signs (RFC 8901, section 6.2), so only a command starts a rollover.
		return nil
	case key.State == zonekeys.KeyPending:
		return newStep(zonekeys.KeyPublished, key.DueAt, "publish ZSK %d")
	case key.State == zonekeys.KeyPublished:
		return newStep(zonekeys.KeyActive, keysExpireAt, "sign with ZSK %d")
	case key.State == zonekeys.KeyRetired:
		return newStep(keyRemoved, signaturesExpireAt, "remove ZSK %d")
	case key.State == zonekeys.KeyIntroduced:
		step := newStep(zonekeys.KeyActive, signaturesExpireAt, "publish ZSK %d and the KSK of its algorithm")
		if ksk := FindKey(signing, true, zonekeys.KeyPending); ksk >= 0 {
			step.Next = moveKey(step.Next, ksk, zonekeys.KeyPublished)
		}
		return step
	case key.State == zonekeys.KeyWithdrawn:
		return newStep(keyRemoved, keysExpireAt, "remove the signatures of ZSK %d")
	default:
		return nil
	}
}

// withdrawAlgorithm takes the ZSKs of algorithm out of the DNSKEY RRset, if no KSK has that algorithm.
func withdrawAlgorithm(signing *zonekeys.Signing, algorithm uint8) {
	if slices.ContainsFunc(signing.Keys, func(key zonekeys.SigningKey) bool { return key.IsKSK && GetAlgorithm(key.Data) == algorithm }) {
		return
	}
	for index := range signing.Keys {
		if key := &signing.Keys[index]; GetAlgorithm(key.Data) == algorithm {
			key.State, key.CompletedAt = zonekeys.KeyWithdrawn, 0
		}
	}
}

// moveKey returns a copy in which one key has another state. A KSK that becomes active retires the other active KSKs,
// and a ZSK those of its algorithm.
func moveKey(signing *zonekeys.Signing, index int, state zonekeys.KeyState) *zonekeys.Signing {
	next := signing.Clone()
	moved := &next.Keys[index]
	for other := range next.Keys {
		key := &next.Keys[other]
		isReplaced := key.IsKSK == moved.IsKSK && (key.IsKSK || GetAlgorithm(key.Data) == GetAlgorithm(moved.Data))
		if state == zonekeys.KeyActive && key.State == zonekeys.KeyActive && isReplaced {
			key.State, key.CompletedAt = zonekeys.KeyRetired, 0
		}
	}
	moved.State, moved.CompletedAt, next.CompletedAt = state, 0, 0
	if state == keyRemoved {
		next.Keys = slices.Delete(next.Keys, index, index+1)
	}
	return next
}

// ConfirmDS returns the state after the parent has replaced its DS records, whose TTL was parentTTL, by that of the ready KSK.
func ConfirmDS(signing *zonekeys.Signing, parentTTL uint32) (*zonekeys.Signing, error) {
	index := FindKey(signing, true, zonekeys.KeyReady)
	if index < 0 {
		return nil, errors.New("no KSK waits for its DS record: a new KSK is ready once resolvers can have seen it")
	}
	next := moveKey(signing, index, zonekeys.KeyActive)
	next.ParentTTL = parentTTL
	return next, nil
}
