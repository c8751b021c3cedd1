package zoneio

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// Signatures from another signer are verified before they are served. The served zone is protected from bogus ones for as
// long as its own apex validates, or is unsigned. After that, any content is at least as good.

func verifySignatures(ctx context.Context, content *zonefile.Zone) error {
	if content.Layout.Chain == nil {
		return nil
	}
	return dnssec.VerifyZone(ctx, content, time.Now().Unix())
}

func verifyChain(ctx context.Context, content *zonefile.Zone) error {
	if content.Layout.Chain == nil {
		return nil
	}
	return dnssec.VerifyChain(ctx, content)
}

// verifyInput returns an error if the DNSSEC records of content end the import. Otherwise warning is Summary.SignatureError.
// Unlike a bogus signature, a chain that lacks a name is refused in a new zone too: resolvers accept its denial of that name.
func (j *importJob) verifyInput(ctx context.Context, content *zonefile.Zone) (warning, err error) {
	var chainErr error
	if j.isNewInput {
		chainErr = verifyChain(ctx, content)
	}
	switch {
	case !errors.Is(chainErr, zonefile.ErrInvalidChain):
		err = chainErr
	case j.options.AllowsBogus:
	case j.options.RefreshedID != 0:
		err = j.acceptBogus(ctx, fmt.Errorf("%w: %w", dnssec.ErrBogus, chainErr))
	case j.options.AcceptRisk != nil:
		err = j.options.AcceptRisk(chainErr)
	default:
		err = chainErr
	}
	if err != nil {
		return nil, err
	}
	signatureErr := verifySignatures(ctx, content)
	return errors.Join(chainErr, signatureErr), j.acceptBogus(ctx, signatureErr)
}

func isApexValid(layout *zone.Layout, value []byte) bool {
	records, err := zone.ListRecords(value, layout.Apex)
	return err == nil && len(records) > 0 &&
		(layout.Chain == nil || dnssec.NewVerifier(layout.Apex, records, time.Now().Unix()).VerifyStripe(records, nil) == nil)
}

// acceptBogus returns nil if the import may go on despite cause, the result of verifySignatures.
func (j *importJob) acceptBogus(ctx context.Context, cause error) error {
	if !errors.Is(cause, dnssec.ErrBogus) {
		return cause
	}
	// A rebuild keeps the signatures that are served.
	if j.replaced == nil || j.options.AllowsBogus || j.options.FollowsUpdates {
		return nil
	}
	apex, err := update.ReadStripe(ctx, j.Store, j.Catalog.GetState().MakeKey(j.replaced.ID, j.replaced.Layout.Apex))
	switch {
	case errors.Is(err, kv.ErrMayBeLost) || err == nil && !isApexValid(&j.replaced.Layout, apex.Value):
		return nil
	case j.options.AcceptRisk != nil:
		return j.options.AcceptRisk(cause)
	default:
		return cause
	}
}

// VerifyChanges returns dnssec.ErrBogus if changes of stripes, of which the first is the apex, would invalidate a served zone.
// It returns zone.ErrDeltaMismatch if the chain may then deny a name or a type, which only a full transfer can decide.
func (c *Cluster) VerifyChanges(ctx context.Context, layout *zone.Layout, changes []zone.ValueChange) error {
	if layout.Chain == nil || !isApexValid(layout, changes[0].Old) {
		return nil
	}
	cuts := &cutFinder{Cluster: c, layout: layout, changes: changes, isCut: map[string]bool{}}
	if err := c.verifyChangedSignatures(ctx, cuts); err != nil {
		return err
	}
	readPages := func(names [][]byte) ([][]byte, error) {
		state := c.Catalog.GetState()
		served, err := cuts.findServed(state)
		if err != nil {
			return nil, err
		}
		return update.ReadValues(ctx, c.Store, state.MakeKeys(served.ID, names))
	}
	return dnssec.VerifyChainChanges(layout, changes, readPages, func(stripe []byte) (bool, error) { return cuts.isHidden(ctx, layout.Route(stripe)) })
}

