package overload_test

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/test/harness"
)

// Every name has the form "BATCH-INDEX.ZONE" and one A record, whose address is a function of its first label.
// A batch is the names of one request. Batch 0 is the initial content of a zone.
const (
	lookupZone      = "lookup."
	lookupNameCount = 20_000
	apexRecords     = "@ 300 SOA ns.invalid. hostmaster.invalid. 1 7200 3600 1209600 300\n@ 300 NS ns.invalid.\n"
	lookupTimeout   = 2 * time.Second
	// A slow client reads or writes slowChunkBytes in each slowInterval, which is 40 KB/s.
	slowChunkBytes = 4 << 10
	slowInterval   = 100 * time.Millisecond
)

type fixture struct {
	t       *testing.T
	cluster *harness.Cluster
	// probePath is the master file of the probe's zone.
	probePath string
	// dialDNS opens a TCP or TLS connection to the front end of a client.
	dialDNS func(ctx context.Context, clientIndex int) (net.Conn, error)
	// slowOperation is repeated by slowClientCount further clients during the overload. It returns once ctx is done.
	slowOperation   func(ctx context.Context, clientIndex int)
	slowClientCount int
	// verify checks the stored data after the overload.
	verify      func()
	lastBatchID atomic.Int64
	// acknowledgedBatches has the IDs of the batches whose request succeeded.
	acknowledgedBatches sync.Map
}

func newFixture(t *testing.T) *fixture {
	probePath := filepath.Join(t.TempDir(), "probe.zone")
	harness.Run(t, "bench", "generate", "--workload", "plain", "--names", "10000", "--output", probePath)
	options := harness.Options{Zones: []string{formatZone(lookupZone, lookupNameCount)}, Arguments: []string{"--zone", probePath}}
	f := &fixture{t: t, cluster: harness.Start(t, options), probePath: probePath}
	f.dialDNS = func(ctx context.Context, clientIndex int) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", f.getFrontEnd(clientIndex).DNS)
	}
	return f
}

func (f *fixture) getFrontEnd(clientIndex int) *harness.Process {
	return []*harness.Process{f.cluster.Nodes[0], f.cluster.Gateways[0]}[clientIndex%2]
}

func formatName(zone string, batchID, index int) string {
	return strconv.Itoa(batchID) + "-" + strconv.Itoa(index) + "." + zone
}

func pickLookupName() string { return formatName(lookupZone, 0, rand.N(lookupNameCount)) }

// getAddress returns the address of name. Only the secondary zones have a version other than 0.
func getAddress(name string, version uint32) netip.Addr {
	label, _, _ := strings.Cut(name, ".")
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(label))+version)))
}

func newRecord(name string, version uint32) dns.RR {
	return &dns.A{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: 300}, A: getAddress(name, version).AsSlice()}
}

func newBatch(zone string, batchID, nameCount int) []dns.RR {
	records := make([]dns.RR, nameCount)
	for index := range records {
		records[index] = newRecord(formatName(zone, batchID, index), 0)
	}
	return records
}

// formatRecords returns a master file whose names are relative.
func formatRecords(nameCount int) string {
	text := []byte(apexRecords)
	for index := range nameCount {
		label := "0-" + strconv.Itoa(index)
		text = fmt.Appendf(text, "%s 300 A %s\n", label, getAddress(label, 0))
	}
	return string(text)
}

func formatZone(zone string, nameCount int) string {
	return "$ORIGIN " + zone + "\n" + formatRecords(nameCount)
}

func checkAnswer(response *dns.Msg, name string, version uint32) error {
	if response.Rcode != dns.RcodeSuccess && response.Rcode != dns.RcodeNameError || response.Truncated {
		return fmt.Errorf("%s, truncated=%v", dns.RcodeToString[response.Rcode], response.Truncated)
	}
	if expected := newRecord(name, version); len(response.Answer) != 1 || !dns.IsDuplicate(response.Answer[0], expected) {
		return fmt.Errorf("%w: answer is %v, expected %v", errWrongData, response.Answer, expected)
	}
	return nil
}

func (f *fixture) lookUpOnce(clientIndex int, name string, version uint32) error {
	response, _, err := (&dns.Client{Timeout: lookupTimeout}).Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA), f.getFrontEnd(clientIndex).DNS)
	if err != nil {
		return removeAddresses(err)
	}
	return checkAnswer(response, name, version)
}

