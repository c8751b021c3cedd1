package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"time"

	"github.com/miekg/dns"
)

// BusyRate is a rate of queries at which a front end relays its reads.
const BusyRate = 5000

// SendQueries sends up to rate queries a second to address until ctx ends. It records nothing and ignores the responses.
func SendQueries(ctx context.Context, address string, rate int, chooseName func() string) error {
	return SendMessages(ctx, address, rate, func() *dns.Msg { return new(dns.Msg).SetQuestion(chooseName(), dns.TypeA) })
}

// SendMessages is SendQueries for the results of buildQuery.
func SendMessages(ctx context.Context, address string, rate int, buildQuery func() *dns.Msg) error {
	// A late burst makes up for up to maxLateness, so that a busy machine keeps the rate.
	const burstInterval, maxLateness = 2 * time.Millisecond, 20 * time.Millisecond
	connection, err := net.Dial("udp", address)
	if err != nil {
		return err
	}
	defer connection.Close()
	ticker := time.NewTicker(burstInterval)
	defer ticker.Stop()
	for sentAt := time.Now(); ctx.Err() == nil; <-ticker.C {
		elapsed := time.Since(sentAt).Truncate(burstInterval)
		sentAt = sentAt.Add(elapsed)
		for range min(elapsed, maxLateness) * time.Duration(rate) / time.Second {
			query, _ := buildQuery().Pack()
			_, _ = connection.Write(query) // It fails while the front end is killed.
		}
	}
	return nil
}

// ChooseHotName returns the name of a random hot register.
func (r *Recorder) ChooseHotName() string {
	index := rand.IntN(hotRegisterCount)
	return r.formatLabels("hot", index, index) + "." + r.options.Zone
}

// ChooseAbsentName returns a random name that does not exist.
func (r *Recorder) ChooseAbsentName() string {
	return fmt.Sprintf("absent%d.%s", rand.Uint64(), r.options.Zone)
}
