// Package kernelfilter drops a flood as it arrives on a network interface, before the IP stack.
//
// Most of the cost of a dropped datagram is the kernel's work of routing and queueing it. This
// package avoids that with an eBPF program that repeats the rule of package admission. The program has no
// policy of its own: it reads the level, the history, the marks and the filters of existing names from
// memory that it shares with the process, and drops what the process would drop.
//
// The program is generated in Go (program.go), so the build needs no C compiler.
// journal/kernel-filter.md compares the points at which it can run. At the XDP hook it also redirects queries to AF_XDP sockets.
package kernelfilter

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/cilium/ebpf/ringbuf"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/keyfilter"
)

const (
	// splitPointKeySize holds every name below ip6.arpa.
	splitPointKeySize  = 80
	maxSplitPointCount = 1 << 18
)

// splitPointKey is the name of a zone's apex or split point, padded with zeros.
type splitPointKey [splitPointKeySize]byte

// sharedMemory is the value of the map that the program and the process both address directly.
type sharedMemory struct {
	state admission.State
	// hasSplitPoints is 0 while some split point is missing from the map. The program then does not test names.
	hasSplitPoints atomic.Uint32
	// splitPointLengths[n] is not 0 if a split point of n bytes was ever in the map.
	splitPointLengths [256]atomic.Uint32
	// sampleMask is one less than the number of drops for each sample, which is a power of 2.
	sampleMask atomic.Uint32
}

// Options configures a Filter.
type Options struct {
	// Addresses are the DNS addresses. All other packets pass.
	Addresses []netip.AddrPort
	// Exempt lists the senders whose packets pass.
	Exempt  []netip.Prefix
	Catalog *catalog.Cache
	Logger  *slog.Logger
}

// Filter owns the program and its maps. It is a keyfilter.Allocator.
type Filter struct {
	options Options
	// nameFilters holds one array of blocks per shard, and scratch one scratchMemory per processor.
	sharedMap, splitPoints, nameFilters, scratch *ebpf.Map
	sampleRing                                   *ebpf.Map
	sampleReader                                 *ringbuf.Reader
	// shared stays mapped for the life of the process, because an admission.Policy refers to it.
	shared   *sharedMemory
	programs map[*hook]*ebpf.Program
	closers  []io.Closer
	// installedSplitPoints is the content of split points.
	installedSplitPoints map[splitPointKey]splitPointValue
}

// Load creates the maps, which needs CAP_BPF and CAP_PERFMON. The caller must call Run and Close.
func Load(options Options) (*Filter, error) {
	f := &Filter{options: options, programs: map[*hook]*ebpf.Program{}, installedSplitPoints: map[splitPointKey]splitPointValue{}}
	if err := f.load(options.Catalog.GetState()); err != nil {
		return nil, errors.Join(fmt.Errorf("load the kernel filter, which needs CAP_BPF and CAP_PERFMON: %w", err), f.Close())
	}
	return f, nil
}

func (f *Filter) load(state *catalog.State) (err error) {
	const sharedSize = uint32(unsafe.Sizeof(sharedMemory{}))
	shardLimit := uint32(state.ShardCount + 1)
	for target, spec := range map[**ebpf.Map]*ebpf.MapSpec{
		&f.sharedMap:   {Type: ebpf.Array, KeySize: 4, ValueSize: sharedSize, MaxEntries: 1, Flags: unix.BPF_F_MMAPABLE},
		&f.splitPoints: {Type: ebpf.Hash, KeySize: splitPointKeySize, ValueSize: 8, MaxEntries: maxSplitPointCount, Flags: unix.BPF_F_NO_PREALLOC},
		&f.nameFilters: {Type: ebpf.ArrayOfMaps, KeySize: 4, ValueSize: 4, MaxEntries: shardLimit, InnerMap: describeBlockArray(1)},
		&f.sampleRing:  {Type: ebpf.RingBuf, MaxEntries: sampleRingBytes},
		&f.scratch:     {Type: ebpf.PerCPUArray, KeySize: 4, ValueSize: uint32(unsafe.Sizeof(scratchMemory{})), MaxEntries: 1},
	} {
		if *target, err = ebpf.NewMap(spec); err != nil {
			return err
		}
		f.closers = append(f.closers, *target)
	}
	if f.sampleReader, err = ringbuf.NewReader(f.sampleRing); err != nil {
		return err
	}
	f.sampleReader.SetDeadline(time.Unix(1, 0))
	f.closers = append(f.closers, f.sampleReader)
	memory, err := mapMemory(f.sharedMap)
	if err != nil {
		return err
	}
	f.shared = (*sharedMemory)(unsafe.Pointer(&memory[0]))
	return nil
}

