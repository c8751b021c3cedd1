package kernelfilter

import (
	"encoding/binary"
	"unsafe"

	"github.com/cilium/ebpf/asm"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/keyfilter"
)

// The steps that lead from a query's name to the filter of existing names. They load words in the
// processor's byte order, which is little-endian on every supported one.

const maxLabelLength = 63

// addressName sets target to the address of Name[offset], less atName. It masks offset for the verifier.
func (a *assembler) addressName(target, offset asm.Register) {
	a.emit(asm.And.Imm(offset, 255), asm.Mov.Reg(target, scratch), asm.Add.Reg(target, offset))
}

// prepareName converts Name to its final form, and sets NameEnd.
func (a *assembler) prepareName(onMalformed string) {
	const size, offset, remainingLabels = first, asm.R2, asm.R3
	a.load(size, atMessageSize, asm.DWord)
	a.emit(asm.Sub.Imm(size, dnswire.HeaderSize), asm.JEq.Imm(size, 0, onMalformed))
	a.emit(asm.Mov.Imm(offset, 0), asm.Mov.Imm(remainingLabels, maxLabelCount))
	a.label("find end")
	a.addressName(asm.R1, offset)
	a.emit(asm.LoadMem(asm.R0, asm.R1, atName, asm.Byte), asm.Add.Imm(offset, 1), asm.JEq.Imm(asm.R0, 0, "found end"),
		asm.JGT.Imm(asm.R0, maxLabelLength, onMalformed), asm.Add.Reg(offset, asm.R0), asm.JGE.Reg(offset, size, onMalformed),
		asm.Sub.Imm(remainingLabels, 1), asm.JNE.Imm(remainingLabels, 0, "find end"), asm.Ja.Label(onMalformed))
	a.label("found end")
	a.store(atNameEnd, offset)
	a.load(size, atNameEnd, asm.DWord)
	a.addressName(asm.R1, size)
	a.emit(asm.LoadMem(asm.R0, asm.R1, atName, asm.Half))
	a.store(atType, asm.R0)
	a.emit(asm.Mov.Imm(asm.R0, 0))
	for padding := int16(0); padding <= splitPointKeySize; padding += 8 {
		a.emit(asm.StoreMem(asm.R1, atName+padding, asm.R0, asm.DWord))
	}
	a.lowerName(size)
}

// lowerName converts 8 bytes at once. Adding a constant to the low 7 bits of a byte sets its high bit
// if the byte is at least 'A', and adding another if it is above 'Z'. No label length is a letter.
func (a *assembler) lowerName(size asm.Register) {
	const offset, word, isUpper, isAboveZ, constant, eachByte = second, asm.R0, asm.R2, asm.R3, asm.R4, 0x0101010101010101
	a.emit(asm.Mov.Imm(offset, 0))
	a.label("lower word")
	a.addressName(asm.R1, offset)
	a.loadConstant(isUpper, 0x7f*eachByte)
	a.emit(asm.LoadMem(word, asm.R1, atName, asm.DWord), asm.And.Reg(isUpper, word), asm.Mov.Reg(isAboveZ, isUpper))
	a.loadConstant(constant, (0x80-'A')*eachByte)
	a.emit(asm.Add.Reg(isUpper, constant))
	a.loadConstant(constant, (0x7f-'Z')*eachByte)
	a.emit(asm.Add.Reg(isAboveZ, constant), asm.Or.Reg(isAboveZ, word), asm.Xor.Imm(isAboveZ, -1), asm.And.Reg(isUpper, isAboveZ))
	a.loadConstant(constant, 0x80*eachByte)
	a.emit(asm.And.Reg(isUpper, constant), asm.RSh.Imm(isUpper, 2), asm.Or.Reg(word, isUpper),
		asm.StoreMem(asm.R1, atName, word, asm.DWord), asm.Add.Imm(offset, 8))
	// The verifier of Linux 6.1 does not end the loop by the range of size, so it needs a constant bound too.
	a.emit(asm.JGT.Imm(offset, dnswire.MaxNameLength, "name is lowered"), asm.JLT.Reg(offset, size, "lower word"))
	a.label("name is lowered")
}

