// Package controller supervises a cluster: it expires abandoned catalog changes,
// moves slots between servers, and changes the groups of cells.
//
// The controller is a singleton.Service. Two controllers
// at once are safe, because catalog commands are conditional and each shard's own Raft configuration
// serializes the replacement of its members.
package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/singleton"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// idleInterval separates the steps of a controller, each one read of the metadata group, and
	// busyInterval does while slots move.
	idleInterval = time.Second
	busyInterval = 100 * time.Millisecond
	stepTimeout  = 30 * time.Second
	// soaIdlePeriod is how long an SOA stays uncached, so that a burst of changes publishes once.
	soaIdlePeriod = 2 * time.Second
)

// Options configures a Controller.
type Options struct {
	// DeadTimeout is how long a server stays unreachable or flooded before its slots move;
	// 0 means never, also in the cells.
	DeadTimeout time.Duration
	// ConfirmVersion, unless nil, returns once server has fetched the catalog of version.
	ConfirmVersion func(ctx context.Context, server kv.ServerID, version kv.CatalogVersion) error
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Controller maintains the catalog and the placement.
type Controller struct {
	catalog *catalog.Catalog
	store   kv.Store
	options Options
	fleet   Fleet
	mover   *mover
	// uncachedSince maps an SOAVersion to the time at which the controller first saw it uncached.
	uncachedSince map[kv.CatalogVersion]time.Time
}

// NewController returns a Controller; Run starts it.
func NewController(fleet Fleet, catalog *catalog.Catalog, store kv.Store, options Options) *Controller {
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	return &Controller{catalog: catalog, store: store, options: options, fleet: fleet, mover: &mover{fleet: fleet, catalog: catalog, options: options}}
}

// Run acts until ctx is done. Each call starts without the observations of earlier ones.
func (c *Controller) Run(ctx context.Context) {
	c.mover.observations, c.uncachedSince = observations{}, nil
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() {
		(&cellSupervisor{fleet: c.fleet, catalog: c.catalog, store: c.store, options: c.options}).run(ctx)
	})
	for interval := idleInterval; c.store.Sleep(ctx, interval) == nil; {
		interval = idleInterval
		stepContext, cancel := context.WithTimeout(ctx, stepTimeout)
		err := c.runStep(stepContext, time.Now())
		cancel()
		if err != nil && ctx.Err() == nil {
			c.options.Logger.Warn("controller step failed", "error", err)
		}
		singleton.ReportProgress(ctx, "catalog", err)
		singleton.ReportProgress(ctx, "moves", c.mover.quorumErr)
		if len(c.mover.started) > 0 {
			interval = busyInterval
		}
	}
}

func (c *Controller) runStep(ctx context.Context, now time.Time) error {
	state, err := c.catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	return errors.Join(
		c.mover.runStep(ctx, state, now),
		c.catalog.AbortExpired(ctx),
		c.advanceRotation(ctx, state),
		c.cacheSOAs(ctx, state, now),
		c.publishRevocations(ctx),
	)
}

// publishRevocations waits only briefly, so that a shard without a quorum does not delay the moves
// that repair it. The publication continues in the background.
func (c *Controller) publishRevocations(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, busyInterval)
	defer cancel()
	if err := c.catalog.PublishRevocations(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

// cacheSOAs caches the SOA records that have been uncached, or locked, for soaIdlePeriod.
func (c *Controller) cacheSOAs(ctx context.Context, state *catalog.State, now time.Time) error {
	previous := c.uncachedSince
	c.uncachedSince = map[kv.CatalogVersion]time.Time{}
	var due []*catalog.Zone
	for served := range state.VisitZones {
		if served.SOA != nil {
			continue
		}
		since, isKnown := previous[served.SOAVersion]
		if !isKnown {
			since = now
		}
		if c.uncachedSince[served.SOAVersion] = since; now.Sub(since) >= soaIdlePeriod {
			due = append(due, served)
		}
	}
	for _, served := range due {
		err := c.catalog.CacheSOA(ctx, served.ID, func(ctx context.Context) (zone.SOA, error) {
			apex, err := update.ReadStripe(ctx, c.store, state.MakeKey(served.ID, served.Layout.Apex))
			if err != nil {
				return zone.SOA{}, err
			}
			return zone.ExtractSOA(apex.Value, served.Layout.Apex)
		})
		if err != nil && !errors.Is(err, catalog.ErrConflict) && !errors.Is(err, catalog.ErrNotFound) {
			return fmt.Errorf("cache the SOA of zone %s: %w", served.Name, err)
		}
	}
	return nil
}
