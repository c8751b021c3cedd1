package kernelfilter

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
)

// SHA-1 (RFC 3174) selects the shard of a name in a colocated zone.
const (
	sha1BlockSize, sha1WordCount, sha1RoundCount = 64, 16, 80
	// sha1LengthSize is the size of the message's bit count, which ends the last block.
	sha1LengthSize = 8
	// maxSHA1BlockCount holds a stripe's name, which is one label and a split point.
	maxSHA1BlockCount = (1+maxLabelLength+splitPointKeySize+sha1LengthSize)/sha1BlockSize + 1

	atSHA1State = int16(unsafe.Offsetof(scratchMemory{}.SHA1State))
	atSHA1Words = int16(unsafe.Offsetof(scratchMemory{}.SHA1Words))
)

// sha1Registers hold the working variables A to E before the first round.
var sha1Registers = [5]asm.Register{asm.R1, asm.R2, asm.R3, asm.R4, asm.R5}

// hashStripeWithSHA1 leaves the first 32 bits of the digest of the stripe's name in R0. It turns the zeros after
// the name into its padding.
func (a *assembler) hashStripeWithSHA1() {
	const blockOffset, remaining = first, second
	a.load(asm.R2, atNameEnd, asm.DWord)
	a.addressName(asm.R1, asm.R2)
	a.emit(asm.StoreImm(asm.R1, atName, 0x80, asm.Byte), asm.Mov.Imm(blockOffset, 0))
	for index, initial := range [...]uint32{0x67452301, 0xefcdab89, 0x98badcfe, 0x10325476, 0xc3d2e1f0} {
		a.emit(asm.StoreImm(scratch, atSHA1State+4*int16(index), int64(int32(initial)), asm.Word))
	}

	a.label("SHA-1 block")
	a.loadSHA1Block(blockOffset, remaining)
	for index, variable := range sha1Registers {
		a.load(variable, atSHA1State+4*int16(index), asm.Word)
	}
	for round := range sha1RoundCount {
		a.runSHA1Round(round)
	}
	for index, variable := range sha1Registers {
		a.load(asm.R0, atSHA1State+4*int16(index), asm.Word)
		a.emit(asm.Add.Reg32(asm.R0, variable), asm.StoreMem(scratch, atSHA1State+4*int16(index), asm.R0, asm.Word))
	}
	// The constant bound is for the verifier.
	a.emit(asm.Add.Imm(blockOffset, sha1BlockSize), asm.JGE.Imm(blockOffset, maxSHA1BlockCount*sha1BlockSize, "SHA-1 is complete"),
		asm.JSGE.Imm(remaining, sha1BlockSize-sha1LengthSize, "SHA-1 block"))
	a.label("SHA-1 is complete")
	a.load(asm.R0, atSHA1State, asm.Word)
}

// loadSHA1Block fills SHA1Words, and sets remaining to the bytes of the name from blockOffset on, which may be negative.
func (a *assembler) loadSHA1Block(blockOffset, remaining asm.Register) {
	const start, length, address = asm.R1, asm.R2, asm.R3
	a.load(start, atStripeStart, asm.DWord)
	a.load(length, atNameEnd, asm.DWord)
	a.emit(asm.Sub.Reg(length, start), asm.Mov.Reg(remaining, length), asm.Sub.Reg(remaining, blockOffset),
		asm.And.Imm(start, 255), asm.Mov.Reg(address, scratch), asm.Add.Reg(address, start), asm.Add.Reg(address, blockOffset))
	for index := range int16(sha1WordCount) {
		a.emit(asm.LoadMem(asm.R0, address, atName+4*index, asm.Word), asm.HostTo(asm.BE, asm.R0, asm.Word))
		if index == sha1WordCount-1 {
			// The mask is all ones in the last block. A jump would make the verifier follow two paths through the rounds.
			const mask = start
			a.emit(asm.Mov.Reg(mask, remaining), asm.Sub.Imm(mask, sha1BlockSize-sha1LengthSize), asm.ArSh.Imm(mask, 63),
				asm.LSh.Imm(length, 3), asm.And.Reg(length, mask), asm.Or.Reg32(asm.R0, length))
		}
		a.emit(asm.StoreMem(scratch, atSHA1Words+4*index, asm.R0, asm.Word))
	}
}

// runSHA1Round renames the variables instead of moving them.
func (a *assembler) runSHA1Round(round int) {
	const term, spare = asm.R0, packet
	getVariable := func(index int) asm.Register { return sha1Registers[(index+sha1RoundCount-round)%len(sha1Registers)] }
	varA, varB, varC, varD, varE := getVariable(0), getVariable(1), getVariable(2), getVariable(3), getVariable(4)
	atWord := func(number int) int16 { return atSHA1Words + 4*int16(number%sha1WordCount) }
	rotate := func(value asm.Register, bits int32) {
		a.emit(asm.Mov.Reg32(spare, value), asm.LSh.Imm32(value, bits), asm.RSh.Imm32(spare, 32-bits), asm.Or.Reg32(value, spare))
	}
	if a.load(term, atWord(round), asm.Word); round >= sha1WordCount {
		for _, distance := range [...]int{3, 8, 14} {
			a.load(spare, atWord(round-distance), asm.Word)
			a.emit(asm.Xor.Reg32(term, spare))
		}
		rotate(term, 1)
		a.emit(asm.StoreMem(scratch, atWord(round), term, asm.Word))
	}
	constant := [...]uint32{0x5a827999, 0x6ed9eba1, 0x8f1bbcdc, 0xca62c1d6}[round/20]
	a.emit(asm.Add.Reg32(varE, term), asm.Add.Imm32(varE, int32(constant)), asm.Mov.Reg32(term, varC), asm.Xor.Reg32(term, varD))
	switch round / 20 {
	case 0: // B selects C or D.
		a.emit(asm.And.Reg32(term, varB), asm.Xor.Reg32(term, varD))
	case 2: // The majority of B, C and D.
		a.emit(asm.And.Reg32(term, varB), asm.Mov.Reg32(spare, varC), asm.And.Reg32(spare, varD), asm.Or.Reg32(term, spare))
	default:
		a.emit(asm.Xor.Reg32(term, varB))
	}
	a.emit(asm.Add.Reg32(varE, term), asm.Mov.Reg32(term, varA))
	rotate(term, 5)
	a.emit(asm.Add.Reg32(varE, term))
	rotate(varB, 30)
}
