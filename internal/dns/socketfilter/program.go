// Package socketfilter compiles an admission.Sampling to a classic BPF program, which any process may attach to its sockets.
//
// Such a program has no maps, so its data is part of its code. journal/socket-filter.md has the measurements.
package socketfilter

import (
	"cmp"
	"encoding/binary"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/dns/admission"
)

const (
	// ipHeader is SKF_NET_OFF of linux/filter.h, the offset at which a program finds the IP header.
	ipHeader = 1<<32 - 0x100000
	// bitmapBits is the number of bits of a hash that select a bit of the established networks. Each 32 of those take 3 instructions,
	// and a program may have 4,096.
	bitmapBits = 15
	// maxExemptRanges, at 3 instructions each, leaves room for the bitmap and for 256 single networks.
	maxExemptRanges = 200
)

type code = []bpf.Instruction

var accept, drop = bpf.RetConstant{Val: math.MaxUint32}, bpf.RetConstant{}

// Options describes the socket that a program is for.
type Options struct {
	State  *admission.State
	IsIPv4 bool
	// Exempt lists senders whose datagrams pass. Only the first 32 bits of a prefix are compared.
	Exempt []netip.Prefix
}

// Compile returns a program that applies sampling. It also passes a new network that shares its bit with an established one.
func Compile(sampling admission.Sampling, options Options) ([]unix.SockFilter, error) {
	var program code
	if len(sampling) > 0 {
		program = slices.Concat(options.acceptExempt(), options.hashNetwork(), sampleNetworks(sampling))
	}
	if shift := sampling[admission.NewNetworks]; shift > 0 {
		program = slices.Concat(program, options.acceptEstablished(), drawSample(shift))
	}
	instructions, err := bpf.Assemble(append(program, accept))
	filter := make([]unix.SockFilter, len(instructions))
	for index, raw := range instructions {
		filter[index] = unix.SockFilter{Code: raw.Op, Jt: raw.Jt, Jf: raw.Jf, K: raw.K}
	}
	return filter, err
}

func (o Options) loadSourceAddress(offset uint32, size int) bpf.Instruction {
	if o.IsIPv4 {
		return bpf.LoadAbsolute{Off: ipHeader + 12 + offset, Size: size}
	}
	return bpf.LoadAbsolute{Off: ipHeader + 8 + offset, Size: size}
}

// acceptExempt also accepts every opcode but QUERY, so that no update is lost.
func (o Options) acceptExempt() code {
	const flagsOffset, opcodeBits = 8 + 2, 0x78
	program := code{bpf.LoadAbsolute{Off: flagsOffset, Size: 1}, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: opcodeBits, SkipFalse: 1}, accept}
	program = append(program, o.loadSourceAddress(0, 4))
	for _, exempt := range o.listExemptRanges() {
		program = append(program, bpf.JumpIf{Cond: bpf.JumpGreaterThan, Val: exempt.last, SkipTrue: 2},
			bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: exempt.first, SkipFalse: 1}, accept)
	}
	return program
}

// addressRange holds the first 32 bits of its first and last address.
type addressRange struct{ first, last uint32 }

// listExemptRanges returns at most maxExemptRanges ranges that cover Exempt. Beyond that number they also cover the
// smallest gaps between the prefixes, whose queries the process then judges itself.
func (o Options) listExemptRanges() []addressRange {
	var sorted, ranges []addressRange
	for _, prefix := range o.Exempt {
		if prefix.Addr().Is4() == o.IsIPv4 {
			address, hostBits := binary.BigEndian.Uint32(prefix.Addr().AsSlice()), uint32(math.MaxUint32)>>prefix.Bits()
			sorted = append(sorted, addressRange{address &^ hostBits, address | hostBits})
		}
	}
	slices.SortFunc(sorted, func(a, b addressRange) int { return cmp.Compare(a.first, b.first) })
	// Each pass closes gaps of twice the size.
	for maxGap := uint64(1); ; maxGap, sorted, ranges = 2*maxGap, ranges, nil {
		for index, next := range sorted {
			isNeeded := len(ranges)+len(sorted)-index > maxExemptRanges
			if last := len(ranges) - 1; last >= 0 && isNeeded && uint64(next.first) <= uint64(ranges[last].last)+maxGap {
				ranges[last].last = max(ranges[last].last, next.last)
			} else {
				ranges = append(ranges, next)
			}
		}
		if len(ranges) <= maxExemptRanges {
			return ranges
		}
	}
}

