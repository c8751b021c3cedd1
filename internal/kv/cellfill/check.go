package cellfill

import (
	"bytes"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
	"github.com/stripedns/stripedns/internal/kv/erasure"
	"github.com/stripedns/stripedns/internal/kv/ramtable"
)

// Check verifies some keys of an exact table against the other members of its group, and then against the home group. The table
// serves meanwhile. A check ends after maxTimeoutFactor timeouts at the latest.
type Check struct {
	env   *Environment
	log   cellwire.Log
	base  kv.Index
	nonce uint64
	// keys lists those that are not verified yet.
	keys      []kv.Key
	own, home checkedGroup
	startedAt time.Duration
	// DueAt is the time of the next Advance.
	DueAt time.Duration
}

// checkedGroup holds the replies of one group.
type checkedGroup struct {
	group kv.Group
	// answered has the slots that have served or refused the request, and served the former.
	answered, served kv.SlotSet
	records          [kv.GroupSize]map[kv.Key]kv.Record
	// applied is the lowest index of the served slots.
	applied kv.Index
}

// NewCheck returns a check that has sent nothing. base is the index of the table. It retains keys.
func (e *Environment) NewCheck(now time.Duration, log cellwire.Log, base kv.Index, keys []kv.Key, groups Groups) *Check {
	return &Check{
		env: e, log: log, base: base, nonce: e.Random.Uint64() | 1, keys: keys, startedAt: now, DueAt: now,
		own: checkedGroup{group: groups.Own, answered: kv.MakeSlotSet(e.Slot)}, home: checkedGroup{group: groups.Home},
	}
}

// IsDone reports whether every key is verified, or the check has given up.
func (c *Check) IsDone() bool { return len(c.keys) == 0 }

// Advance sends the requests that are due at DueAt.
func (c *Check) Advance(now time.Duration) {
	age := now - c.startedAt
	if age >= maxTimeoutFactor*c.env.Timeout || c.own.answered&c.home.answered == kv.AllSlots {
		c.keys = nil
		return
	}
	asked := []*checkedGroup{&c.own}
	if age >= c.env.Timeout || c.own.answered == kv.AllSlots {
		asked = append(asked, &c.home)
	}
	for _, g := range asked {
		for slot := range (kv.AllSlots &^ g.answered).All {
			c.env.Outbox.Add(g.group.Servers[slot], &cellwire.FillRequest{Log: c.log, Nonce: c.nonce, Base: c.base, Keys: c.keys})
		}
	}
	c.DueAt = now + c.env.Timeout
}

// HandleReply returns the intact fragments of the keys that reply has shown to be damaged in table, whose index is asOf.
func (c *Check) HandleReply(
	now time.Duration, from kv.ServerID, reply *cellwire.FillReply, table *ramtable.Table, asOf kv.Index,
) (repaired []kv.KeyedRecord, err error) {
	g := &c.own
	if !slices.Contains(g.group.Servers[:], from) {
		g = &c.home
	}
	index := slices.Index(g.group.Servers[:], from)
	if index < 0 || reply.Nonce != c.nonce || g.answered.Contains(kv.Slot(index)) {
		return nil, nil
	}
	if reply.Status == cellwire.FillBehind {
		c.DueAt = min(c.DueAt, now+c.env.Timeout/searchDivisor)
		return nil, nil
	}
	if g.answered |= kv.MakeSlotSet(kv.Slot(index)); g.answered == kv.AllSlots {
		c.DueAt = now
	}
	if reply.Status != cellwire.FillServed {
		return nil, nil
	}
	if err := g.addReply(kv.Slot(index), reply); err != nil {
		return nil, err
	}
	c.keys = slices.DeleteFunc(c.keys, func(key kv.Key) bool {
		stored := table.Get(key)
		intact, isDecided := c.recoverFragment(g, key, stored)
		// The sources show that the key has not changed from base to their index. Beyond that, another version may be the stream's.
		if intact.HasValue() && (intact.Version == stored.Version && !bytes.Equal(intact.Data, stored.Data) || intact.Version != stored.Version && asOf <= g.applied) {
			repaired = append(repaired, kv.KeyedRecord{Key: key, Record: intact})
		}
		return isDecided
	})
	return repaired, nil
}

func (g *checkedGroup) addReply(slot kv.Slot, reply *cellwire.FillReply) error {
	records, err := reply.Records.AppendUnpacked(nil)
	if g.served == 0 || reply.Applied < g.applied {
		g.applied = reply.Applied
	}
	g.served, g.records[slot] = g.served|kv.MakeSlotSet(slot), make(map[kv.Key]kv.Record, len(records))
	for _, record := range records {
		g.records[slot][record.Key] = record.Record
	}
	return err
}

// recoverFragment returns the member's fragment of the value that g has for key. That is absent if the key is locked, or has changed
// since base.
func (c *Check) recoverFragment(g *checkedGroup, key kv.Key, stored kv.Record) (intact kv.Record, isDecided bool) {
	var records [kv.GroupSize]kv.Record
	absentCount := 0
	for slot := range g.served.All {
		if records[slot] = g.records[slot][key]; !records[slot].HasValue() {
			absentCount++
		}
	}
	if stored.IsPlaceholder() || slices.ContainsFunc(records[:], kv.Record.IsPlaceholder) {
		return intact, true
	}
	if g == &c.own {
		records[c.env.Slot] = stored
	}
	for slot := range g.served.All {
		if version := records[slot].Version; records[slot].HasValue() {
			if sealed, err := erasure.RecoverValue(key, version, &records); err == nil {
				return kv.Record{Kind: kv.Fragment, Version: version, Data: erasure.AppendFragment(nil, sealed, key.FragmentIndex(c.env.Slot))}, true
			}
		}
	}
	return intact, absentCount >= kv.ParityFragments
}
