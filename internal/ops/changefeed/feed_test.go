package changefeed

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/changelog/changelogtest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

type fixture struct {
	*changelogtest.Cluster
	t      *testing.T
	reader *Reader
}

func newFixture(t *testing.T) *fixture {
	c := changelogtest.NewCluster(t)
	return &fixture{Cluster: c, t: t, reader: &Reader{Zones: c.Cluster, Zone: c.Zone}}
}

// applyAs performs an update with the token name, which it creates if necessary.
func (f *fixture) applyAs(name string, commands ...string) {
	f.t.Helper()
	if f.Catalog.GetState().FindCredential(access.APIToken, name) == nil {
		credential, _ := access.NewAPIToken(name, access.Scope{})
		require.NoError(f.t, f.Catalog.CreateCredential(f.t.Context(), credential))
	}
	request := f.NewRequest(commands...)
	request.Credential = f.Catalog.GetState().FindCredential(access.APIToken, name)
	require.NoError(f.t, f.Coordinator.Apply(f.t.Context(), request).Err)
	f.Coordinator.WaitForCleanups()
}

// readAll reads pages of pageLength entries up to the end.
func (f *fixture) readAll(query Query, pageLength int) (entries []Entry, end Cursor) {
	f.t.Helper()
	for query.Limit = pageLength; ; {
		page, err := f.reader.ReadPage(f.t.Context(), query)
		require.NoError(f.t, err)
		require.LessOrEqual(f.t, len(page.Changes), pageLength)
		if entries, query = append(entries, page.Changes...), query.Continue(page); !page.HasMore {
			return entries, page.Cursor
		}
	}
}

// summarize returns "AUTHOR NAME -CONTENT... +CONTENT..." for each entry.
func summarize(entries []Entry) (lines []string) {
	for _, entry := range entries {
		line := "nobody " + entry.Name
		if entry.Credential != nil {
			line = entry.Credential.Name + " " + entry.Name
		}
		for side, records := range [][]Record{entry.Removed, entry.Added} {
			for _, record := range records {
				line += fmt.Sprintf(" %c%s", "-+"[side], record.Content)
			}
		}
		lines = append(lines, line)
	}
	return lines
}

func TestEachChangeOfASerialHasItsCredential(t *testing.T) {
	for _, delegationRate := range []int{0, 1} {
		f := newFixture(t)
		f.DelegationRate = delegationRate
		f.Sequencer = f.NewSequencer(f.Memory)
		for number := range 3 {
			f.SetText(fmt.Sprint(number), "busy")()
			f.RunRounds(1)
		}
		f.RunRounds(2)
		_, start := f.readAll(Query{StartsNow: true}, 10)
		f.applyAs("first", "add a 60 A 192.0.2.1")
		f.applyAs("second", "delete a A", "add a 60 A 192.0.2.2", "add b 60 NS ns.b.test.", "add ns.b 60 A 192.0.2.3")
		f.applyAs("first", "delete a")
		require.NoError(t, f.Catalog.RevokeCredential(t.Context(), access.APIToken, "second"))
		f.RunRounds(3)
		entries, _ := f.readAll(Query{Cursor: &start, Name: catalogtest.ParseName(t, "a.test.")}, 10)
		require.Equal(t, []string{"first a.test. +192.0.2.1", "second a.test. -192.0.2.1 +192.0.2.2", "first a.test. -192.0.2.2"}, summarize(entries))
		serial, _ := f.Transfer()
		require.Equal(t, serial, entries[0].Serial)
		require.Equal(t, KindToken, entries[1].Credential.Kind)
		entries, _ = f.readAll(Query{Name: catalogtest.ParseName(t, "b.test.")}, 10)
		require.Equal(t, []string{"second b.test. +ns.b.test. +192.0.2.3"}, summarize(entries))
	}
}

