package harness

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
)

const (
	loadClientCount = 2
	// loadNameCount gives each client names in most shards of a small cluster.
	loadNameCount = 40
	loadInterval  = 5 * time.Millisecond
)

// VerifiedLoad updates the zone "example." and looks up what it has written, without retries. Any failed or old answer fails the test.
type VerifiedLoad struct {
	t         testing.TB
	writer    *Process
	stepCount atomic.Int64

	// mutex guards readers, and is held during their lookups.
	mutex   sync.RWMutex
	readers []*Process
}

// StartVerifiedLoad sends updates to writer, and lookups to readers, until the test ends.
func StartVerifiedLoad(t testing.TB, writer *Process, readers ...*Process) *VerifiedLoad {
	load := &VerifiedLoad{t: t, writer: writer, readers: slices.Clone(readers)}
	var clients sync.WaitGroup
	for client := range loadClientCount {
		clients.Go(func() {
			for step := 0; t.Context().Err() == nil && assert.NoError(t, load.runStep(client, step), time.Now()); step++ {
				load.stepCount.Add(1)
				time.Sleep(loadInterval)
			}
		})
	}
	t.Cleanup(clients.Wait)
	return load
}

// runStep updates one name, and reads it and an earlier one.
func (l *VerifiedLoad) runStep(client, step int) error {
	formatName := func(step int) string { return fmt.Sprintf("load%d-%d.example.", client, step%loadNameCount) }
	response, err := l.writer.TryUpdate(NewReplacement(l.t, "example.", fmt.Sprintf(`%s 60 TXT "%d"`, formatName(step), step)))
	if err != nil || response.Rcode != dns.RcodeSuccess {
		return fmt.Errorf("update of %s at %s = %v, error %w", formatName(step), l.writer.DNS, response, err)
	}
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for index, written := range []int{step, max(step-loadNameCount/2, 0)} {
		reader := l.readers[(step+index)%len(l.readers)]
		if err := reader.CheckAnswer(formatName(written), dns.TypeTXT, fmt.Sprintf(`"%d"`, written)); err != nil {
			return fmt.Errorf("server %d: %w", reader.ID, err)
		}
	}
	return nil
}

// SetReaders returns once no lookup goes to another process, and the load has continued with readers.
func (l *VerifiedLoad) SetReaders(readers ...*Process) {
	l.t.Helper()
	l.mutex.Lock()
	l.readers = slices.Clone(readers)
	l.mutex.Unlock()
	l.WaitForSteps()
}

// WaitForSteps returns once the clients have updated and verified further names.
func (l *VerifiedLoad) WaitForSteps() {
	l.t.Helper()
	expected := l.stepCount.Load() + loadNameCount
	WaitUntil(l.t, "the load has continued", func() error {
		if l.t.Failed() {
			l.t.FailNow()
		}
		if missingCount := expected - l.stepCount.Load(); missingCount > 0 {
			return fmt.Errorf("%d steps are missing", missingCount)
		}
		return nil
	})
}
