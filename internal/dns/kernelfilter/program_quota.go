package kernelfilter

import (
	"math/bits"
	"unsafe"

	"github.com/cilium/ebpf/asm"

	"github.com/stripedns/stripedns/internal/dns/admission"
)

// The steps that repeat admission.Gate. The process charges the queries that pass, and the program only those that it drops.

const (
	levelStep       = int32(admission.LevelStep)
	networkSize     = int32(unsafe.Sizeof(admission.Network{}))
	newcomersOffset = int32(unsafe.Offsetof(admission.State{}.Newcomers))
	atCost          = int16(unsafe.Offsetof(admission.Network{}.Cost))
	atSuspects      = int16(unsafe.Offsetof(admission.Network{}.Suspects))
	maxCount        = 1<<admission.CountBits - 1
)

// loadLevel sets Level. It drops every query while the process's queues are full.
func (a *assembler) loadLevel(onCalm string) {
	a.loadShared(asm.R0, unsafe.Offsetof(a.layout.state.Level), asm.DWord)
	a.store(atLevel, asm.R0)
	a.emit(asm.JSLE.Imm(asm.R0, 0, onCalm), asm.JSLT.Imm(asm.R0, int32(admission.FullLevel), "has room"))
	a.drop(admission.OverShare)
	a.label("has room")
}

// raiseLevel counts a query that passes. Each processor adds several at once, so that they rarely contend.
func (a *assembler) raiseLevel() {
	a.load(asm.R0, atPassedCount, asm.DWord)
	a.load(asm.R1, atDatagramCount, asm.DWord)
	a.emit(asm.Add.Reg(asm.R0, asm.R1), asm.JLT.Imm(asm.R0, levelStep/16, "level is raised"))
	a.addressShared(asm.R1, unsafe.Offsetof(a.layout.state.Level))
	a.emit(asm.StoreXAdd(asm.R1, asm.R0, asm.DWord), asm.Mov.Imm(asm.R0, 0))
	a.label("level is raised")
	a.store(atPassedCount, asm.R0)
}

func (a *assembler) drop(verdict admission.Verdict) {
	counter := atDropCounts + 8*int16(verdict)
	a.load(asm.R0, counter, asm.DWord)
	a.load(asm.R1, atDatagramCount, asm.DWord)
	a.emit(asm.Add.Reg(asm.R0, asm.R1))
	a.store(counter, asm.R0)
	a.emit(asm.Mov.Imm(asm.R0, int32(verdict)))
	a.store(atVerdict, asm.R0)
	a.emit(asm.Ja.Label("sample"))
}

// addToBalance leaves the balance at offset unchanged if the sum is outside its range.
func (a *assembler) addToBalance(offset int16, delta int32) {
	done := a.makeLabel()
	a.load(asm.R0, offset, asm.DWord)
	a.emit(asm.Add.Imm(asm.R0, delta), asm.JGT.Imm(asm.R0, admission.MaxBalance, done)) // The comparison is unsigned.
	a.store(offset, asm.R0)
	a.label(done)
}