// routeName finds the longest split point. It sets StripeStart and SplitPointStart, and leaves its splitPointValue in R0.
func (a *assembler) routeName(onNoZone string) {
	const offset, remainingLabels = first, second
	a.emit(asm.Mov.Imm(offset, 0), asm.Mov.Imm(remainingLabels, maxLabelCount))
	a.store(atStripeStart, offset)
	a.label("try suffix")
	a.load(asm.R0, atNameEnd, asm.DWord)
	a.emit(asm.Sub.Reg(asm.R0, offset))
	a.loadSharedWord(unsafe.Offsetof(a.layout.splitPointLengths), int32(len(a.layout.splitPointLengths)))
	a.emit(asm.JEq.Imm(asm.R0, 0, "next suffix"))
	a.addressName(asm.R2, offset)
	a.emit(asm.Add.Imm(asm.R2, int32(atName)), asm.LoadMapPtr(asm.R1, a.splitPoints.FD()), asm.FnMapLookupElem.Call(),
		asm.JNE.Imm(asm.R0, 0, "found split point"))
	a.label("next suffix")
	a.store(atStripeStart, offset)
	a.addressName(asm.R1, offset)
	a.emit(asm.LoadMem(asm.R0, asm.R1, atName, asm.Byte), asm.JEq.Imm(asm.R0, 0, onNoZone),
		asm.Add.Reg(offset, asm.R0), asm.Add.Imm(offset, 1),
		asm.Sub.Imm(remainingLabels, 1), asm.JNE.Imm(remainingLabels, 0, "try suffix"), asm.Ja.Label(onNoZone))
	a.label("found split point")
	a.store(atSplitPointStart, offset)
	a.emit(asm.LoadMem(asm.R0, asm.R0, 0, asm.DWord))
}

// The state of SipHash.
const v0, v1, v2, v3 = asm.R1, asm.R2, asm.R3, asm.R4

// hashStripe repeats catalog.State.MakeKey, which is SipHash-2-4 with 128 bits of output, for the splitPointValue
// in R0. It sets Shard and Hash.
func (a *assembler) hashStripe(state *catalog.State) {
	const word, offset, remaining, length = asm.R5, first, second, packet
	key0, key1 := binary.LittleEndian.Uint64(state.HashSecret[:]), binary.LittleEndian.Uint64(state.HashSecret[8:])
	a.loadConstant(v0, key0^0x736f6d6570736575)
	a.loadConstant(v1, key1^0x646f72616e646f6d^0xee)
	a.loadConstant(v2, key0^0x6c7967656e657261)
	a.loadConstant(v3, key1^0x7465646279746573)
	a.store(atShard, asm.R0)
	a.emit(asm.And.Imm(asm.R0, narrowZoneFlag-1), asm.Xor.Reg(v0, asm.R0), asm.Xor.Reg(v2, asm.R0))
	a.load(offset, atStripeStart, asm.DWord)
	a.load(length, atNameEnd, asm.DWord)
	a.emit(asm.Sub.Reg(length, offset), asm.And.Imm(length, 255), asm.Mov.Reg(remaining, length), asm.LSh.Imm(length, 56))

	// The last word has the remaining bytes, the zeros that follow the name, and the length.
	a.label("hash word")
	a.addressName(word, offset)
	a.emit(asm.LoadMem(word, word, atName, asm.DWord), asm.JLT.Imm(remaining, 8, "hash last word"))
	a.absorbWord(word)
	a.emit(asm.Add.Imm(offset, 8), asm.Sub.Imm(remaining, 8), asm.Ja.Label("hash word"))
	a.label("hash last word")
	a.emit(asm.Or.Reg(word, length))
	a.absorbWord(word)

	const high, low = first, second
	a.emit(asm.Xor.Imm(v2, 0xee))
	a.squeezeWord(high)
	a.emit(asm.Xor.Imm(v1, 0xdd))
	a.squeezeWord(low)
	a.emit(asm.Mov.Reg(asm.R0, high), asm.RSh.Imm(asm.R0, 32), asm.LSh.Imm(high, 32), asm.Mov.Reg32(low, low), asm.Or.Reg(high, low))
	a.store(atHash, high)
	a.load(asm.R1, atShard, asm.DWord)
	a.emit(asm.JLE.Imm(asm.R1, narrowZoneFlag-1, "select shard"), asm.RSh.Imm(asm.R1, 32), asm.JEq.Imm(asm.R1, 0, "narrow zone"))
	a.hashStripeWithSHA1()
	a.load(asm.R1, atShard, asm.DWord)
	a.emit(asm.RSh.Imm(asm.R1, 32), asm.Add.Reg32(asm.R0, asm.R1), asm.Ja.Label("select shard"))
	a.label("narrow zone")
	a.emit(asm.Mov.Reg(asm.R1, asm.R0), asm.Mod.Imm(asm.R1, kv.NarrowSpan),
		asm.Sub.Reg(asm.R0, asm.R1), asm.RSh.Imm(asm.R1, kv.NarrowShift), asm.Add.Reg(asm.R0, asm.R1))
	a.label("select shard")
	a.emit(asm.Mul.Imm(asm.R0, int32(state.ShardCount)), asm.RSh.Imm(asm.R0, 32), asm.Add.Imm(asm.R0, 1))
	a.store(atShard, asm.R0)
}

