package kernelfilter

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/asm"
	"github.com/cilium/ebpf/link"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/base/xdp"
)

// The results of an XDP program, and the fields of its context, struct xdp_md.
const (
	xdpDrop, xdpPass, xdpRedirect                         = 1, 2, 4
	dataField, dataEndField, interfaceField, rxQueueField = 0, 4, 12, 16
	// atContext is the offset in the stack frame at which the program keeps its context.
	atContext = -16
)

// Redirect filters what an interface receives, as Attach does, but at the XDP hook. The queries that pass go to the
// returned sockets, one for each receive queue, and everything else to the kernel. The caller closes the sockets.
func (f *Filter) Redirect(interfaceName string) ([]*xdp.Socket, error) {
	device, err := findEthernetInterface(interfaceName)
	if err != nil {
		return nil, err
	}
	sockets, err := xdp.Listen(interfaceName)
	if err != nil {
		return nil, err
	}
	if err := f.attachRedirection(device, sockets); err != nil {
		for _, socket := range sockets {
			_ = socket.Close()
		}
		return nil, fmt.Errorf("attach the XDP program to %q: %w", interfaceName, err)
	}
	return sockets, nil
}

func (f *Filter) attachRedirection(device *net.Interface, sockets []*xdp.Socket) error {
	socketMap, err := ebpf.NewMap(&ebpf.MapSpec{Type: ebpf.XSKMap, KeySize: 4, ValueSize: 4, MaxEntries: uint32(len(sockets))})
	if err != nil {
		return err
	}
	f.closers = append(f.closers, socketMap)
	for queue, socket := range sockets {
		if err := socketMap.Put(uint32(queue), uint32(socket.GetDescriptor())); err != nil {
			return err
		}
	}
	addresses, err := expandWildcards(f.options.Addresses)
	if err != nil {
		return err
	}
	if len(addresses) == 0 {
		return fmt.Errorf("none of the DNS addresses %v is reachable from a network", f.options.Addresses)
	}
	program, err := f.getProgram(newXDPHook(device, socketMap, addresses))
	if err != nil {
		return err
	}
	attachment, err := link.AttachXDP(link.XDPOptions{Program: program, Interface: device.Index})
	if err == nil {
		f.closers = append(f.closers, attachment)
	}
	return err
}

// expandWildcards replaces each wildcard by the present addresses of this machine, so that the process answers no query that is only forwarded.
func expandWildcards(addresses []netip.AddrPort) (expanded []netip.AddrPort, err error) {
	assigned, err := net.InterfaceAddrs()
	for _, address := range addresses {
		if !address.Addr().IsUnspecified() {
			expanded = append(expanded, netip.AddrPortFrom(address.Addr().Unmap(), address.Port()))
			continue
		}
		for _, network := range assigned {
			if local := netip.MustParsePrefix(network.String()).Addr(); local.Is4() == address.Addr().Is4() {
				expanded = append(expanded, netip.AddrPortFrom(local, address.Port()))
			}
		}
	}
	return slices.DeleteFunc(expanded, func(address netip.AddrPort) bool { return !address.Addr().IsGlobalUnicast() || address.Port() == 0 }), err
}

func newXDPHook(device *net.Interface, socketMap *ebpf.Map, addresses []netip.AddrPort) *hook {
	return &hook{
		programType: ebpf.XDP, flags: unix.BPF_F_XDP_HAS_FRAGS, passResult: xdpPass, dropResult: xdpDrop, loadBytes: asm.FnXdpLoadBytes,
		addresses: addresses, parseLink: (*assembler).parseFrame, deliver: func(a *assembler) { a.redirectQuery(device, socketMap) },
	}
}

