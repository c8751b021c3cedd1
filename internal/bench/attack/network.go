package attack

import (
	"context"
	"fmt"
	"math"
	"strings"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/devcluster"
)

const (
	// baseGroupID plus a server's ID is the group ID of its process. All servers share one address
	// and also send from ephemeral ports, so the owner of the socket is what identifies a packet.
	baseGroupID = 60_000
	// attackedMark is the firewall mark of a packet to or from a target.
	attackedMark = 1
	// RelayedMark is that of a packet that has been delayed already.
	RelayedMark = 2

	// Packets are marked on output but handled on ingress, because a packet that is dropped on
	// output gives its sender an error. An inbound packet is one for a listening port of a target,
	// or the reverse of a flow that a target sent on.
	rulesetFormat = `
table ip attack {
	set replies { type inet_proto . inet_service . inet_service; flags dynamic; size 4000000; }
	chain output {
		type filter hook output priority 0;
		meta mark %[1]d accept
		meta l4proto != { tcp, udp } accept
		%[2]s
	}
}
table netdev attack {
	chain ingress {
		type filter hook ingress device lo priority 0;
		meta mark %[3]d %[4]s
	}
}`
	removalRuleset = "delete table ip attack\ndelete table netdev attack\n"
)

// networkAttack drops or delays the packets of the targets.
type networkAttack struct {
	direction Direction
	// action is the nftables statement for a marked packet.
	action string
}

func formatDropAction(percent float64) string {
	if percent == 100 {
		return "drop"
	}
	return fmt.Sprintf("numgen random mod 10000 < %d drop", int(math.Round(100*percent)))
}

func (a *networkAttack) buildRuleset(targets []kv.ServerID) string {
	var groupIDs, ports []int
	for _, id := range targets {
		groupIDs = append(groupIDs, baseGroupID+int(id))
		for offset := range devcluster.PortsPerProcess {
			ports = append(ports, devcluster.DefaultBasePort+int(id-1)*devcluster.PortsPerProcess+offset)
		}
	}
	fromTarget, mark := "meta skgid { "+joinNumbers(groupIDs)+" }", fmt.Sprintf(" meta mark set %d", attackedMark)
	var rules []string
	if a.direction != Inbound {
		rules = append(rules, fromTarget+mark)
	}
	if a.direction != Outbound {
		rules = append(rules,
			fromTarget+" add @replies { meta l4proto . th dport . th sport }",
			"th dport { "+joinNumbers(ports)+" }"+mark,
			"meta l4proto . th sport . th dport @replies"+mark)
	}
	return fmt.Sprintf(rulesetFormat, RelayedMark, strings.Join(rules, "\n"), attackedMark, a.action) + "\n"
}

func (a *networkAttack) apply(_ context.Context, targets []kv.ServerID) error {
	return runProgram(a.buildRuleset(targets), "nft", "--file", "-")
}

func (a *networkAttack) release(context.Context, []kv.ServerID) error {
	return runProgram(removalRuleset, "nft", "--file", "-")
}
