package zoneio

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/overload"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
)

// ErrRemovesSignatures is the risk of replacing a signed zone by an unsigned one.
var ErrRemovesSignatures = errors.New("the served zone is signed and the input is not, so validation fails while the parent has a DS record")

// followAttempts is the number of copies that a rebuild makes before it fails.
const followAttempts = 3

// Signing says how an import replaces the DNSSEC records of its input. The zero value removes them.
type Signing struct {
	Keys   *zonekeys.Signing
	Chain  *nsec.Chain
	Origin zonekeys.KeyOrigin
}

// Rebuild replaces a served zone by its own content.
func (c *Cluster) Rebuild(ctx context.Context, apex []byte, options Options) (Summary, error) {
	options.Origin, options.Replace = apex, true
	state := c.Catalog.GetState()
	// A zone that was signed elsewhere has no updates.
	if served := state.FindZone(catalog.Name(apex)); options.FollowsUpdates &&
		served != nil && (served.Layout.Chain == nil || served.Signing != nil) {
		for attempt := 1; ; attempt++ {
			job := &importJob{Cluster: c, options: options, isFollowing: true, startedAt: time.Now()}
			summary, err := job.runOrAbort(ctx, job.readServed)
			if !errors.Is(err, errCannotFollow) || options.MustFollowUpdates || attempt == followAttempts {
				return summary, c.explainMissingApex(ctx, job.originalID, err)
			}
			if options.Progress != nil {
				options.Progress(Progress{RestartCause: err})
			}
		}
	}
	job := &importJob{Cluster: c, options: options}
	return job.runOrAbort(ctx, job.readServed)
}

// readServed is the Source of Rebuild.
func (j *importJob) readServed(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
	if _, err := options.FindReplaced(options.Origin); err != nil {
		return nil, err
	}
	if j.replaced == nil {
		return nil, fmt.Errorf("zone %s %w", zone.FormatName(options.Origin), catalog.ErrNotFound)
	}
	if j.isFollowing && j.replaced.HasStaticSignatures() {
		return nil, fmt.Errorf("another command has replaced zone %s during this one: %w", j.replaced.Name, catalog.ErrAborted)
	}
	if j.originalID = j.replaced.ID; j.replaced.Layout.Chain == nil {
		options.IgnoresSignatures = func() bool { return true } // Updates may add any DNSSEC record to an unsigned zone.
	}
	takeSnapshot := j.takeSnapshot
	if j.isFollowing {
		takeSnapshot = j.takeSerialSnapshot
	}
	content, err := readBatches(ctx, options, func(emit func([]zone.Record) error) error {
		_, err := j.exportZone(ctx, options.Origin, takeSnapshot, func(records []zone.Record) error {
			j.counters.scannedRecords.Add(int64(len(records)))
			return emit(records)
		})
		return err
	})
	if err == nil {
		j.startSerial = content.SOA.GetSerial(0)
	}
	return content, err
}

// readBatches compiles the records that produce passes to emit, which is safe for concurrent use.
func readBatches(ctx context.Context, options zonefile.Options, produce func(emit func([]zone.Record) error) error) (*zonefile.Zone, error) {
	options.IsRestore = true // The records have been accepted before.
	return zonefile.ReadBatches(ctx, produce, options)
}

// chooseSigning runs once the served zone is frozen. By default, what replaces a zone that the cluster
// signs is signed with the same keys.
func (j *importJob) chooseSigning() (err error) {
	if j.options.ChooseSigning != nil {
		j.signing, err = j.options.ChooseSigning(j.replaced)
	} else if j.replaced != nil && j.replaced.Signing != nil {
		j.signing = &Signing{Keys: j.replaced.Signing, Chain: new(*j.replaced.Layout.Chain)}
	}
	return err
}