// findNetwork repeats the search of admission's history, and sets NetworkOffset.
func (a *assembler) findNetwork() {
	const hash, tag, bucket, bucketSize = asm.R0, asm.R3, asm.R4, int32(unsafe.Sizeof(admission.HistoryBucket{}))
	a.load(hash, atNetwork, asm.DWord)
	a.loadShared(asm.R1, unsafe.Offsetof(a.layout.state.HashSeed), asm.DWord)
	a.loadConstant(asm.R2, admission.HashMultiplier)
	a.emit(asm.Xor.Reg(asm.R1, hash), asm.Mov.Imm(hash, 0))
	for range 2 {
		a.emit(asm.Xor.Reg(hash, asm.R1), asm.RSh.Imm(asm.R1, 32), asm.Mul.Reg32(hash, asm.R2),
			asm.Mov.Reg(tag, hash), asm.RSh.Imm(tag, 16), asm.Xor.Reg32(hash, tag))
	}
	// The verifier of Linux 6.1 knows no range for the result of an XOR of two registers, not even that it has 32 bits.
	a.emit(asm.Mov.Reg(tag, hash), asm.And.Imm(tag, 0xffff), asm.Or.Imm(tag, 1), asm.RSh.Imm(hash, 16), asm.And.Imm(hash, 0xffff),
		asm.Mul.Imm(asm.R0, bucketSize), asm.Add.Imm(asm.R0, int32(unsafe.Offsetof(a.layout.state.History))))
	a.addressShared(bucket, 0)
	a.emit(asm.Add.Reg(bucket, asm.R0))
	for offset := int32(0); offset < bucketSize; offset += networkSize {
		a.emit(asm.LoadMem(asm.R1, bucket, int16(offset), asm.DWord), asm.RSh.Imm(asm.R1, 48), asm.JEq.Reg(asm.R1, tag, "found network"),
			asm.Add.Imm(asm.R0, networkSize))
	}
	a.emit(asm.Mov.Imm(asm.R0, newcomersOffset))
	a.label("found network")
	a.store(atNetworkOffset, asm.R0)
}

// addressNetwork leaves the address of the query's admission.Network in register first, and NetworkOffset in R0.
func (a *assembler) addressNetwork() {
	a.load(asm.R0, atNetworkOffset, asm.DWord)
	a.addressShared(first, 0)
	a.emit(asm.JGT.Imm(asm.R0, int32(unsafe.Sizeof(a.layout.state))-networkSize, "pass"), asm.Add.Reg(first, asm.R0))
}

// loadLevelTimes leaves weight times Level in register second.
func (a *assembler) loadLevelTimes(weight int32) {
	a.load(second, atLevel, asm.DWord)
	a.emit(asm.Mul.Imm(second, weight))
}

// jumpIfWithinQuota compares a counter of the network in register first with the quota of the level in register second. It
// leaves the count in R0, and the second in R1.
func (a *assembler) jumpIfWithinQuota(counterOffset int16, minQuota int32, target string) {
	const count, now, elapsed, quota = asm.R0, asm.R1, asm.R2, asm.R3
	stepBits := int32(bits.TrailingZeros32(uint32(levelStep)))
	a.emit(asm.LoadMem(count, first, counterOffset, asm.Word))
	bounded := a.makeLabel()
	a.loadShared(now, unsafe.Offsetof(a.layout.state.Second), asm.Word)
	a.emit(asm.Mov.Reg(elapsed, now), asm.Mov.Reg(asm.R3, count), asm.RSh.Imm(asm.R3, admission.CountBits), asm.Sub.Reg(elapsed, asm.R3),
		asm.And.Imm(elapsed, 1<<(32-admission.CountBits)-1), asm.And.Imm(count, maxCount),
		asm.JLE.Imm(elapsed, admission.CountBits, bounded), asm.Mov.Imm(elapsed, admission.CountBits))
	a.label(bounded)
	a.emit(asm.RSh.Reg(count, elapsed), asm.JLT.Imm(count, minQuota, target),
		asm.Mov.Imm(quota, 2*levelStep), asm.Mov.Reg(asm.R2, second), asm.And.Imm(asm.R2, levelStep-1), asm.Sub.Reg(quota, asm.R2),
		asm.LSh.Imm(quota, admission.CountBits-stepBits-1), asm.RSh.Imm(second, stepBits))
	exceeded := a.makeLabel()
	a.emit(asm.JGT.Imm(second, admission.CountBits, exceeded), asm.RSh.Reg(quota, second), asm.JLT.Reg(count, quota, target))
	a.label(exceeded)
}