// getProgram loads the program for hook at its first use.
func (f *Filter) getProgram(hook *hook) (*ebpf.Program, error) {
	if f.programs[hook] == nil {
		code := f.assemble(hook, f.options.Catalog.GetState())
		program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Name: "stripedns", Type: hook.programType, Flags: hook.flags, Instructions: code})
		if err != nil {
			return nil, fmt.Errorf("load the kernel filter, which needs CAP_BPF, CAP_PERFMON and CAP_NET_ADMIN: %w", err)
		}
		f.programs[hook], f.closers = program, append(f.closers, program)
	}
	return f.programs[hook], nil
}

func mapMemory(array *ebpf.Map) ([]byte, error) {
	return unix.Mmap(array.FD(), 0, int(array.MaxEntries()*array.ValueSize()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// Attach filters what an interface receives until Close, or until the process ends.
func (f *Filter) Attach(interfaceName string) error {
	device, err := findEthernetInterface(interfaceName)
	if err != nil {
		return err
	}
	program, err := f.getProgram(trafficControlHook)
	if err != nil {
		return err
	}
	attachment, err := link.AttachTCX(link.TCXOptions{Program: program, Interface: device.Index, Attach: ebpf.AttachTCXIngress})
	if err != nil {
		return fmt.Errorf("attach the kernel filter to %q, which needs Linux 6.6 and CAP_NET_ADMIN: %w", interfaceName, err)
	}
	f.closers = append(f.closers, attachment)
	return nil
}

func findEthernetInterface(name string) (*net.Interface, error) {
	const ethernetAddressSize = 6
	device, err := net.InterfaceByName(name)
	if err != nil {
		return nil, fmt.Errorf("attach the kernel filter to %q: %w", name, err)
	}
	if len(device.HardwareAddr) != ethernetAddressSize && device.Flags&net.FlagLoopback == 0 {
		return nil, fmt.Errorf("attach the kernel filter to %q: it is not an Ethernet interface", name)
	}
	return device, nil
}

// Close detaches the program and releases the maps.
func (f *Filter) Close() (err error) {
	for _, closer := range f.closers {
		err = errors.Join(err, closer.Close())
	}
	return err
}

// GetState returns the memory for admission.Options.State. A nil Filter has none.
func (f *Filter) GetState() *admission.State {
	if f == nil {
		return nil
	}
	return &f.shared.state
}

// GetDropCounts returns the number of dropped queries by verdict. A nil or closed Filter has none.
func (f *Filter) GetDropCounts() (totals [admission.VerdictCount]uint64) {
	byProcessor := f.readScratch()
	for index := range byProcessor {
		for verdict, count := range byProcessor[index].DropCounts {
			totals[verdict] += count
		}
	}
	return totals
}

// GetRedirectCount returns the number of queries that the program has given to AF_XDP sockets. A nil or closed Filter has none.
func (f *Filter) GetRedirectCount() (total uint64) {
	byProcessor := f.readScratch()
	for index := range byProcessor {
		total += byProcessor[index].RedirectCount
	}
	return total
}

func (f *Filter) readScratch() (byProcessor []scratchMemory) {
	if f == nil || f.scratch.Lookup(uint32(0), &byProcessor) != nil {
		return nil
	}
	return byProcessor
}

// describeBlockArray describes the filter of one shard. Element 0 starts with the number of the others.
func describeBlockArray(blockCount int) *ebpf.MapSpec {
	return &ebpf.MapSpec{
		Type: ebpf.Array, KeySize: 4, ValueSize: keyfilter.BlockSize, MaxEntries: uint32(1 + blockCount),
		Flags: unix.BPF_F_MMAPABLE | unix.BPF_F_INNER_MAP,
	}
}

type blockArray struct {
	array  *ebpf.Map
	memory []byte
}

func (b *blockArray) GetBytes() []byte { return b.memory[keyfilter.BlockSize:] }

// Allocate implements keyfilter.Allocator.
func (f *Filter) Allocate(blockCount int) (keyfilter.Memory, error) {
	array, err := ebpf.NewMap(describeBlockArray(blockCount))
	if err != nil {
		return nil, err
	}
	blocks := &blockArray{array: array}
	if blocks.memory, err = mapMemory(array); err != nil {
		return nil, errors.Join(err, array.Close())
	}
	runtime.AddCleanup(blocks, func(memory []byte) { _ = unix.Munmap(memory) }, blocks.memory)
	binary.NativeEndian.PutUint64(blocks.memory, uint64(blockCount))
	return blocks, nil
}

// Install implements keyfilter.Allocator. The mapping keeps the array alive without its descriptor.
func (f *Filter) Install(shard kv.ShardID, memory keyfilter.Memory) error {
	array := memory.(*blockArray).array
	return errors.Join(f.nameFilters.Put(uint32(shard), array), array.Close())
}
