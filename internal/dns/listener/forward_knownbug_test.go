//go:build knownbugs

package listener

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/admission"
	"github.com/stripedns/stripedns/internal/dns/forward"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/testing/testutil"
)

// rejectingCore finds every signature invalid.
type rejectingCore struct{ updateCount atomic.Int64 }

func (c *rejectingCore) Forward(_ context.Context, update forward.Update) (forward.Response, error) {
	c.updateCount.Add(1)
	request := new(dns.Msg)
	if err := request.Unpack(update.Message); err != nil {
		return forward.Response{}, err
	}
	message, err := new(dns.Msg).SetRcode(request, dns.RcodeNotAuth).Pack()
	return forward.Response{Message: message}, err
}

// Each batch ends before the next starts, so the limit on concurrent updates never applies.
func TestKnownBugN648CellForwardsEveryForgedUpdate(t *testing.T) {
	const batchCount, batchSize = 200, maxKeyRefreshes / 2
	core := &rejectingCore{}
	f := startServer(t, Config{}, func(backend *Backend) { backend.Forwarder = core })
	key := f.admin.Key
	key.Name = "withheld."
	require.NoError(t, f.process.Catalog.CreateCredential(t.Context(), tsigstore.Withhold(key)))
	key.Secret = []byte("a secret that the core does not have")
	for range batchCount {
		f.handleBatch(admission.Queue{}, batchSize, func(int) []byte {
			message, _ := f.sign(f.newAddition("forged.example."), key, time.Now())
			return message
		})
		testutil.WaitUntil(t, "the core has rejected the batch", func() bool { return f.taskCount.Load() == 0 })
	}
	require.Positive(t, core.updateCount.Load(), "only the core can verify the first update")
	require.Less(t, core.updateCount.Load(), int64(batchCount*batchSize/2), "N648: the forwarded ones of %d forged updates from one address", batchCount*batchSize)
}
