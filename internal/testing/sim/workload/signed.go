package workload

import (
	"context"
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/testing/sim/history"
	"github.com/stripedns/stripedns/internal/testing/sim/world"
)

// digestSigner stands in for the signers. Its signatures are digests, which keeps a run reproducible.
type digestSigner struct{ getTime func() time.Time }

func (s digestSigner) GetTime(context.Context) (int64, error) { return s.getTime().Unix(), nil }

func (digestSigner) Sign(_ context.Context, _, _ []byte, messages [][]byte) (signatures [][]byte, err error) {
	for _, message := range messages {
		digest := sha256.Sum256(message)
		signatures = append(signatures, digest[:])
	}
	return signatures, nil
}

// ImportSigned creates the parent zone with only its apex, signed by the cluster, and reports whether that
// succeeded. The history omits it.
func (z *Zones) ImportSigned(f *world.FrontEnd, denial dnssec.Denial) bool {
	return z.ImportText(f, denial, "")
}

const soaLine = "@ 60 SOA ns.invalid. admin.invalid. 1 60 60 60 60\n"

// ImportText is ImportSigned with further lines of a master file. An empty denial leaves the zone unsigned.
func (z *Zones) ImportText(f *world.FrontEnd, denial dnssec.Denial, lines string) bool {
	ctx, g, name := context.Background(), z.getGateway(f), getApex(history.ParentZone)
	key := []byte{1, 1, 3, dns.ECDSAP256SHA256, 1}
	keys := dnssec.Keys{Apex: []byte(name), Signer: digestSigner{}, Now: startTime, Signing: &zonekeys.Signing{
		Policy: zonekeys.SigningPolicy{IsOptOut: denial == dnssec.NSEC3OptOut, ValiditySeconds: 86400},
		Keys:   []zonekeys.SigningKey{{Data: key, IsKSK: true, State: zonekeys.KeyActive}, {Data: key, State: zonekeys.KeyActive}},
	}}
	options := zonefile.Options{Origin: keys.Apex, IsRestore: true}
	content := require(zonefile.Read(ctx, strings.NewReader(soaLine+lines), options))
	defer content.Close()
	if denial == "" {
		keys.Signing = nil
	} else {
		var mutex sync.Mutex
		var text []byte
		err := keys.SignZone(ctx, content, denial.NewChain(), 1, func(records []zone.Record) error {
			mutex.Lock()
			defer mutex.Unlock()
			for index := range records {
				text = zonefile.AppendRecord(text, &records[index])
			}
			return nil
		})
		options.HasOwningLeaves = g.catalog.GetState().GetFormat() >= kv.Format4
		content = require(zonefile.Read(ctx, strings.NewReader(string(require(text, err))), options))
		defer content.Close()
	}

	staged, err := g.catalog.StageZone(ctx, name, false)
	if err != nil {
		return false
	}
	staged.Signing = keys.Signing
	if z.IsColocated && content.Layout.HasOwningLeaves && staged.Colocate(ctx, content.Layout.Chain) != nil {
		return false
	}
	return content.VisitStripes(ctx, crc32.ChecksumIEEE, func(name, value []byte) error {
		item := kv.Item{Key: g.catalog.GetState().MakeKey(staged.ID, name), Value: slices.Clone(value)}
		return f.Write(ctx, kv.Write{Kind: kv.WriteLoad, Shard: item.Key.Shard(z.genesis.ShardCount), Items: []kv.Item{item}})[0].Err
	}) == nil && staged.Commit(ctx, content.Layout, &content.SOA) == nil
}

// CheckProof looks name up with the DO flag, and reports whether that succeeded. It fails the world if the chain contradicts
// the answer, or if an answer has no signature. The history omits it.
func (z *Zones) CheckProof(f *world.FrontEnd, name string, recordType uint16) bool {
	response, err := z.getGateway(f).runLookup(name, recordType, true)
	if err != nil {
		return false
	}
	isSignature := func(record dns.RR) bool { return record.Header().Rrtype == dns.TypeRRSIG }
	if response.IsUnproven ||
		len(response.Answer) > 0 && !slices.ContainsFunc(response.Answer, isSignature) {
		z.world.Fail(fmt.Errorf("%w: %s does not validate: %s", ErrWrongAnswer, name, strings.Join(strings.Fields(response.String()), " ")))
	}
	return true
}
