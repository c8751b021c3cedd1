package zoneio_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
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
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/secondary"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

const pairZone catalog.Name = "\x07example\x00"

// zoneCommand does to pairZone what the command line or the API does.
type zoneCommand func(ctx context.Context, p *querytest.Process) error

func makeImport(label string, options zoneio.Options) zoneCommand {
	return func(ctx context.Context, p *querytest.Process) error {
		_, err := p.Transfer.Import(ctx, zoneio.FromReader(strings.NewReader(apexText+label+" A 192.0.2.1\n")), options)
		return err
	}
}

func makeFollow(label, address string) zoneCommand {
	return makeImport(label, zoneio.Options{Replace: true, Primary: &catalog.Primary{Addresses: []netip.AddrPort{netip.MustParseAddrPort(address)}}})
}

func makeRebuild(followsUpdates bool, chooseSigning func(*catalog.Zone) (*zoneio.Signing, error)) zoneCommand {
	return func(ctx context.Context, p *querytest.Process) error {
		_, err := p.Transfer.Rebuild(ctx, []byte(pairZone), zoneio.Options{FollowsUpdates: followsUpdates, ChooseSigning: chooseSigning})
		return err
	}
}

// makeSign marks the keys by keyTTL, because their data differs between clusters.
func makeSign(keyTTL uint32) zoneCommand {
	return func(ctx context.Context, p *querytest.Process) error {
		return makeRebuild(true, func(replaced *catalog.Zone) (*zoneio.Signing, error) {
			if replaced == nil || replaced.Signing != nil {
				return nil, errors.New("the zone is missing or signed")
			}
			return &zoneio.Signing{Chain: dnssec.NSEC.NewChain(), Keys: &zonekeys.Signing{
				Policy: zonekeys.SigningPolicy{ValiditySeconds: 86400}, KeyTTL: keyTTL,
				Keys: []zonekeys.SigningKey{p.GenerateKey(true), p.GenerateKey(false)},
			}}, nil
		})(ctx, p)
	}
}

func withServedZone(run func(context.Context, *querytest.Process, *catalog.Zone) error) zoneCommand {
	return func(ctx context.Context, p *querytest.Process) error {
		state, err := p.Catalog.Refresh(ctx)
		if err != nil || state.FindZone(pairZone) == nil {
			return errors.Join(err, catalog.ErrNotFound)
		}
		return run(ctx, p, state.FindZone(pairZone))
	}
}

func makeAccessChange(change catalog.AddressListChange) zoneCommand {
	return withServedZone(func(ctx context.Context, p *querytest.Process, served *catalog.Zone) error {
		return p.Catalog.ChangeAddressLists(ctx, served.ID, change)
	})
}

func makeLabelChange(change catalog.LabelChange) zoneCommand {
	return withServedZone(func(ctx context.Context, p *querytest.Process, _ *catalog.Zone) error {
		return p.Catalog.ChangeZoneLabels(ctx, pairZone, change)
	})
}

var testNetworks = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}

// contentCommands create, replace or delete the zone, or change its role or keys.
var contentCommands = map[string]zoneCommand{
	"create":         makeImport("created", zoneio.Options{}),
	"import1":        makeImport("import1", zoneio.Options{Replace: true}),
	"import2":        makeImport("import2", zoneio.Options{Replace: true}),
	"follow1":        makeFollow("follow1", "192.0.2.1:53"),
	"follow2":        makeFollow("follow2", "192.0.2.2:53"),
	"rebuild":        makeRebuild(true, nil),
	"rebuild-frozen": makeRebuild(false, nil),
	"sign1":          makeSign(301),
	"sign2":          makeSign(302),
	"unsign": makeRebuild(true, func(replaced *catalog.Zone) (*zoneio.Signing, error) {
		if replaced == nil || replaced.Signing == nil {
			return nil, errors.New("the zone is missing or unsigned")
		}
		return &zoneio.Signing{}, nil
	}),
	"delete": func(ctx context.Context, p *querytest.Process) error { return p.Transfer.DeleteZone(ctx, pairZone) },
	"force-delete": func(ctx context.Context, p *querytest.Process) error {
		return p.Transfer.ForceDeleteZone(ctx, pairZone)
	},
	"transfer": withServedZone(func(ctx context.Context, p *querytest.Process, served *catalog.Zone) error {
		return makeImport("transferred", zoneio.Options{Replace: true, RefreshedID: served.ID})(ctx, p)
	}),
	"promote": func(ctx context.Context, p *querytest.Process) error {
		_, err := secondary.Promote(ctx, p.Transfer, pairZone, 1)
		return err
	},
	"key-policy": withServedZone(func(ctx context.Context, p *querytest.Process, served *catalog.Zone) error {
		if served.Signing == nil {
			return errors.New("the zone is unsigned")
		}
		next := served.Signing.Clone()
		next.Policy.ValiditySeconds *= 2
		return p.Catalog.SetSigning(ctx, served.ID, next)
	}),
}

