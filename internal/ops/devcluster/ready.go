package devcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

const (
	// reportInterval is the time between two reports of what a start is waiting for.
	reportInterval = 5 * time.Second
	probeTimeout   = time.Second
	// concurrency limits the probes, and the imports, in progress.
	concurrency = 16
)

// waitUntilServing returns once the cluster is healthy, the zone files are imported and every
// process answers. It fails as soon as a process exits.
func (c *Cluster) waitUntilServing(ctx context.Context) error {
	var session *admin.Session
	err := c.waitUntil(ctx, func() (err error) {
		session, err = admin.Connect(ctx, c.storedPath)
		return err
	})
	if err != nil {
		return err
	}
	defer session.Close()
	checkHealthy := func() error { return session.CheckHealthy(ctx) }
	if err := c.waitUntil(ctx, checkHealthy); err != nil {
		return err
	}
	if len(c.options.ZoneFiles) > 0 {
		if err := c.importZones(ctx, session); err != nil {
			return err
		}
		if err := c.waitUntil(ctx, checkHealthy); err != nil {
			return err
		}
	}
	probedName := chooseProbedName(session.Catalog.GetState())
	var group errgroup.Group
	group.SetLimit(concurrency)
	for _, node := range c.File.AllNodes() {
		group.Go(func() error {
			return c.waitUntil(ctx, func() error { return probeFrontEnd(ctx, node.DNS, probedName) })
		})
	}
	return group.Wait()
}

// waitUntil polls check until it succeeds, ctx is done or a process has exited. The pause between
// two calls is at least as long as a call, which bounds the load on a large cluster.
func (c *Cluster) waitUntil(ctx context.Context, check func() error) error {
	for nextReport := time.Now().Add(reportInterval); ; {
		start := time.Now()
		checkErr := check()
		if err := c.supervisor.CheckRunning(); err != nil || checkErr == nil {
			return err
		}
		if time.Now().After(nextReport) {
			c.options.report("waiting: %v (details: stripedns status --cluster %s)", checkErr, c.storedPath)
			nextReport = time.Now().Add(reportInterval)
		}
		if err := timeutil.Sleep(ctx, max(pollInterval, min(time.Since(start), probeTimeout/4))); err != nil {
			return err
		}
	}
}

func (c *Cluster) importZones(ctx context.Context, session *admin.Session) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, path := range c.options.ZoneFiles {
		group.Go(func() error {
			summary, err := session.Zones.Import(ctx, zoneio.FromFile(path), zoneio.Options{})
			switch {
			case errors.Is(err, catalog.ErrExists):
				c.options.report("skipped %s: %v", path, err)
			case err != nil:
				return err
			default:
				c.options.report("imported zone %s: %d records", catalog.Name(summary.Apex), summary.RecordCount)
			}
			return nil
		})
	}
	return group.Wait()
}

// chooseProbedName prefers a served name, because the status reports refused queries. A secondary zone may have expired.
func chooseProbedName(state *catalog.State) string {
	for served := range state.VisitZones {
		if !served.IsSecondary() {
			return served.Name.String()
		}
	}
	return "invalid."
}

// probeFrontEnd returns nil if the process at address completes a lookup. Even REFUSED takes a
// quorum read.
func probeFrontEnd(ctx context.Context, address, name string) error {
	client := dns.Client{Timeout: probeTimeout}
	response, _, err := client.ExchangeContext(ctx, new(dns.Msg).SetQuestion(name, dns.TypeSOA), address)
	if err == nil && response.Rcode == dns.RcodeServerFailure {
		return fmt.Errorf("%s answers SERVFAIL", address)
	}
	return err
}
