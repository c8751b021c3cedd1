package dnssec

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/big"
	"runtime"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// ErrBogus means that a validating resolver would reject an RRset.
var ErrBogus = errors.New("the zone does not validate")

// CheckRSAKey returns an error unless Go's library can use a key with these numbers.
func CheckRSAKey(exponent, modulus *big.Int) error {
	if exponent.Cmp(big.NewInt(math.MaxInt32)) > 0 {
		return fmt.Errorf("the RSA exponent %s is not supported, expected at most %d", exponent, math.MaxInt32)
	}
	if modulus.BitLen() < 1024 || modulus.BitLen() > 4096 {
		return fmt.Errorf("an RSA key of %d bits is not supported, expected 1024 to 4096", modulus.BitLen())
	}
	return nil
}

// CheckVerifiable returns an error unless Verify can judge the signatures of the DNSKEY record with this data.
func CheckVerifiable(key []byte) error {
	switch algorithm := GetAlgorithm(key); {
	case IsRSA(algorithm):
		return CheckRSAKey(parseRSAKey(key))
	case algorithm == dns.ECDSAP256SHA256 || algorithm == dns.ECDSAP384SHA384 || algorithm == dns.ED25519:
		return nil
	default:
		return fmt.Errorf("DNSSEC algorithm %d is not supported", algorithm)
	}
}

// Verifier checks the signatures of a zone that was signed elsewhere. Of a signature whose key fails CheckVerifiable, it
// checks only the dates. It is safe for concurrent use.
type Verifier struct {
	apex []byte
	keys []zone.Record
	now  int64
}

// NewVerifier takes the keys from the sorted records of the apex stripe. now is in Unix seconds.
func NewVerifier(apex []byte, apexRecords []zone.Record, now int64) *Verifier {
	return &Verifier{apex: apex, keys: findRRset(apexRecords, apex, dns.TypeDNSKEY), now: now}
}

// VerifyStripe returns ErrBogus unless each authoritative RRset in the sorted records of a stripe has a valid signature.
// It skips the RRsets that verified, an earlier content of the stripe, has with the same signatures.
func (v *Verifier) VerifyStripe(records, verified []zone.Record) error {
	for current := range listNodes(records, v.apex) {
		for rrset := range groupRecords(current.records, haveSameRRset) {
			recordType := rrset[0].Type
			if !current.isSigned(recordType) {
				continue
			}
			signatures := ListSignatures(current.records, current.name, recordType)
			if areIdentical(rrset, findRRset(verified, current.name, recordType)) &&
				areIdentical(signatures, ListSignatures(verified, current.name, recordType)) {
				continue
			}
			if err := v.verifyRRset(rrset, signatures); err != nil {
				return fmt.Errorf("%w: %s %s: %w", ErrBogus, zone.FormatName(current.name), dns.Type(recordType), err)
			}
		}
	}
	return nil
}

// LacksKeyOf reports whether the sorted records of another apex stripe have a key that the verifier has not.
func (v *Verifier) LacksKeyOf(apexRecords []zone.Record) bool {
	return slices.ContainsFunc(findRRset(apexRecords, v.apex, dns.TypeDNSKEY), func(old zone.Record) bool {
		return !slices.ContainsFunc(v.keys, func(key zone.Record) bool { return slices.Equal(key.Data, old.Data) })
	})
}

// VerifyKeyTags returns ErrBogus if the signatures of an RRset name none of the keys. The records of each name are adjacent and sorted.
func (v *Verifier) VerifyKeyTags(records []zone.Record) error {
	for run := range groupRecords(records, haveSameName) {
		for rrset := range groupRecords(run, haveSameRRset) {
			signatures := ListSignatures(run, rrset[0].Name, rrset[0].Type)
			if len(signatures) > 0 && !slices.ContainsFunc(v.keys, func(key zone.Record) bool { return HasSignatureOf(signatures, key.Data) }) {
				return fmt.Errorf("%w: %s %s: %w", ErrBogus, zone.FormatName(rrset[0].Name), dns.Type(rrset[0].Type), errNoSignature)
			}
		}
	}
	return nil
}

