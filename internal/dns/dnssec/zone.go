package dnssec

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"iter"
	"runtime"
	"slices"
	"sync"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

const (
	// linksPerJob makes a call of the Signer take about 10 ms, far more than its round trip.
	linksPerJob = 256
	// minJobCount keeps several cores of each of five signers busy.
	minJobCount = 32
	// hashedLabelSize is what an NSEC3 record's owner adds to the apex.
	hashedLabelSize = 33
	// maxRecentAncestors bounds the names that one goroutine remembers, so that it does not add a parent for each of its children.
	maxRecentAncestors = 1 << 12
)

// getJobCount returns the number of concurrent calls of the Signer.
func getJobCount() int { return max(minJobCount, 2*runtime.GOMAXPROCS(0)) }

// zoneSigner is the state of one SignZone.
type zoneSigner struct {
	*Keys
	layout zone.Layout
	serial uint32
	// occluders holds the split points whose children are outside the zone's authority.
	occluders map[string]bool
	chainTTL  uint32
	// bitmaps holds the chain key and the type bitmap of each name in the chain. A key may repeat with an empty bitmap.
	bitmaps *zonefile.Sorter
	emit    func([]zone.Record) error

	// mutex guards Signing.MaxTTL.
	mutex sync.Mutex
}

// SignZone passes every record of the signed form of content to emit, from several goroutines and in no
// particular order. It replaces the records of the managed types, and gives the SOA record serial.
// It raises k.Signing.MaxTTL, so that state must not be shared.
func (k *Keys) SignZone(
	ctx context.Context, content *zonefile.Zone, chain *nsec.Chain, serial uint32, emit func([]zone.Record) error,
) error {
	if chain.IsHashed && len(k.Apex)+hashedLabelSize > zone.MaxNameLength {
		return fmt.Errorf("the name of zone %s leaves no room for NSEC3 hashes: use NSEC", zone.FormatName(k.Apex))
	}
	s := &zoneSigner{Keys: k, layout: zone.Layout{Apex: k.Apex, Chain: chain}, serial: serial, emit: emit}
	s.chainTTL = content.SOA.GetNegativeTTL() // RFC 9077
	splitPoints, err := ReadSplitPoints(ctx, content)
	if err != nil {
		return err
	}
	s.occluders = splitPoints.occluders
	s.bitmaps = content.NewSorter(chain.IsHashed)
	defer s.bitmaps.Close()
	if err := content.ShareRecords(ctx, getJobCount(), func(batches iter.Seq[zonefile.Batch]) error { return s.signStripes(ctx, batches) }); err != nil {
		return err
	}
	return s.signChain(ctx)
}

// SplitPoints holds what the other stripes of a zone depend on.
type SplitPoints struct {
	// ApexRecords are the sorted records of the apex stripe.
	ApexRecords []zone.Record
	// occluders holds the split points whose children are outside the zone's authority.
	occluders map[string]bool
}

// ReadSplitPoints reads the apex and the split points of content.
func ReadSplitPoints(ctx context.Context, content *zonefile.Zone) (*SplitPoints, error) {
	splitPoints, apex := &SplitPoints{occluders: map[string]bool{}}, content.Layout.Apex
	return splitPoints, content.VisitSplitPoints(ctx, func(name []byte, records []zone.Record) {
		if len(name) == len(apex) {
			splitPoints.ApexRecords = records
		}
		if occludesChildren(records, name, apex) {
			splitPoints.occluders[string(name)] = true
		}
	})
}

