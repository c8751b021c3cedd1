package storage_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/catalogtest"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/test/harness"
)

// The backup has the first two zones. Each has a split point with childCount children.
var runbookZones = []string{"plain.test.", "signed.test.", "later.test."}

const (
	childCount     = 120
	writersPerZone = 4
)

// pairWriter counts up in two names at once, of which the first is in the group that loses its disks.
type pairWriter struct {
	zone, lostName, intactName string
	sent, acknowledged         atomic.Int64
}

// disaster is a cluster of two groups, of which one loses three servers or their disks.
type disaster struct {
	*harness.Cluster
	t       *testing.T
	random  *rand.Rand
	archive string
	// survivor is in the intact group.
	lost     []*harness.Process
	survivor *harness.Process
	writers  []*pairWriter
	// untouched lists names of the lost group that have no update, and deleted those of the intact group that the backup still has.
	untouched, deleted []string
	serials            map[string]uint32
}

func connect(t *testing.T, cluster *harness.Cluster) *admin.Session {
	session, err := admin.Connect(t.Context(), cluster.Path())
	require.NoError(t, err)
	t.Cleanup(func() { _ = session.Close() })
	return session
}

func formatChild(index int, zone string) string { return fmt.Sprintf("child%d.split.%s", index, zone) }

// startDisaster returns before any failure. losesMetadata selects the group.
func startDisaster(t *testing.T, seed uint64, losesMetadata bool) *disaster {
	d := &disaster{t: t, random: rand.New(rand.NewPCG(seed, 0)), archive: filepath.Join(t.TempDir(), "backup"), serials: map[string]uint32{}}
	d.Cluster = harness.Start(t, harness.Options{
		NodeCount: 10, Arguments: []string{"--groups-per-server", "1", "--set", `storage.dead_server_timeout="0s"`},
	})
	for index, zone := range runbookZones {
		if index == len(runbookZones)-1 {
			d.Run("backup", d.archive)
		}
		d.ImportZone(fmt.Sprintf("$ORIGIN %s\n$TTL 300\n@ SOA ns.example. hostmaster 1 7200 3600 1209600 300\n@ NS ns.example.\n"+
			"$GENERATE 0-%d child$.split TXT 0\n$GENERATE 0-%[2]d child$.split HINFO %s os\n", zone, childCount-1, strings.Repeat("x", 200)))
		if index > 0 {
			d.Run("zone", "sign", zone)
		}
	}
	session := connect(t, d.Cluster)
	groups := session.Catalog.GetState().Groups
	lostGroup, intactGroup := groups[0], groups[slices.IndexFunc(groups, func(group kv.Group) bool { return group.Servers != groups[0].Servers })]
	if !losesMetadata {
		lostGroup, intactGroup = intactGroup, lostGroup
	}
	for _, slot := range d.random.Perm(kv.GroupSize)[:kv.Quorum] {
		d.lost = append(d.lost, d.Node(lostGroup.Servers[slot]))
	}
	d.survivor = d.Node(intactGroup.Servers[0])
	for _, zone := range runbookZones {
		d.chooseNames(session, zone, lostGroup)
	}
	return d
}

func (d *disaster) chooseNames(session *admin.Session, zone string, lostGroup kv.Group) {
	var lostNames, intactNames []string
	for _, index := range d.random.Perm(childCount) {
		name := formatChild(index, zone)
		location, err := session.Locate(d.t.Context(), catalogtest.ParseName(d.t, name))
		require.NoError(d.t, err)
		require.Equal(d.t, name, location.Stripe, "the zone is not split")
		if location.Nodes == lostGroup.Servers {
			lostNames = append(lostNames, name)
		} else {
			intactNames = append(intactNames, name)
		}
	}
	for index := range writersPerZone {
		d.writers = append(d.writers, &pairWriter{zone: zone, lostName: lostNames[index], intactName: intactNames[index]})
	}
	if zone != runbookZones[len(runbookZones)-1] {
		d.untouched = append(d.untouched, lostNames[writersPerZone:]...)
	}
	deletion := new(dns.Msg).SetUpdate(zone)
	deletion.RemoveName(harness.ParseRecords(d.t, intactNames[writersPerZone]+" 300 TXT 0"))
	d.applyUpdate(deletion)
	d.deleted = append(d.deleted, intactNames[writersPerZone])
}

// applyUpdate repeats an idempotent update until it is acknowledged.
func (d *disaster) applyUpdate(update *dns.Msg) {
	d.t.Helper()
	harness.WaitUntil(d.t, "the update is acknowledged", func() error {
		response, err := d.survivor.TryUpdate(update.Copy())
		if err == nil && response.Rcode != dns.RcodeSuccess {
			err = fmt.Errorf("RCODE is %s", dns.RcodeToString[response.Rcode])
		}
		return err
	})
}