// removeAddresses makes equal failures of different connections equal.
func removeAddresses(err error) error {
	if networkError, ok := errors.AsType[*net.OpError](err); ok {
		return networkError.Err
	}
	return err
}

// inventory verifies the A records of a zone, in any order.
type inventory struct {
	// batches holds, by batch ID, the number of names and the sum of their indexes.
	batches map[int][2]int
	// serial is set by a transfer.
	serial uint32
	err    error
}

func newInventory() *inventory { return &inventory{batches: map[int][2]int{}} }

func (i *inventory) add(name string, address netip.Addr) {
	label, _, _ := strings.Cut(name, ".")
	batchText, indexText, _ := strings.Cut(label, "-")
	batchID, batchErr := strconv.Atoi(batchText)
	index, indexErr := strconv.Atoi(indexText)
	if batchErr != nil || indexErr != nil || address != getAddress(name, 0) {
		i.err = fmt.Errorf("%w: %s has address %s, expected %s", errWrongData, name, address, getAddress(name, 0))
	}
	totals := i.batches[batchID]
	i.batches[batchID] = [2]int{totals[0] + 1, totals[1] + index}
}

func (i *inventory) addText(name, addressText string) {
	address, _ := netip.ParseAddr(addressText) // add rejects the zero address.
	i.add(name, address)
}

// addMasterFile reads an export, which has one record on each line.
func (i *inventory) addMasterFile(reader io.Reader) error {
	lines := bufio.NewScanner(reader)
	for lines.Scan() {
		if fields := strings.Fields(lines.Text()); len(fields) == 5 && fields[3] == "A" {
			i.addText(fields[0], fields[4])
		}
	}
	return lines.Err()
}

// checkBatch returns nil if every record was correct, and the batch is complete.
func (i *inventory) checkBatch(batchID, nameCount int) error {
	if expected := [2]int{nameCount, nameCount * (nameCount - 1) / 2}; i.batches[batchID] != expected {
		return fmt.Errorf("%w: batch %d has the count and index sum %v, expected %v", errWrongData, batchID, i.batches[batchID], expected)
	}
	return i.err
}

func checkMasterFile(reader io.Reader, nameCount int) error {
	records := newInventory()
	if err := records.addMasterFile(reader); err != nil {
		return err
	}
	return records.checkBatch(0, nameCount)
}

// writeBatch calls write with a new batch ID, and records whether it succeeded.
func (f *fixture) writeBatch(write func(batchID int) error) error {
	batchID := int(f.lastBatchID.Add(1))
	err := write(batchID)
	if err == nil {
		f.acknowledgedBatches.Store(batchID, true)
	}
	return err
}

// verifyBatches checks that workloadZone has every acknowledged batch, and no part of any other. It returns the export.
func (f *fixture) verifyBatches(nameCount int) string {
	text, records := f.cluster.Run("zone", "export", workloadZone), newInventory()
	require.NoError(f.t, records.addMasterFile(strings.NewReader(text)))
	for batchID := 1; batchID <= int(f.lastBatchID.Load()); batchID++ {
		if _, isAcknowledged := f.acknowledgedBatches.Load(batchID); isAcknowledged || records.batches[batchID][0] > 0 {
			require.NoError(f.t, records.checkBatch(batchID, nameCount))
		}
	}
	return text
}

// slowReader limits the rate of a reader, and fails once ctx is done.
type slowReader struct {
	ctx    context.Context
	reader io.Reader
}

func (r slowReader) Read(buffer []byte) (int, error) {
	if err := timeutil.Sleep(r.ctx, slowInterval); err != nil {
		return 0, err
	}
	return r.reader.Read(buffer[:min(len(buffer), slowChunkBytes)])
}

// readSlowly sends request, and reads the response at the rate of a slow link until ctx is done. It closes conn.
func readSlowly(ctx context.Context, conn net.Conn, request []byte) {
	defer func() { _ = conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if _, err := conn.Write(request); err == nil {
		_, _ = io.Copy(io.Discard, slowReader{ctx, conn}) // The response outlasts the run.
	}
}
