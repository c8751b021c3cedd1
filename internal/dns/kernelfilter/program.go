package kernelfilter

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"net"
	"net/netip"
	"unsafe"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	ethernetSize, ipv4Size, ipv6Size, udpSize = 14, 20, 40, 8
	// maxLabelCount bounds the program's loops. It is that of the longest name, with the root.
	maxLabelCount = 128
)

// scratchMemory holds the variables of one run, and the counters of one processor. The verifier knows
// nothing about a value that is loaded from it, so the paths out of a loop merge at the next load.
type scratchMemory struct {
	DropCounts [admission.VerdictCount]uint64
	// RedirectCount counts the queries that the program has given to an AF_XDP socket.
	RedirectCount uint64
	// Source and Destination are IPv6 addresses, or mapped IPv4 ones.
	Source, Destination [16]byte
	// Network is the input of the history's hash, and NetworkOffset the position of its entry in admission.State.
	Network, NetworkOffset uint64
	// Level is a copy of admission.State.Level. PassedCount counts the queries that have yet to be added to that.
	Level, PassedCount uint64
	// LookupBalance repeats that of admission.Gate. SuspectDebt is admission.MaxBalance less its credit, which is full at the start.
	LookupBalance, SuspectDebt uint64
	// MessageSize is that of the copied part of the DNS message. The others are offsets in Name.
	MessageSize, NameEnd, StripeStart, SplitPointStart uint64
	// DatagramCount is above 1 for a packet of segments. The first one decides for all.
	DatagramCount uint64
	// Shard is 0 if the name was not routed. Hash is keyfilter.HashKey of its stripe's key.
	Shard, Hash uint64
	// Verdict and SampleMask describe a drop. Type has the bytes after the name, which prepareName erases.
	Verdict, SampleMask, Type uint64
	// SHA1State has a sixth word only for the alignment of the following fields.
	SHA1State [6]uint32
	SHA1Words [sha1WordCount]uint32
	// The packet is copied at once, so that its cache misses overlap. An IPv4 header is at the end of IPHeader.
	_         [4]byte
	IPHeader  [ipv6Size]byte
	UDPHeader [udpSize]byte
	DNSHeader [dnswire.HeaderSize]byte
	// Name is in lower case, and followed by enough zeros for any suffix to be a splitPointKey. The verifier needs room
	// for the last block of SHA-1 after any StripeStart.
	Name [256 + max(splitPointKeySize+8, maxSHA1BlockCount*sha1BlockSize)]byte
}

// The offsets of the fields, for load and store instructions.
const (
	atDropCounts      = int16(unsafe.Offsetof(scratchMemory{}.DropCounts))
	atRedirectCount   = int16(unsafe.Offsetof(scratchMemory{}.RedirectCount))
	atIPHeader        = int16(unsafe.Offsetof(scratchMemory{}.IPHeader))
	atIPv4Header      = atIPHeader + ipv6Size - ipv4Size
	atUDPHeader       = int16(unsafe.Offsetof(scratchMemory{}.UDPHeader))
	atDNSHeader       = int16(unsafe.Offsetof(scratchMemory{}.DNSHeader))
	atSource          = int16(unsafe.Offsetof(scratchMemory{}.Source))
	atDestination     = int16(unsafe.Offsetof(scratchMemory{}.Destination))
	atNetwork         = int16(unsafe.Offsetof(scratchMemory{}.Network))
	atNetworkOffset   = int16(unsafe.Offsetof(scratchMemory{}.NetworkOffset))
	atLevel           = int16(unsafe.Offsetof(scratchMemory{}.Level))
	atPassedCount     = int16(unsafe.Offsetof(scratchMemory{}.PassedCount))
	atLookupBalance   = int16(unsafe.Offsetof(scratchMemory{}.LookupBalance))
	atSuspectDebt     = int16(unsafe.Offsetof(scratchMemory{}.SuspectDebt))
	atMessageSize     = int16(unsafe.Offsetof(scratchMemory{}.MessageSize))
	atNameEnd         = int16(unsafe.Offsetof(scratchMemory{}.NameEnd))
	atStripeStart     = int16(unsafe.Offsetof(scratchMemory{}.StripeStart))
	atSplitPointStart = int16(unsafe.Offsetof(scratchMemory{}.SplitPointStart))
	atDatagramCount   = int16(unsafe.Offsetof(scratchMemory{}.DatagramCount))
	atShard           = int16(unsafe.Offsetof(scratchMemory{}.Shard))
	atHash            = int16(unsafe.Offsetof(scratchMemory{}.Hash))
	atVerdict         = int16(unsafe.Offsetof(scratchMemory{}.Verdict))
	atSampleMask      = int16(unsafe.Offsetof(scratchMemory{}.SampleMask))
	atType            = int16(unsafe.Offsetof(scratchMemory{}.Type))
	atName            = int16(unsafe.Offsetof(scratchMemory{}.Name))
)

