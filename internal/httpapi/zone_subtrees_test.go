package httpapi

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

// Every update leaves the text "set" at exactly one of two names, and commits before some of the reads of a request.
func TestSubtreesAreReadAtOneInstant(t *testing.T) {
	for name, unsetFormat := range map[string]string{"present": "add %s 60 TXT unset", "absent": "delete %s TXT"} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			owner := f.withScope("owner", admin.Scope{Subtrees: []string{"a.example.", "b.example."}})
			labels := []string{"a", "b"}
			moveText := func() {
				labels[0], labels[1] = labels[1], labels[0]
				f.other.Update("example.", "delete a TXT", "delete b TXT", "add "+labels[0]+" 60 TXT set", fmt.Sprintf(unsetFormat, labels[1]))
				f.other.Coordinator.WaitForCleanups()
			}
			moveText()
			keys := map[kv.Key]bool{f.other.GetKey("a.example."): true, f.other.GetKey("b.example."): true}
			// Each bit of schedule says whether an update precedes the next read.
			var schedule atomic.Uint32
			f.process.Store.ReadHook = func(key kv.Key) error {
				if keys[key] && schedule.Swap(schedule.Load()>>1)&1 != 0 {
					moveText()
				}
				return nil
			}
			for bits := range uint32(64) {
				schedule.Store(bits)
				records := strings.Join(owner.listRecords(examplePath), "\n")
				require.Equal(t, 1, strings.Count(records, `"set"`), "schedule %06b, records %s", bits, records)
			}
		})
	}
}