func TestEveryCursorContinuesExactly(t *testing.T) {
	f := newFixture(t)
	entries, start := f.readAll(Query{}, 10)
	require.Empty(t, entries)
	for round := range 4 {
		for number := range 5 {
			f.SetText(fmt.Sprint(round, "-", number), fmt.Sprint("n", number%3))()
		}
		f.RunRounds(2)
	}
	expected, end := f.readAll(Query{}, MaxPageLength)
	require.Len(t, expected, 20)
	for _, pageLength := range []int{1, 3, 5} {
		actual, actualEnd := f.readAll(Query{Cursor: &start}, pageLength)
		require.Equal(t, expected, actual)
		require.Equal(t, end, actualEnd)
	}
	for index, entry := range expected {
		actual, _ := f.readAll(Query{Cursor: &entry.Cursor}, 7)
		require.Equal(t, summarize(expected[index+1:]), summarize(actual))
	}
	actual, _ := f.readAll(Query{From: &expected[0].Serial, To: &expected[5].Serial}, 2)
	require.Equal(t, expected[5:10], actual)
}

func TestSplitIsNoChange(t *testing.T) {
	f := newFixture(t)
	var expected []string
	for number := range 400 {
		f.applyAs("owner", fmt.Sprintf("add host%d.co 60 A 192.0.2.1", number))
		expected = append(expected, fmt.Sprintf("owner host%d.co.test. +192.0.2.1", number))
	}
	results, err := f.Memory.Read(t.Context(), f.Catalog.GetState().MakeKey(f.Zone.ID, []byte(catalogtest.ParseName(t, "co.test."))))
	require.NoError(t, err)
	require.True(t, zone.GetSplitRecord(results[0].Value).Exists)
	f.RunRounds(3)
	entries, _ := f.readAll(Query{}, 30)
	require.Equal(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(summarize(entries))))
}

func TestChangesOfOneNameKeepTheirOrderAcrossSplits(t *testing.T) {
	for _, delegationRate := range []int{0, 1} {
		f := newFixture(t)
		f.DelegationRate = delegationRate
		f.Sequencer = f.NewSequencer(f.Memory)
		f.RunRounds(2)
		_, start := f.readAll(Query{StartsNow: true}, 10)
		const parentCount, updateCount = 8, 60
		for number := range parentCount * updateCount {
			// The second half of the updates splits a child of the first split point.
			parent, index := fmt.Sprint("p", number/updateCount), number%updateCount
			sibling := fmt.Sprintf("host%d.%s%s", index, strings.Repeat("sub.", 2*index/updateCount), parent)
			f.applyAs("owner", "delete www.sub."+parent, fmt.Sprintf("add www.sub.%s 60 A 192.0.2.%d", parent, index), "add "+sibling+" 60 TXT "+strings.Repeat("x", 50))
		}
		f.RunRounds(3)
		entries, _ := f.readAll(Query{Cursor: &start}, 7)
		counts := map[string]int{}
		for _, entry := range entries {
			for _, record := range entry.Added {
				if record.Type == "A" {
					require.Equal(t, fmt.Sprint("192.0.2.", counts[record.Name]), record.Content, record.Name)
					counts[record.Name]++
				}
			}
		}
		require.Equal(t, slices.Repeat([]int{updateCount}, parentCount), slices.Collect(maps.Values(counts)))
	}
}

func TestCursorOutlastsARepeatedSerial(t *testing.T) {
	f := newFixture(t)
	f.RunRounds(2)
	var expected []string
	addName := func(label string) {
		f.applyAs("owner", "add "+label+" 60 A 192.0.2.1")
		expected = append(expected, "owner "+label+".test. +192.0.2.1")
		f.RunRounds(3)
	}
	addName("read")
	_, start := f.readAll(Query{}, 10)
	addName("before")
	for _, serial := range []uint32{2_000_000_000, 4_000_000_000, start.serial} {
		f.applyAs("owner", fmt.Sprintf("add test. 60 SOA ns. admin. %d 1 1 1 1", serial))
		f.RunRounds(3)
	}
	_, now := f.readAll(Query{StartsNow: true}, 10)
	require.Equal(t, start.serial, now.serial)
	addName("after")
	for index, query := range []Query{{}, {Cursor: &start}, {Cursor: &now}} {
		entries, _ := f.readAll(query, 1)
		require.Equal(t, expected[index:], summarize(entries))
	}
	for _, query := range []Query{{From: &start.serial}, {Cursor: &Cursor{zoneTag: start.zoneTag, serial: start.serial}}} {
		_, err := f.reader.ReadPage(t.Context(), query)
		require.ErrorIs(t, err, ErrGap)
		require.ErrorContains(t, err, "more than once")
	}
}

