package world

import (
	"bytes"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
)

// machine is what a server of the core has in common with one of a cell.
type machine struct {
	ID   kv.ServerID
	Slot kv.Slot
	// IsCatalogFrozen keeps the server from learning of newer topologies, also at a start.
	IsCatalogFrozen bool

	world   *World
	process *event.Process
	tables  *ramtable.Tables
	// topology is the version of the cells that the process has cached.
	topology *cellTopology
	lease    leaseState
}

func newMachine(w *World, id kv.ServerID, slot kv.Slot) machine {
	m := machine{ID: id, Slot: slot, world: w, process: w.NewProcess(), tables: ramtable.NewTables()}
	m.process.Kill()
	return m
}

// GetNode returns the server's network address.
func (m *machine) GetNode() Node { return Node(m.ID) }

// GetProcess returns the current or last process.
func (m *machine) GetProcess() *event.Process { return m.process }

// IsUp reports whether the server has a process.
func (m *machine) IsUp() bool { return !m.process.IsKilled() }

// startProcess creates a process with empty tables, and a topology of oldestVersion or later.
func (m *machine) startProcess(oldestVersion kv.CatalogVersion) {
	w := m.world
	w.Tracef("node %d: == start", m.ID)
	m.process, m.tables = w.NewProcess(), ramtable.NewTables()
	if !m.IsCatalogFrozen || m.topology.version < oldestVersion {
		m.topology = w.drawTopology(oldestVersion)
	}
	m.tables.SetDamageFilter(func(kv.ZoneID, kv.CatalogVersion) bool { return !w.IsLossAccepted })
}

// newClock returns a monotonic clock for one process, and its rate relative to the virtual time.
func (m *machine) newClock() (getTime func() time.Duration, rate float64) {
	w := m.world
	rate = 1 + w.Config.ClockDrift*(2*w.Random.Float64()-1)
	startedAt, offset := w.Now(), w.DrawDuration(time.Second)
	return func() time.Duration { return offset + time.Duration(float64(w.Now()-startedAt)*rate) }, rate
}

func (m *machine) newLogger() *slog.Logger {
	if !m.world.IsTracing() {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{m}, &slog.HandlerOptions{Level: slog.LevelDebug}))
}

// logWriter copies a server's log lines to the trace, without their wall-clock time.
type logWriter struct{ server *machine }

func (l logWriter) Write(line []byte) (int, error) {
	_, text, _ := strings.Cut(strings.TrimSpace(string(line)), " ")
	l.server.world.Tracef("node %d: log %s", l.server.ID, text)
	return len(line), nil
}

// GetRecord returns the record of key in RAM, without write-backs. Its data aliases the table.
func (m *machine) GetRecord(key kv.Key) kv.Record {
	if table := m.tables.Get(key.Shard(m.world.GetShardCount())); table != nil {
		return table.Get(key)
	}
	return kv.Record{}
}

func (m *machine) sendToPeer(to kv.ServerID, payload []byte) {
	w, receive := m.world, (func(kv.ServerID, []byte))(nil)
	if server := w.FindCellServer(to); server != nil {
		receive = server.receive
	} else {
		receive = w.GetServer(to).receive
	}
	if cellwire.IsPayload(payload) {
		w.Counts["messages of cells"]++
	} else if w.Counts["peer messages"]++; w.OnPeerPayload != nil {
		w.OnPeerPayload(payload)
	}
	payload = bytes.Clone(payload)
	w.Network.send(m.GetNode(), Node(to), payload, func() { receive(m.ID, payload) })
}

// passPayload traces payload, and passes it to receive.
func (m *machine) passPayload(from kv.ServerID, payload []byte, receive func(kv.ServerID, []byte) error) {
	w := m.world
	if w.IsTracing() {
		lines, _ := shard.DescribePayload(payload)
		for _, line := range lines {
			w.Tracef("node %d <- %d: %s", m.ID, from, line)
		}
	}
	if err := receive(from, payload); err != nil {
		w.Fail(fmt.Errorf("%w: server %d rejects a payload of server %d: %w", ErrPanic, m.ID, from, err))
	}
}

// afterCatalogDelay runs install in the current process, after the time that a catalog change takes to reach it.
func (w *World) afterCatalogDelay(process *event.Process, install func()) {
	process.After(w.DrawDuration(w.DrawDuration(4*w.Config.Tuning.ElectionTimeout)), install)
}

// getMachine returns the server with the given ID, of the core or of a cell.
func (w *World) getMachine(id kv.ServerID) *machine {
	if server := w.FindCellServer(id); server != nil {
		return &server.machine
	}
	return &w.GetServer(id).machine
}