func (a *assembler) absorbWord(word asm.Register) {
	a.emit(asm.Xor.Reg(v3, word))
	a.runSipRounds(2)
	a.emit(asm.Xor.Reg(v0, word))
}

func (a *assembler) squeezeWord(target asm.Register) {
	a.runSipRounds(4)
	a.emit(asm.Mov.Reg(target, v0), asm.Xor.Reg(target, v1), asm.Xor.Reg(target, v2), asm.Xor.Reg(target, v3))
}

func (a *assembler) runSipRounds(count int) {
	rotate := func(value asm.Register, bits int32) {
		a.emit(asm.Mov.Reg(asm.R0, value), asm.LSh.Imm(value, bits), asm.RSh.Imm(asm.R0, 64-bits), asm.Or.Reg(value, asm.R0))
	}
	mix := func(sum, rotated asm.Register, bits int32) {
		a.emit(asm.Add.Reg(sum, rotated))
		rotate(rotated, bits)
		a.emit(asm.Xor.Reg(rotated, sum))
	}
	for range count {
		mix(v0, v1, 13)
		rotate(v0, 32)
		mix(v2, v3, 16)
		mix(v0, v3, 21)
		mix(v2, v1, 17)
		rotate(v2, 32)
	}
}

// testNameFilter repeats keyfilter.Set.Excludes, but takes a split point to exist.
func (a *assembler) testNameFilter(onExisting string) {
	const blocks, positions, found = first, asm.R1, asm.R2
	a.load(asm.R0, atSplitPointStart, asm.DWord)
	a.emit(asm.JEq.Imm(asm.R0, 0, onExisting))
	a.load(asm.R0, atShard, asm.DWord)
	a.lookUpIndex(a.nameFilters, onExisting)
	a.emit(asm.Mov.Reg(blocks, asm.R0), asm.Mov.Reg(asm.R1, blocks), asm.Mov.Imm(asm.R0, 0))
	a.lookUpIndex(nil, onExisting)
	a.load(asm.R1, atHash, asm.DWord)
	a.emit(asm.LoadMem(asm.R0, asm.R0, 0, asm.DWord), asm.RSh.Imm(asm.R1, 32), asm.Mul.Reg(asm.R0, asm.R1), asm.RSh.Imm(asm.R0, 32),
		asm.Add.Imm(asm.R0, 1), asm.Mov.Reg(asm.R1, blocks))
	a.lookUpIndex(nil, onExisting)
	a.load(positions, atHash, asm.DWord)
	a.loadConstant(asm.R3, keyfilter.BitMultiplier)
	a.emit(asm.Mul.Reg(positions, asm.R3), asm.Mov.Imm(found, 1))
	for index := range int16(keyfilter.WordsPerBlock) {
		a.emit(asm.LoadMem(asm.R3, asm.R0, 8*index, asm.DWord), asm.Mov.Reg(asm.R4, positions), asm.RSh.Imm(asm.R4, 58),
			asm.RSh.Reg(asm.R3, asm.R4), asm.And.Reg(found, asm.R3), asm.LSh.Imm(positions, 6))
	}
	a.emit(asm.JNE.Imm(found, 0, onExisting))
}
