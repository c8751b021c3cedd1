package defense

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/querystats"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

var (
	startTime = time.Unix(1e9, 0).UTC()
	dropAny   = rule.Rule{Action: rule.Drop, Types: []string{"ANY"}}
)

type fixture struct {
	*store
	authority *pki.Authority
}

func newFixture() *fixture {
	f := &fixture{authority: testutil.RequireValue(pki.NewAuthority())}
	f.store = newStore(testutil.RequireValue(f.authority.Issue(pki.RoleServer, 1)).VerifySignature)
	return f
}

func newEntry(source rule.Rule, issuedAfter, duration time.Duration) retainedEntry {
	issuedAt := startTime.Add(issuedAfter)
	return retainedEntry{Entry: Entry{ID: source.GetID(), Rule: source, IssuedAt: issuedAt, ExpiresAt: issuedAt.Add(duration)}, RetainedUntil: issuedAt.Add(duration)}
}

func (f *fixture) sign(role pki.Role, entry retainedEntry) signedEntry {
	author, message := testutil.RequireValue(f.authority.Issue(role, 2)), testutil.RequireValue(entry.encode())
	return signedEntry{message, testutil.RequireValue(author.Sign(message))}
}

func TestStoreAcceptsOnlyEntriesOfAdministratorsAndTheCore(t *testing.T) {
	f, entry := newFixture(), newEntry(dropAny, 0, time.Hour)
	require.ErrorIs(t, f.add(f.sign(pki.RoleGateway, entry), false, startTime), catalog.ErrForbiddenRole)
	require.Error(t, f.add(newFixture().sign(pki.RoleAdmin, entry), false, startTime), "another cluster's administrator")
	extended := signedEntry{f.sign(pki.RoleAdmin, newEntry(dropAny, 0, 2*time.Hour)).Message, f.sign(pki.RoleAdmin, entry).Proof}
	require.Error(t, f.add(extended, false, startTime))
	require.ErrorContains(t, f.add(f.sign(pki.RoleAdmin, newEntry(dropAny, 2*time.Hour, time.Hour)), false, startTime), "but the time here is")
	inCell := newStore(func([]byte, []byte) (pki.Identity, error) { return pki.Identity{Role: pki.RoleCell}, nil })
	require.ErrorIs(t, inCell.add(f.sign(pki.RoleAdmin, entry), false, startTime), catalog.ErrForbiddenRole)
	require.Empty(t, f.list(startTime))
	require.NoError(t, f.merge([]signedEntry{f.sign(pki.RoleAdmin, entry), f.sign(pki.RoleServer, newEntry(dropAny, 1, time.Hour))}, false, startTime))
	require.Equal(t, startTime.Add(1), f.find(entry.ID).IssuedAt)
}

func TestRemovedRuleDoesNotReturn(t *testing.T) {
	f, entry := newFixture(), newEntry(dropAny, 0, time.Hour)
	added := f.sign(pki.RoleAdmin, entry)
	removal := f.sign(pki.RoleAdmin, retainedEntry{Entry: Entry{ID: entry.ID, IsRemoved: true, IssuedAt: startTime.Add(time.Second)}, RetainedUntil: entry.ExpiresAt})
	other := newStore(f.verify)
	require.NoError(t, f.merge([]signedEntry{added, removal}, false, startTime))
	require.NoError(t, other.merge([]signedEntry{removal, added}, false, startTime))
	require.Equal(t, getDigest(f.list(startTime)), getDigest(other.list(startTime)))
	require.True(t, other.find(entry.ID).IsRemoved)
	require.Empty(t, f.list(entry.ExpiresAt))
	require.NoError(t, f.add(added, false, entry.ExpiresAt))
	require.Nil(t, f.find(entry.ID))
}

func TestStoreRefusesARuleOfOverThirtyDays(t *testing.T) {
	f := newFixture()
	require.ErrorContains(t, f.add(f.sign(pki.RoleAdmin, newEntry(dropAny, 0, 2*MaxDuration)), false, startTime), "the rule lasts until")
	require.NoError(t, f.add(f.sign(pki.RoleAdmin, newEntry(dropAny, 0, MaxDuration)), false, startTime))
}

func TestStoreReplacesOnlyAnInvalidProof(t *testing.T) {
	f, entry := newFixture(), newEntry(dropAny, 0, time.Hour)
	original, renewed := f.sign(pki.RoleAdmin, entry), f.sign(pki.RoleServer, entry)
	require.NoError(t, f.merge([]signedEntry{original, renewed}, false, startTime))
	require.Empty(t, f.markInvalidProofs(startTime))
	require.Equal(t, []signedEntry{original}, f.listSigned(f.listValid(startTime)))

	stored, verify := f.find(entry.ID), f.verify
	f.verify = func(message, proof []byte) (pki.Identity, error) {
		if slices.Equal(proof, original.Proof) {
			return pki.Identity{}, errors.New("the certificate is revoked")
		}
		return verify(message, proof)
	}
	require.Equal(t, [][]byte{original.Message}, f.markInvalidProofs(startTime))
	require.Error(t, f.add(original, false, startTime))
	require.ErrorIs(t, f.add(f.sign(pki.RoleGateway, entry), false, startTime), catalog.ErrForbiddenRole)
	require.Empty(t, f.listValid(startTime))
	require.NoError(t, f.add(renewed, false, startTime))
	require.Equal(t, []signedEntry{renewed}, f.listSigned(f.listValid(startTime)))
	require.Same(t, stored, f.find(entry.ID), "the rule keeps its count of matches")
}

