package listener

import (
	"context"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/dns/admission"
)

// Any client may send the option, and its read can be slow.
func TestQueriesForTheExpiryDoNotDelayANewKey(t *testing.T) {
	release := make(chan struct{})
	f := startServer(t, Config{}, func(backend *Backend) {
		backend.ReadTimeToExpiry = func(context.Context, *catalog.Zone) (time.Duration, error) {
			<-release
			return time.Hour, nil
		}
	})
	defer close(release)
	request := f.pack(newQuery("example.", dns.TypeSOA, &dns.EDNS0_EXPIRE{Code: dns.EDNS0EXPIRE, Empty: true}))
	f.handleBatch(admission.Queue{}, 2*maxKeyRefreshes, func(int) []byte { return request })
	require.Positive(t, f.taskCount.Load())
	created := access.NewTSIGKey("owner.", access.Scope{})
	require.NoError(t, f.admin.Catalog.CreateCredential(t.Context(), created))
	f.expectSigned("tcp", f.newAddition("new.example."), created, dns.RcodeSuccess)
}
