package catalog_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// TestManyZones compacts the log many times under concurrent writers.
func TestManyZones(t *testing.T) {
	const processCount, zonesPerProcess = 32, 40
	f := newFixture(t)
	lagging := f.startProcess()
	var group sync.WaitGroup
	for index := range processCount {
		group.Go(func() {
			p := f.startProcess()
			for number := range zonesPerProcess {
				if err := f.createZone(p, fmt.Sprintf("z%d.p%d.", number, index), false); err != nil {
					t.Error(err)
				}
				if index == 0 && number%10 == 0 {
					_, _ = lagging.Refresh(t.Context())
				}
			}
		})
	}
	group.Wait()
	state := f.readState()
	replayed, err := lagging.Refresh(t.Context())
	f.requireError(err, nil)
	if state.CountZones() != processCount*zonesPerProcess || !bytes.Equal(state.Encode(), replayed.Encode()) {
		t.Errorf("a new process has %d zones and a lagging one %d, expected equal States", state.CountZones(), replayed.CountZones())
	}
	storedSize := 0
	for _, item := range f.store.ListItems(kv.CatalogZone) {
		storedSize += len(item.Value)
	}
	if limit := 3 * len(state.Encode()); storedSize > limit {
		t.Errorf("the log takes %d bytes, expected at most %d", storedSize, limit)
	}
}

type cacheSource struct{ process }

func (s cacheSource) FetchState(_ context.Context, knownVersion, _ kv.CatalogVersion) ([]byte, error) {
	return s.GetState().EncodeSince(knownVersion), nil
}

func TestWaitForVersionWithoutTheMetadataGroup(t *testing.T) {
	f := newFixture(t)
	server, store := f.startProcess(), f.store.NewView()
	store.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum }
	gateway := catalog.NewCatalog(store, catalog.NewCache(f.genesis), catalog.Options{Source: cacheSource{server}})
	// The first fetch transfers commands and the second a snapshot.
	for _, zoneCount := range []int{1, 100} {
		for index := range zoneCount {
			f.requireError(f.createZone(server, fmt.Sprintf("z%d.", index), true), nil)
		}
		state, err := gateway.WaitForVersion(t.Context(), server.GetState().Version)
		f.requireError(err, nil)
		if !bytes.Equal(state.Encode(), server.GetState().Encode()) {
			t.Fatalf("fetched State with %d zones differs from the server's", state.CountZones())
		}
	}
	_, err := gateway.WaitForVersion(t.Context(), server.GetState().Version+1)
	f.requireError(err, kv.ErrNoQuorum)
}

func TestRefreshDoesNotJoinAnEarlierRead(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	f.requireError(f.createZone(f.startProcess(), "first.", false), nil)
	// The first read stalls after it has read the head.
	isReading, resume := make(chan struct{}), make(chan struct{})
	p.GetCache().Subscribe(func(state *catalog.State) {
		if state.CountZones() == 1 {
			close(isReading)
			<-resume
		}
	})
	go func() { _, _ = p.Refresh(t.Context()) }()
	<-isReading
	f.requireError(f.createZone(f.startProcess(), "second.", false), nil)
	time.AfterFunc(10*time.Millisecond, func() { close(resume) })
	state, err := p.Refresh(t.Context())
	if err != nil || state.CountZones() != 2 {
		t.Fatalf("Refresh = %+v, %v, expected 2 zones", state, err)
	}
}

func TestPublicationCarriesItsCommands(t *testing.T) {
	f := newFixture(t)
	server := catalog.NewCache(f.genesis)
	for index := range 200 {
		// Like the command line, each process starts from a snapshot.
		snapshot, err := catalog.DecodeState(f.readState().Encode())
		f.requireError(err, nil)
		p := f.startProcess()
		p.GetCache().Install(snapshot)
		p.store.WriteHook = func(write kv.Write) kvtest.Fault {
			if write.Kind == kv.WritePublish {
				if state, err := server.InstallEncoded(write.Data); err != nil || state.Version != write.CatalogVersion {
					t.Errorf("attachment of version %d: %v", write.CatalogVersion, err)
				}
			}
			return kvtest.NoFault
		}
		f.requireError(f.createZone(p, fmt.Sprintf("z%d.", index), false), nil)
	}
}

func TestReseed(t *testing.T) {
	for _, isHeadLost := range []bool{false, true} {
		f := newFixture(t)
		server, crashed := f.startProcess(), f.startProcess()
		for index := range 50 {
			f.requireError(f.createZone(server, fmt.Sprintf("z%d.", index), false), nil)
		}
		crashAtPublication(crashed)
		f.requireError(f.createZone(crashed, "pending.", false), kv.ErrUnknownOutcome)
		cached, err := server.Refresh(t.Context())
		f.requireError(err, nil)
		lost, err := f.startProcess().StageZone(t.Context(), f.parseName("lost."), false)
		f.requireError(err, nil)
		detector, items := f.startProcess(), f.store.ListItems(kv.CatalogZone)
		lostKey := items[1].Key
		if isHeadLost {
			detector, lostKey = server, items[0].Key
		}
		f.store.Write(t.Context(), kv.Write{Kind: kv.WriteLoad, Items: []kv.Item{{Key: lostKey}}})
		f.requireError(f.createZone(detector, "refused.", false), catalog.ErrLogLost)

		f.requireError(server.Reseed(t.Context()), nil)
		outdated := f.startProcess()
		outdated.GetCache().Install(cached)
		f.requireError(f.createZone(outdated, "new.", false), nil)
		if state := f.readState(); state.CountZones() != 52 || state.FindZone(f.parseName("new.")).ID <= lost.ID {
			t.Errorf("%d zones after the reseed, expected 52 and a new zone ID above %d", state.CountZones(), lost.ID)
		}
	}
}

func TestConcurrentProcessesSharePublications(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var publicationCount atomic.Int64
		var group sync.WaitGroup
		for index := range 32 {
			p := f.startProcess()
			p.store.SleepHook = time.Sleep
			p.store.WriteHook = func(write kv.Write) kvtest.Fault {
				if write.Kind == kv.WritePublish && write.Shard == 1 {
					publicationCount.Add(1)
					time.Sleep(100 * time.Millisecond)
				}
				return kvtest.NoFault
			}
			group.Go(func() {
				if err := f.createZone(p, fmt.Sprintf("z%d.", index), false); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if count := publicationCount.Load(); count > 3 {
			t.Errorf("%d publications for 32 concurrent changes, expected at most 2 of the proposals and 1 of the commits", count)
		}
	})
}

func TestProcessCompactsOnceAtATime(t *testing.T) {
	f := newFixture(t)
	p, blobCount := f.startProcess(), 0
	p.store.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Kind == kv.WriteCompareAndSwap && len(write.Data) > 0 {
			if blobCount++; blobCount == 1 {
				for index := range 40 {
					f.requireError(f.createZone(p, fmt.Sprintf("during%d.", index), false), nil)
				}
			}
		}
		return kvtest.NoFault
	}
	for index := 0; blobCount == 0; index++ {
		_, err := p.StageZone(t.Context(), f.parseName(fmt.Sprintf("before%d.", index)), false)
		require.NoError(t, err)
	}
	require.Equal(t, 1, blobCount, "compactions that started during the first")
}
