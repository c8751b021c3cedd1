package main

import (
	"errors"
	"fmt"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"github.com/miekg/dns"
	"golang.org/x/sys/unix"
)

// An entry of the query table holds the size of a frame in its first byte, and the frame at entryFrameOffset.
const entryCount, entrySize, entryFrameOffset, maxFrameSize = 1 << 19, 112, 8, 104

// counters is shared with the XDP program. byteCount covers DNS messages only.
type counters struct {
	queryCount, isStopped, byteCount, truncatedCount atomic.Uint64
	rcodeCounts                                      [16]atomic.Uint64
}

// device is a client's veth device, whose program answers each response with the next query of table.
type device struct {
	index      int
	counters   *counters
	table      []byte
	attachment link.Link // The program is detached when this is collected.
}

func openDevice(name string, appendQuery frameSource) (*device, error) {
	networkInterface, err := net.InterfaceByName(name)
	if err != nil {
		return nil, fmt.Errorf("device %s: %w", name, err)
	}
	counterMap, counterMemory, counterErr := mapArray(int(unsafe.Sizeof(counters{})), 1)
	tableMap, table, tableErr := mapArray(entrySize, entryCount)
	if err := errors.Join(counterErr, tableErr); err != nil {
		return nil, err
	}
	for entry := range slices.Chunk(table, entrySize) {
		size := len(appendQuery(entry[entryFrameOffset:entryFrameOffset]))
		if size > maxFrameSize {
			return nil, fmt.Errorf("a frame has %d bytes, expected at most %d; use a shorter origin", size, maxFrameSize)
		}
		entry[0] = byte(size)
	}
	program, err := ebpf.NewProgram(&ebpf.ProgramSpec{Type: ebpf.XDP, Instructions: buildProgram(counterMap, tableMap)})
	runtime.KeepAlive([]*ebpf.Map{counterMap, tableMap}) // The instructions hold only their file descriptors.
	if err != nil {
		return nil, err
	}
	attachment, err := link.AttachXDP(link.XDPOptions{Program: program, Interface: networkInterface.Index, Flags: link.XDPDriverMode})
	return &device{networkInterface.Index, (*counters)(unsafe.Pointer(&counterMemory[0])), table, attachment}, err
}

func mapArray(valueSize, valueCount int) (*ebpf.Map, []byte, error) {
	array, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.Array, KeySize: 4, ValueSize: uint32(valueSize), MaxEntries: uint32(valueCount), Flags: unix.BPF_F_MMAPABLE})
	if err != nil {
		return nil, nil, err
	}
	memory, err := unix.Mmap(array.FD(), 0, valueSize*valueCount, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return array, memory, err
}

func (d *device) sendFirstQueries(queryCount int) error {
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0)
	if err != nil {
		return err
	}
	d.counters.queryCount.Add(uint64(queryCount))
	for entry := range slices.Chunk(d.table[:queryCount*entrySize], entrySize) {
		err = errors.Join(err, unix.Sendto(socket, entry[entryFrameOffset:][:entry[0]], 0, &unix.SockaddrLinklayer{Ifindex: d.index}))
	}
	return errors.Join(err, unix.Close(socket))
}

type totals struct{ queryCount, responseCount, answerCount, byteCount uint64 }

func sumCounters(devices []*device) (sum totals) {
	for _, device := range devices {
		c := device.counters
		sum.queryCount, sum.byteCount = sum.queryCount+c.queryCount.Load(), sum.byteCount+c.byteCount.Load()
		sum.answerCount += c.rcodeCounts[dns.RcodeSuccess].Load() + c.rcodeCounts[dns.RcodeNameError].Load() - c.truncatedCount.Load()
		for rcode := range c.rcodeCounts {
			sum.responseCount += c.rcodeCounts[rcode].Load()
		}
	}
	return sum
}

