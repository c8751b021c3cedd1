package daemon

import (
	"context"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/config"
)

// reloadOnHangup applies the reloadable keys of the configuration file at path after each SIGHUP, until ctx is done.
func (p *process) reloadOnHangup(ctx context.Context, hangups <-chan os.Signal, path string, limits *liveLimits) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-hangups:
		}
		loaded, err := config.Load(path)
		if err != nil {
			p.logger.Error("keeping the previous configuration", "error", err)
			continue
		}
		applied := *p.reloaded.Load()
		applied.DrainDelay, applied.TransferSources, applied.Log.Level = loaded.DrainDelay, loaded.TransferSources, loaded.Log.Level
		previousLimits := applied.Limits
		applied.Limits, applied.Dnstap = loaded.Limits, loaded.Dnstap
		if len(applied.KernelFilterInterfaces)+len(applied.XDPInterfaces) > 0 {
			// The kernel's program contains the exemptions.
			applied.Limits.ExemptLoopback, applied.Limits.ExemptNetworks = previousLimits.ExemptLoopback, previousLimits.ExemptNetworks
		}
		p.reloaded.Store(&applied)
		limits.apply()
		p.logLevel.Set(applied.Log.Level)
		p.logger.Info("reloaded the configuration", "path", path)
		if keys, err := applied.ListChangedKeys(&loaded); err != nil || len(keys) > 0 {
			p.logger.Warn("some changes of the configuration need a restart", "keys", keys, "error", err)
		}
	}
}

// CatchHangups keeps SIGHUP from ending the process. Call it before the configuration is read.
func CatchHangups() <-chan os.Signal {
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	return hangups
}

func (p *process) getTransferSources() []netip.Addr { return p.reloaded.Load().TransferSources }

// delayShutdown returns a context that ends drain_delay after ctx. Meanwhile /readyz fails and every request is
// still served, so that a load balancer or an anycast route is withdrawn before the first query is lost.
func (p *process) delayShutdown(ctx context.Context, front *frontEnd) (context.Context, context.CancelFunc) {
	delayed, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		defer cancel()
		delay := p.reloaded.Load().DrainDelay.Duration
		front.dns.BeginDrain()
		p.logger.Info("stopping", "cause", context.Cause(ctx), "drain_delay", delay)
		_ = timeutil.Sleep(delayed, delay) // A failure of the process ends the delay.
	})
	return delayed, func() { stop(); cancel() }
}
