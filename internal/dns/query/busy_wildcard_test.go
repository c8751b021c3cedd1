package query_test

import (
	"fmt"
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/query/querytest"
	"github.com/stripedns/stripedns/internal/kv"
)

// The apex changes before each read, so no two reads of it return one version.
func TestWildcardAnswersWhileTheApexKeepsChanging(t *testing.T) {
	runBothWays(t, makeZone("example.", "* A 192.0.2.9"), func(_ *testing.T, writer *querytest.Process, reader *frontEnd) {
		const maxReadCount = 20
		readCount, updateSlot := 0, make(chan struct{}, 1)
		reader.Store.ReadHook = func(kv.Key) error {
			updateSlot <- struct{}{}
			defer func() { <-updateSlot }()
			if readCount++; readCount > maxReadCount {
				return kv.ErrNoQuorum
			}
			writer.Update("example.", "delete example. TXT", fmt.Sprint("add example. 60 TXT ", readCount))
			writer.Coordinator.WaitForCleanups()
			return nil
		}
		reader.expect("absent.example.", dns.TypeA, "NOERROR A 192.0.2.9")
	})
}