func TestCheckpointFreesAFullStoreAndKeepsRemovedRulesRemoved(t *testing.T) {
	f := newFixture()
	sign := func(entry retainedEntry) signedEntry { return f.sign(pki.RoleAdmin, entry) }
	newRule := func(index int) retainedEntry {
		return newEntry(rule.Rule{Action: rule.Drop, Suffixes: []string{fmt.Sprintf("n%d.", index)}}, time.Duration(index), MaxDuration)
	}
	surviving, removed, late := newEntry(dropAny, 0, MaxDuration), newRule(1), newRule(maxEntryCount)
	// outdated has missed one removal, and empty has missed everything.
	outdated, empty := newStore(f.verify), newStore(f.verify)
	for _, target := range []*store{f.store, outdated} {
		require.NoError(t, target.merge([]signedEntry{sign(surviving), sign(removed)}, false, startTime))
		for index := 2; index < maxEntryCount; index++ {
			removal := newRule(index)
			removal.IsRemoved = true
			require.NoError(t, target.add(signedEntry{Message: testutil.RequireValue(removal.encode())}, true, startTime))
		}
	}
	removal := newRule(1)
	removal.IsRemoved, removal.IssuedAt = true, removed.IssuedAt.Add(1)
	require.NoError(t, f.add(sign(removal), false, startTime))
	require.ErrorContains(t, f.add(sign(late), false, startTime), "too many rules")

	require.NoError(t, f.merge([]signedEntry{sign(*planCheckpoint(f.list(startTime), startTime)), sign(late)}, false, startTime))
	require.Len(t, f.list(startTime), recentEntryCount+3)
	require.Nil(t, planCheckpoint(f.list(startTime), startTime))
	for _, target := range []*store{outdated, empty} {
		require.NoError(t, target.merge(f.listSigned(f.list(startTime)), true, startTime))
		require.NoError(t, target.add(sign(removed), false, startTime))
		require.Equal(t, getDigest(f.list(startTime)), getDigest(target.list(startTime)))
		require.Nil(t, target.find(removed.ID))
		require.True(t, target.find(surviving.ID).isInForce(startTime))
		require.True(t, target.find(late.ID).isInForce(startTime))
	}
}

func TestSettingOfACellPrecedesThatOfTheFleet(t *testing.T) {
	inFleet := &storedEntry{retainedEntry: newEntry(rule.Rule{Action: rule.Override, Setting: rule.LookupsPerSecond, Value: 1}, 0, time.Hour)}
	inCell := new(*inFleet)
	inCell.Cell, inCell.Value = "cell1", 2
	for _, entries := range [][]*storedEntry{{inFleet, inCell}, {inCell, inFleet}} {
		rules, settings := compileEntries(entries)
		require.Empty(t, rules)
		require.Equal(t, map[string]int{rule.LookupsPerSecond: 2}, settings)
	}
}

func TestAttackedSuffixPrecedesItsZone(t *testing.T) {
	const zone = "\x07example\x00"
	suffixes := map[string]float64{zone: 1000, "\x06victim" + zone: 700, "\x01a\x06victim" + zone: 699.5}
	for index := range 50 {
		suffixes[fmt.Sprintf("\x02%02d%s", index, zone)] = 2
	}
	reported := reply{report: report{Top: querystats.Top{QueriesPerSecond: 1000, Suffixes: suffixes}}}
	rows := sumTops("", []reply{reported, reported}, 3).Suffixes
	require.Equal(t, TopRow{"a.victim.example.", 1399, 0.6995}, rows[0])
	require.Equal(t, "example.", rows[1].Key)
	require.LessOrEqual(t, len(rows), 3)
}

func TestTopHasOnlyValidTextFromACompromisedCell(t *testing.T) {
	const escape = "\x1b[2J"
	top := sumTops("", []reply{
		{id: 7, cell: "cell1", failure: escape},
		{report: report{Top: querystats.Top{QueriesPerSecond: math.NaN()}}},
		{report: report{Top: querystats.Top{
			QueriesPerSecond: 10, Networks: map[string]float64{escape: 5, "192.0.2.0/24": math.Inf(1)}, Types: map[string]float64{escape: 5, "A": 20},
			Suffixes: map[string]float64{"": 5, "\x3fshort": 5, "\x04" + escape + "\x00": 5},
		}}},
	}, DefaultRowCount)
	require.Equal(t, &Top{
		QueriesPerSecond: 10, Networks: []TopRow{}, Suffixes: []TopRow{{`\027\0912j.`, 5, 0.5}}, Types: []TopRow{{"A", 10, 1}},
		Coverage: Coverage{3, []MissingFrontEnd{{"server 7 of cell1", `\x1b[2J`}}},
	}, top)
	_, err := json.Marshal(top)
	require.NoError(t, err)
}

func TestOrdinaryShareIsWeightedByRate(t *testing.T) {
	replies := []reply{{report: report{OrdinaryRate: 300, CandidateShare: 1}}, {report: report{OrdinaryRate: 100}}, {failure: noReply}}
	require.Equal(t, new(0.75), measureOrdinaryShare(dropAny, replies))
	require.Nil(t, measureOrdinaryShare(dropAny, replies[2:]))
	require.Equal(t, new(0.9), measureOrdinaryShare(rule.Rule{Action: rule.Override, Setting: rule.LookupsPerSecond, Value: 10}, replies[1:]))
}

func FuzzDecodeEntry(f *testing.F) {
	f.Add(testutil.RequireValue(new(newEntry(dropAny, 0, time.Hour)).encode()))
	f.Fuzz(func(_ *testing.T, message []byte) {
		if entry, err := decodeEntry(message); err == nil {
			compileEntries([]*storedEntry{{retainedEntry: entry}})
		}
	})
}