// buildProgram keeps the context in R6, the counters in R7, the size of the response in R8 and the table's entry in R9.
func buildProgram(counterMap, tableMap *ebpf.Map) asm.Instructions {
	const xdpDrop, xdpTransmit = 1, 3
	var c counters
	// addTo leaves the sum in R0.
	addTo := func(base asm.Register, offset uintptr, value asm.Register) asm.Instructions {
		return asm.Instructions{asm.LoadMem(asm.R0, base, int16(offset), asm.DWord), asm.Add.Reg(asm.R0, value), asm.StoreMem(base, int16(offset), asm.R0, asm.DWord)}
	}
	// loadFrame leaves the start of a frame of at least minSize bytes in R2.
	loadFrame := func(minSize int32) asm.Instructions {
		return asm.Instructions{
			asm.LoadMem(asm.R2, asm.R6, 0, asm.Word), asm.LoadMem(asm.R3, asm.R6, 4, asm.Word),
			asm.Mov.Reg(asm.R4, asm.R2), asm.Add.Imm(asm.R4, minSize), asm.JGT.Reg(asm.R4, asm.R3, "drop"),
		}
	}
	var copyFrame asm.Instructions
	for offset := int16(0); offset < maxFrameSize; offset += 8 {
		copyFrame = append(copyFrame, asm.LoadMem(asm.R0, asm.R9, entryFrameOffset+offset, asm.DWord), asm.StoreMem(asm.R2, offset, asm.R0, asm.DWord))
	}
	return slices.Concat(
		asm.Instructions{asm.Mov.Reg(asm.R6, asm.R1), asm.LoadMapValue(asm.R7, counterMap.FD(), 0)},
		loadFrame(messageOffset+4),
		asm.Instructions{
			asm.LoadMem(asm.R4, asm.R2, ipOffset, asm.Byte), asm.JNE.Imm(asm.R4, 0x45, "drop"),
			asm.LoadMem(asm.R4, asm.R2, ipOffset+9, asm.Byte), asm.JNE.Imm(asm.R4, unix.IPPROTO_UDP, "drop"),
			asm.LoadMem(asm.R4, asm.R2, messageOffset+3, asm.Byte), asm.And.Imm(asm.R4, 15), asm.LSh.Imm(asm.R4, 3),
			asm.Mov.Reg(asm.R5, asm.R7), asm.Add.Reg(asm.R5, asm.R4), asm.Mov.Imm(asm.R4, 1),
		},
		addTo(asm.R5, unsafe.Offsetof(c.rcodeCounts), asm.R4),
		asm.Instructions{asm.LoadMem(asm.R4, asm.R2, messageOffset+2, asm.Byte), asm.RSh.Imm(asm.R4, 1), asm.And.Imm(asm.R4, 1)},
		addTo(asm.R7, unsafe.Offsetof(c.truncatedCount), asm.R4),
		asm.Instructions{asm.LoadMem(asm.R8, asm.R2, udpOffset+4, asm.Half), asm.HostTo(asm.BE, asm.R8, asm.Half), asm.Sub.Imm(asm.R8, messageOffset-udpOffset)},
		addTo(asm.R7, unsafe.Offsetof(c.byteCount), asm.R8),
		asm.Instructions{asm.LoadMem(asm.R4, asm.R7, int16(unsafe.Offsetof(c.isStopped)), asm.DWord), asm.JNE.Imm(asm.R4, 0, "drop"), asm.Mov.Imm(asm.R4, 1)},
		addTo(asm.R7, unsafe.Offsetof(c.queryCount), asm.R4),
		asm.Instructions{
			asm.And.Imm(asm.R0, entryCount-1), asm.StoreMem(asm.RFP, -4, asm.R0, asm.Word),
			asm.LoadMapPtr(asm.R1, tableMap.FD()), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -4), asm.FnMapLookupElem.Call(),
			asm.JEq.Imm(asm.R0, 0, "drop"), asm.Mov.Reg(asm.R9, asm.R0),
			asm.Mov.Reg(asm.R1, asm.R6), asm.Mov.Imm(asm.R2, maxFrameSize-messageOffset), asm.Sub.Reg(asm.R2, asm.R8), asm.FnXdpAdjustTail.Call(),
		},
		loadFrame(maxFrameSize),
		copyFrame,
		asm.Instructions{
			asm.Mov.Reg(asm.R1, asm.R6), asm.LoadMem(asm.R2, asm.R9, 0, asm.Byte), asm.Sub.Imm(asm.R2, maxFrameSize), asm.FnXdpAdjustTail.Call(),
			asm.Mov.Imm(asm.R0, xdpTransmit), asm.Return(),
			asm.Mov.Imm(asm.R0, xdpDrop).WithSymbol("drop"), asm.Return(),
		},
	)
}
