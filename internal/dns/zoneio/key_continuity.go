package zoneio

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// ErrKeysReplaced means that a replacement brings its own signatures, and that its keys do not continue those of the served zone.
var ErrKeysReplaced = errors.New("validation would fail")

// checkKeyContinuity fails unless the parent's DS records and the cached DNSKEY records of the frozen zone can validate content.
func (j *importJob) checkKeyContinuity(ctx context.Context, content *zonefile.Zone) error {
	if j.replaced == nil || j.replaced.Layout.Chain == nil || content.Layout.Chain == nil || j.signing != nil {
		return nil
	}
	apex := content.Layout.Apex
	input, err := dnssec.ReadSplitPoints(ctx, content)
	if err != nil {
		return err
	}
	served, err := j.readRecords(ctx, j.replaced, apex)
	if err != nil {
		return hideOutcome("the keys of the input cannot be compared with the served ones", err)
	}
	inputKSKs := dnssec.ListSigningKSKs(input.ApexRecords, apex)
	isKept := func(key []byte) bool {
		return slices.ContainsFunc(inputKSKs, func(other []byte) bool { return bytes.Equal(key, other) })
	}
	required := dnssec.ListEntryKeys(served, apex)
	if len(required) == 0 {
		// The served zone validates nowhere.
		return nil
	}
	// Another signer ends a rollover by dropping one of two KSKs. Of the cluster's own, the parent may refer to each.
	if j.replaced.Signing != nil {
		required = dnssec.ListLastingKSKs(j.replaced.Signing)
	} else if slices.ContainsFunc(required, isKept) {
		required = nil
	}
	if missing := slices.DeleteFunc(required, isKept); len(missing) > 0 {
		return fmt.Errorf("the input is not signed by the served KSK %d, to which the parent's DS record may refer, so %w",
			dnssec.GetKeyTag(missing[0]), ErrKeysReplaced)
	}
	signatures := dnssec.ListSignatures(input.ApexRecords, apex, dns.TypeSOA)
	if !slices.ContainsFunc(served, func(record zone.Record) bool {
		return record.Type == dns.TypeDNSKEY && len(record.Name) == len(apex) && dnssec.HasSignatureOf(signatures, record.Data)
	}) {
		return fmt.Errorf("the served DNSKEY records lack the ZSK of the input, so %w while resolvers cache them", ErrKeysReplaced)
	}
	return nil
}