func TestCursorOfFormat4ContinuesAfterTheUpgrade(t *testing.T) {
	f := newFixture(t)
	f.Catalog.GetState().Format = kv.Format4
	f.RunRounds(2)
	for number := range 100 {
		f.applyAs("owner", fmt.Sprintf("add host%d.co%d 60 TXT %s", number, number%4, strings.Repeat("x", 50)))
	}
	f.RunRounds(3)
	f.applyAs("owner", "add last 60 A 192.0.2.1")
	f.RunRounds(3)
	expected, end := f.readAll(Query{}, 30)
	require.Regexp(t, "^1-", end.String())
	require.NoError(t, f.Catalog.RaiseFormat(t.Context(), kv.Format5))
	for index, entry := range expected {
		actual, end := f.readAll(Query{Cursor: &entry.Cursor}, 30)
		require.Equal(t, summarize(expected[index+1:]), summarize(actual))
		require.Regexp(t, "^2-", end.String())
	}
}

func TestUpdatesWithoutAnEffectAreNotListedAndSeldomGetASerial(t *testing.T) {
	f := newFixture(t)
	f.applyAs("owner", "add a 60 A 192.0.2.1")
	f.RunRounds(3)
	_, start := f.readAll(Query{}, 10)
	repeatUpdate := func(count int) (serial uint32) {
		for range count {
			f.applyAs("owner", "add a 60 A 192.0.2.1")
			f.RunRounds(2)
		}
		entries, end := f.readAll(Query{Cursor: &start}, 10)
		require.Empty(t, entries)
		return end.serial
	}
	require.Equal(t, start.serial, repeatUpdate(40))
	require.Equal(t, start.serial+1, repeatUpdate(80))
}

func TestChangesOfFormat3HaveNoCredential(t *testing.T) {
	f := newFixture(t)
	f.Catalog.GetState().Format = kv.Format3
	f.applyAs("owner", "add a 60 A 192.0.2.1", "add b.a 60 A 192.0.2.1")
	f.RunRounds(3)
	require.NoError(t, f.Catalog.RaiseFormat(t.Context(), kv.Format4))
	f.applyAs("owner", "delete a")
	f.RunRounds(3)
	entries, _ := f.readAll(Query{}, 10)
	require.Equal(t, []string{"nobody a.test. +192.0.2.1 +192.0.2.1", "owner a.test. -192.0.2.1"}, summarize(entries))
}

func TestLostCursorIsAnError(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.Catalog.SetHistoryRetention(t.Context(), f.Zone.ID, catalog.HistoryRetention{MaxMiB: 1}))
	_, start := f.readAll(Query{}, 10)
	for number := range 100 {
		for index := range 40 {
			f.SetText(strings.Repeat(fmt.Sprint(number%10), 250), fmt.Sprint("n", index))()
		}
		f.RunRounds(2)
	}
	entries, end := f.readAll(Query{}, MaxPageLength)
	require.Less(t, len(entries), 4000)
	other := Cursor{zoneTag: end.zoneTag + 1, serial: end.serial}
	for _, query := range []Query{{Cursor: &start}, {From: &start.serial}, {From: new(end.serial + 1)}, {Cursor: &other}} {
		_, err := f.reader.ReadPage(t.Context(), query)
		require.ErrorIs(t, err, ErrGap)
		require.False(t, IsTemporary(err))
	}
	require.NoError(t, f.DeleteZone(t.Context(), f.Zone.Name))
	_, err := f.reader.ReadPage(t.Context(), Query{Cursor: &end})
	require.ErrorIs(t, err, ErrGap)
}

func FuzzParseQuery(f *testing.F) {
	f.Add("cursor=1-00000000000000ff-7-3&name=a.test.&limit=5&to=9&wait=15")
	f.Add("cursor=2-00000000000000ff-7-3-1-4-90")
	f.Add("from=now")
	f.Fuzz(func(t *testing.T, text string) {
		parameters, _ := url.ParseQuery(text)
		query, _, err := ParseQuery(parameters)
		if err != nil {
			require.ErrorIs(t, err, catalog.ErrInvalid)
			return
		}
		parsed, _, err := ParseQuery(query.formatParameters())
		require.NoError(t, err)
		require.Equal(t, query.formatParameters(), parsed.formatParameters())
	})
}
