package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/bench/monitor"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// A datagram holds its type and the offset from the start at which the request was sent.
	requestType, replyType = 0, 1
	datagramSize           = 1 + 8
	// limitTimeout is the wait for the last replies, and equals the timeout of a lookup.
	limitTimeout = 2 * time.Second
)

// limitOptions describes one machine's part of the limit step.
type limitOptions struct {
	stepTimes
	partners []netip.AddrPort
	rate     float64
	tick     time.Duration
	// isPaused makes the machine stop answering at the onset.
	isPaused bool
}

func newLimitCommand() *cobra.Command {
	var options limitOptions
	var partners []string
	var port int
	command := &cobra.Command{
		Use:   "limit",
		Short: "Measure one batched round trip to the first two of four partners, and print a result",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for _, partner := range partners {
				address, err := netip.ParseAddr(partner)
				if err != nil {
					return fmt.Errorf("--partners: %w", err)
				}
				options.partners = append(options.partners, netip.AddrPortFrom(address, uint16(port)))
			}
			if len(partners) != kv.GroupSize-1 || options.tick <= 0 || options.rate < 0 {
				return fmt.Errorf("got %d partners, --tick %v and --rate %v, expected %d, a positive tick and no negative rate",
					len(partners), options.tick, options.rate, kv.GroupSize-1)
			}
			conn, err := net.ListenUDP("udp4", &net.UDPAddr{Port: port})
			if err != nil {
				return err
			}
			defer conn.Close()
			result, err := measureLimit(conn, &options)
			if err != nil {
				return err
			}
			content, err := result.EncodeJSON()
			_, writeErr := command.OutOrStdout().Write(content)
			return errors.Join(err, writeErr)
		},
	}
	flags := command.Flags()
	options.register(flags)
	flags.StringSliceVar(&partners, "partners", nil, "IP addresses of one machine of this site in each other failure domain")
	flags.IntVar(&port, "port", 5299, "UDP port of every machine")
	flags.Float64Var(&options.rate, "rate", 0, "lookups per second; with 0 the machine only answers")
	flags.DurationVar(&options.tick, "tick", 2*time.Millisecond, "interval of the requests")
	flags.BoolVar(&options.isPaused, "paused", false, "stop answering after a quarter of the step")
	return command
}

// limitRecorder turns replies into the latencies of the lookups that a request stands for. A request covers every lookup
// that arrived before it was sent, so the next one makes up for a lost datagram.
type limitRecorder struct {
	series report.Series
	// arrivals holds the offsets of the unanswered lookups, in order.
	arrivals []time.Duration
	// answered[i] is the send offset of the latest request that partner i has answered.
	answered [kv.GroupSize - 1]time.Duration
}

func newLimitRecorder(rate float64, duration time.Duration) *limitRecorder {
	r := &limitRecorder{series: report.Series{Name: report.SeriesLookups}}
	for number := range int(rate * duration.Seconds()) {
		arrival := time.Duration(float64(number) * float64(time.Second) / rate)
		r.arrivals = append(r.arrivals, arrival)
		r.series.GetInterval(arrival).Scheduled++
	}
	return r
}

func (r *limitRecorder) recordReply(partner int, sentAt, receivedAt time.Duration) {
	r.answered[partner] = max(r.answered[partner], sentAt)
	sorted := r.answered
	slices.Sort(sorted[:])
	// The machine itself is the third member of the quorum.
	for covered := sorted[len(sorted)-(kv.Quorum-1)]; len(r.arrivals) > 0 && r.arrivals[0] < covered; r.arrivals = r.arrivals[1:] {
		if latency := receivedAt - r.arrivals[0]; latency <= limitTimeout {
			r.series.GetInterval(r.arrivals[0]).RecordLatency(latency)
		}
	}
}

// measureLimit answers the partners' requests at once, and sends its own until the replies of the step are due.
func measureLimit(conn *net.UDPConn, options *limitOptions) (*report.Result, error) {
	result := &report.Result{Start: options.getStart(), Duration: options.duration}
	recorder, now := newLimitRecorder(options.rate, options.duration), time.Now()
	start := now.Add(result.Start.Sub(now)) // It is on the monotonic clock.
	end := start.Add(options.duration + limitTimeout)
	if options.isPaused {
		end = start.Add(getOnset(options.duration))
	}
	if err := conn.SetReadDeadline(end); err != nil {
		return nil, err
	}
	if options.rate > 0 {
		go sendRequests(conn, options, start, end)
	}
	for datagram := make([]byte, datagramSize); ; {
		size, source, err := conn.ReadFromUDPAddrPort(datagram)
		switch partner := slices.Index(options.partners, source); {
		case errors.Is(err, os.ErrDeadlineExceeded) || time.Now().After(end):
			result.AddSeries(recorder.series)
			result.Generator.CPUSeconds = monitor.ReadOwnCPUSeconds()
			return result, nil
		case err != nil:
			return nil, err
		case partner < 0 || size != datagramSize:
		case datagram[0] == requestType:
			datagram[0] = replyType
			_, _ = conn.WriteToUDPAddrPort(datagram, source) // A failure is a lost datagram.
		default:
			recorder.recordReply(partner, time.Duration(binary.BigEndian.Uint64(datagram[1:])), time.Since(start))
		}
	}
}

func sendRequests(conn *net.UDPConn, options *limitOptions, start, end time.Time) {
	time.Sleep(time.Until(start))
	ticker := time.NewTicker(options.tick)
	defer ticker.Stop()
	for ; time.Now().Before(end); <-ticker.C {
		request := binary.BigEndian.AppendUint64([]byte{requestType}, uint64(time.Since(start)))
		for _, partner := range options.partners {
			_, _ = conn.WriteToUDPAddrPort(request, partner) // A failure is a lost datagram.
		}
	}
}
