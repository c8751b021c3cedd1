package attack

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
)

// pairNumberOffset keeps the numbers of the routing tables above those that the kernel reserves.
const pairNumberOffset = 10_000

// steeringFormat routes the UDP traffic of one DNS port through a veth pair. Both ends have one MAC
// address, so they need no ARP. gso_max_segs makes the sender split its packets into datagrams.
const steeringFormat = `link add server%[1]d address 02:00:00:00:00:01 arp off gso_max_segs 1 type veth peer name client%[1]d
link set client%[1]d address 02:00:00:00:00:01 arp off gso_max_segs 1 up
link set server%[1]d up
route add 127.0.0.0/8 dev client%[1]d src 127.0.0.1 table 1%[1]d
route add 127.0.0.0/8 dev server%[1]d src 127.0.0.1 table 2%[1]d
rule add priority 10 iif lo ipproto udp dport %[2]d table 1%[1]d
rule add priority 10 iif lo ipproto udp sport %[2]d table 2%[1]d
`

// steerDNSTraffic makes each target's own cores do the kernel's work of receiving its queries, one
// datagram at a time, as with a network card. On loopback the sender's core would do that work,
// which is most of the cost of a flood. The clients' cores receive the responses.
func (f *fleet) steerDNSTraffic(targets []kv.ServerID) error {
	if len(f.cores.load) == 0 {
		return nil
	}
	if err := unix.Mount("sysfs", "/sys", "sysfs", unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOEXEC, ""); err != nil {
		return fmt.Errorf("mount /sys of the network namespace: %w", err)
	}
	// The rules must precede the table of local addresses. Received packets find that table first.
	script := "rule add priority 5 not iif lo table local\nrule add priority 20 table local\nrule delete priority 0\n"
	settings := map[string]string{}
	for _, name := range []string{"route_localnet", "accept_local"} {
		settings["/proc/sys/net/ipv4/conf/all/"+name] = "1"
	}
	for _, id := range targets {
		address, err := netip.ParseAddrPort(f.getServer(id).DNS)
		if err != nil {
			return err
		}
		number := pairNumberOffset + int(id)
		script += fmt.Sprintf(steeringFormat, number, address.Port())
		settings[fmt.Sprintf("/sys/class/net/server%d/queues/rx-0/rps_cpus", number)] = formatCoreMask(f.getCores(id))
		settings[fmt.Sprintf("/sys/class/net/client%d/queues/rx-0/rps_cpus", number)] = formatCoreMask(f.cores.load)
	}
	err := runProgram(script, "ip", "-batch", "-")
	for path, value := range settings {
		err = errors.Join(err, os.WriteFile(path, []byte(value), 0))
	}
	return err
}

// enableKernelFilter restarts the targets, one at a time, with the filter on their end of the veth pair.
func (f *fleet) enableKernelFilter(ctx context.Context, targets []kv.ServerID) error {
	if len(f.cores.load) == 0 {
		return errors.New("--kernel-filter needs cores of its own for each failure domain: 8 or more in all")
	}
	for _, id := range targets {
		command := f.getServer(id).Command
		path := command[slices.Index(command, "--config")+1]
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		text = fmt.Appendf(nil, "kernel_filter_interfaces = [\"server%d\"]\n%s", pairNumberOffset+int(id), text)
		f.cluster.Kill(config.RoleServer, id)
		if err := errors.Join(os.WriteFile(path, text, 0), killAttack{f}.release(ctx, []kv.ServerID{id})); err != nil {
			return err
		}
	}
	return nil
}

// formatCoreMask returns the kernel's notation: groups of 32 bits in hexadecimal, the highest first.
func formatCoreMask(cores []int) string {
	words := make([]uint32, slices.Max(cores)/32+1)
	for _, core := range cores {
		words[core/32] |= 1 << (core % 32)
	}
	var texts []string
	for _, word := range slices.Backward(words) {
		texts = append(texts, fmt.Sprintf("%x", word))
	}
	return strings.Join(texts, ",")
}
