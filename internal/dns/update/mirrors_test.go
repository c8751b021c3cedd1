package update

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

// setOpaqueData gives label one record of size bytes.
func (f *fixture) setOpaqueData(front *frontEnd, label string, size int) Result {
	record := zone.Record{Name: []byte(catalogtest.ParseName(f, label+"."+testOrigin)), Type: 65280, TTL: 60, Data: make([]byte, size)}
	changes := []zone.Change{{Kind: zone.DeleteRRset, Record: record}, {Kind: zone.AddRecord, Record: record}}
	result := front.Apply(f.Context(), Request{Update: &zone.Update{Zone: []byte(f.apex), Changes: changes}, Credential: front.credential})
	front.WaitForCleanups()
	return result
}

// newMirroredFixture has a wildcard, so that its apex has mirrors.
func newMirroredFixture(t *testing.T) (f *fixture, front *frontEnd, apexKey kv.Key) {
	f = newFixture(t)
	front = f.startFrontEnd()
	f.requireRCode(front, dns.RcodeSuccess, setText("0", "*")...)
	require.NoError(t, front.RepairMirrors(t.Context(), front.catalog.GetState().FindZone(f.apex)))
	return f, front, f.admin.GetState().MakeKey(f.getZone().ID, []byte(f.apex))
}

func (f *fixture) readValue(key kv.Key) []byte {
	result, err := ReadStripe(f.Context(), f.store, key)
	f.requireSuccess(err)
	return result.Value
}

func TestMirrorsFollowAStripeAtItsSizeLimit(t *testing.T) {
	f, front, apexKey := newMirroredFixture(t)
	const fillSize = 39_000
	for index := range zone.MaxStripeSize / fillSize {
		require.NoError(t, f.setOpaqueData(front, fmt.Sprint("fill", index, ".*"), fillSize).Err)
	}
	require.NoError(t, f.setOpaqueData(front, "last.*", 20_000).Err)
	require.NoError(t, f.setOpaqueData(front, "last.*", 20_000+zone.MaxStripeSize-len(f.readValue(apexKey))).Err)
	require.Len(t, f.readValue(apexKey), zone.MaxStripeSize)
	f.requireRCode(front, dns.RcodeSuccess, setText("1", "*")...)
	for _, key := range mirror.ListKeys(apexKey) {
		require.True(t, bytes.Equal(mirror.Encode(f.readValue(apexKey)), f.readValue(key)), "mirror %s differs from its primary", key)
	}
}

func TestUpdateFailsIfAMirrorCannotBeLocked(t *testing.T) {
	f, front, apexKey := newMirroredFixture(t)
	before, key := f.readValue(apexKey), mirror.ListKeys(apexKey)[0]
	oversized := []kv.Item{{Key: key, Value: mirror.Encode(make([]byte, zone.MaxStripeSize+1))}}
	require.NoError(t, f.store.Write(t.Context(), kv.Write{Kind: kv.WriteLoad, Shard: key.Shard(f.store.GetShardCount()), Items: oversized})[0].Err)
	result, _ := f.execute(front, setText("1", "*")...)
	require.Equal(t, dns.RcodeServerFailure, result.RCode)
	require.Equal(t, before, f.readValue(apexKey))
}

func TestSplitPointsOfOneSplitAllGetMirrors(t *testing.T) {
	f := newFixture(t)
	front := f.startFrontEnd()
	for index := range 20 {
		f.requireRCode(front, dns.RcodeSuccess, setText(longText, fmt.Sprintf("n%d.deep.sub", index))...)
	}
	require.Equal(t, map[string]bool{"\x03sub\x04test\x00": true, "\x04deep\x03sub\x04test\x00": true},
		front.catalog.GetState().FindZone(f.apex).Layout.MirroredSplitRecords)
}
