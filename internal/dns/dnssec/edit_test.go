package dnssec_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const origin = "example."

var (
	apex    = []byte("\x07example\x00")
	denials = []dnssec.Denial{dnssec.NSEC3, dnssec.NSEC3OptOut, dnssec.NSEC}
)

func newSignedCluster(t *testing.T, denial dnssec.Denial, seed uint64) *querytest.Process {
	process := querytest.NewCluster(t, zonetest.Generate(origin, seed, 300).Text)
	process.Sign(origin, denial)
	return process
}

// exportVerified verifies each signature with the DNS library, and returns the records with only the type and key tag of each signature.
func exportVerified(t *testing.T, process *querytest.Process) (lines []string) {
	t.Helper()
	var text strings.Builder
	require.NoError(t, process.Transfer.ExportText(t.Context(), apex, &text))
	var signatures []*dns.RRSIG
	rrsets, keys := map[string][]dns.RR{}, map[uint16]*dns.DNSKEY{}
	parser := dns.NewZoneParser(strings.NewReader(text.String()), "", "")
	for record, isParsed := parser.Next(); isParsed; record, isParsed = parser.Next() {
		line, header := record.String(), record.Header()
		switch record := record.(type) {
		case *dns.RRSIG:
			signatures, line = append(signatures, record), fmt.Sprint(header.Name, " RRSIG ", dns.Type(record.TypeCovered), record.KeyTag)
		case *dns.DNSKEY:
			keys[record.KeyTag()] = record
		case *dns.SOA:
			line = "SOA"
		}
		rrsetKey := fmt.Sprint(header.Name, header.Rrtype)
		lines, rrsets[rrsetKey] = append(lines, line), append(rrsets[rrsetKey], record)
	}
	require.NoError(t, parser.Err())
	for _, signature := range signatures {
		require.NoError(t, signature.Verify(keys[signature.KeyTag], rrsets[fmt.Sprint(signature.Hdr.Name, signature.TypeCovered)]), "%s",
			signature)
	}
	slices.Sort(lines)
	return lines
}

// requireEqualToRebuild compares the zone with the result of signing its content from scratch.
func requireEqualToRebuild(t *testing.T, process *querytest.Process) {
	t.Helper()
	var text strings.Builder
	require.NoError(t, process.Transfer.ExportText(t.Context(), apex, &text))
	served, fresh := process.Catalog.GetState().FindZone(catalog.Name(apex)), querytest.NewCluster(t)
	_, err := fresh.Transfer.Import(t.Context(), zoneio.FromReader(strings.NewReader(text.String())), zoneio.Options{
		ChooseSigning: func(*catalog.Zone) (*zoneio.Signing, error) {
			return &zoneio.Signing{Keys: served.Signing, Chain: new(*served.Layout.Chain)}, nil
		},
	})
	require.NoError(t, err)
	require.Equal(t, exportVerified(t, fresh), exportVerified(t, process))
}

func resolveWithDO(ctx context.Context, resolver *querytest.Resolver, name string, recordType uint16, now int64) (*dns.Msg, error) {
	wireName, _ := zone.ParseName(name)
	start := dnswire.AppendStart(nil, 1, dnswire.FlagResponse, wireName, recordType, dns.ClassINET)
	answer, err := resolver.Resolve(ctx, query.Question{Start: start, SizeLimit: 4096, IsDNSSECOK: true}, now)
	if err != nil {
		return nil, err
	}
	response := new(dns.Msg)
	if err = response.Unpack(answer.Message); answer.IsUnproven {
		err = fmt.Errorf("the proof contradicts the answer:\n%s", response)
	}
	return response, err
}

