package reconcile

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const (
	origin   = "test."
	apexText = "$ORIGIN test.\n$TTL 300\n@ SOA ns.invalid. admin 1 7200 3600 1209600 300\n@ NS ns.invalid.\n"
)

type fixture struct {
	*querytest.Process
	t *testing.T
	// client sends the other updates.
	client *querytest.Process
}

// runTest runs a sequencer beside test, in virtual time.
func runTest(t *testing.T, text string, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		client := querytest.NewCluster(t, text)
		defer client.StartSequencer()()
		f := &fixture{Process: client.NewProcess(), t: t, client: client}
		defer f.Coordinator.WaitForCleanups()
		defer client.Coordinator.WaitForCleanups()
		test(f)
	})
}

func refuseRisk(risk error) error { return risk }

func (f *fixture) makePlan(text string, options Options) (*Plan, error) {
	plan, err := MakePlan(f.t.Context(), f.Transfer, zoneio.FromReader(strings.NewReader(text)), options)
	if err == nil {
		f.t.Cleanup(func() { require.NoError(f.t, plan.Close()) })
	}
	return plan, err
}

// apply returns "OUTCOME NAME" for each change.
func (f *fixture) apply(plan *Plan) (lines []string, err error) {
	updater := &Updater{f.Coordinator, f.Catalog.GetState().FindCredential(access.TSIGKey, "admin.")}
	_, err = plan.Apply(f.t.Context(), updater, func(change *Change) error {
		lines = append(lines, fmt.Sprint(change.Outcome, " ", zone.FormatName(slices.Concat(change.Removed, change.Added)[0].Name)))
		return nil
	})
	return lines, err
}

func (f *fixture) reconcile(text string, options Options) []string {
	f.t.Helper()
	plan, err := f.makePlan(text, options)
	require.NoError(f.t, err)
	lines, err := f.apply(plan)
	require.NoError(f.t, err)
	return lines
}

func export(t *testing.T, process *querytest.Process) string {
	var text strings.Builder
	require.NoError(t, process.Transfer.ExportSerial(t.Context(), []byte("\x04test\x00"), &text))
	return text.String()
}

// listRecords omits the serial, the letter case and the DNSSEC records.
func listRecords(t *testing.T, process *querytest.Process) (lines []string) {
	apex := []byte("\x04test\x00")
	require.NoError(t, process.Transfer.ExportRecords(t.Context(), apex, func(records []zone.Record) error {
		for _, record := range dnssec.RemoveManaged(records, apex) {
			if record.Type == dns.TypeSOA {
				record.Data = zone.CopyWithSerial(record.Data, 0)
			}
			lines = append(lines, strings.ToLower(string(zonefile.AppendRecord(nil, &record))))
		}
		return nil
	}))
	slices.Sort(lines)
	return lines
}

// expectContent compares the zone with an import of text.
func (f *fixture) expectContent(text string) {
	f.t.Helper()
	require.Equal(f.t, listRecords(f.t, querytest.NewCluster(f.t, text)), listRecords(f.t, f.client))
}

func TestResultEqualsAnImport(t *testing.T) {
	texts := []string{
		apexText + "a A 192.0.2.1\nb CNAME a\nd NS ns.d\nns.d A 192.0.2.2\n" + querytest.FormatSplitPoint("co"),
		strings.NewReplacer("7200", "60", "NS ns.invalid.", "NS other.invalid.").Replace(apexText) +
			"a CNAME b\nb 5 A 192.0.2.1\nd 7 NS ns.d\n* TXT any\nco DNAME elsewhere.invalid.\n" + querytest.FormatSplitPoint("new"),
		apexText + querytest.FormatSplitPoint("co"),
	}
	for seed := range uint64(4) {
		texts = append(texts, zonetest.Generate(origin, seed, 300).Text)
	}
	for _, isSigned := range []bool{false, true} {
		runTest(t, apexText, func(f *fixture) {
			if isSigned {
				f.client.Sign(origin, dnssec.NSEC3OptOut)
			}
			for _, text := range append(texts, apexText) {
				require.NotEmpty(f.t, f.reconcile(text, Options{}))
				f.expectContent(text)
				require.Empty(f.t, f.reconcile(text, Options{}))
			}
		})
	}
}

func TestSpellingAndSerialAreNoDifference(t *testing.T) {
	runTest(t, apexText+"a MX 1 mail\nb TXT text\n", func(f *fixture) {
		require.Equal(f.t, []string{"applied b.test."}, f.reconcile(strings.ToUpper(strings.Replace(apexText, " 1 ", " 99 ", 1)+"a MX 1 mail\nb TXT text\n"), Options{}))
		require.Contains(f.t, export(f.t, f.client), "admin.test. 2 ")
	})
}

