package dnssec

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"unique"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

const (
	// recordsPerJob makes a call of the Signer take about 10 ms, far more than its round trip.
	recordsPerJob = 512
	// concurrentJobCount keeps several cores of each of five signers busy.
	concurrentJobCount = 32
	// hashedLabelSize is what an NSEC3 record's owner adds to the apex.
	hashedLabelSize = 33
)

// zoneSigner is the state of one SignZone.
type zoneSigner struct {
	*Keys
	layout zone.Layout
	serial uint32
	// occluders holds the anchors whose children are outside the zone's authority.
	occluders map[string]bool
	chainTTL  uint32

	// mutex guards names, Signing.MaxTTL and the calls of emit.
	mutex sync.Mutex
	names []chainName
	emit  func([]zone.Record) error
}

// chainName takes about 50 bytes, because few bitmaps are distinct.
type chainName struct {
	key    string
	bitmap unique.Handle[string]
}

// SignZone passes every record of the signed form of content to emit, one call at a time and in no
// particular order. It replaces the records of the managed types, and gives the SOA record serial.
// It raises k.Signing.MaxTTL, so that state must not be shared.
func (k *Keys) SignZone(
	ctx context.Context, content *zonefile.Zone, chain *zone.Chain, serial uint32, emit func([]zone.Record) error,
) error {
	if chain.IsHashed && len(k.Apex)+hashedLabelSize > zone.MaxNameLength {
		return fmt.Errorf("the name of zone %s leaves no room for NSEC3 hashes: use NSEC", zone.FormatName(k.Apex))
	}
	s := &zoneSigner{Keys: k, layout: zone.Layout{Apex: k.Apex, Chain: chain}, serial: serial, emit: emit}
	s.chainTTL = content.SOA.GetNegativeTTL() // RFC 9077
	anchors, err := ReadAnchors(ctx, content)
	if err != nil {
		return err
	}
	s.occluders = anchors.occluders
	if err := visitInJobs(ctx, content, s.signJob); err != nil {
		return err
	}
	return s.signChain(ctx)
}

// Anchors holds what the other stripes of a zone depend on.
type Anchors struct {
	// ApexRecords are the sorted records of the apex stripe.
	ApexRecords []zone.Record
	// occluders holds the anchors whose children are outside the zone's authority.
	occluders map[string]bool
}

// ReadAnchors reads the apex and the split points of content.
func ReadAnchors(ctx context.Context, content *zonefile.Zone) (*Anchors, error) {
	anchors, apex := &Anchors{occluders: map[string]bool{}}, content.Layout.Apex
	return anchors, content.VisitValues(ctx, func(name, value []byte) error {
		if route := content.Layout.Route(name); !route.IsAnchor() {
			return nil
		}
		records, err := zone.ListRecords(slices.Clone(value), apex)
		if len(name) == len(apex) {
			anchors.ApexRecords = records
		}
		if occludesChildren(records, name, apex) {
			anchors.occluders[string(name)] = true
		}
		return err
	})
}

// visitInJobs passes the stripes of content to concurrent calls of runJob.
func visitInJobs(ctx context.Context, content *zonefile.Zone, runJob func(context.Context, []zone.Stripe) error) error {
	jobs, ctx := errgroup.WithContext(ctx)
	jobs.SetLimit(concurrentJobCount)
	var stripes []zone.Stripe
	decoder, recordCount := new(zone.Decoder), 0
	startJob := func(stripes []zone.Stripe) { jobs.Go(func() error { return runJob(ctx, stripes) }) }
	err := content.VisitValues(ctx, func(_, value []byte) error {
		stripe, err := decoder.Decode(slices.Clone(value), content.Layout.Apex)
		stripes, recordCount = append(stripes, stripe), recordCount+len(stripe.Records)
		if recordCount >= recordsPerJob {
			startJob(stripes)
			stripes, decoder, recordCount = nil, new(zone.Decoder), 0
		}
		return err
	})
	startJob(stripes)
	return cmp.Or(jobs.Wait(), err)
}

func (s *zoneSigner) signJob(ctx context.Context, stripes []zone.Stripe) error {
	var output []zone.Record
	var names []chainName
	pending := batch{Keys: s.Keys}
	for index := range stripes {
		records := s.replaceManaged(&stripes[index], s.layout.Chain)
		setSerial(records, s.Apex, s.serial)
		if output = append(output, records...); zone.IsBelowAny(stripes[index].Name, s.occluders) {
			continue
		}
		pending.addStripe(&output, records, nil)
		visitChainNames(records, &s.layout, s.Signing.Policy.IsOptOut, func(name, bitmap []byte) {
			names = append(names, chainName{string(s.layout.Chain.AppendKey(nil, name, s.Apex)), unique.Make(string(bitmap))})
		})
	}
	return s.finishJob(ctx, &pending, &output, names)
}

func (s *zoneSigner) finishJob(ctx context.Context, pending *batch, output *[]zone.Record, names []chainName) error {
	if err := pending.finish(ctx); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.names, s.Signing.MaxTTL = append(s.names, names...), max(s.Signing.MaxTTL, s.findMaxTTL(*output))
	return s.emit(*output)
}

func (s *zoneSigner) signChain(ctx context.Context) error {
	// Of the entries for one name, that with a bitmap comes first and stays.
	slices.SortFunc(s.names, func(a, b chainName) int {
		if order := strings.Compare(a.key, b.key); order != 0 {
			return order
		}
		return cmp.Compare(len(b.bitmap.Value()), len(a.bitmap.Value()))
	})
	names := slices.CompactFunc(s.names, func(a, b chainName) bool { return a.key == b.key })
	jobs, jobContext := errgroup.WithContext(ctx)
	jobs.SetLimit(concurrentJobCount)
	for start := 0; start < len(names) && jobContext.Err() == nil; start += recordsPerJob / 2 {
		jobs.Go(func() error {
			var output []zone.Record
			pending := batch{Keys: s.Keys}
			for index := start; index < min(start+recordsPerJob/2, len(names)); index++ {
				own, next := names[index], names[(index+1)%len(names)]
				record := makeChainRecord(&s.layout, []byte(own.key), []byte(next.key), []byte(own.bitmap.Value()), s.Signing.Policy.IsOptOut,
					s.chainTTL)
				output = append(output, record)
				pending.addRRset(&output, []zone.Record{record}, nil)
			}
			return s.finishJob(jobContext, &pending, &output, nil)
		})
	}
	return cmp.Or(jobs.Wait(), context.Cause(ctx))
}

func setSerial(records []zone.Record, apex []byte, serial uint32) {
	if soa := findRRset(records, apex, dns.TypeSOA); len(soa) > 0 {
		soa[0].Data = zone.CopyWithSerial(soa[0].Data, serial)
	}
}

// UnsignZone is SignZone that only removes the records of the managed types.
func UnsignZone(ctx context.Context, content *zonefile.Zone, serial uint32, emit func([]zone.Record) error) error {
	apex := content.Layout.Apex
	return content.VisitValues(ctx, func(_, value []byte) error {
		records, err := zone.ListRecords(value, apex)
		if err != nil {
			return err
		}
		setSerial(records, apex, serial)
		return emit(RemoveManaged(records, apex))
	})
}
