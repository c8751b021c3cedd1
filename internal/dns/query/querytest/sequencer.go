package querytest

import (
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

func signSOA(ctx context.Context, served *catalog.Zone, soa zone.Record) ([]zone.Record, error) {
	if served.Signing == nil {
		return nil, nil
	}
	keys, err := dnssec.NewKeys(ctx, testSigner{}, served.Layout.Apex, served.Signing)
	if err != nil {
		return nil, err
	}
	return keys.SignRRset(ctx, []zone.Record{soa})
}

// StartSequencer gives the changes their serials until stop is called.
func (p *Process) StartSequencer() (stop func()) {
	sequencer := changelog.NewSequencer(p.Transfer.GetLog(), changelog.Options{
		Now: time.Now, Commit: p.Coordinator.Commit, OnSeal: func(kv.ZoneID) {}, SignSOA: signSOA,
	})
	ctx, cancel := context.WithCancel(p.t.Context())
	var rounds sync.WaitGroup
	rounds.Go(func() {
		for timeutil.Sleep(ctx, 50*time.Millisecond) == nil {
			_, _ = sequencer.RunRound(ctx) // The next round repeats a failed one.
		}
	})
	return func() {
		cancel()
		rounds.Wait()
	}
}