var settingCommands = map[string]zoneCommand{
	"update-from":   makeAccessChange(catalog.AddressListChange{Update: &testNetworks}),
	"open-transfer": makeAccessChange(catalog.AddressListChange{UnsignedTransfer: &testNetworks}),
	"no-transfer":   makeAccessChange(catalog.AddressListChange{UnsignedTransfer: new([]netip.Prefix)}),
	"account":       makeLabelChange(catalog.LabelChange{Account: new("account")}),
	"kind":          makeLabelChange(catalog.LabelChange{Kind: new("Master")}),
	"protect": func(ctx context.Context, p *querytest.Process) error {
		return p.Catalog.SetProtection(ctx, pairZone, true)
	},
	"retention": withServedZone(func(ctx context.Context, p *querytest.Process, served *catalog.Zone) error {
		return p.Catalog.SetHistoryRetention(ctx, served.ID, catalog.HistoryRetention{Days: 3})
	}),
	"notify": withServedZone(func(ctx context.Context, p *querytest.Process, served *catalog.Zone) error {
		return p.Catalog.SetNotifyList(ctx, served.ID, catalog.NotifyList{Addresses: []netip.AddrPort{netip.MustParseAddrPort("192.0.2.9:53")}})
	}),
}

func findCommand(name string) zoneCommand {
	if command := contentCommands[name]; command != nil {
		return command
	}
	return settingCommands[name]
}

// setups lists the commands that precede a pair.
var setups = [][]string{{}, {"create", "open-transfer"}, {"create", "open-transfer", "sign1"}, {"follow1", "open-transfer"}}

// runInOrder returns nil if a command fails.
func runInOrder(t *testing.T, names []string) *querytest.Process {
	p := querytest.NewCluster(t)
	for _, name := range names {
		if findCommand(name)(t.Context(), p) != nil {
			return nil
		}
	}
	return p
}

// describeZone returns all that users see of pairZone, apart from its DNSSEC records.
func describeZone(t *testing.T, p *querytest.Process) string {
	state, err := p.Catalog.Refresh(t.Context())
	require.NoError(t, err)
	served := state.FindZone(pairZone)
	if served == nil {
		return "no zone"
	}
	settings := served.GetSettings()
	facts := []string{fmt.Sprint(settings.Primary, settings.Notify, settings.Access, settings.History, served.IsProtected(), served.Labels)}
	if served.Signing != nil {
		facts = append(facts, fmt.Sprint("signed ", served.Signing.KeyTTL, served.Signing.Policy))
	}
	require.NoError(t, p.Transfer.ExportRecords(t.Context(), []byte(pairZone), func(records []zone.Record) error {
		for _, record := range records {
			switch record.Type {
			case dns.TypeSOA:
				facts = append(facts, fmt.Sprint("serial ", record.GetSerial()))
			case dns.TypeA:
				facts = append(facts, zone.FormatName(record.Name))
			}
		}
		return nil
	}))
	slices.Sort(facts)
	return strings.Join(facts, "; ")
}

