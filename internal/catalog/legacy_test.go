package catalog

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/nsec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// legacyLog draws the commands that the releases of formats 1 and 2 could append, including the losers of races.
type legacyLog struct {
	*rand.Rand
	state *State
}

func (l *legacyLog) drawSigning(version kv.CatalogVersion) *zonekeys.Signing {
	makeKey := func(isKSK bool, state zonekeys.KeyState, id int) zonekeys.SigningKey {
		return zonekeys.SigningKey{Data: []byte{1, 0, 3, 13, byte(id), 1}, IsKSK: isKSK, State: state}
	}
	activeID := l.IntN(2)
	return &zonekeys.Signing{
		Version: version, Policy: zonekeys.SigningPolicy{ValiditySeconds: 1}, MaxTTL: l.Uint32N(100),
		Keys: []zonekeys.SigningKey{makeKey(true, zonekeys.KeyActive, 9), makeKey(false, zonekeys.KeyActive, activeID), makeKey(false, zonekeys.KeyRetired, 1-activeID)},
	}
}

func (l *legacyLog) drawZone(name Name, id kv.ZoneID) *Zone {
	drawn := &Zone{Name: name, ID: id, Layout: zone.Layout{Apex: []byte(name)}, SOA: &zone.SOA{Data: make([]byte, 22)}}
	if choice := l.IntN(3); choice > 0 && l.state.Format >= kv.Format2 {
		if drawn.Layout.Chain = (&nsec.Chain{RootCount: 1}); choice == 1 {
			drawn.Signing = l.drawSigning(0)
		} else {
			drawn.Settings = &ZoneSettings{Primary: &Primary{}}
		}
	}
	return drawn
}

func (l *legacyLog) drawSplitPoints(name Name) (splitPoints []Name) {
	count := []int{0, 1, 1, 2}[l.IntN(4)]
	if l.IntN(100) == 0 {
		count = maxFlaggedSplitRecords + 1
	}
	for range count {
		splitPoints = append(splitPoints, []Name{name, Name(fmt.Sprintf("\x06%06d%s", l.IntN(1e6), string(name)))}[min(l.IntN(2*count), 1)])
	}
	return splitPoints
}

func (l *legacyLog) drawCommand() command {
	name, deadline := []Name{"\x01a\x00", "\x01b\x00"}[l.IntN(2)], UnixMilli(l.state.Version)*100_000
	served, change := l.state.FindZone(name), l.state.FindPendingChange(name)
	index := slices.IndexFunc(l.state.Stagings, func(staging Staging) bool { return staging.Name == name })
	switch choice := l.IntN(10); {
	case change != nil && choice < 6:
		return &commitChange{Name: name, Version: change.Version, ReceiptExpiry: int64(deadline / 1000)}
	case index < 0 && (served == nil || choice < 2):
		return &stageZone{Name: name, MayReplace: true, Deadline: deadline}
	case served == nil || choice < 2:
		return &proposeChange{Name: name, Zone: l.drawZone(name, l.state.Stagings[index].ID), MayReplace: true, Deadline: deadline}
	case choice == 2:
		return &proposeChange{Name: name, Deadline: deadline}
	case choice == 3 || l.state.Format < kv.Format2:
		return &prepareWrite{ID: served.ID, Requirements: WriteRequirements{ChangesSOA: l.IntN(2) == 0, FlaggedSplitPoints: l.drawSplitPoints(name)}}
	case choice == 4:
		return &setFirstExpiry{ID: served.ID}
	case choice == 5 && index >= 0:
		return &configureZone{ID: served.ID, PromotingImport: l.state.Stagings[index].ID}
	case choice > 6 && served.Signing != nil:
		return &setSigning{ID: served.ID, Signing: *l.drawSigning(served.Signing.Version)}
	default:
		return &removeServer{ID: 1 + kv.ServerID(l.IntN(20))}
	}
}

// The expected digest is the result of the release of format 3, whose processes replay the same logs during a rolling upgrade.
func TestLegacyCommandsGiveTheStateOfThePreviousRelease(t *testing.T) {
	digest := sha256.New()
	for seed := range uint64(40) {
		log := &legacyLog{rand.New(rand.NewPCG(seed, 0)), &State{Version: GenesisVersion}}
		for id := kv.ServerID(1); id <= 20; id++ {
			log.state.Servers, log.state.Signers = append(log.state.Servers, Server{ID: id, IsDraining: true}), append(log.state.Signers, id)
		}
		for step := range 200 {
			entry := log.drawCommand()
			if format, isRaised := map[int]kv.Format{40: kv.Format2, 180: kv.Format3}[step]; isRaised {
				entry = &raiseFormat{Format: format}
			}
			encoded, err := encodeCommand(entry)
			require.NoError(t, err)
			log.state, err = log.state.applyCommands(log.state.Version+1, [][]byte{encoded})
			require.NoError(t, err)
			s := log.state
			digest.Write(schema.EncodeTagged(0, []any{
				s.getCommandResult(s.Version) == nil, s.FindZone("\x01a\x00"), s.FindZone("\x01b\x00"),
				s.Stagings, s.KeyVersions, s.DeletedEntries, s.Receipts, s.FormatVersion, len(s.Servers),
			}))
		}
	}
	require.Equal(t, "cacfc261ec1f65107fd363432340bf9d", fmt.Sprintf("%x", digest.Sum(nil)[:16]))
}