func (c *Cluster) verifyChangedSignatures(ctx context.Context, cuts *cutFinder) error {
	var verifier *dnssec.Verifier
	layout, changes := cuts.layout, cuts.changes
	removesKey, isChanged := false, map[string]bool{}
	for _, change := range changes {
		oldRecords, oldErr := zone.ListRecords(change.Old, layout.Apex)
		newRecords, newErr := zone.ListRecords(change.New, layout.Apex)
		if err := errors.Join(oldErr, newErr); err != nil {
			return err
		}
		if verifier == nil {
			verifier = dnssec.NewVerifier(layout.Apex, newRecords, time.Now().Unix())
			removesKey = verifier.LacksKeyOf(oldRecords)
		}
		if removesKey {
			for _, record := range oldRecords {
				isChanged[string(record.Name)] = true
			}
			oldRecords = nil
		}
		if err := cuts.verifyStripe(ctx, verifier, layout, change.Name, newRecords, oldRecords); err != nil {
			return err
		}
	}
	if !removesKey {
		return nil
	}
	return c.ScanRecords(ctx, layout.Apex, func(records []zone.Record) error {
		for len(records) > 0 {
			name, count := records[0].Name, 1
			for count < len(records) && bytes.Equal(records[count].Name, name) {
				count++
			}
			if !isChanged[string(name)] && verifier.VerifyKeyTags(records[:count]) != nil {
				if err := cuts.verifyStoredStripe(ctx, verifier, name); err != nil {
					return err
				}
			}
			records = records[count:]
		}
		return nil
	})
}

// cutFinder finds the zone cuts and DNAME records at flagged split points, as they are after changes.
type cutFinder struct {
	*Cluster
	layout  *zone.Layout
	changes []zone.ValueChange
	// isCut holds the results of readIsCut.
	isCut map[string]bool
}

// verifyStripe is dnssec.Verifier.VerifyStripe, except that it accepts a hidden stripe as dnssec.VerifyZone does. A signer
// may leave some signatures there. layout knows the route of stripe.
func (f *cutFinder) verifyStripe(
	ctx context.Context, verifier *dnssec.Verifier, layout *zone.Layout, stripe []byte, records, verified []zone.Record,
) error {
	cause := verifier.VerifyStripe(records, verified)
	if cause == nil || slices.ContainsFunc(records, func(record zone.Record) bool { return record.Type == dns.TypeNSEC3 }) {
		return cause
	}
	if isHidden, err := f.isHidden(ctx, layout.Route(stripe)); err != nil || isHidden {
		return err
	}
	return cause
}

// verifyStoredStripe reads the stripe of name for verifyStripe.
func (f *cutFinder) verifyStoredStripe(ctx context.Context, verifier *dnssec.Verifier, name []byte) error {
	served, err := f.findServed(f.Catalog.GetState())
	if err != nil {
		return err
	}
	routed, err := update.ReadRouted(ctx, f.Store, f.Catalog, served, name)
	if err != nil {
		return err
	}
	records, err := zone.ListRecords(routed.GetResult(name).Value, f.layout.Apex)
	if err != nil {
		return err
	}
	return f.verifyStripe(ctx, verifier, routed.Layout, routed.Layout.Route(name).Stripe, records, nil)
}

func (f *cutFinder) findServed(state *catalog.State) (*catalog.Zone, error) {
	if served := state.FindZone(catalog.Name(f.layout.Apex)); served != nil {
		return served, nil
	}
	return nil, fmt.Errorf("zone %s %w", zone.FormatName(f.layout.Apex), catalog.ErrNotFound)
}

// isHidden reports whether the stripe of route lies below a zone cut or a DNAME record.
func (f *cutFinder) isHidden(ctx context.Context, route zone.Route) (_ bool, err error) {
	for _, splitPoint := range route.AppendFlagged(nil) {
		if _, isKnown := f.isCut[string(splitPoint)]; !isKnown {
			if f.isCut[string(splitPoint)], err = f.readIsCut(ctx, splitPoint); err != nil {
				return false, err
			}
		}
		if f.isCut[string(splitPoint)] && len(splitPoint) < len(route.Stripe) {
			return true, nil
		}
	}
	return false, nil
}

func (f *cutFinder) readIsCut(ctx context.Context, splitPoint []byte) (bool, error) {
	var stored kv.ReadResult
	var err error
	state := f.Catalog.GetState()
	if index := slices.IndexFunc(f.changes, func(change zone.ValueChange) bool { return bytes.Equal(change.Name, splitPoint) }); index >= 0 {
		stored.Value = f.changes[index].New
	} else if served, err := f.findServed(state); err != nil {
		return false, err
	} else if stored, err = update.ReadStripe(ctx, f.Store, state.MakeKey(served.ID, splitPoint)); err != nil {
		return false, err
	}
	records, err := zone.ListRecords(stored.Value, f.layout.Apex)
	return slices.ContainsFunc(records, func(record zone.Record) bool {
		return bytes.Equal(record.Name, splitPoint) && (record.Type == dns.TypeDNAME || record.Type == dns.TypeNS && len(splitPoint) > len(f.layout.Apex))
	}), err
}