// The registers that survive a helper call. R0 to R5 are temporary. packet is free once it is copied.
const scratch, packet, first, second = asm.R6, asm.R7, asm.R8, asm.R9

// assembler appends the steps of the program. Each step says what it leaves for the next.
type assembler struct {
	*Filter
	hook *hook
	code asm.Instructions
	// layout is only the operand of unsafe.Offsetof.
	layout *sharedMemory
}

func (f *Filter) assemble(hook *hook, state *catalog.State) asm.Instructions {
	a := &assembler{Filter: f, hook: hook}
	a.emit(asm.Mov.Reg(packet, asm.R1), asm.Mov.Imm(asm.R0, 0))
	a.lookUpIndex(f.scratch, "pass")
	a.emit(asm.Mov.Reg(scratch, asm.R0))
	hook.parseLink(a)
	a.parseIPHeader()
	a.selectDatagrams("deliver")
	a.loadLevel("admit")
	a.findNetwork()
	a.testHeader("is a query", "admit")

	a.label("is a query")
	a.testNewcomers()
	a.testCost()
	a.loadShared(asm.R0, unsafe.Offsetof(a.layout.hasSplitPoints), asm.Word)
	a.emit(asm.JEq.Imm(asm.R0, 0, "admit"))
	a.prepareName("unknown name")
	a.routeName("unknown name")
	a.emit(asm.JEq.Imm(asm.R0, int32(unfilteredZone), "admit"))
	a.hashStripe(state)
	a.testNameFilter("existing name")
	a.label("unknown name")
	a.testSuspect(admission.UnknownName, "admit")
	a.drop(admission.UnknownName)

	a.label("existing name")
	a.testHotMark(unsafe.Offsetof(a.layout.state.HotKeys), atHash, "admit")
	a.testHotMark(unsafe.Offsetof(a.layout.state.HotShards), atShard, "admit")
	a.addToBalance(atLookupBalance, admission.RefusalsPerLookup)
	a.addToBalance(atSuspectDebt, -1)

	a.label("admit")
	a.raiseLevel()
	a.label("deliver")
	hook.deliver(a)
	a.label("pass")
	a.emit(asm.Mov.Imm(asm.R0, hook.passResult), asm.Return())
	a.sampleAndDrop()
	return a.code
}

func (a *assembler) emit(instructions ...asm.Instruction) { a.code = append(a.code, instructions...) }

// label names a jump over nothing, which the kernel removes.
func (a *assembler) label(name string) {
	a.emit(asm.Instruction{OpCode: asm.Ja.Op(asm.ImmSource)}.WithSymbol(name))
}

func (a *assembler) makeLabel() string { return fmt.Sprint("after ", len(a.code)) }

func (a *assembler) load(target asm.Register, offset int16, size asm.Size) {
	a.emit(asm.LoadMem(target, scratch, offset, size))
}

func (a *assembler) store(offset int16, source asm.Register) {
	a.emit(asm.StoreMem(scratch, offset, source, asm.DWord))
}

func (a *assembler) loadConstant(target asm.Register, value uint64) {
	a.emit(asm.LoadImm(target, int64(value), asm.DWord))
}

func (a *assembler) addressShared(target asm.Register, offset uintptr) {
	a.emit(asm.LoadMapValue(target, a.sharedMap.FD(), uint32(offset)))
}

// loadShared loads a field of sharedMemory. The offsets within its first field, state, are valid too.
func (a *assembler) loadShared(target asm.Register, offset uintptr, size asm.Size) {
	a.addressShared(target, offset)
	a.emit(asm.LoadMem(target, target, 0, size))
}

