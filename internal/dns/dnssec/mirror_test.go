package dnssec_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
)

// requireCurrentMirrors checks that each mirrored value has its mirrors, and that no usable mirror differs from its primary.
func requireCurrentMirrors(t *testing.T, process *querytest.Process) {
	t.Helper()
	process.Coordinator.WaitForCleanups()
	served, values := getServedZone(process), map[kv.Key][]byte{}
	for _, item := range process.Store.ListItems(served.ID) {
		values[item.Key] = item.Key.RemoveHint(item.Value)
	}
	mirroredKeys, err := process.Coordinator.ListMirroredKeys(t.Context(), served)
	require.NoError(t, err)
	for _, primaryKey := range mirroredKeys {
		for _, key := range mirror.ListKeys(primaryKey) {
			require.Equal(t, mirror.Encode(values[primaryKey]), values[key])
		}
	}
	for primaryKey, primary := range values {
		for _, key := range mirror.ListKeys(primaryKey) {
			if value, isUsable := mirror.Open(values[key]); isUsable && !mirror.IsMirror(primary) {
				require.Equal(t, primary, value)
			}
		}
	}
}

func TestMirrorsFollowUpdates(t *testing.T) {
	for seed, denial := range append([]dnssec.Denial{""}, denials...) {
		process, random := querytest.NewCluster(t, zonetest.Generate(origin, uint64(seed), 300).Text), rand.New(rand.NewPCG(uint64(seed), 5))
		if denial != "" {
			process.Sign(origin, denial)
		}
		// The flag of the wildcard enlarges the set of mirrored values, which takes a repair.
		process.Update(origin, "add * 300 TXT flagged")
		require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), getServedZone(process)))
		for index := range 100 {
			flagVersion := getServedZone(process).FlagVersion
			process.Update(origin, append(zonetest.DrawChanges(random, origin, 300), fmt.Sprintf("add a%d 300 A 192.0.2.1", index))...)
			process.Update(origin, "yxrrset * TXT", "delete * TXT", fmt.Sprint("add * 300 TXT ", index))
			process.Update(origin, fmt.Sprintf("add @ 300 SOA ns.invalid. admin.invalid. %d 7200 3600 %d 300", 2+index%7*1000, 1209600+index))
			if served := getServedZone(process); served.FlagVersion != flagVersion {
				require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), served))
			}
			requireCurrentMirrors(t, process)
		}
	}
}

// An update between the repair's read and its write must win.
func TestRepairOfMirrorsLosesToAnUpdate(t *testing.T) {
	process := newSignedCluster(t, dnssec.NSEC3, 0)
	writer, isUpdated := process.NewProcess(), false
	process.Store.WriteHook = func(kv.Write) kvtest.Fault {
		if !isUpdated {
			isUpdated = true
			writer.Update(origin, "add @ 300 TXT concurrent")
			writer.Coordinator.WaitForCleanups()
		}
		return kvtest.NoFault
	}
	require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), getServedZone(process)))
	require.True(t, isUpdated)
	requireCurrentMirrors(t, process)
}

// With each shard unavailable in turn, a new key replaces every signature of the others, and an empty front end serves them.
func TestValuesAreRenewedAndServedWithoutOneShard(t *testing.T) {
	for seed, denial := range denials {
		process := newSignedCluster(t, denial, uint64(seed))
		served, shardCount := getServedZone(process), process.Store.GetShardCount()
		require.NoError(t, process.Coordinator.RepairMirrors(t.Context(), served))
		for unavailable := kv.ShardID(1); int(unavailable) <= shardCount; unavailable++ {
			process.Store.ReadHook = nil
			newTag := activateNewZSK(t, process)
			names, _ := listDueNames(t, process, served.Signing.ScannedAt)
			require.NotEmpty(t, names)
			// The key records reach the apex before the outage, as in a rollover.
			require.NoError(t, process.Coordinator.RenewSignatures(t.Context(), served.ID, [][]byte{apex}))
			process.Coordinator.WaitForCleanups()
			process.Store.ReadHook = func(key kv.Key) error {
				if key.Shard(shardCount) == unavailable {
					return kv.ErrNoQuorum
				}
				return nil
			}
			for _, item := range process.Store.ListItems(served.ID) {
				if item.Key.Shard(shardCount) != unavailable {
					require.NoError(t, process.Coordinator.RenewValue(t.Context(), item.Key))
				}
			}
			requireAnswersWithoutShard(t, process, unavailable, newTag)
		}
	}
}

func requireAnswersWithoutShard(t *testing.T, process *querytest.Process, unavailable kv.ShardID, zskTag uint16) {
	t.Helper()
	response, err := resolveWithDO(t.Context(), process.NewResolver(), origin, dns.TypeDNSKEY, 1)
	require.NoError(t, err)
	var zsk *dns.DNSKEY
	for _, record := range response.Answer {
		if key, isKey := record.(*dns.DNSKEY); isKey && key.KeyTag() == zskTag {
			zsk = key
		}
	}
	require.NotNil(t, zsk)
	state, served, answeredCount := process.Catalog.GetState(), getServedZone(process), 0
	isAvailable := func(name []byte) bool { return state.MakeKey(served.ID, name).Shard(state.ShardCount) != unavailable }
	for index := range 20 {
		name, chain := fmt.Sprintf("%c-absent.%s", 'a'+index, origin), served.Layout.Chain
		wireName, _ := zone.ParseName(name)
		response, err := resolveWithDO(t.Context(), process.NewResolver(), name, dns.TypeDS, 1)
		if chain.IsHashed && isAvailable(wireName) && isAvailable(chain.AppendRootName(nil, chain.AppendKey(nil, wireName, apex))) {
			require.NoError(t, err, name)
		}
		if err != nil {
			continue
		}
		answeredCount++
		for position, record := range response.Ns {
			if signature, isSignature := record.(*dns.RRSIG); isSignature {
				require.NoError(t, signature.Verify(zsk, response.Ns[position-1:position]), "%s", response)
			}
		}
	}
	require.Positive(t, answeredCount)
	_, err = resolveWithDO(t.Context(), process.NewResolver(), origin, dns.TypeSOA, 1)
	require.Equal(t, isAvailable(apex), err == nil, "the serial must come from the primary")
}