// testNewcomers repeats the first test of Gate.applyQuotas.
func (a *assembler) testNewcomers() {
	const age, maturity = asm.R1, asm.R2
	a.loadLevelTimes(admission.NewcomerWeight)
	a.addressNetwork()
	a.emit(asm.JEq.Imm(asm.R0, newcomersOffset, "source is new"))
	a.loadShared(age, unsafe.Offsetof(a.layout.state.Clock), asm.Word)
	a.loadShared(maturity, unsafe.Offsetof(a.layout.state.Maturity), asm.Word)
	a.emit(asm.LoadMem(asm.R0, first, 0, asm.DWord), asm.Sub.Reg32(age, asm.R0), asm.JGE.Reg(age, maturity, "source is admitted"),
		asm.Mov.Imm(asm.R0, newcomersOffset))
	a.store(atNetworkOffset, asm.R0)
	a.label("source is new")
	// A starved process charges nothing, so the last part of its queues is reserved for the established networks.
	a.emit(asm.JGT.Imm(second, int32(admission.NewcomerWeight*admission.MaxGateLevel), "source is refused"))
	a.addressShared(first, uintptr(newcomersOffset))
	a.jumpIfWithinQuota(atCost, admission.MinNewcomerQuota, "source is admitted")
	a.label("source is refused")
	a.addToBalance(atLookupBalance, -1)
	a.drop(admission.UnknownSource)
	a.label("source is admitted")
}

// testCost repeats Gate.exceedsCostQuota.
func (a *assembler) testCost() {
	admitted := a.makeLabel()
	a.load(asm.R0, atLookupBalance, asm.DWord)
	a.emit(asm.JLE.Imm(asm.R0, admission.MaxBalance/2, admitted))
	a.loadLevelTimes(1)
	a.addressNetwork()
	a.emit(asm.JEq.Imm(asm.R0, newcomersOffset, admitted))
	a.jumpIfWithinQuota(atCost, admission.MinQuota, admitted)
	a.drop(admission.OverShare)
	a.label(admitted)
}

// testSuspect repeats Gate.judgeSuspect. The next step must drop the query.
func (a *assembler) testSuspect(refusal admission.Verdict, onAdmitted string) {
	const count, now = asm.R0, asm.R1
	counted := a.makeLabel()
	a.loadLevelTimes(admission.SuspectWeight)
	if refusal == admission.UnknownName {
		a.loadShared(asm.R0, unsafe.Offsetof(a.layout.state.MinNameLevel), asm.DWord)
		a.emit(asm.JGE.Reg(second, asm.R0, "has name level"), asm.Mov.Reg(second, asm.R0))
		a.label("has name level")
	}
	a.addressNetwork()
	a.jumpIfWithinQuota(atSuspects, 0, onAdmitted)
	refused := a.makeLabel()
	a.load(asm.R2, atSuspectDebt, asm.DWord)
	a.emit(asm.JGE.Imm(count, admission.MinQuota, refused), asm.JGT.Imm(asm.R2, admission.MaxBalance-2, refused), asm.Add.Imm(asm.R2, 2))
	a.store(atSuspectDebt, asm.R2)
	a.emit(asm.Ja.Label(onAdmitted))
	a.label(refused)
	a.emit(asm.JEq.Imm(count, maxCount, counted), asm.Add.Imm(count, 1), asm.LSh.Imm(now, admission.CountBits), asm.Or.Reg(count, now),
		asm.StoreMem(first, atSuspects, count, asm.Word))
	a.label(counted)
	a.addToBalance(atLookupBalance, -1)
}

// testHotMark repeats Gate.findHotMark for one array of marks. The field at indexOffset selects the slot.
func (a *assembler) testHotMark(marksOffset uintptr, indexOffset int16, onAdmitted string) {
	const mark = asm.R5
	unmarked := a.makeLabel()
	a.load(asm.R0, indexOffset, asm.DWord)
	a.loadSharedWord(marksOffset, admission.HotSlotCount)
	a.loadShared(asm.R4, unsafe.Offsetof(a.layout.state.Second), asm.Word)
	a.emit(asm.JLE.Reg(asm.R0, asm.R4, unmarked), asm.Mov.Reg(mark, asm.R1))
	a.testSuspect(admission.HotName, onAdmitted)
	a.emit(asm.Add.Imm(asm.R4, admission.HotSeconds), asm.StoreMem(mark, 0, asm.R4, asm.Word))
	a.drop(admission.HotName)
	a.label(unmarked)
}