// loadSharedWord replaces R0, an index into an array of count 32-bit words, by that word. It uses R1.
func (a *assembler) loadSharedWord(offset uintptr, count int32) {
	a.addressShared(asm.R1, offset)
	a.emit(asm.And.Imm(asm.R0, count-1), asm.LSh.Imm(asm.R0, 2), asm.Add.Reg(asm.R1, asm.R0), asm.LoadMem(asm.R0, asm.R1, 0, asm.Word))
}

// lookUpIndex replaces R0, an index, by the address of that element of array, or of the map in R1 if array is nil.
func (a *assembler) lookUpIndex(array *ebpf.Map, onAbsence string) {
	if array != nil {
		a.emit(asm.LoadMapPtr(asm.R1, array.FD()))
	}
	a.emit(asm.StoreMem(asm.RFP, -4, asm.R0, asm.Word), asm.Mov.Reg(asm.R2, asm.RFP), asm.Add.Imm(asm.R2, -4),
		asm.FnMapLookupElem.Call(), asm.JEq.Imm(asm.R0, 0, onAbsence))
}

// copyPacket copies the packet from its IP header to the longest possible name, and sets MessageSize.
func (a *assembler) copyPacket(ipHeaderSize int32) {
	const size = asm.R4
	headersSize, copied := ipHeaderSize+udpSize, a.makeLabel()
	maxSize := headersSize + dnswire.HeaderSize + dnswire.MaxNameLength
	a.emit(asm.Mov.Reg32(size, second), asm.Sub.Reg(size, first),
		asm.JSLT.Imm(size, headersSize, "pass"), asm.JSLE.Imm(size, maxSize, copied), asm.Mov.Imm(size, maxSize))
	a.label(copied)
	a.emit(asm.Mov.Reg(asm.R0, size), asm.Sub.Imm(asm.R0, headersSize))
	a.store(atMessageSize, asm.R0)
	a.emit(asm.Mov.Reg(asm.R1, packet), asm.Mov.Reg(asm.R2, first), asm.Mov.Reg(asm.R3, scratch),
		asm.Add.Imm(asm.R3, int32(atUDPHeader)-ipHeaderSize), a.hook.loadBytes.Call(), asm.JNE.Imm(asm.R0, 0, "pass"))
}

// toWire returns the value that a load gives for a big-endian 16-bit field.
func toWire(value uint16) int32 {
	return int32(binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, value)))
}

// parseIPHeader copies the packet, and sets Source, Destination and Network. Fragments, packets with IP options
// or extension headers, and other protocols pass.
func (a *assembler) parseIPHeader() {
	const fragmentMask = 0x3fff
	a.emit(asm.JEq.Imm(asm.R0, toWire(unix.ETH_P_IPV6), "IPv6"), asm.JNE.Imm(asm.R0, toWire(unix.ETH_P_IP), "pass"))

	a.copyPacket(ipv4Size)
	a.requireByte(atIPv4Header, 0x45)
	a.requireByte(atIPv4Header+9, unix.IPPROTO_UDP)
	a.load(asm.R0, atIPv4Header+6, asm.Half)
	a.emit(asm.JSet.Imm(asm.R0, toWire(fragmentMask), "pass"), asm.Mov.Imm(asm.R2, 0), asm.Mov.Imm32(asm.R3, -1<<16))
	for _, field := range [][2]int16{{atDestination, 16}, {atSource, 12}} {
		// R3 has the two bytes of ones that precede a mapped address.
		a.load(asm.R0, atIPv4Header+field[1], asm.Word)
		a.emit(asm.Mov.Reg(asm.R1, asm.R0), asm.LSh.Imm(asm.R1, 32), asm.Or.Reg(asm.R1, asm.R3))
		a.store(field[0], asm.R2)
		a.store(field[0]+8, asm.R1)
	}
	a.loadConstant(asm.R1, admission.IPv4Mark)
	a.emit(asm.HostTo(asm.BE, asm.R0, asm.Word), asm.RSh.Imm(asm.R0, 8), asm.Or.Reg(asm.R0, asm.R1), asm.Ja.Label("parsed"))

	a.label("IPv6")
	a.copyPacket(ipv6Size)
	a.requireByte(atIPHeader+6, unix.IPPROTO_UDP)
	for offset := int16(24); offset >= 0; offset -= 8 {
		a.load(asm.R0, atIPHeader+8+offset, asm.DWord)
		a.store(atSource+offset, asm.R0)
	}
	a.emit(asm.HostTo(asm.BE, asm.R0, asm.DWord), asm.RSh.Imm(asm.R0, 16))

	a.label("parsed")
	a.store(atNetwork, asm.R0)
}