// addressFrame leaves the address of the frame in R2, or passes a frame of fewer than minSize bytes. R1 is the context.
func (a *assembler) addressFrame(minSize int32) {
	a.emit(asm.LoadMem(asm.R2, asm.R1, dataField, asm.Word), asm.LoadMem(asm.R3, asm.R1, dataEndField, asm.Word),
		asm.Mov.Reg(asm.R4, asm.R2), asm.Add.Imm(asm.R4, minSize), asm.JGT.Reg(asm.R4, asm.R3, "pass"))
}

// parseFrame skips one VLAN tag, and passes the frames that are too long for a socket.
func (a *assembler) parseFrame() {
	const etherTypeField, vlanTagSize = ethernetSize - 2, 4
	a.emit(asm.StoreMem(asm.RFP, atContext, packet, asm.DWord), asm.Mov.Imm(asm.R0, 1))
	a.store(atDatagramCount, asm.R0)
	a.emit(asm.Mov.Reg(asm.R1, packet), asm.FnXdpGetBuffLen.Call(), asm.JGT.Imm(asm.R0, xdp.MaxFrameSize, "pass"),
		asm.Mov.Reg(second, asm.R0), asm.Mov.Reg(asm.R1, packet))
	a.addressFrame(ethernetSize + vlanTagSize)
	a.emit(asm.Mov.Imm(first, ethernetSize), asm.LoadMem(asm.R0, asm.R2, etherTypeField, asm.Half),
		asm.JNE.Imm(asm.R0, toWire(unix.ETH_P_8021Q), "link is parsed"),
		asm.Add.Imm(first, vlanTagSize), asm.LoadMem(asm.R0, asm.R2, etherTypeField+vlanTagSize, asm.Half))
	a.label("link is parsed")
}

// redirectQuery leaves updates and notifications to the kernel, so that its firewall and its check of source addresses still guard them.
func (a *assembler) redirectQuery(device *net.Interface, socketMap *ebpf.Map) {
	a.jumpIfQuery("redirect")
	a.emit(asm.Ja.Label("pass"))
	a.label("redirect")
	a.requireDevice(device)
	a.emit(asm.LoadMem(asm.R2, asm.RFP, atContext, asm.DWord), asm.LoadMem(asm.R2, asm.R2, rxQueueField, asm.Word),
		asm.LoadMapPtr(asm.R1, socketMap.FD()), asm.Mov.Imm(asm.R3, xdpPass), asm.FnRedirectMap.Call(), asm.JNE.Imm(asm.R0, xdpRedirect, "pass"),
		asm.FnKtimeGetNs.Call(), asm.LoadMem(asm.R1, asm.RFP, atContext, asm.DWord))
	a.addressFrame(xdp.ArrivalTimeSize)
	a.emit(asm.StoreMem(asm.R2, 0, asm.R0, asm.Word), asm.RSh.Imm(asm.R0, 32), asm.StoreMem(asm.R2, 4, asm.R0, asm.Half),
		asm.LoadMem(asm.R0, scratch, atRedirectCount, asm.DWord), asm.Add.Imm(asm.R0, 1))
	a.store(atRedirectCount, asm.R0)
	a.emit(asm.Mov.Imm(asm.R0, xdpRedirect), asm.Return())
}

// requireDevice passes a frame for another link address, which may belong to another machine with the same anycast address.
// It also passes one from a lower device to which the driver has copied the program, because the sockets would discard that.
func (a *assembler) requireDevice(device *net.Interface) {
	var address [6]byte // That of the loopback device is empty.
	copy(address[:], device.HardwareAddr)
	a.emit(asm.LoadMem(asm.R1, asm.RFP, atContext, asm.DWord), asm.LoadMem(asm.R0, asm.R1, interfaceField, asm.Word),
		asm.JNE.Imm(asm.R0, int32(device.Index), "pass"))
	a.addressFrame(int32(len(address)))
	for offset := 0; offset < len(address); offset += 2 {
		a.emit(asm.LoadMem(asm.R0, asm.R2, int16(offset), asm.Half), asm.JNE.Imm(asm.R0, int32(binary.NativeEndian.Uint16(address[offset:])), "pass"))
	}
}