// signStripes emits the stripes with their signatures, and adds their names to s.bitmaps.
func (s *zoneSigner) signStripes(ctx context.Context, batches iter.Seq[zonefile.Batch]) (err error) {
	var output []zone.Record
	var key []byte
	pending, writer, isAdded := batch{Keys: s.Keys}, s.bitmaps.NewWriter(), map[string]bool{}
	addName := func(name, bitmap []byte) {
		if bitmap == nil {
			if isAdded[string(name)] {
				return
			}
			if len(isAdded) == maxRecentAncestors {
				clear(isAdded)
			}
			isAdded[string(name)] = true
		}
		key = s.layout.Chain.AppendKey(key[:0], name, s.Apex)
		err = cmp.Or(err, writer.Add(ctx, key, bitmap))
	}
	for current := range batches {
		output = output[:0]
		for index := range current.Stripes {
			stripe := &current.Stripes[index]
			records := stripe.Records
			if len(stripe.Name) == len(s.Apex) || slices.ContainsFunc(records, func(record zone.Record) bool { return IsManagedType(record.Type, false) }) {
				records = s.replaceManaged(stripe, s.layout.Chain)
				setSerial(records, s.Apex, s.serial)
			}
			if output = append(output, records...); !zone.IsBelowAny(stripe.Name, s.occluders) {
				pending.addStripe(&output, records, nil)
				visitChainNames(records, &s.layout, s.Signing.Policy.IsOptOut, addName)
			}
		}
		if err == nil {
			err = s.finishJob(ctx, &pending, &output)
		}
		if err != nil {
			return err
		}
	}
	return writer.Flush(ctx)
}

func (s *zoneSigner) finishJob(ctx context.Context, pending *batch, output *[]zone.Record) error {
	if err := pending.finish(ctx); err != nil {
		return err
	}
	maxTTL := s.findMaxTTL(*output)
	s.mutex.Lock()
	s.Signing.MaxTTL = max(s.Signing.MaxTTL, maxTTL)
	s.mutex.Unlock()
	return s.emit(*output)
}

func (s *zoneSigner) signChain(ctx context.Context) error {
	jobs, jobContext := errgroup.WithContext(ctx)
	jobs.SetLimit(getJobCount())
	startJob := func(names []zonefile.Entry) { jobs.Go(func() error { return s.signLinks(jobContext, names) }) }
	var names []zonefile.Entry
	var firstKey []byte
	err := s.bitmaps.Visit(jobContext, func(sorted []zonefile.Entry) error {
		if len(names) == 0 {
			firstKey = bytes.Clone(sorted[0].Key)
		}
		for _, entry := range sorted {
			if last := len(names) - 1; last < 0 || !bytes.Equal(entry.Key, names[last].Key) {
				if len(names) == linksPerJob {
					startJob(append(names, entry))
					names = make([]zonefile.Entry, 0, linksPerJob+1)
				}
				names = append(names, entry)
			} else if len(entry.Value) > 0 {
				names[last] = entry
			}
		}
		return nil
	})
	if err == nil && len(names) > 0 {
		startJob(append(names, zonefile.Entry{Key: firstKey}))
	}
	return cmp.Or(jobs.Wait(), err)
}

// signLinks emits the signed chain record of each of the consecutive names but the last.
func (s *zoneSigner) signLinks(ctx context.Context, names []zonefile.Entry) error {
	output, pending := make([]zone.Record, 0, 2*len(names)), batch{Keys: s.Keys}
	for index, own := range names[:len(names)-1] {
		record := makeChainRecord(&s.layout, own.Key, names[index+1].Key, own.Value, s.Signing.Policy.IsOptOut, s.chainTTL)
		output = append(output, record)
		pending.addRRset(&output, []zone.Record{record}, nil)
	}
	return s.finishJob(ctx, &pending, &output)
}

func setSerial(records []zone.Record, apex []byte, serial uint32) {
	if soa := findRRset(records, apex, dns.TypeSOA); len(soa) > 0 {
		soa[0].Data = zone.CopyWithSerial(soa[0].Data, serial)
	}
}

// UnsignZone is SignZone that only removes the records of the managed types.
func UnsignZone(ctx context.Context, content *zonefile.Zone, serial uint32, emit func([]zone.Record) error) error {
	apex := content.Layout.Apex
	return content.ShareRecords(ctx, runtime.GOMAXPROCS(0), func(batches iter.Seq[zonefile.Batch]) error {
		for current := range batches {
			records := RemoveManaged(current.Records, apex)
			if soa := zone.FindSOA(records); soa != nil && len(soa.Name) == len(apex) {
				soa.Data = zone.CopyWithSerial(soa.Data, serial)
			}
			if err := emit(records); err != nil {
				return err
			}
		}
		return nil
	})
}