func (a *assembler) requireByte(offset int16, expected int32) {
	a.load(asm.R0, offset, asm.Byte)
	a.emit(asm.JNE.Imm(asm.R0, expected, "pass"))
}

// selectDatagrams lets everything pass but the datagrams to a DNS address.
func (a *assembler) selectDatagrams(onExempt string) {
	addresses := a.hook.addresses
	if addresses == nil {
		addresses = a.options.Addresses
	}
	for _, address := range addresses {
		next, destination := a.makeLabel(), netip.PrefixFrom(address.Addr(), address.Addr().BitLen())
		if address.Addr().IsUnspecified() {
			destination = netip.PrefixFrom(address.Addr(), 0)
		}
		a.load(asm.R0, atUDPHeader+2, asm.Half)
		a.emit(asm.JNE.Imm(asm.R0, toWire(address.Port()), next))
		a.jumpIfInPrefix(atDestination, destination, "to a DNS address")
		a.label(next)
	}
	a.emit(asm.Ja.Label("pass"))
	a.label("to a DNS address")
	for _, prefix := range a.options.Exempt {
		a.jumpIfInPrefix(atSource, prefix, onExempt)
	}
}

// testHeader takes every message but a query for invalid, unless its network has sent a valid signature before.
func (a *assembler) testHeader(onQuery, onAdmitted string) {
	a.jumpIfQuery(onQuery)
	a.addressNetwork()
	a.loadConstant(asm.R1, uint64(admission.SignerFlag))
	a.emit(asm.LoadMem(asm.R0, first, 0, asm.DWord), asm.JSet.Reg(asm.R0, asm.R1, onAdmitted))
	a.testSuspect(admission.Invalid, onAdmitted)
	a.drop(admission.Invalid)
}

func (a *assembler) jumpIfQuery(target string) {
	const flagsField, responseAndOpcodeBits = atDNSHeader + 2, 0xf8
	noQuery := a.makeLabel()
	a.load(asm.R0, atMessageSize, asm.DWord)
	a.emit(asm.JLT.Imm(asm.R0, dnswire.HeaderSize, noQuery))
	a.load(asm.R0, flagsField, asm.Byte)
	a.emit(asm.And.Imm(asm.R0, responseAndOpcodeBits), asm.JEq.Imm(asm.R0, 0, target))
	a.label(noQuery)
}

func (a *assembler) jumpIfInPrefix(addressOffset int16, prefix netip.Prefix, target string) {
	address, mask := prefix.Masked().Addr().As16(), net.CIDRMask(128-prefix.Addr().BitLen()+prefix.Bits(), 128)
	// R2 collects the differences. An IPv6 prefix matches no IPv4 address, although ::/0 covers the mapped ones.
	if a.emit(asm.Mov.Imm(asm.R2, 0)); prefix.Addr().Is6() {
		a.load(asm.R2, atNetwork, asm.DWord)
		a.emit(asm.RSh.Imm(asm.R2, int32(bits.TrailingZeros64(admission.IPv4Mark))))
	}
	for _, offset := range []int16{0, 8} {
		a.load(asm.R0, addressOffset+offset, asm.DWord)
		a.loadConstant(asm.R1, binary.NativeEndian.Uint64(mask[offset:]))
		a.emit(asm.And.Reg(asm.R0, asm.R1))
		a.loadConstant(asm.R1, binary.NativeEndian.Uint64(address[offset:]))
		a.emit(asm.Xor.Reg(asm.R0, asm.R1), asm.Or.Reg(asm.R2, asm.R0))
	}
	a.emit(asm.JEq.Imm(asm.R2, 0, target))
}