// replaceSignatures returns content with the DNSSEC records that j.signing asks for.
func (j *importJob) replaceSignatures(ctx context.Context, content *zonefile.Zone) (*zonefile.Zone, error) {
	apex, now := content.Layout.Apex, time.Now().Unix()
	serial := content.SOA.GetSerial(now)
	options := zonefile.Options{Origin: apex}
	if j.signing.Keys == nil {
		return readBatches(ctx, options, func(emit func([]zone.Record) error) error { return dnssec.UnsignZone(ctx, content, serial, emit) })
	}
	keys, err := dnssec.NewKeys(ctx, pacedSigner{j.Signer, &overload.Pacer{GetLateness: j.GetLateness}}, apex, j.signing.Keys.Clone())
	if err != nil {
		return nil, err
	}
	if j.options.ChooseSigning == nil && !j.options.FollowsUpdates && j.options.ExportedAt.IsZero() {
		if err := checkInputKeys(ctx, content, keys.Signing); err != nil {
			return nil, err
		}
	}
	keys.Signing.Version, keys.Signing.EarliestExpiry = 0, keys.GetEarliestNewExpiry()
	if j.replaced != nil && j.replaced.Signing != nil && reflect.DeepEqual(j.replaced.Signing.Keys, keys.Signing.Keys) {
		// The new records match the same keys, so the waits of a rollover continue. A scan is due, for the expiry of offline signatures.
		keys.Signing.CompletedAt = j.replaced.Signing.CompletedAt
		keys.Signing.ScannedAt = keys.Now - dnssec.GetScanIntervalSeconds(keys.Signing.Policy)
	} else {
		dnssec.SetCompletionTime(keys.Signing, 0)
	}
	dnssec.RecordSOATimers(keys.Signing, &content.SOA, keys.Now)
	if dnssec.IsSteady(keys.Signing) {
		// The maintainer's first scan would read the whole zone, and find nothing to do.
		keys.Signing.CompletedAt, keys.Signing.ScannedAt = keys.Now, keys.Now
	}
	j.signing = &Signing{keys.Signing, j.signing.Chain, j.signing.Origin}
	options.HasOwningLeaves = j.Catalog.GetState().GetFormat() >= kv.Format4
	signed, err := readBatches(ctx, options, func(emit func([]zone.Record) error) error {
		return keys.SignZone(ctx, content, j.signing.Chain, serial, func(records []zone.Record) error {
			j.counters.signedRecords.Add(int64(len(records)))
			return emit(records)
		})
	})
	if err != nil {
		return nil, fmt.Errorf("sign zone %s: %w", zone.FormatName(apex), err)
	}
	return signed, nil
}

// signatureDuration is a signer's share of the time for one signature. It gives a paced signing at least 10,000 a second.
const signatureDuration = 5 * time.Microsecond

// pacedSigner yields to the lookups of the signers.
type pacedSigner struct {
	dnssec.TimedSigner
	pacer *overload.Pacer
}

func (s pacedSigner) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	if err := s.pacer.WaitForStep(ctx, time.Duration(len(messages))*signatureDuration); err != nil {
		return nil, err
	}
	return s.TimedSigner.Sign(ctx, apex, key, messages)
}

// checkInputKeys refuses an input with a DNSKEY record that signing would drop. A key that has signed the input is
// replaced together with its signatures.
func checkInputKeys(ctx context.Context, content *zonefile.Zone, signing *zonekeys.Signing) error {
	splitPoints, err := dnssec.ReadSplitPoints(ctx, content)
	if err != nil {
		return err
	}
	records, apex := splitPoints.ApexRecords, content.Layout.Apex
	signatures := append(dnssec.ListSignatures(records, apex, dns.TypeSOA), dnssec.ListSignatures(records, apex, dns.TypeDNSKEY)...)
	for _, key := range records {
		if key.Type == dns.TypeDNSKEY && len(key.Name) == len(apex) && !signing.HasKey(key.Data) && !dnssec.HasSignatureOf(signatures, key.Data) {
			return fmt.Errorf("the input has DNSKEY %d, which is not a key of zone %s: add it with `stripedns zone keys publish`, "+
				"or delete it from the input: %w", dnssec.GetKeyTag(key.Data), zone.FormatName(apex), catalog.ErrInvalid)
		}
	}
	return nil
}