func TestConcurrentUpdatesKeepTheZoneValid(t *testing.T) {
	for seed, denial := range denials {
		t.Run(string(denial), func(t *testing.T) {
			t.Parallel()
			first := newSignedCluster(t, denial, uint64(seed))
			var writers, readers sync.WaitGroup
			var isDone atomic.Bool
			for index := range uint64(4) {
				writer, random := first.NewProcess(), rand.New(rand.NewPCG(uint64(seed), index))
				writers.Go(func() {
					defer writer.Coordinator.WaitForCleanups()
					for range 100 {
						changes := zonetest.DrawChanges(random, origin, 300)
						assert.Equal(t, dns.RcodeSuccess, writer.TryUpdate(origin, changes...), "%q", changes)
					}
				})
			}
			readers.Go(func() {
				reader, random := first.NewProcess(), rand.New(rand.NewPCG(uint64(seed), 9))
				// The time stands still, so the cached proofs become outdated.
				for resolver := reader.NewResolver(); !isDone.Load() && !t.Failed(); runtime.Gosched() {
					_, err := resolveWithDO(t.Context(), resolver, zonetest.DrawName(random, origin), []uint16{dns.TypeA, dns.TypeDS}[random.IntN(2)], 1)
					assert.NoError(t, err)
				}
			})
			writers.Wait()
			isDone.Store(true)
			readers.Wait()
			requireEqualToRebuild(t, first)
		})
	}
}

// A chain that starts with the apex alone grows through splits of its only page, and shrinks again.
func TestChainGrowsAndShrinks(t *testing.T) {
	for _, denial := range denials {
		process := querytest.NewCluster(t,
			"example. 300 SOA ns.invalid. hostmaster.example. 1 7200 3600 1209600 60\nexample. 300 NS ns.invalid.\n")
		process.Sign(origin, denial)
		resolver := process.NewResolver()
		for _, format := range []string{"add host%d.example. 60 A 192.0.2.1", "delete host%d.example."} {
			for batch := range 30 {
				var changes []string
				for index := range 10 {
					changes = append(changes, fmt.Sprintf(format, 10*batch+index))
				}
				process.Update(origin, changes...)
				response, err := resolveWithDO(t.Context(), resolver, fmt.Sprintf("host%d0x.example.", batch), dns.TypeA, 1)
				require.NoError(t, err)
				require.Equal(t, dns.RcodeNameError, response.Rcode)
			}
			require.NotEmpty(t, exportVerified(t, process))
		}
		requireEqualToRebuild(t, process)
	}
}

// An update between the reads of the stripe and of the page gives a proof for another state.
func TestContradictingProofIsReadAgain(t *testing.T) {
	for _, denial := range []dnssec.Denial{dnssec.NSEC3, dnssec.NSEC} {
		writer := newSignedCluster(t, denial, 0)
		reader, nameKey, isNameRead := writer.NewProcess(), writer.GetKey("new.example."), false
		reader.Store.ReadHook = func(key kv.Key) error {
			if isNameRead {
				reader.Store.ReadHook = nil
				writer.Update(origin, "add new.example. 60 A 192.0.2.1")
			}
			isNameRead = isNameRead || key == nameKey
			return nil
		}
		response, err := resolveWithDO(t.Context(), reader.NewResolver(), "new.example.", dns.TypeA, 1)
		require.NoError(t, err)
		require.Len(t, response.Answer, 2, "%s", response)
	}
}

func TestSharedProofsAreCachedAndSurviveAnOutage(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3OptOut, 0)
	resolver, readKeys := process.NewResolver(), []kv.Key{}
	countReads := func(now int64, hook func(kv.Key) error) int {
		readKeys, process.Store.ReadHook = nil, func(key kv.Key) error { readKeys = append(readKeys, key); return hook(key) }
		response, err := resolveWithDO(t.Context(), resolver, "absent.example.", dns.TypeA, now)
		require.NoError(t, err)
		require.Equal(t, dns.RcodeNameError, response.Rcode)
		return len(readKeys)
	}
	allowRead := func(kv.Key) error { return nil }
	require.Greater(t, countReads(1, allowRead), 2)
	require.Equal(t, 2, countReads(1, allowRead), "expected the stripe and one page")
	ownKeys := readKeys
	require.Greater(t, countReads(2, func(key kv.Key) error {
		if !slices.Contains(ownKeys, key) {
			return kv.ErrNoQuorum
		}
		return nil
	}), 2, "expected an attempt to refresh")
}

