package attack

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	knotConfigFormat = `server:
  listen: %[1]s
  rundir: %[2]s
  udp-workers: %[3]d
database:
  storage: %[2]s
zone:
  - domain: %[4]s
    file: %[5]s
`
	knotLoadTimeout = 10 * time.Minute
)

// replaceWithKnot ends a server and starts Knot DNS at its DNS address and on its cores. Knot ends
// with this process's PID namespace.
func (f *fleet) replaceWithKnot(ctx context.Context, id kv.ServerID, origin string) error {
	directory, err := os.MkdirTemp(filepath.Dir(f.zonePath), "knot")
	if err != nil {
		return err
	}
	// The export has the signatures of a zone that the cluster has signed.
	zonePath := filepath.Join(directory, "export.zone")
	if err := f.exportZone(ctx, origin, zonePath); err != nil {
		return err
	}
	f.cluster.Kill(config.RoleServer, id)
	address, cores, path := f.getServer(id).DNS, f.getCores(id), filepath.Join(directory, "knot.conf")
	text := fmt.Sprintf(knotConfigFormat, strings.Replace(address, ":", "@", 1), directory, max(len(cores), 1), origin, zonePath)
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		return err
	}
	command := exec.Command("knotd", "--config", path)
	if command.Err != nil {
		return command.Err
	}
	pinCommand(command, cores)
	if err := command.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, knotLoadTimeout)
	defer cancel()
	for bench.SleepUntil(ctx, time.Now().Add(startPollInterval)) {
		response, err := dns.ExchangeContext(ctx, new(dns.Msg).SetQuestion(origin, dns.TypeSOA), address)
		if err == nil && response.Rcode == dns.RcodeSuccess {
			// Knot binds its worker N to core N, whatever affinity it has inherited.
			return pinProcess(command.Process.Pid, cores)
		}
	}
	return fmt.Errorf("wait until Knot DNS serves %s at %s: %w", origin, address, ctx.Err())
}

func (f *fleet) exportZone(ctx context.Context, origin, path string) error {
	apex, err := zone.ParseName(origin)
	if err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(f.session.Zones.ExportText(ctx, apex, file), file.Close())
}
