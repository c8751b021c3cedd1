// Package notify tells secondaries about new serials (RFC 1996).
//
// One Notifier runs beside the sequencer. It keeps no state across restarts: it notifies every zone
// when it starts, and each zone again when that is replaced or gets another list of secondaries.
// After a failed attempt, it has another server make the next, so that one broken route delays no secondary.
package notify

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/dns/xfrclient"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	responseTimeout = time.Second
	// The delay between attempts doubles up to maxRetryDelay. They end after about an hour, when the
	// secondary's own refresh timer has usually taken over.
	firstRetryDelay = 250 * time.Millisecond
	maxRetryDelay   = 30 * time.Second
	maxAttempts     = 128
	// maxParallelMessages bounds the sockets for one secondary, so that a silent one delays no other.
	maxParallelMessages = 64
	catalogPollInterval = 200 * time.Millisecond
	// catalogZonesPerSecond spreads the messages that a start causes, each of which makes a secondary ask.
	catalogZonesPerSecond = 1000
)

// Notifier sends NOTIFY until each secondary has answered. The zero value of its unexported fields is valid.
type Notifier struct {
	Catalog     *catalog.Catalog
	Logger      *slog.Logger
	TSIGSecrets *tsigstore.Store
	// GetSources returns the local addresses of the messages.
	GetSources func() []netip.Addr

	// server and delegate are set by Serve.
	server   kv.ServerID
	delegate func(context.Context, kv.ServerID, sendRequest) error

	answeredCount, failedCount atomic.Uint64

	// mutex guards the fields below.
	mutex sync.Mutex
	// ctx is that of Run, or nil.
	ctx     context.Context
	senders sync.WaitGroup
	// active holds a channel for each running sender, which a newer serial makes readable.
	active      map[destination]chan struct{}
	secondaries map[netip.AddrPort]*secondary
}

// secondary holds what the senders of all zones share for one address.
type secondary struct {
	slots *semaphore.Weighted
	// server is the kv.ServerID that got the last answer, and makes the next first attempt.
	server atomic.Uint32
}

type destination struct {
	zone    kv.ZoneID
	address netip.AddrPort
}

// Run notifies until ctx is done.
func (n *Notifier) Run(ctx context.Context) {
	n.mutex.Lock()
	n.ctx, n.active, n.secondaries = ctx, map[destination]chan struct{}{}, map[netip.AddrPort]*secondary{}
	n.mutex.Unlock()
	limiter := rate.NewLimiter(catalogZonesPerSecond, catalogZonesPerSecond)
	known := map[kv.ZoneID]*catalog.NotifyList{}
	for version := kv.CatalogVersion(0); timeutil.Sleep(ctx, catalogPollInterval) == nil; {
		state := n.Catalog.GetState()
		if state.Version == version {
			continue
		}
		previous := known
		version, known = state.Version, map[kv.ZoneID]*catalog.NotifyList{}
		for served := range state.VisitZones {
			if list := &served.GetSettings().Notify; len(list.Addresses) > 0 {
				if known[served.ID] = list; !reflect.DeepEqual(previous[served.ID], list) && limiter.Wait(ctx) == nil {
					n.NotifyZone(served.ID)
				}
			}
		}
	}
	n.mutex.Lock()
	n.ctx = nil
	n.mutex.Unlock()
	n.senders.Wait()
}

// NotifyZone makes the zone's secondaries get a NOTIFY that is sent after the call. It does not block.
func (n *Notifier) NotifyZone(id kv.ZoneID) {
	served := n.Catalog.GetState().FindZoneByID(id)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if served == nil || n.ctx == nil {
		return
	}
	for _, address := range served.GetSettings().Notify.Addresses {
		target := destination{id, address}
		if n.secondaries[address] == nil {
			n.secondaries[address] = &secondary{slots: semaphore.NewWeighted(maxParallelMessages)}
			n.secondaries[address].server.Store(uint32(n.server))
		}
		if n.active[target] == nil {
			ctx, changed, shared := n.ctx, make(chan struct{}, 1), n.secondaries[address]
			n.active[target] = changed
			n.senders.Go(func() { n.runSender(ctx, target, changed, shared) })
		}
		select {
		case n.active[target] <- struct{}{}:
		default:
		}
	}
}

func (n *Notifier) runSender(ctx context.Context, target destination, changed chan struct{}, shared *secondary) {
	for n.takeChange(target, changed) {
		server := kv.ServerID(shared.server.Load())
		for attempt, delay := 1, firstRetryDelay; ; attempt, delay = attempt+1, timeutil.DoubleDelay(delay, firstRetryDelay, maxRetryDelay) {
			served := findListingZone(n.Catalog.GetState(), target)
			if served == nil || shared.slots.Acquire(ctx, 1) != nil {
				break
			}
			server = n.chooseSender(server, 0)
			err := n.sendFrom(ctx, server, target)
			shared.slots.Release(1)
			if err == nil {
				n.answeredCount.Add(1)
				shared.server.Store(uint32(server))
				break
			}
			if n.failedCount.Add(1); attempt == 1 && ctx.Err() == nil {
				n.Logger.Warn("NOTIFY failed", "zone", served.Name.String(), "secondary", target.address, "error", err)
			}
			server = n.chooseSender(server, 1)
			// A secondary that refuses is asked again only for a newer serial.
			if errors.As(err, new(*xfrclient.RcodeError)) || attempt == maxAttempts {
				_ = timeutil.Sleep(ctx, responseTimeout)
				break
			}
			_ = timeutil.Sleep(ctx, min(delay, responseTimeout))
			select {
			case <-changed:
			case <-ctx.Done():
			case <-time.After(delay - responseTimeout):
			}
		}
	}
}

// takeChange reports whether another message is due. If not, it removes the sender.
func (n *Notifier) takeChange(target destination, changed chan struct{}) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	select {
	case <-changed:
		return true
	default:
		delete(n.active, target)
		return false
	}
}

// findListingZone returns the zone of target, or nil if the secondary is no longer listed.
func findListingZone(state *catalog.State, target destination) *catalog.Zone {
	if served := state.FindZoneByID(target.zone); served != nil && slices.Contains(served.GetSettings().Notify.Addresses, target.address) {
		return served
	}
	return nil
}

// sendMessage sends one NOTIFY from this server, and waits for the answer.
func (n *Notifier) sendMessage(ctx context.Context, target destination) (err error) {
	state := n.Catalog.GetState()
	served := findListingZone(state, target)
	if served == nil {
		return errNotListed
	}
	server := xfrclient.Server{Address: target.address.String(), KeyName: served.GetSettings().Notify.KeyName, Sources: n.GetSources()}
	if key := state.FindCredential(access.TSIGKey, server.KeyName); key != nil {
		server.Algorithm = key.Algorithm
		if server.Secret, err = n.TSIGSecrets.FetchSecret(ctx, key); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	return server.Notify(ctx, served.Layout.Apex)
}

// WriteMetrics implements metrics.Source.
func (n *Notifier) WriteMetrics(out metrics.Writer) {
	out.WriteCounters("notify_messages_total", "NOTIFY messages sent to secondaries.", "result",
		map[string]uint64{"acknowledged": n.answeredCount.Load(), "failed": n.failedCount.Load()})
}