// killDuringUpdates kills the gateway, which leaves its transactions unfinished, together with the lost servers.
func (d *disaster) killDuringUpdates() {
	var isStopped atomic.Bool
	var running sync.WaitGroup
	defer running.Wait()
	defer isStopped.Store(true)
	for _, w := range d.writers {
		running.Go(func() {
			for !isStopped.Load() {
				counter := w.sent.Add(1)
				update := harness.NewReplacement(d.t, w.zone, fmt.Sprint(w.lostName, " 300 TXT ", counter), fmt.Sprint(w.intactName, " 300 TXT ", counter))
				if response, err := d.Gateways[0].TryUpdate(update); err == nil && response.Rcode == dns.RcodeSuccess {
					w.acknowledged.Store(counter)
				}
			}
		})
	}
	for _, w := range d.writers {
		harness.WaitUntil(d.t, "an update of "+w.intactName+" is acknowledged", func() error {
			if w.acknowledged.Load() == 0 {
				return os.ErrNotExist
			}
			return nil
		})
	}
	for _, zone := range runbookZones {
		d.serials[zone] = d.survivor.WaitUntilSerialAbove(zone, d.survivor.ReadSerial(zone))
	}
	time.Sleep(time.Duration(d.random.IntN(200)) * time.Millisecond)
	harness.KillAll(append(slices.Clone(d.lost), d.Gateways[0])...)
}

// runInterrupted kills a command after a random time of up to limit, and then runs it to its end.
func (d *disaster) runInterrupted(limit time.Duration, arguments ...string) {
	d.t.Helper()
	d.runInterruptedAfter([]time.Duration{0}, limit, arguments...)
}

// runInterruptedRepair also kills the command after its initial wait for the updates in flight, and so during its imports.
func (d *disaster) runInterruptedRepair(limit time.Duration, arguments ...string) {
	d.t.Helper()
	const initialWait = 3 * time.Second
	d.runInterruptedAfter([]time.Duration{0, initialWait}, limit, arguments...)
}

func (d *disaster) runInterruptedAfter(offsets []time.Duration, limit time.Duration, arguments ...string) {
	d.t.Helper()
	delay := time.Duration(d.random.Int64N(int64(limit)))
	for _, offset := range offsets {
		command := harness.StartDaemon(d.t, harness.Binary(d.t), append(slices.Clone(arguments), "--cluster", d.Path())...)
		time.Sleep(offset + delay)
		command.Stop()
	}
	d.Run(arguments...)
}

// checkIntactNames accepts SERVFAIL only if mayFail is set.
func (d *disaster) checkIntactNames(mayFail bool) {
	d.t.Helper()
	for _, w := range d.writers {
		response := d.survivor.Query(w.intactName, dns.TypeTXT)
		if mayFail && response.Rcode == dns.RcodeServerFailure {
			continue
		}
		require.Len(d.t, response.Answer, 1, "%v", response)
		counter, err := strconv.ParseInt(response.Answer[0].(*dns.TXT).Txt[0], 10, 64)
		require.NoError(d.t, err)
		require.True(d.t, w.acknowledged.Load() <= counter && counter <= w.sent.Load(),
			"%s has counter %d, expected %d to %d", w.intactName, counter, w.acknowledged.Load(), w.sent.Load())
	}
	for _, name := range d.deleted {
		require.Empty(d.t, d.survivor.Query(name, dns.TypeTXT).Answer, "deleted name %s", name)
	}
}

// checkZone requires a higher serial, a transfer, a valid export, and a further serial after an update.
func (d *disaster) checkZone(zone string) {
	d.t.Helper()
	serial := d.survivor.ReadSerial(zone)
	require.Positive(d.t, int32(serial-d.serials[zone]), "serial of %s is %d, expected more than %d", zone, serial, d.serials[zone])
	harness.WaitUntil(d.t, "a transfer of "+zone, func() error {
		response, err := harness.Exchange("tcp", d.survivor.DNS, new(dns.Msg).SetAxfr(zone), &d.File.TSIG)
		if err == nil && len(response.Answer) == 0 {
			err = fmt.Errorf("RCODE is %s", dns.RcodeToString[response.Rcode])
		}
		return err
	})
	d.applyUpdate(harness.NewReplacement(d.t, zone, zone+" 300 NS ns.example.", "new."+zone+" 300 TXT new"))
	d.survivor.WaitUntilSerialAbove(zone, serial)
	result := harness.Execute(d.t, "", "zone", "check", harness.WriteFile(d.t, "export.zone", d.Run("zone", "export", zone)))
	require.Zero(d.t, result.ExitCode, result.Stderr)
	require.NotContains(d.t, result.Stderr, "signature")
}

