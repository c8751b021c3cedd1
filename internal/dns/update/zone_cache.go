package update

import (
	"sync"

	"github.com/stripedns/stripedns/internal/catalog"
)

// zoneCache holds one entry for each zone name. The zero value is empty, and it is safe for concurrent use.
type zoneCache[Entry any] struct {
	mutex   sync.Mutex
	entries map[catalog.Name]Entry
}

func (c *zoneCache[Entry]) getEntry(name catalog.Name) Entry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[name]
}

func (c *zoneCache[Entry]) putEntry(name catalog.Name, entry Entry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil {
		c.entries = map[catalog.Name]Entry{}
	}
	c.entries[name] = entry
}
