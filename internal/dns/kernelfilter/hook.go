package kernelfilter

import (
	"net/netip"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
)

// hook holds what differs between the points at which the kernel runs the program.
type hook struct {
	programType            ebpf.ProgramType
	flags                  uint32
	passResult, dropResult int32
	loadBytes              asm.BuiltinFunc
	// addresses replaces Options.Addresses unless it is nil.
	addresses []netip.AddrPort
	// parseLink sets DatagramCount. It leaves the EtherType in R0, the size of the link's header in register first, and that
	// of the frame in register second.
	parseLink func(*assembler)
	// deliver handles a query that is not dropped. If it does not end the program, the packet passes.
	deliver func(*assembler)
}

// trafficControlHook leaves a packet that passes to the interface's other programs.
var trafficControlHook = &hook{
	programType: ebpf.SchedCLS, passResult: -1, dropResult: 2, loadBytes: asm.FnSkbLoadBytes,
	parseLink: (*assembler).parseSocketBuffer, deliver: func(*assembler) {},
}

// parseSocketBuffer reads struct __sk_buff, from which the kernel has removed a VLAN tag.
func (a *assembler) parseSocketBuffer() {
	const lengthField, protocolField, segmentCountField = 0, 16, 164
	a.emit(asm.LoadMem(asm.R0, packet, segmentCountField, asm.Word), asm.JNE.Imm(asm.R0, 0, "counted"), asm.Mov.Imm(asm.R0, 1))
	a.label("counted")
	a.store(atDatagramCount, asm.R0)
	a.emit(asm.LoadMem(asm.R0, packet, protocolField, asm.Word), asm.Mov.Imm(first, ethernetSize),
		asm.LoadMem(second, packet, lengthField, asm.Word))
}
