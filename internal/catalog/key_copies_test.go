package catalog_test

import (
	"testing"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// addDedicatedSigners registers the drained signers 11 and 12.
func (f *fixture) addDedicatedSigners(p process) {
	for id, peer := range []string{"signer11.invalid:5302", "signer12.invalid:5302"} {
		server := catalog.Server{ID: kv.ServerID(11 + id), Peer: peer, IsDraining: true}
		f.requireError(p.AddServer(f.Context(), server), nil)
		f.requireError(p.SetSigner(f.Context(), server.ID, true), nil)
	}
}

// commitSignedZone imports a zone whose keys were stored after the state counted was read.
func (f *fixture) commitSignedZone(p process, counted *catalog.State) error {
	staged, err := p.StageZone(f.Context(), f.parseName("example."), true)
	f.requireError(err, nil)
	staged.Signing = &zonekeys.Signing{Policy: zonekeys.SigningPolicy{ValiditySeconds: 60}, KeysStoredAfter: counted.Version, Keys: []zonekeys.SigningKey{
		{Data: []byte("first KSK"), IsKSK: true, State: zonekeys.KeyActive}, {Data: []byte("first ZSK"), State: zonekeys.KeyActive},
	}}
	return staged.Commit(f.Context(), zone.Layout{Apex: []byte(staged.Name), Chain: &nsec.Chain{RootCount: 1}}, makeSOA(1))
}

func (f *fixture) addPendingKey(p process, counted *catalog.State) error {
	served := f.readState().FindZone(f.parseName("example."))
	next := served.Signing.Clone()
	next.Keys, next.KeysStoredAfter = append(next.Keys, zonekeys.SigningKey{Data: []byte("next ZSK"), State: zonekeys.KeyPending}), counted.Version
	return p.SetSigning(f.Context(), served.ID, next)
}

// Both commands of each case count the copies of the keys before either is in the log.
func TestOutdatedCountOfKeyCopiesIsRefused(t *testing.T) {
	type command func(*fixture, process, *catalog.State) error
	removeSigner := func(id kv.ServerID) command {
		return func(f *fixture, p process, counted *catalog.State) error {
			return p.RemoveSigner(f.Context(), id, counted)
		}
	}
	for name, test := range map[string]struct {
		isSigned      bool
		first, second command
		expected      error
	}{
		"two removals":           {true, removeSigner(11), removeSigner(12), catalog.ErrConflict},
		"removal, then new key":  {true, removeSigner(11), (*fixture).addPendingKey, catalog.ErrConflict},
		"new key, then removal":  {true, (*fixture).addPendingKey, removeSigner(11), catalog.ErrConflict},
		"removal, then new zone": {false, removeSigner(11), (*fixture).commitSignedZone, catalog.ErrAborted},
		"new zone, then removal": {false, (*fixture).commitSignedZone, removeSigner(11), catalog.ErrConflict},
		"removal, then rebuild":  {true, removeSigner(11), (*fixture).commitSignedZone, nil},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			p := f.startProcess()
			f.addDedicatedSigners(p)
			if test.isSigned {
				f.requireError(f.commitSignedZone(p, f.readState()), nil)
			}
			counted := f.readState()
			f.requireError(test.first(f, p, counted), nil)
			f.requireError(test.second(f, p, counted), test.expected)
			f.requireError(test.second(f, p, f.readState()), nil)
		})
	}
}

func TestSignerOfSignedZoneIsNotRemovedWithoutACount(t *testing.T) {
	f := newFixture(t)
	p := f.startProcess()
	f.addDedicatedSigners(p)
	f.requireError(p.RemoveServer(f.Context(), 11), nil)
	f.requireError(f.commitSignedZone(p, f.readState()), nil)
	f.requireError(p.RemoveServer(f.Context(), 12), catalog.ErrConflict)
}
