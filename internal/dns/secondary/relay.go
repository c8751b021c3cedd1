package secondary

import (
	"context"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	relayTimeout    = 2 * time.Second
	relayRetryDelay = time.Second
)

// refreshMethod passes wire-format zone names to Refresher.HandleNotify.
var refreshMethod = transport.Method[[][]byte, struct{}]{Name: "secondary.refresh", Roles: pki.AllRoles}

// Serve makes the Refresher receive what the Relay of any process sends.
func (f *Refresher) Serve(peer *transport.Peer) {
	transport.Handle(peer, refreshMethod, func(_ context.Context, names [][]byte) (struct{}, error) {
		for _, name := range names {
			f.HandleNotify(catalog.Name(name))
		}
		return struct{}{}, nil
	})
}

// Relay carries a NOTIFY from the process that has received it to the Refresher. It sends it to each member
// of the catalog shard, because any of them may run that.
type Relay struct {
	routes *kvclient.Routes
	// mutex guards pending, which holds the zones that the member in each slot has yet to hear of.
	mutex   sync.Mutex
	pending [kv.GroupSize]map[catalog.Name]bool
	changed [kv.GroupSize]chan struct{}
}

// NewRelay returns a Relay that sends once Run is called.
func NewRelay(routes *kvclient.Routes) *Relay {
	r := &Relay{routes: routes}
	for slot := range kv.GroupSize {
		r.pending[slot], r.changed[slot] = map[catalog.Name]bool{}, make(chan struct{}, 1)
	}
	return r
}

// Add asks for a refresh of a secondary zone. It does not block.
func (r *Relay) Add(name catalog.Name) {
	for slot := range kv.GroupSize {
		r.addToSlot(slot, name)
	}
}

func (r *Relay) addToSlot(slot int, name catalog.Name) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.pending[slot][name] = true
	select {
	case r.changed[slot] <- struct{}{}:
	default:
	}
}

// Run sends until ctx is done.
func (r *Relay) Run(ctx context.Context) {
	var senders sync.WaitGroup
	defer senders.Wait()
	for slot := range kv.GroupSize {
		senders.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-r.changed[slot]:
					r.sendPending(ctx, slot)
				}
			}
		})
	}
}

func (r *Relay) sendPending(ctx context.Context, slot int) {
	r.mutex.Lock()
	var names [][]byte
	for name := range r.pending[slot] {
		names = append(names, []byte(name))
	}
	clear(r.pending[slot])
	r.mutex.Unlock()
	callContext, cancel := context.WithTimeout(ctx, relayTimeout)
	defer cancel()
	group, _ := r.routes.GetGroup(kv.CatalogShard)
	if _, err := kvclient.Call(
		callContext,
		r.routes,
		group.Servers[slot],
		refreshMethod,
		names,
	); err != nil &&
		timeutil.Sleep(ctx, relayRetryDelay) == nil {
		for _, name := range names {
			r.addToSlot(slot, catalog.Name(name))
		}
	}
}