func TestRepeatedPositiveAnswerReadsNoPage(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 0)
	resolver, readCount := process.NewResolver(), 0
	process.Store.ReadHook = func(kv.Key) error { readCount++; return nil }
	for _, expected := range []int{2, 1} {
		readCount = 0
		_, err := resolveWithDO(t.Context(), resolver, "ns.example.", dns.TypeA, 1)
		require.NoError(t, err)
		require.Equal(t, expected, readCount)
	}
}

type failingSigner struct{ dnssec.TimedSigner }

func (failingSigner) Sign(context.Context, []byte, []byte, [][]byte) ([][]byte, error) {
	return nil, errors.New("no signer")
}

func TestOnlySignedDataNeedsASigner(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3OptOut, 0)
	process.Update(origin, "add secure.example. 60 NS ns.invalid.", "add secure.example. 60 DS 1 13 2 "+strings.Repeat("ab", 32))
	process.Coordinator.WaitForCleanups()
	process.Coordinator = update.NewCoordinator(process.Store, process.Catalog, update.Options{Signer: failingSigner{process.Transfer.Signer}})
	for _, changes := range [][]string{
		{"add child.example. 60 NS ns.child.example.", "add ns.child.example. 60 A 192.0.2.1"},
		{"add secure.example. 60 NS ns2.invalid."}, {"delete child.example. NS", "delete ns.child.example."},
	} {
		readCount, writeCount := process.Store.ReadCalls.Load(), 0
		process.Store.WriteHook = func(kv.Write) kvtest.Fault { writeCount++; return kvtest.NoFault }
		process.Update(origin, changes...)
		require.Equal(t, []int{0, 1}, []int{int(process.Store.ReadCalls.Load() - readCount), writeCount}, "reads and writes of %q", changes)
	}
	process.Store.WriteHook = nil
	before := exportVerified(t, process)
	for _, change := range []string{"delete secure.example. DS", "delete secure.example.", "add host.example. 60 A 192.0.2.1",
		"add a.ns.example. 60 A 192.0.2.1"} {
		require.Equal(t, dns.RcodeRefused, process.TryUpdate(origin, change), change)
	}
	require.Equal(t, before, exportVerified(t, process))
}

func TestRefusedUpdates(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 0)
	before := exportVerified(t, process)
	for expected, updates := range map[int][][]string{
		dns.RcodeRefused: {
			{"delete ns.example. RRSIG"}, {"delete example. DNSKEY"}, {"add example. 0 NSEC3PARAM 1 0 5 ab"}, {"add x.example. 60 NSEC example. A"},
			{"add example. 60 DNAME invalid."},
		},
		dns.RcodeYXDomain: {{"nxdomain ns.example.", "add other.example. 60 A 192.0.2.1"}},
		dns.RcodeSuccess:  {{"delete example."}},
	} {
		for _, changes := range updates {
			require.Equal(t, expected, process.TryUpdate(origin, changes...), "%q", changes)
		}
	}
	require.Equal(t, before, exportVerified(t, process))
}

// A front end that signed with the old ZSK, and resumes after the rollover, must sign again.
func TestPublishedKeyChangeFencesAnUpdate(t *testing.T) {
	operator := newSignedCluster(t, dnssec.NSEC3, 0)
	paused, newKey := operator.NewProcess(), operator.GenerateKey(false)
	var once sync.Once
	paused.Store.WriteHook = func(kv.Write) kvtest.Fault {
		once.Do(func() {
			served := operator.Catalog.GetState().FindZone(catalog.Name(apex))
			next := served.Signing.Clone()
			next.Keys[1] = newKey
			assert.NoError(t, operator.Catalog.SetSigning(t.Context(), served.ID, next))
			assert.NoError(t, operator.Catalog.Publish(t.Context(), operator.Catalog.GetState().Version))
		})
		return kvtest.NoFault
	}
	paused.Update(origin, "add ns.example. 300 A 192.0.2.99")
	response, err := resolveWithDO(t.Context(), paused.NewResolver(), "ns.example.", dns.TypeA, 1)
	require.NoError(t, err)
	require.Len(t, response.Answer, 3)
	require.Equal(t, dnssec.GetKeyTag(newKey.Data), response.Answer[2].(*dns.RRSIG).KeyTag)
}