// ListSignatures returns the RRSIG records of one RRset among sorted records.
func ListSignatures(records []zone.Record, name []byte, recordType uint16) []zone.Record {
	return filterRecords(findRRset(records, name, dns.TypeRRSIG), func(signature *zone.Record) bool {
		return len(signature.Data) > rrsigSignerOffset && signature.GetCoveredType() == recordType
	})
}

// HasSignatureOf reports whether one of signatures names key, whether or not it is valid.
func HasSignatureOf(signatures []zone.Record, key []byte) bool {
	return slices.ContainsFunc(signatures, func(signature zone.Record) bool { return isMadeBy(signature.Data, key) })
}

func (v *Verifier) verifyRRset(rrset, signatures []zone.Record) error {
	err := errNoSignature
	for _, signature := range signatures {
		for _, key := range v.keys {
			if !isMadeBy(signature.Data, key.Data) || HasFlag(key.Data, dns.REVOKE) {
				continue
			}
			err = v.verifySignature(signature, key.Data, rrset)
			if err == nil {
				return nil
			}
			err = fmt.Errorf("the signature of key %d %w", GetKeyTag(key.Data), err)
		}
	}
	return err
}

var errNoSignature = errors.New("no key of the zone has signed the records")

func (v *Verifier) verifySignature(signature zone.Record, key []byte, rrset []zone.Record) error {
	formatTime := func(seconds int64) string { return time.Unix(seconds, 0).UTC().Format(time.RFC3339) }
	switch inception, expiry := GetInception(signature.Data, v.now), GetExpiry(signature.Data, v.now); {
	case expiry < v.now:
		return fmt.Errorf("expired at %s", formatTime(expiry))
	case inception > v.now+expiryMarginSeconds:
		return fmt.Errorf("is not valid before %s", formatTime(inception))
	case Verify(signature, v.apex, key, rrset) != nil && CheckVerifiable(key) == nil:
		return errors.New("does not match the records")
	default:
		return nil
	}
}

// VerifyZone is Verifier.VerifyStripe for a whole zone.
func VerifyZone(ctx context.Context, content *zonefile.Zone, now int64) error {
	splitPoints, err := ReadSplitPoints(ctx, content)
	if err != nil {
		return err
	}
	verifier := NewVerifier(content.Layout.Apex, splitPoints.ApexRecords, now)
	return content.ShareRecords(ctx, runtime.GOMAXPROCS(0), func(batches iter.Seq[zonefile.Batch]) error {
		for current := range batches {
			for _, stripe := range current.Stripes {
				if zone.IsBelowAny(stripe.Name, splitPoints.occluders) && !holdsNSEC3(stripe.Records) {
					continue
				}
				if err := verifier.VerifyStripe(stripe.Records, nil); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// VerifyChain returns an error that wraps zonefile.ErrInvalidChain if the chain of a signed zone denies an authoritative name or RRset.
// It accepts chain records for further names, because signers differ in their treatment of occluded ones.
func VerifyChain(ctx context.Context, content *zonefile.Zone) error {
	splitPoints, err := ReadSplitPoints(ctx, content)
	if err != nil {
		return err
	}
	return content.CheckChainNames(ctx, func(stripe *zone.Stripe) iter.Seq[zonefile.ChainName] {
		if zone.IsBelowAny(stripe.Name, splitPoints.occluders) {
			return listChainNames(nil, content.Layout.Apex)
		}
		return listChainNames(stripe.Records, content.Layout.Apex)
	})
}

// listChainNames yields the names among the sorted records of one stripe that the chain must not deny.
func listChainNames(records []zone.Record, apex []byte) iter.Seq[zonefile.ChainName] {
	return func(yield func(zonefile.ChainName) bool) {
		for current := range listNodes(records, apex) {
			// Resolvers do not use NSEC3PARAM (RFC 5155, section 4), so its denial is no reason to refuse a zone.
			types := slices.DeleteFunc(current.listDataTypes(), func(recordType uint16) bool { return recordType == dns.TypeNSEC3PARAM })
			isInsecure := current.isCut && !current.hasType(dns.TypeDS)
			if len(types) > 0 && !yield(zonefile.ChainName{Name: current.name, Types: types, IsInsecureDelegation: isInsecure}) {
				return
			}
		}
	}
}
