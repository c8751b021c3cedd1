package world

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/quorumread"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/valuecache"
	"github.com/stripedns/stripedns/internal/kv/writeclient"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
)

const (
	// streamTimeout is the time after which an unanswered request on a stream counts as failed.
	streamTimeout = 60 * time.Millisecond
	// refreshInterval separates the refreshes of one shard's group.
	refreshInterval = 20 * time.Millisecond
	// maxDatagramDataSize is the largest record that a fragment read returns without a stream.
	maxDatagramDataSize = 1200
)

// FrontEnd is a gateway. It implements kv.Store for the tasks of its process.
type FrontEnd struct {
	Node Node
	// Cell is the cell in which the front end reads, or nil in the core.
	Cell *Cell
	// IsMapFrozen keeps the front end from learning of newer groups.
	IsMapFrozen bool
	// ClockOffset is the error of the wall clock by which the front end dates the deadlines of its writes.
	ClockOffset time.Duration

	world     *World
	process   *event.Process
	reader    *quorumread.Reader
	forwarder *writeclient.Forwarder
	// groups and refreshAt are indexed by shard.
	groups    []kv.Group
	refreshAt []time.Duration
	topology  *cellTopology
	// lookups is indexed by token.
	lookups []lookup
	// localServer is set for the relay of a server, and requesters then holds the callbacks of StartRelay.
	localServer kv.ServerID
	requesters  []func(*quorumread.Response)
	// timerAt is the time of the earliest scheduled timer.
	timerAt time.Duration
}

// Restart kills the front end's tasks, and starts a process that knows only the initial groups.
func (f *FrontEnd) Restart() {
	w := f.world
	if f.process != nil {
		f.stop()
	}
	f.start(w.NewProcess(), w.drawTopology(0))
	if int(f.Node) <= w.Config.ServerCount+w.Config.RelayingFrontEndCount {
		domain := kv.Slot(w.Random.IntN(kv.GroupSize))
		if f.SetRelayDomain(domain); domain%2 == 0 {
			f.drawCombiners(domain)
		}
	}
}

func (f *FrontEnd) start(process *event.Process, topology *cellTopology) {
	w := f.world
	f.process, f.lookups, f.timerAt, f.topology = process, nil, math.MaxInt64, topology
	f.scheduleTopology()
	f.groups, f.refreshAt = slices.Clone(w.Config.Groups), make([]time.Duration, len(w.Config.Groups))
	ports := &readerPorts{f, f.process}
	f.reader = quorumread.NewReader(quorumread.Config{
		Router: ports, Output: ports, LocalServer: f.localServer, MaxDatagramDataSize: maxDatagramDataSize, CacheSize: valuecache.MinSize,
	})
	f.forwarder = writeclient.New(writeclient.Options{
		SharesLeaders: func() bool { return w.Config.SharesLeaders },
		GetWallTime:   func() time.Time { return time.Unix(0, int64(w.Now()+f.ClockOffset)) },
		ShardCount:    w.GetShardCount(), GetGroup: f.GetGroup, Send: f.sendWrite, OnStaleGroup: ports.ReportStaleRoute, Random: w.NewRandom(),
	})
}

func (f *FrontEnd) stop() {
	if f.process.IsKilled() {
		return
	}
	f.process.Kill()
	for name, counter := range map[string]quorumread.Counter{
		"write-backs": quorumread.CountWriteBacks, "repeated reads": quorumread.CountRereads, "parity decodes": quorumread.CountParityDecodes,
		"corruptions found by reads": quorumread.CountCorruptions, "shared reads": quorumread.CountShared,
		"second relays": quorumread.CountRelayHedges, "direct reads after a relay": quorumread.CountRelayFallbacks,
		"combined reads": quorumread.CountCombined, "further combiners": quorumread.CountCombinerHedges,
		"reads in a cell": quorumread.CountCellReads, "reads of pending keys": quorumread.CountPendingReads,
	} {
		f.world.Counts[name] += f.reader.GetCounters()[counter]
	}
}

// GetProcess returns the process in which the users of the Store must run.
func (f *FrontEnd) GetProcess() *event.Process { return f.process }

// GetGroup returns the front end's view of the members of id.
func (f *FrontEnd) GetGroup(id kv.ShardID) kv.Group { return f.groups[id] }

// UpdateGroup adopts group if its epoch is newer.
func (f *FrontEnd) UpdateGroup(id kv.ShardID, group kv.Group) {
	if group.Epoch > f.groups[id].Epoch && !f.IsMapFrozen {
		f.world.Tracef("node %d: shard %d has group %v", f.Node, id, group)
		f.groups[id] = group
	}
}

// getTime is positive, as quorumread.MonotonicTime requires.
func (f *FrontEnd) getTime() time.Duration { return f.world.Now() + time.Second }

func (f *FrontEnd) getReadTime() quorumread.MonotonicTime {
	return quorumread.MonotonicTime(f.getTime())
}

// flush sends the queued reads and schedules the next timer.
func (f *FrontEnd) flush() {
	now := f.getTime()
	f.reader.Flush(f.getReadTime())
	deadline := time.Duration(quorumread.GetEarlier(quorumread.MonotonicTime(f.forwarder.GetDeadline()), f.reader.GetDeadline()))
	if deadline >= f.timerAt {
		return
	}
	f.timerAt = deadline
	f.process.After(deadline-now+time.Microsecond, func() {
		if f.timerAt == deadline {
			f.timerAt = math.MaxInt64
			f.reader.Tick(f.getReadTime())
			f.forwarder.Tick(f.getTime())
			f.flush()
		}
	})
}