func TestUpdatesAfterTheStartAreKept(t *testing.T) {
	const names = "a A 192.0.2.1\nb A 192.0.2.1\nc A 192.0.2.1\nd A 192.0.2.1\ne A 192.0.2.1\n"
	runTest(t, apexText+names, func(f *fixture) {
		f.client.Update(origin, "add before 300 A 192.0.2.9")
		plan, err := MakePlan(f.t.Context(), f.Transfer, func(ctx context.Context, options zonefile.Options) (*zonefile.Zone, error) {
			content, err := zonefile.Read(ctx, strings.NewReader(apexText+strings.ReplaceAll(names, ".1", ".2")), options)
			f.client.Update(origin, "add a 300 A 192.0.2.9", "add new 300 A 192.0.2.9")
			export(f.t, f.client) // The snapshot has the update.
			return content, err
		}, Options{})
		require.NoError(f.t, err)
		defer plan.Close()
		f.client.Update(origin, "delete b", "delete e", "add e 300 A 192.0.2.2")
		// This one arrives between the last read and the write.
		key := f.GetKey("c.test.")
		changeOnce := sync.OnceFunc(func() { f.client.Update(origin, "add c 300 TXT text") })
		f.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Key == key {
				changeOnce()
			}
			return kvtest.NoFault
		}
		lines, err := f.apply(plan)
		require.NoError(f.t, err)
		require.Equal(f.t, []string{"kept a.test.", "kept b.test.", "applied before.test.", "kept c.test.", "applied d.test.", "kept new.test."}, lines)
		f.expectContent(apexText + "a A 192.0.2.1\na A 192.0.2.9\nc A 192.0.2.1\nc TXT text\nd A 192.0.2.2\ne A 192.0.2.2\nnew A 192.0.2.9\n")
	})
}

func TestEditedExportKeepsLaterUpdates(t *testing.T) {
	runTest(t, apexText+"a A 192.0.2.1\n", func(f *fixture) {
		edited, guarded := export(f.t, f.client)+"b.test. 300 A 192.0.2.2\n", Options{Options: zoneio.Options{AcceptRisk: refuseRisk}}
		f.client.Update(origin, "add later 300 A 192.0.2.3")
		require.Equal(f.t, []string{"applied b.test.", "kept later.test."}, f.reconcile(edited, guarded))
		require.Equal(f.t, []string{"kept later.test."}, f.reconcile(edited, guarded))
		_, err := f.makePlan(strings.Replace(edited, "admin.test. 1 ", "admin.test. 2 ", 1), guarded)
		require.ErrorIs(f.t, err, zoneio.ErrOutdatedExport)
		_, err = f.makePlan(edited, Options{Since: new(uint32(99))})
		require.ErrorIs(f.t, err, changelog.ErrNoHistory)
		// The acceptance of every risk, as by --force, keeps the update too (N421).
		require.Equal(f.t, []string{"kept later.test."}, f.reconcile(edited, Options{}))
		require.Equal(f.t, []string{"applied later.test."}, f.reconcile(edited, Options{Since: new(uint32(3))}))
		require.Equal(f.t, []string{"applied b.test."}, f.reconcile(strings.NewReplacer("admin.test. 1 ", "admin.test. 99 ", "192.0.2.2", "192.0.2.9").Replace(edited), Options{}))
	})
}

func TestTruncatedInputIsRefused(t *testing.T) {
	text := apexText + "$GENERATE 1-100 d$ NS ns.example.\nlast NS ns.example.net.\n"
	runTest(t, text, func(f *fixture) {
		// The order of an export is random, so a cut before its last record could remove the apex.
		exported := strings.Replace(export(f.t, f.client), "ns.example.net.\n", "ns.other.\n", 1)
		lastLineOffset := strings.LastIndex(strings.TrimSuffix(exported, "\n"), "\n") + 1
		for input, expected := range map[string]error{
			strings.Replace(text, "1-100", "1-80", 1): zoneio.ErrLargeReduction,
			strings.TrimSuffix(text, "et.\n"):         zoneio.ErrTruncatedRecord,
			exported[:lastLineOffset]:                 zoneio.ErrIncompleteExport,
		} {
			_, err := f.makePlan(input, Options{Options: zoneio.Options{AcceptRisk: refuseRisk}})
			require.ErrorIs(f.t, err, expected)
		}
		_, err := f.makePlan(text, Options{MaxServedCount: 100})
		require.ErrorIs(f.t, err, ErrZoneTooLarge)
	})
}

