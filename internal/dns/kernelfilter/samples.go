package kernelfilter

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/ringbuf"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// The process would not see the flood that the program drops. The program therefore copies its scratch memory for a random sample of
// the drops to a ring buffer.

const (
	// The ring holds about 1,000 samples. While it is full, further ones are lost.
	sampleRingBytes = 512 << 10
	// sampleSize ends after the longest name and its type.
	sampleSize = int32(atName) + dnswire.MaxNameLength + 2
	// Each call of TakeSamples finds about targetSampleCount to twice as many.
	targetSampleCount = 100
)

// DropSample is a query that the program has dropped.
type DropSample struct {
	Client netip.Addr
	// Name is in wire format.
	Name    []byte
	Type    uint16
	Verdict admission.Verdict
	// Weight is the number of dropped queries that the sample stands for.
	Weight int
}

// sampleAndDrop ends the program after assembler.drop.
func (a *assembler) sampleAndDrop() {
	a.label("sample")
	a.emit(asm.FnGetPrandomU32.Call())
	a.loadShared(asm.R1, unsafe.Offsetof(a.layout.sampleMask), asm.Word)
	a.store(atSampleMask, asm.R1)
	a.emit(asm.JSet.Reg(asm.R0, asm.R1, "drop"), asm.LoadMapPtr(asm.R1, a.sampleRing.FD()), asm.Mov.Reg(asm.R2, scratch),
		asm.Mov.Imm(asm.R3, sampleSize), asm.Mov.Imm(asm.R4, unix.BPF_RB_NO_WAKEUP), asm.FnRingbufOutput.Call())
	a.label("drop")
	a.emit(asm.Mov.Imm(asm.R0, a.hook.dropResult), asm.Return())
}

// TakeSamples returns the well-formed samples since its last call, and adapts the size of the sample. It does not block, and is not safe
// for concurrent use.
func (f *Filter) TakeSamples() (samples []DropSample) {
	var record ringbuf.Record
	count := 0
	for ; count < sampleRingBytes/int(sampleSize) && f.sampleReader.ReadInto(&record) == nil; count++ {
		if sample, isValid := decodeSample(record.RawSample); isValid {
			samples = append(samples, sample)
		}
	}
	interval := uint(f.shared.sampleMask.Load()+1) * uint(count) / (2 * targetSampleCount)
	f.shared.sampleMask.Store(1<<bits.Len(interval) - 1)
	return samples
}

func decodeSample(memory []byte) (_ DropSample, isValid bool) {
	loadWord := func(offset int16) int { return int(binary.NativeEndian.Uint64(memory[offset:])) }
	sample := DropSample{
		Client: netip.AddrFrom16([16]byte(memory[atSource:])).Unmap(), Verdict: admission.Verdict(loadWord(atVerdict)),
		Weight: (loadWord(atSampleMask) + 1) * loadWord(atDatagramCount),
	}
	question := memory[atName:]
	nameSize := zone.MeasureName(question[:min(max(loadWord(atMessageSize)-dnswire.HeaderSize, 0), dnswire.MaxNameLength)])
	if nameSize <= 0 || sample.Verdict == admission.Invalid {
		return sample, false
	}
	sample.Name, sample.Type = dnswire.AppendLower(nil, question[:nameSize]), binary.BigEndian.Uint16(question[nameSize:])
	if sample.Verdict == admission.UnknownName || sample.Verdict == admission.HotName {
		sample.Type = binary.BigEndian.Uint16(memory[atType:])
	}
	return sample, true
}
