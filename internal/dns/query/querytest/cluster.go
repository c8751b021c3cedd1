// Package querytest provides an in-memory cluster for the tests of front ends and clients.
package querytest

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/udp"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/query"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/readclient"
)

// Process is one process's view of the cluster: its own hooks and its own cached catalog.
type Process struct {
	Store       *kvtest.Store
	Catalog     *catalog.Catalog
	Coordinator *update.Coordinator
	Transfer    *zoneio.Cluster
	// Key is a TSIG key without limits.
	Key access.Credential
	// LacksStableIndex makes the read loops return neither a stable index nor hints.
	LacksStableIndex bool
	// GetSnapshot, unless nil, returns the Snapshot of each result of the read loops.
	GetSnapshot func(kv.Key) kv.SnapshotID
	// HasSnapshotKeys is that of query.Cluster.
	HasSnapshotKeys func(*catalog.Zone) bool

	t testing.TB
}

// NewCluster returns the first process of a cluster that serves the given master files.
func NewCluster(t testing.TB, zoneTexts ...string) *Process {
	t.Helper()
	return NewClusterOfFormat(t, kv.LatestFormat, zoneTexts...)
}

// NewClusterOfFormat is NewCluster with a choice of the storage format.
func NewClusterOfFormat(t testing.TB, format kv.Format, zoneTexts ...string) *Process {
	t.Helper()
	key := access.NewTSIGKey("admin.", access.Scope{})
	state := catalogtest.NewGenesis(t, kv.GroupSize, key)
	state.Format = format
	process := newProcess(t, kvtest.NewStore(state.ShardCount, update.Evaluate), state, key)
	for _, text := range zoneTexts {
		process.Import(text)
	}
	return process
}

// NewProcess returns another process, whose cache starts with the present state of p.
func (p *Process) NewProcess() *Process {
	return newProcess(p.t, p.Store.NewView(), p.Catalog.GetState(), p.Key)
}

func newProcess(t testing.TB, store *kvtest.Store, state *catalog.State, key access.Credential) *Process {
	catalog := catalog.NewCatalog(store, catalog.NewCache(state), catalog.Options{})
	return &Process{
		Store: store, Catalog: catalog, Coordinator: update.NewCoordinator(store, catalog, update.Options{Scanner: store, Signer: testSigner{}}),
		Transfer: &zoneio.Cluster{Store: store, Scanner: store, Catalog: catalog, Signer: testSigner{}}, Key: key, t: t,
	}
}

// Import creates or replaces the zone of a master file.
func (p *Process) Import(text string) {
	p.t.Helper()
	if _, err := p.Transfer.Import(p.t.Context(), zoneio.FromReader(strings.NewReader(text)), zoneio.Options{Replace: true}); err != nil {
		p.t.Fatalf("import zone: %v", err)
	}
}

// TryUpdate applies changes in the syntax of zonetest.MakeUpdate, and returns the RCODE.
func (p *Process) TryUpdate(apex string, changes ...string) int {
	p.t.Helper()
	message, err := zonetest.MakeUpdate(apex, changes...)
	require.NoError(p.t, err)
	packed, err := message.Pack()
	require.NoError(p.t, err)
	parsed, err := zone.ParseUpdate(packed)
	require.NoError(p.t, err)
	ctx, cancel := context.WithTimeout(p.t.Context(), time.Minute)
	defer cancel()
	credential := p.Catalog.GetState().FindCredential(access.TSIGKey, p.Key.Name)
	return p.Coordinator.Apply(ctx, update.Request{Update: parsed, Credential: credential}).RCode
}

// Update is TryUpdate that must succeed.
func (p *Process) Update(apex string, changes ...string) {
	p.t.Helper()
	if rcode := p.TryUpdate(apex, changes...); rcode != dns.RcodeSuccess {
		p.t.Fatalf("update %q: %s, expected NOERROR", changes, dns.RcodeToString[rcode])
	}
}

// GetKey returns the key of a stripe of the served zone that holds it.
func (p *Process) GetKey(stripeName string) kv.Key {
	p.t.Helper()
	name, state := []byte(catalogtest.ParseName(p.t, stripeName)), p.Catalog.GetState()
	return state.MakeKey(state.Route(name).Zone.ID, name)
}

// GetCluster returns the process's access to the cluster. Each read of a loop runs in a goroutine,
// so Store.ReadHook may block it.
func (p *Process) GetCluster() query.Cluster {
	return query.Cluster{Store: p.Store, Catalog: p.Catalog, HasSnapshotKeys: p.HasSnapshotKeys, NewReadLoop: func(handler readclient.Handler) (query.ReadLoop, error) {
		return &loop{process: p, handler: handler}, nil
	}}
}

// FormatSplitPoint returns lines of a master file with so many names below parent that an import splits it.
func FormatSplitPoint(parent string) string {
	var text strings.Builder
	for index := range 300 {
		fmt.Fprintf(&text, "host%d.%s A 192.0.2.1\n", index, parent)
	}
	return text.String()
}

// ParseRecord parses one record in master file format.
func ParseRecord(t testing.TB, text string) dns.RR {
	t.Helper()
	record, err := dns.NewRR(text)
	require.NoError(t, err)
	return record
}

func (p *Process) getSequence() quorumread.Sequence {
	return quorumread.Sequence(p.Store.GetChangeCount() + 1)
}

// readKey returns the result of a read loop that learns of each change at once.
func (p *Process) readKey(ctx context.Context, key kv.Key) *readclient.Result {
	results, err := p.Store.Read(ctx, key)
	if err != nil {
		return &readclient.Result{Err: err}
	}
	result := &readclient.Result{ReadResult: results[0]}
	if p.GetSnapshot != nil {
		result.Snapshot = p.GetSnapshot(key)
	}
	if !p.LacksStableIndex {
		result.StableAt = quorumread.Sequence(p.Store.GetLatestChange(key) + 1)
	}
	return result
}

// loop implements query.ReadLoop on a kv.Store.
type loop struct {
	sync.Mutex
	process  *Process
	handler  readclient.Handler
	isClosed bool
}

func (l *loop) Unlock() {
	defer l.Mutex.Unlock()
	if !l.isClosed {
		l.handler.Flush()
	}
}

func (l *loop) StartWithHint(key kv.Key, token uint64) bool {
	go func() {
		result := l.process.readKey(context.Background(), key)
		l.Lock()
		defer l.Unlock()
		if !l.isClosed {
			l.handler.Complete(token, result)
		}
	}()
	return true
}

func (l *loop) GetSequence() quorumread.Sequence { return l.process.getSequence() }

func (l *loop) ScheduleFlush(delay time.Duration) {
	time.AfterFunc(delay, func() {
		l.Lock()
		defer l.Unlock()
	})
}

func (l *loop) Watch(conn udp.Pollable, poll func() (isBacklogged bool)) (unwatch func(), err error) {
	poller, err := udp.NewPoller()
	if err != nil {
		return nil, err
	}
	var goroutine sync.WaitGroup
	goroutine.Go(func() {
		for _, err := poller.Wait(); err == nil; _, err = poller.Wait() {
			l.Lock()
			poll()
			l.Unlock()
		}
	})
	return func() {
		_ = poller.Close()
		goroutine.Wait()
	}, poller.Add(conn)
}

func (l *loop) Close() {
	l.Lock()
	defer l.Unlock()
	l.isClosed = true
}
