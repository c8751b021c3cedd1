package cellmember

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/cellwire"
)

func TestOnlyALoadedCellWithoutAQuorumIgnoresThePausesOfTheCore(t *testing.T) {
	const pause = 500 * time.Millisecond
	for _, test := range []struct {
		name                    string
		cellCount, restartCount int
		isIdle, expectsPauses   bool
	}{
		{"the whole cell restarts", 1, kv.GroupSize, false, false},
		{"three members restart", 1, kv.Quorum, false, false},
		{"two members restart", 1, kv.ParityFragments, false, true},
		{"the cell has no lookups", 1, kv.GroupSize, true, true},
		{"the source is a cell", 2, kv.GroupSize, false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFillFleet(t, test.cellCount+1, 2, 5000)
			f.makeHome()
			f.isIdle = test.isIdle
			f.alter = func(_ kv.ServerID, message cellwire.Message) {
				if reply, isReply := message.(*cellwire.FillReply); isReply && len(reply.Records) > 0 {
					reply.Pause = pause
				}
			}
			duration := f.refill(f.groups[0].Servers[:test.restartCount]...)
			require.Equal(t, test.expectsPauses, duration > pause, "the fills took %v", duration)
		})
	}
}