func waitUntilAllShardsServe(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, "every shard serves", func() error {
		status, err := cluster.TryReadStatus()
		if err == nil && status.UnavailableCount > 0 {
			err = fmt.Errorf("%d shards are unavailable", status.UnavailableCount)
		}
		return err
	})
}

// repairZones follows the runbook from the end of `shard recover` on.
func (d *disaster) repairZones() {
	d.t.Helper()
	waitUntilAllShardsServe(d.t, d.Cluster)
	d.checkIntactNames(true)
	rescue := filepath.Join(d.t.TempDir(), "rescue")
	result := d.Execute("backup", rescue)
	require.Equal(d.t, 1, result.ExitCode, result.Stderr)
	require.FileExists(d.t, rescue+".incomplete", result.Stderr)

	d.runInterruptedRepair(time.Second, "restore", "--repair", d.archive)
	for _, name := range d.untouched {
		d.survivor.ExpectAnswer(name, dns.TypeTXT, `"0"`)
	}
	d.checkZone(runbookZones[0])
	d.checkZone(runbookZones[1])
	d.runInterruptedRepair(time.Second, "shard", "accept-loss", "--all")
	d.checkZone(runbookZones[2])
	d.Run("restore", "--repair", d.archive)
	d.checkIntactNames(false)
	d.Run("backup", rescue)
}

// TestDisasterRunbook follows "Recover from a disaster" in docs/operations.md. The seed selects the servers, the names and the
// times of the interruptions; STRIPEDNS_RUNBOOK_SEED replaces it.
func TestDisasterRunbook(t *testing.T) {
	seed, _ := strconv.ParseUint(os.Getenv("STRIPEDNS_RUNBOOK_SEED"), 10, 64)
	for _, losesMetadata := range []bool{false, true} {
		t.Run(fmt.Sprint("losesMetadata=", losesMetadata), func(t *testing.T) {
			d := startDisaster(t, seed, losesMetadata)
			d.killDuringUpdates()
			for _, node := range d.lost {
				node.EmptyDataDir()
				node.Restart()
			}
			d.Gateways[0].Restart()
			d.runInterrupted(500*time.Millisecond, "shard", "recover", "--accept-data-loss", "--max-clock-lead=0s")
			d.repairZones()
			d.WaitUntilHealthy()
		})
	}
}

func TestRecoveryWithoutTheLostServers(t *testing.T) {
	for _, losesMetadata := range []bool{false, true} {
		t.Run(fmt.Sprint("losesMetadata=", losesMetadata), func(t *testing.T) {
			d := startDisaster(t, 0, losesMetadata)
			d.killDuringUpdates()
			d.Gateways[0].Restart()
			gone := fmt.Sprintf("%d,%d,%d", d.lost[0].ID, d.lost[1].ID, d.lost[2].ID)
			d.runInterrupted(500*time.Millisecond, "shard", "recover", "--accept-data-loss", "--max-clock-lead=0s", "--gone", gone)
			d.repairZones()
			if losesMetadata {
				return // Its members are the signers, and their removal needs new ones.
			}
			for id := range strings.SplitSeq(gone, ",") {
				d.Run("node", "remove", id)
			}
			d.WaitUntilHealthy()
		})
	}
}

// The command is interrupted when it has restarted a shard on three of its servers.
func TestRepeatedRecoveryAddsTheFrozenMembers(t *testing.T) {
	const id kv.ShardID = 1
	c := startCluster(t, 0)
	session := connect(t, c.Cluster)
	restart := storagerpc.RestartRequest{Shard: id, CatalogVersion: session.Catalog.GetState().Version, Membership: shard.Membership{Version: 1 << 24, Epoch: 9}}
	for slot, node := range c.Nodes {
		freezeReplica(t, session.Routes, node.ID, id)
		restart.Membership.Voters[slot] = shard.Member{ID: shard.RaftID(100 + slot), Server: node.ID}
	}
	for _, node := range c.Nodes[:kv.Quorum] {
		_, err := kvclient.Call(t.Context(), session.Routes, node.ID, storagerpc.Restart, restart)
		require.NoError(t, err)
	}
	waitUntilAllShardsServe(t, c.Cluster)
	require.Contains(t, c.Run("shard", "recover", "--accept-data-loss"), "servers [4 5] rebuild")
	c.Run("shard", "accept-loss", "--all")
	c.WaitUntilHealthy()
}