func TestIncompleteRunCanBeRepeated(t *testing.T) {
	runTest(t, apexText+"$GENERATE 1-100 d$ NS ns.example.\n", func(f *fixture) {
		setLimit := func(count uint32) {
			require.NoError(f.t, f.Catalog.SetDeletionLimit(f.t.Context(), access.TSIGKey, "admin.", access.DeletionLimit{Count: count, Period: time.Hour}))
		}
		setLimit(30)
		plan, err := f.makePlan(apexText, Options{})
		require.NoError(f.t, err)
		lines, err := f.apply(plan)
		require.True(f.t, errors.Is(err, ErrIncomplete) && errors.Is(err, deletionlimit.ErrExceeded), "error %v", err)
		require.Len(f.t, lines, 30)
		f.client.Update(origin, "add between 300 A 192.0.2.1")
		setLimit(100)
		// Each update loses its first response.
		var isLost sync.Map
		f.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			if _, wasLost := isLost.LoadOrStore(write.Key, true); wasLost || write.Kind != kv.WriteEvaluate || write.Key.Zone() != plan.served.ID {
				return kvtest.NoFault
			}
			return kvtest.LoseResponse
		}
		require.Len(f.t, f.reconcile(apexText, Options{Since: &plan.Since}), 71)
		f.expectContent(apexText + "between A 192.0.2.1\n")
	})
}

func TestReplacementEndsTheRun(t *testing.T) {
	runTest(t, apexText, func(f *fixture) {
		plan, err := f.makePlan(apexText+"a A 192.0.2.1\n", Options{})
		require.NoError(f.t, err)
		f.client.Import(apexText)
		_, err = f.apply(plan)
		require.ErrorIs(f.t, err, catalog.ErrConflict)
		f.expectContent(apexText)
	})
}

func TestRateDoesNotFallWithTheDistanceOfCells(t *testing.T) {
	const nameCount, writeDuration = 4 * namesPerRead, 80 * time.Millisecond
	formatZone := func(host string) string {
		return fmt.Sprintf("%s$GENERATE 1-%d d$ NS %s.example.\n", apexText, nameCount, host)
	}
	runTest(t, formatZone("old"), func(f *fixture) {
		plan, err := f.makePlan(formatZone("new"), Options{})
		require.NoError(f.t, err)
		f.Store.WriteHook = func(kv.Write) kvtest.Fault {
			time.Sleep(writeDuration)
			return kvtest.NoFault
		}
		startedAt := time.Now()
		lines, err := f.apply(plan)
		require.NoError(f.t, err)
		require.Len(f.t, lines, nameCount)
		require.Less(f.t, time.Since(startedAt), nameCount/minConcurrency*writeDuration/2, "virtual time")
		f.expectContent(formatZone("new"))
	})
}

func TestAdditionOfAnotherTypeOffsetsNoDeletion(t *testing.T) {
	const delegations = apexText + "$GENERATE 1-40 d$ NS a.example.\n"
	runTest(t, delegations+"$GENERATE 1-40 d$ DS 1 13 2 "+strings.Repeat("5c", 32)+"\n", func(f *fixture) {
		text, options := delegations+"$GENERATE 1-40 d$ NS b.example.\n", Options{Options: zoneio.Options{AcceptRisk: refuseRisk}}
		_, err := f.makePlan(text, options)
		require.ErrorIs(f.t, err, zoneio.ErrLargeReduction)
		require.ErrorContains(f.t, err, "at least 40 of")
		options.ExpectedDeletions = new(uint32(40))
		require.Len(f.t, f.reconcile(text, options), 40)
	})
}