// hashNetwork repeats the hash of admission's history, and leaves it in registers A and X.
func (o Options) hashNetwork() code {
	loadLow, loadHigh := code{o.loadSourceAddress(2, 4)}, o.loadSourceAddress(0, 2)
	if o.IsIPv4 {
		loadLow = code{o.loadSourceAddress(0, 4), bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 8}}
		loadHigh = bpf.LoadConstant{Dst: bpf.RegA, Val: admission.IPv4Mark >> 32}
	}
	mixBits := func(seed uint64) code {
		return code{
			bpf.ALUOpConstant{Op: bpf.ALUOpXor, Val: uint32(seed)}, bpf.ALUOpConstant{Op: bpf.ALUOpMul, Val: admission.HashMultiplier},
			bpf.TAX{}, bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 16}, bpf.ALUOpX{Op: bpf.ALUOpXor}, bpf.TAX{},
		}
	}
	return slices.Concat(loadLow, mixBits(o.State.HashSeed), code{loadHigh, bpf.ALUOpX{Op: bpf.ALUOpXor}}, mixBits(o.State.HashSeed>>32))
}

// sampleNetworks ends the program if register A is one of the networks in sampling.
func sampleNetworks(sampling admission.Sampling) (program code) {
	byShift := map[int][]admission.Source{}
	for source, shift := range sampling {
		byShift[shift] = append(byShift[shift], source)
	}
	program = code{bpf.ALUOpConstant{Op: bpf.ALUOpOr, Val: 1}}
	for shift, sources := range byShift {
		for chunk := range slices.Chunk(sources, math.MaxUint8) {
			for index, source := range chunk {
				program = append(program, bpf.JumpIf{Cond: bpf.JumpEqual, Val: uint32(source), SkipTrue: uint8(len(chunk) - index)})
			}
			sample := drawSample(shift)
			program = append(append(program, bpf.Jump{Skip: uint32(len(sample))}), sample...)
		}
	}
	return program
}

// acceptEstablished takes the hash from register A.
func (o Options) acceptEstablished() code {
	var words [1 << bitmapBits / 32]uint32
	for source := range o.State.VisitEstablishedNetworks {
		index := source >> (32 - bitmapBits)
		words[index/32] |= 1 << (index % 32)
	}
	return slices.Concat(code{
		bpf.ALUOpConstant{Op: bpf.ALUOpShiftRight, Val: 32 - bitmapBits}, bpf.StoreScratch{Src: bpf.RegA},
		bpf.ALUOpConstant{Op: bpf.ALUOpAnd, Val: 31}, bpf.TAX{}, bpf.LoadScratch{Dst: bpf.RegA},
	}, selectWord(words[:], 0, 0), code{
		bpf.ALUOpX{Op: bpf.ALUOpShiftRight}, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: 1, SkipFalse: 1}, accept,
	})
}

// selectWord is a binary search that replaces the index of a bit in register A by the word that has it, and then skips
// skipCount instructions. words begins with the bit firstIndex.
func selectWord(words []uint32, firstIndex, skipCount int) code {
	if len(words) == 1 {
		return code{bpf.LoadConstant{Dst: bpf.RegA, Val: words[0]}, bpf.Jump{Skip: uint32(skipCount)}}
	}
	half := len(words) / 2
	upper := selectWord(words[half:], firstIndex+32*half, skipCount)
	lower := selectWord(words[:half], firstIndex, skipCount+len(upper))
	branch := bpf.JumpIf{Cond: bpf.JumpGreaterOrEqual, Val: uint32(firstIndex + 32*half)}
	if len(lower) > math.MaxUint8 {
		branch.SkipFalse = 1
		return slices.Concat(code{branch, bpf.Jump{Skip: uint32(len(lower))}}, lower, upper)
	}
	branch.SkipTrue = uint8(len(lower))
	return slices.Concat(code{branch}, lower, upper)
}

func drawSample(shift int) code {
	return code{bpf.LoadExtension{Num: bpf.ExtRand}, bpf.JumpIf{Cond: bpf.JumpBitsSet, Val: 1<<shift - 1, SkipTrue: 1}, accept, drop}
}
