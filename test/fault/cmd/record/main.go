// Command record sends lookups and updates to every front end of a cluster, reads all names again at
// the end, and checks the history. It causes no faults itself. The exit code is 0 if the promises
// hold, 1 on a violation, and 2 if the run decides nothing.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/fault/history"
)

var (
	clusterPath   = flag.String("cluster", "", "path of cluster.json (required)")
	zone          = flag.String("zone", "", "a served zone with no wildcard at its apex; it gets new names (required)")
	duration      = flag.Duration("duration", time.Minute, "duration of the load; SIGINT or SIGTERM ends it early")
	outputPath    = flag.String("output", "history.jsonl", "file that receives the history")
	lookupRate    = flag.Int("lookup-rate", 1000, "lookups per second")
	updateRate    = flag.Int("update-rate", 200, "updates per second")
	rereadTimeout = flag.Duration("reread-timeout", 2*time.Minute, "time in which every name must answer after the load")
)

var errViolation = errors.New("VIOLATION")

func main() {
	flag.Parse()
	switch err := recordAndCheck(); {
	case err == nil:
		fmt.Println("verdict: OK")
	case errors.Is(err, errViolation):
		fmt.Println("verdict:", err)
		os.Exit(1)
	default:
		fmt.Println("verdict: UNDECIDED:", err)
		os.Exit(2)
	}
}

func recordAndCheck() error {
	if *clusterPath == "" || *zone == "" || *lookupRate < 0 || *updateRate < 1 {
		return errors.New("expected --cluster, --zone, --lookup-rate >= 0 and --update-rate >= 1")
	}
	cluster, err := config.LoadCluster(*clusterPath)
	if err != nil {
		return err
	}
	seed := rand.Uint32()
	options := history.Options{
		Key: cluster.TSIG, Zone: dns.CanonicalName(*zone), Prefix: fmt.Sprintf("r%x-", seed), Seed: uint64(seed),
		LookupRate: *lookupRate, UpdateRate: *updateRate,
	}
	for _, node := range cluster.AllNodes() {
		options.Addresses = append(options.Addresses, node.DNS)
	}
	recorder := history.NewRecorder(options)
	signalContext, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	loadContext, cancelLoad := context.WithTimeout(signalContext, *duration)
	defer cancelLoad()
	recorder.Run(loadContext)
	stopSignals()

	rereadContext, cancelReread := context.WithTimeout(context.Background(), *rereadTimeout)
	defer cancelReread()
	rereadErr := recorder.ReadAll(rereadContext, options.Addresses)
	operations := recorder.ListOperations()
	saveErr := history.Save(*outputPath, operations)
	fmt.Print(history.Summarize(operations))
	if !slices.ContainsFunc(operations, func(o history.Operation) bool { return !o.IsRead() && o.Outcome == history.Succeeded }) {
		return fmt.Errorf("no update of zone %s was acknowledged", options.Zone)
	}
	if err := history.Check(operations); err != nil {
		return fmt.Errorf("%w: %w", errViolation, err)
	}
	return errors.Join(rereadErr, saveErr)
}