// Each case has updates after which the names are as the plan has seen them, or which change a name that does not differ.
func TestUpdatesThatLeaveNoDifferenceAreKept(t *testing.T) {
	const delegation, address = "shop NS ns.shop\n", "shop A 192.0.2.1\n"
	for name, test := range map[string]struct {
		served, input, result string
		updates               [][]string
	}{
		"creation and deletion":        {"", delegation, "", [][]string{{"add shop 300 NS ns.shop"}, {"delete shop NS"}}},
		"deletion of the delegation":   {delegation, delegation + "ns.shop A 192.0.2.1\n", "", [][]string{{"delete shop NS"}}},
		"registration without glue":    {delegation, delegation + "ns.shop A 192.0.2.1\n", delegation, [][]string{{"delete shop NS"}, {"add shop 300 NS ns.shop"}}},
		"same delegation":              {delegation, "", delegation, [][]string{{"delete shop NS", "add shop 300 NS ns.shop"}}},
		"same address":                 {address, "", address, [][]string{{"add shop 300 A 192.0.2.1"}}},
		"deletion of an absent name":   {"", address, "", [][]string{{"delete shop"}}},
		"deletion of an absent RRset":  {"", address, "", [][]string{{"delete shop A"}}},
		"same address beside a change": {address, "", address + "other A 192.0.2.1\n", [][]string{{"add shop 300 A 192.0.2.1", "add other 300 A 192.0.2.1"}}},
	} {
		for _, moment := range []string{"before the plan", "after the plan", "before the write"} {
			for _, isSigned := range []bool{false, true} {
				t.Run(fmt.Sprint(name, " ", moment, " signed ", isSigned), func(t *testing.T) {
					runTest(t, apexText+test.served, func(f *fixture) {
						if isSigned {
							f.client.Sign(origin, dnssec.NSEC3OptOut)
						}
						since, hasSent := f.readSerial(), atomic.Bool{}
						sendUpdates := func(now string) {
							if now == moment && !hasSent.Swap(true) {
								for _, changes := range test.updates {
									f.client.Update(origin, changes...)
								}
							}
						}
						sendUpdates("before the plan")
						plan, err := f.makePlan(apexText+test.input, Options{Since: &since})
						require.NoError(f.t, err)
						sendUpdates("after the plan")
						f.Store.WriteHook = func(kv.Write) kvtest.Fault {
							sendUpdates("before the write")
							return kvtest.NoFault
						}
						lines, err := f.apply(plan)
						require.NoError(f.t, err)
						require.True(f.t, hasSent.Load())
						require.Regexp(f.t, `^kept (ns\.)?shop`, lines[len(lines)-1])
						f.expectContent(apexText + test.result)
					})
				})
			}
		}
	}
}

func (f *fixture) readSerial() uint32 {
	served := f.client.Catalog.GetState().ListZones()[0]
	time.Sleep(time.Second)
	require.NoError(f.t, f.client.Transfer.WaitForSerial(f.t.Context(), served))
	serial, err := f.client.Transfer.ReadSealedSerial(f.t.Context(), served)
	require.NoError(f.t, err)
	return serial
}

func (f *fixture) setSerial(serial uint32) {
	f.client.Update(origin, fmt.Sprintf("add test. 300 SOA ns.invalid. admin.test. %d 7200 3600 1209600 300", serial))
	require.Equal(f.t, serial, f.readSerial())
}

func TestRepeatedSerialIsRefused(t *testing.T) {
	runTest(t, apexText, func(f *fixture) {
		f.setSerial(100)
		f.client.Update(origin, "add later 300 A 192.0.2.1")
		require.EqualValues(f.t, 101, f.readSerial())
		for _, serial := range []uint32{2_000_000_000, 4_000_000_000, 100} {
			f.setSerial(serial)
		}
		_, err := f.makePlan(apexText, Options{Since: new(uint32(100))})
		require.ErrorIs(f.t, err, changelog.ErrAmbiguousSerial)
		f.setSerial(102)
		require.Equal(f.t, []string{"applied later.test."}, f.reconcile(apexText, Options{Since: new(uint32(102))}))
	})
}

func TestDelegationAtASplitPointDoesNotConflictWithItsChildren(t *testing.T) {
	hosts, delegation := apexText+"$GENERATE 1-300 host$.corp A 192.0.2.7\n", apexText+"corp NS ns.example.\n"
	runTest(t, hosts, func(f *fixture) {
		f.client.Sign(origin, dnssec.NSEC)
		f.Store.WriteHook = func(kv.Write) kvtest.Fault {
			time.Sleep(time.Millisecond)
			return kvtest.NoFault
		}
		for _, text := range []string{delegation, hosts, delegation} {
			require.NotContains(f.t, f.reconcile(text, Options{}), "kept corp.test.")
			f.expectContent(text)
		}
	})
}

func TestContendedGroupIsAFailure(t *testing.T) {
	runTest(t, apexText+"a A 192.0.2.1\n", func(f *fixture) {
		plan, err := f.makePlan(apexText+"a A 192.0.2.2\nb A 192.0.2.2\n", Options{})
		require.NoError(f.t, err)
		key := f.GetKey("a.test.")
		f.Store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Key == key {
				shard := key.Shard(f.Catalog.GetState().ShardCount)
				f.client.Store.Write(f.t.Context(), kv.Write{Kind: kv.WriteBatch, Shard: shard, CatalogVersion: kv.AnyCatalog, Items: []kv.Item{update.MakeRewrite(key)}})
			}
			return kvtest.NoFault
		}
		lines, err := f.apply(plan)
		require.ErrorIs(f.t, err, ErrIncomplete)
		require.Equal(f.t, []string{"applied b.test.", "refused a.test."}, lines)
	})
}
