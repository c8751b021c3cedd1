// Command queryload is the closed-loop query generator of lookup-cost.sh. An XDP program on each client device counts a
// response and rewrites it into the next query, so the server's device receives a frame without a socket buffer, as from a
// network card. It checks only the RCODE and the TC flag. It prints one JSON object.
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/netip"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/bench/registry"
)

const (
	// window is the number of queries in flight on each device. A veth ring holds 256, and frees them 16 at a time.
	window    = 230
	roundTime = 500 * time.Millisecond
	drainTime = 30 * time.Millisecond
	// warmUpRoundCount lets the caches of a new process grow.
	warmUpRoundCount = 5
)

type result struct {
	LookupsPerSecond    float64 `json:"lookups_per_second"`
	LookupsPerCPUSecond float64 `json:"lookups_per_cpu_second"`
	BusyCoreCount       float64 `json:"busy_core_count"`
	BytesPerResponse    float64 `json:"bytes_per_response"`
	// FailedCount counts errors and truncated responses, and LostCount the queries without a response.
	FailedCount uint64 `json:"failed_count"`
	LostCount   int64  `json:"lost_count"`
}

func main() {
	zonePath := pflag.String("zone", "", "zone file of `stripedns bench generate`; its workload selects the queries")
	servers := pflag.StringSlice("servers", nil, "for each of the devices client0, client1 and so on, the server's IPv4 address and port")
	pids := pflag.IntSlice("pids", nil, "processes whose CPU time counts")
	isUniform := pflag.Bool("uniform", false, "draw the names uniformly instead of by Zipf's law")
	duration := pflag.Duration("duration", 3*time.Second, "time to measure")
	pflag.Parse()
	zone, err := registry.LoadZone(*zonePath)
	if err != nil {
		log.Fatal(err)
	}
	devices := make([]*device, len(*servers))
	var group errgroup.Group
	for index, server := range *servers {
		group.Go(func() (err error) {
			devices[index], err = openDevice(fmt.Sprint("client", index), newFrameSource(zone, *isUniform, index, netip.MustParseAddrPort(server)))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		log.Fatal(err)
	}
	for _, pid := range *pids {
		if err := enlargeReceiveBuffers(pid); err != nil {
			log.Fatalf("process %d: %v", pid, err)
		}
	}
	measured, err := measureLoad(devices, *pids, *duration)
	if err := errors.Join(err, json.NewEncoder(os.Stdout).Encode(measured)); err != nil {
		log.Fatal(err)
	}
}

// runRound starts with a full window, which replaces the queries that an earlier round has lost.
func runRound(devices []*device) (err error) {
	for _, device := range devices {
		device.counters.isStopped.Store(0)
		err = errors.Join(err, device.sendFirstQueries(window))
	}
	time.Sleep(roundTime)
	for _, device := range devices {
		device.counters.isStopped.Store(1)
	}
	time.Sleep(drainTime)
	return err
}

func measureLoad(devices []*device, pids []int, duration time.Duration) (result, error) {
	var err error
	for range warmUpRoundCount {
		err = errors.Join(err, runRound(devices))
	}
	firstCPU, firstErr := readCPUSeconds(pids)
	first, seconds := sumCounters(devices), 0.0
	for ; seconds < duration.Seconds(); seconds += roundTime.Seconds() {
		err = errors.Join(err, runRound(devices))
	}
	lastCPU, lastErr := readCPUSeconds(pids)
	last := sumCounters(devices)
	lookupCount, responseCount := last.answerCount-first.answerCount, last.responseCount-first.responseCount
	if lookupCount == 0 {
		return result{}, fmt.Errorf("no answer in %v; %d of %d queries had a response", duration, last.responseCount, last.queryCount)
	}
	return result{
		LookupsPerSecond:    float64(lookupCount) / seconds,
		LookupsPerCPUSecond: float64(lookupCount) / (lastCPU - firstCPU),
		BusyCoreCount:       (lastCPU - firstCPU) / seconds,
		BytesPerResponse:    float64(last.byteCount-first.byteCount) / float64(responseCount),
		FailedCount:         responseCount - lookupCount,
		LostCount:           int64(last.queryCount-first.queryCount) - int64(responseCount),
	}, errors.Join(err, firstErr, lastErr)
}

// enlargeReceiveBuffers lets each socket of a server hold every query in flight. Knot keeps the system's default, which holds about 50.
func enlargeReceiveBuffers(pid int) error {
	const minBufferBytes = 8 << 20
	process, err := procfs.NewProc(pid)
	if err != nil {
		return err
	}
	descriptors, err := process.FileDescriptors()
	if err != nil || len(descriptors) == 0 {
		return err
	}
	handle, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	for _, descriptor := range descriptors {
		socket, duplicateErr := unix.PidfdGetfd(handle, int(descriptor), 0)
		if duplicateErr != nil {
			continue // The process has closed it since the listing.
		}
		if size, optionErr := unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUF); optionErr == nil && size < minBufferBytes {
			err = errors.Join(err, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, minBufferBytes))
		}
		err = errors.Join(err, unix.Close(socket))
	}
	return errors.Join(err, unix.Close(handle))
}

// readCPUSeconds sums the scheduler's run time of every thread, which includes the interrupts that ran on its core meanwhile.
func readCPUSeconds(pids []int) (seconds float64, err error) {
	for _, pid := range pids {
		threads, err := procfs.AllThreads(pid)
		if err != nil {
			return 0, err
		}
		for _, thread := range threads {
			times, err := thread.Schedstat()
			if err != nil {
				return 0, err
			}
			seconds += time.Duration(times.RunningNanoseconds).Seconds()
		}
	}
	return seconds, nil
}
