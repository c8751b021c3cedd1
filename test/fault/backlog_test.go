package fault_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	// backlogSize exceeds the 64 MiB that a sequencer keeps in memory.
	backlogSize = 72 << 20
	// Each large name has one TXT record of largeStringCount strings.
	largeNameCount, largeStringCount, largeStringSize = 8, 240, 250
)

// writeBacklog replaces the records of names until their old and new values add up to backlogSize.
func (s *scenario) writeBacklog(names []string) {
	ctx, cancel := context.WithTimeout(s.t.Context(), rereadTimeout)
	defer cancel()
	var writers sync.WaitGroup
	for _, name := range names {
		writers.Go(func() {
			for step := range backlogSize / (2 * len(names) * largeStringCount * largeStringSize) {
				texts := slices.Repeat([]string{fmt.Sprintf("%0*d", largeStringSize, step)}, largeStringCount)
				records := []dns.RR{&dns.TXT{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeTXT, Ttl: 60}, Txt: texts}}
				update := new(dns.Msg).SetUpdate(loadZone)
				update.RemoveRRset(records)
				update.Insert(records)
				s.sendUntilAcknowledged(ctx, update)
			}
		})
	}
	writers.Wait()
	require.NoError(s.t, ctx.Err())
}

// One of two groups has no quorum, so the changes of the other accumulate. Sequencers then fail, each after a longer time, while they
// publish those changes in chunks. The history must survive that.
func TestBacklogIsPublishedWhileSequencersFail(t *testing.T) {
	const minLifetime, maxLifetime = 300 * time.Millisecond, 3 * time.Second
	skipUnlessLongRun(t)
	runScenario(t, scenarioOptions{nodeCount: 10, settings: []string{`storage.dead_server_timeout="0s"`}}, func(s *scenario) {
		s.Run("zone", "retention", loadZone, "--max-mib", "256")
		s.followSerials(nil, func(serials *history.Serials) {
			var names []string
			var victims []*harness.Process
			for index, sequencer := 0, s.findSequencer(nil); len(names) < largeNameCount || victims == nil; index++ {
				name := fmt.Sprintf("large%d.%s", index, loadZone)
				if members := s.Locate(name); slices.Contains(members, sequencer) {
					names = append(names, name)
				} else {
					victims = members[:3]
				}
			}
			transferClient := s.newTransferClient(serials)
			harness.WaitUntil(s.t, "the zone is transferred", func() error { return transferClient.ReachSerial(nil) })
			s.kill(victims...)
			s.writeBacklog(names)
			for lifetime := minLifetime; lifetime <= maxLifetime; lifetime += lifetime / 2 {
				s.restoreAll()
				sequencer := s.findSequencer(nil)
				time.Sleep(lifetime)
				s.killOrPause(sequencer)
				s.findSequencer(sequencer)
				s.sleepUpTo(lifetime)
			}
			s.restoreAll()
			harness.WaitUntil(s.t, "the backlog is transferred", func() error {
				records, err := transferClient.Transfer(true)
				if err == nil && !slices.ContainsFunc(records, func(record dns.RR) bool { return record.Header().Name == names[0] }) {
					return fmt.Errorf("none of %d records has the name %s", len(records), names[0])
				} else if err == nil {
					require.IsType(s.t, new(dns.SOA), records[1], "expected an incremental transfer")
				}
				return err
			})
		})
	})
}