func (f *FrontEnd) sendWrite(to kv.ServerID, payload []byte) {
	f.world.Counts["write requests"]++
	w, server, process := f.world, f.world.GetServer(to), f.process
	reply := func(response *shard.Response) {
		if w.IsTracing() {
			w.Tracef("node %d -> %d: write response %x kind %d leader %d %+v", to, f.Node, response.ID[:4], response.Kind, response.Leader,
				response.Result)
		}
		encoded := response.Encode()
		f.receive(&server.machine, process, encoded, func() { w.Fail(f.forwarder.Receive(f.getTime(), to, encoded)) })
	}
	w.Network.send(f.Node, server.GetNode(), payload, func() {
		request, err := shard.DecodeRequest(payload)
		if w.Fail(err); err == nil {
			server.Call(func(host *shard.Host) { host.Submit(request, reply) })
		}
	})
}

// receive carries a response from server to process, which sent the request.
func (f *FrontEnd) receive(server *machine, process *event.Process, content []byte, handle func()) {
	f.world.Network.send(server.GetNode(), f.Node, content, func() {
		process.Run(func() {
			handle()
			f.flush()
		})
	})
}

// readerPorts is the quorumread.Router and quorumread.Output of one process of a front end.
type readerPorts struct {
	*FrontEnd
	owner *event.Process
}

func (p *readerPorts) Route(key kv.Key) (kv.ShardID, kv.Group, bool) {
	id := key.Shard(p.world.GetShardCount())
	return id, p.groups[id], true
}

// ReportStaleRoute asks the server that showed a newer epoch, or else any server, for its group.
func (p *readerPorts) ReportStaleRoute(id kv.ShardID, from kv.ServerID, epoch kv.Epoch) {
	w := p.world
	if w.Now() < p.refreshAt[id] {
		return
	}
	p.refreshAt[id] = w.Now() + refreshInterval
	server := event.Choose(w.Random, w.Servers...)
	if epoch > p.groups[id].Epoch && w.FindCellServer(from) == nil {
		w.Counts["reads and writes with an old map"]++
		server = w.GetServer(from)
	}
	p.callServer(&server.machine, nil, func() {
		if replica := server.GetStored().Replicas[id]; replica != nil {
			p.receive(&server.machine, p.owner, nil, func() { p.UpdateGroup(id, replica.Membership.GetGroup()) })
		}
	})
}

func (p *readerPorts) callServer(server *machine, content []byte, handle func()) {
	p.world.Network.send(p.Node, server.GetNode(), content, func() { server.process.Run(handle) })
}

func (p *readerPorts) Send(to kv.ServerID, borrowed *quorumread.Request) {
	w, server, request := p.world, p.world.getMachine(to), *borrowed
	request.WriteBack.Data = bytes.Clone(request.WriteBack.Data)
	request.AcceptsFragment = request.AcceptsFragment && request.Operation == quorumread.OperationRead
	isAnswered := false
	respond := func(response *quorumread.Response) {
		if request.UseStream {
			response.SentAt = 0
		} else {
			quorumread.FitResponse(&request, response, maxDatagramDataSize)
		}
		if response.Status == quorumread.StatusTooLarge {
			response.Reply = kv.Reply{}
		}
		if w.IsTracing() && request.Operation != quorumread.OperationProbe {
			w.Tracef("node %d -> %d: read response %x operation %d key %s status %d %+v kind %d version %d",
				to, p.Node, request.ID, request.Operation, request.Key, response.Status, response.View, response.Kind, response.Version)
		}
		p.receive(server, p.owner, response.Data, func() {
			isAnswered = true
			p.reader.HandleResponse(p.getReadTime(), to, response)
		})
	}
	p.callServer(server, request.Key[:], func() {
		if p.Cell != nil && p.Cell.DropsCoreReads && w.FindCellServer(to) == nil {
			return
		}
		if request.Operation.IsRelayed() && w.startRelay(server, &request, respond) {
			return
		}
		response := &quorumread.Response{}
		quorumread.Serve(server.tables, &request, response)
		if response.Version > response.AsOf {
			w.Fail(fmt.Errorf("%w: server %d serves version %d of key %s as of index %d", ErrInexactReply, to, response.Version, request.Key,
				response.AsOf))
		}
		if request.Generation != 0 && request.Operation == quorumread.OperationRead && response.Status == quorumread.StatusOK {
			w.checkCellReply(to, request.Key, &response.Reply)
		}
		respond(response)
	})
	if request.UseStream {
		p.owner.After(streamTimeout+w.Network.getRoundTrip(p.Node, server.GetNode()), func() {
			if !isAnswered {
				p.reader.HandleResponse(p.getReadTime(), to, &quorumread.Response{ID: request.ID, Status: quorumread.StatusStreamFailed})
				p.flush()
			}
		})
	}
}

func (p *readerPorts) ReportCorruption(id kv.ShardID, key kv.Key, to kv.ServerID) {
	if server := p.world.FindCellServer(to); server != nil {
		p.callServer(&server.machine, key[:], func() { server.Repair(id, key) })
		return
	}
	server := p.world.GetServer(to)
	p.callServer(&server.machine, key[:], func() { server.Call(func(host *shard.Host) { host.Repair(id, key) }) })
}
