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
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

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
	timeline      = flag.Duration("timeline", 0, "print the results of each interval of this length; 0 prints none")

	splits    = flag.Bool("splits", false, "make subtrees split, empty them, and put wildcards and zone cuts at split points")
	resends   = flag.Bool("resends", false, "send every update twice")
	transfers = flag.Bool("transfers", false, "follow the zone by IXFR and AXFR, and check each serial")
	isSigned  = flag.Bool("signed", false, "validate every response, and run dnssec-verify on every full transfer")
	isRebuilt = flag.Bool("rebuilt", false, "allow the refusals at the end of a rebuild of the zone")

	contendedRate = flag.Int("contended-rate", 0, "further updates per second, which all change a few shared names")

	frontEnds = flag.String("front-ends", "", "comma-separated DNS addresses that get the recorded load; the default is all")
	busy      = flag.String("busy", "", "comma-separated DNS addresses that also get unrecorded lookups of the hot names, so that they relay")
	flooded   = flag.String("flooded", "", "comma-separated DNS addresses that also get unrecorded lookups of nonexistent names")
)

const (
	subtreeCount        = 100
	incrementalInterval = 200 * time.Millisecond
	// Each full transfer adds one operation for each register to the history.
	fullInterval = 5 * time.Second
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

func splitAddresses(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

// buildOptions returns the options that the flags select, and the DNS address of every front end.
func buildOptions() (options history.Options, addresses []string, err error) {
	if *clusterPath == "" || *zone == "" || *lookupRate < 0 || *updateRate < 1 {
		return options, nil, errors.New("expected --cluster, --zone, --lookup-rate >= 0 and --update-rate >= 1")
	}
	cluster, err := config.LoadCluster(*clusterPath)
	if err != nil {
		return options, nil, err
	}
	for _, node := range cluster.AllNodes() {
		addresses = append(addresses, node.DNS)
	}
	for _, address := range splitAddresses(*frontEnds + "," + *busy + "," + *flooded) {
		if !slices.Contains(addresses, address) {
			return options, nil, fmt.Errorf("%s is not a DNS address in %s", address, *clusterPath)
		}
	}
	seed := rand.Uint32()
	options = history.Options{
		Addresses: addresses, Key: cluster.TSIG, Zone: dns.CanonicalName(*zone), Prefix: fmt.Sprintf("r%x-", seed), Seed: uint64(seed),
		LookupRate: *lookupRate, UpdateRate: *updateRate, ChangesStructure: *splits, ResendsUpdates: *resends, IsRebuilt: *isRebuilt,
	}
	if *frontEnds != "" {
		options.Addresses = splitAddresses(*frontEnds)
	}
	if *splits {
		options.SubtreeCount = subtreeCount
	}
	if *isSigned {
		validator, err := history.NewValidator(options.Zone, addresses)
		if err != nil {
			return options, nil, err
		}
		options.Validate = validator.Validate
	}
	return options, addresses, nil
}

// runLoad returns after --duration or a signal.
func runLoad(recorder *history.Recorder, transferClients *history.TransferClientPair, contention *history.Contention) error {
	signalContext, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	ctx, cancel := context.WithTimeout(signalContext, *duration)
	defer cancel()
	var senders errgroup.Group
	for _, address := range splitAddresses(*busy) {
		senders.Go(func() error { return history.SendQueries(ctx, address, history.BusyRate, recorder.ChooseHotName) })
	}
	for _, address := range splitAddresses(*flooded) {
		senders.Go(func() error { return history.SendQueries(ctx, address, history.BusyRate, recorder.ChooseAbsentName) })
	}
	if *transfers {
		senders.Go(func() error { transferClients.Run(ctx, incrementalInterval, fullInterval); return nil })
	}
	if *contendedRate > 0 {
		senders.Go(func() error { contention.Run(ctx, *contendedRate); return nil })
	}
	recorder.Run(ctx)
	return senders.Wait()
}

// reread reads every name again, and with --transfers the whole zone.
func reread(recorder *history.Recorder, transferClients *history.TransferClientPair, contention *history.Contention, addresses []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), *rereadTimeout)
	defer cancel()
	if err := errors.Join(recorder.ReadAll(ctx, addresses), contention.ReadAll(ctx, addresses)); err != nil || !*transfers {
		return err
	}
	err := transferClients.Converge()
	for ; err != nil && ctx.Err() == nil; err = transferClients.Converge() {
		time.Sleep(incrementalInterval)
	}
	serialCount, comparisonCount := transferClients.CountSerials()
	fmt.Printf("%d serials, %d comparisons\n", serialCount, comparisonCount)
	return err
}

func recordAndCheck() error {
	options, addresses, err := buildOptions()
	if err != nil {
		return err
	}
	var checkZone func([]dns.RR) error
	if *isSigned && *transfers {
		if _, err := exec.LookPath("dnssec-verify"); err != nil {
			return err
		}
		checkZone = history.VerifyZone
	}
	start, recorder := time.Now(), history.NewRecorder(options)
	transferClients := history.NewTransferClientPair(recorder, addresses, checkZone)
	contention := history.NewContention(recorder)
	runErr := errors.Join(runLoad(recorder, transferClients, contention), reread(recorder, transferClients, contention, addresses))
	operations := recorder.ListOperations()
	saveErr := history.Save(*outputPath, operations)
	if *contendedRate > 0 {
		saveErr = errors.Join(saveErr, contention.Save(*outputPath+".shared"))
		fmt.Printf("shared names: %+v\n", contention.CountEvents())
	}
	if *timeline > 0 {
		fmt.Print(history.FormatTimeline(operations, start, *timeline))
	}
	fmt.Print(history.Summarize(operations))
	if !slices.ContainsFunc(operations, func(o history.Operation) bool { return !o.IsRead() && o.Outcome == history.Succeeded }) {
		return fmt.Errorf("no update of zone %s was acknowledged", options.Zone)
	}
	if err := errors.Join(history.Check(operations), transferClients.Check(), contention.Check()); err != nil {
		return fmt.Errorf("%w: %w", errViolation, err)
	}
	return errors.Join(runErr, saveErr)
}