// pauseAtAccess calls pause before the read or write of p that has accessIndex, and delays each other one by a millisecond.
func pauseAtAccess(p *querytest.Process, accessIndex int64, pause func()) {
	var accessCount atomic.Int64
	delay := func() {
		if accessCount.Add(1)-1 == accessIndex {
			pause()
		}
		time.Sleep(time.Millisecond)
	}
	p.Store.ReadHook = func(kv.Key) error { delay(); return nil }
	p.Store.WriteHook = func(kv.Write) kvtest.Fault { delay(); return kvtest.NoFault }
}

// countAccesses returns the number of reads and writes of a command, or 0 if it fails.
func countAccesses(t *testing.T, setup []string, name string) int64 {
	p := runInOrder(t, setup)
	var accessCount atomic.Int64
	p.Store.ReadHook = func(kv.Key) error { accessCount.Add(1); return nil }
	p.Store.WriteHook = func(kv.Write) kvtest.Fault { accessCount.Add(1); return kvtest.NoFault }
	if findCommand(name)(t.Context(), p) != nil {
		return 0
	}
	return accessCount.Load()
}

// pausedCommand sleeps for duration before its access with accessIndex.
type pausedCommand struct {
	name        string
	accessIndex int64
	duration    time.Duration
}

const maxPause = 3 * time.Second

// checkPair starts the second command with the pause of the first.
func checkPair(t *testing.T, setup []string, pair [2]pausedCommand) {
	observer := runInOrder(t, setup)
	processes, isFirstPaused := [2]*querytest.Process{observer.NewProcess(), observer.NewProcess()}, make(chan struct{})
	startSecond := sync.OnceFunc(func() { close(isFirstPaused) })
	var errs [2]error
	var commands sync.WaitGroup
	for index, p := range processes {
		pauseAtAccess(p, pair[index].accessIndex, func() { startSecond(); time.Sleep(pair[index].duration) })
		commands.Go(func() {
			defer startSecond()
			if index == 1 {
				<-isFirstPaused
			}
			errs[index] = findCommand(pair[index].name)(t.Context(), p)
		})
	}
	commands.Wait()
	time.Sleep(maxPause + time.Second) // A shared publication can outlast its command.
	var succeeded []string
	for index, err := range errs {
		if require.NotErrorIs(t, err, kv.ErrUnknownOutcome); err == nil {
			succeeded = append(succeeded, pair[index].name)
		}
	}
	var expected []string
	for range max(len(succeeded), 1) {
		if p := runInOrder(t, slices.Concat(setup, succeeded)); p != nil {
			expected = append(expected, describeZone(t, p))
		}
		slices.Reverse(succeeded)
	}
	require.Contains(t, expected, describeZone(t, observer), "after %v, commands %v with errors %v", setup, pair, errs)
}

// The result of two overlapping commands on one zone equals that of those that succeeded, in some order.
func TestOverlappingZoneCommandsAreSerializable(t *testing.T) {
	const seedCount = 500
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		names := slices.Concat(slices.Sorted(maps.Keys(contentCommands)), slices.Sorted(maps.Keys(settingCommands)))
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				setup := setups[random.IntN(len(setups))]
				var pair [2]pausedCommand
				for index := 0; index < len(pair); {
					name := names[random.IntN(len(names))]
					// Only the second command may depend on the other.
					if accessCount := countAccesses(t, setup, name); accessCount > 0 || index == 1 {
						pair[index] = pausedCommand{name, random.Int64N(accessCount + 1), time.Duration(random.Int64N(int64(maxPause)))}
						index++
					}
				}
				checkPair(t, setup, pair)
			})
		})
	}
}

func TestZoneCommandIsSerializableAtEachAccess(t *testing.T) {
	for _, test := range []struct{ first, second string }{
		{"import1", "delete"},
		{"import1", "follow1"},
		{"follow1", "update-from"},
		{"no-transfer", "update-from"},
		{"update-from", "no-transfer"},
		{"account", "kind"},
		{"delete", "protect"},
		{"import1", "sign1"},
		{"import1", "import2"},
		{"rebuild", "delete"},
	} {
		t.Run(test.first+","+test.second, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for accessIndex := range countAccesses(t, setups[1], test.first) {
					checkPair(t, setups[1], [2]pausedCommand{{test.first, accessIndex, maxPause}, {name: test.second}})
				}
			})
		})
	}
}
