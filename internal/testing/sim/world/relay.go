package world

import (
	"bytes"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
)

// SetRelayDomain makes the front end pass its reads to the member in domain, until it restarts.
func (f *FrontEnd) SetRelayDomain(domain kv.Slot) {
	f.reader.SetRelayPolicy(quorumread.RelayPolicy{
		IsEnabled: true, Domain: domain, Interval: f.world.Network.Conditions.Delay, IsInCell: f.Cell != nil,
	})
}

// CombineReads is SetRelayDomain, except that a group is hot above 25 datagrams a second. The members of combiners
// get the reads of hot groups, and with combinesAll the others too.
func (f *FrontEnd) CombineReads(domain kv.Slot, combiners kv.Group, combinesAll bool) {
	delay := f.world.Network.Conditions.Delay
	f.reader.SetRelayPolicy(quorumread.RelayPolicy{
		IsEnabled: true, Domain: domain, Interval: delay, RetryInterval: time.Millisecond,
		Combine: quorumread.CombinePolicy{
			DomainSize: 1000, BudgetInterval: 40 * time.Millisecond, Interval: delay,
			Grid: quorumread.NewGrid([]kv.Group{combiners}), CombinesAll: combinesAll,
		},
	})
}

// drawCombiners gives the front end a grid of its own, because a real one of so few servers would have no combiner but the relay.
// A cell has no combiners.
func (f *FrontEnd) drawCombiners(domain kv.Slot) {
	if w := f.world; f.Cell == nil {
		f.CombineReads(domain, w.Config.Groups[w.Shards[w.Random.IntN(len(w.Shards))]], w.Random.IntN(2) == 0)
	}
}

// getRelay returns the front end that runs in the current process of server, and relays for others.
func (w *World) getRelay(server *machine) *FrontEnd {
	relay := w.relays[server.ID]
	if relay == nil || relay.process != server.process {
		relay = &FrontEnd{world: w, Node: server.GetNode(), localServer: server.ID}
		if cellServer := w.FindCellServer(server.ID); cellServer != nil {
			relay.Cell = cellServer.Cell
		}
		relay.start(server.process, server.topology)
		relay.drawCombiners(server.Slot)
		w.relays[server.ID] = relay
	}
	return relay
}

// startRelay runs in the process of server. It returns false if server refuses request.
func (w *World) startRelay(server *machine, request *quorumread.Request, respond func(*quorumread.Response)) bool {
	relay := w.getRelay(server)
	relay.topology = server.topology
	if _, isMember := relay.groups[request.Shard].FindSlot(server.ID); !isMember && relay.Cell == nil {
		if replica := w.GetServer(server.ID).GetStored().Replicas[request.Shard]; replica != nil {
			relay.UpdateGroup(request.Shard, replica.Membership.GetGroup())
		}
	}
	if _, isMember := relay.groups[request.Shard].FindSlot(server.ID); !isMember && request.Operation == quorumread.OperationCombine {
		w.Counts["reads passed on by a combiner"]++
	}
	relay.requesters = append(relay.requesters, respond)
	// Flushing later lets the requests of several front ends share a read.
	server.process.After(w.DrawDuration(w.Network.Conditions.Delay/2), relay.flush)
	return relay.reader.StartRelay(relay.getReadTime(), uint64(len(relay.requesters)-1), request)
}

func (p *readerPorts) Respond(requester uint64, borrowed *quorumread.Response) {
	if borrowed.Status == quorumread.StatusOK {
		p.world.Counts["relayed reads"]++
	}
	if borrowed.Status == quorumread.StatusUnavailable && borrowed.IsNotice {
		p.world.Counts["notices of a cut-off relay"]++
	}
	quorumread.SplitResponse(borrowed, maxDatagramDataSize, func(part *quorumread.Response) {
		response := *part
		if response.Data = bytes.Clone(response.Data); response.Status == quorumread.StatusPart {
			p.world.Counts["parts of relayed values"]++
		}
		p.requesters[requester](&response)
	})
}
