package update

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/mirror"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// Options configures a Coordinator. The zero value is valid.
type Options struct {
	// Now orders conflicting updates and dates SOA changes; the default is time.Now.
	Now func() time.Time
	// Signer is needed for the zones that the cluster signs.
	Signer dnssec.TimedSigner
	// Scanner is needed to add or remove a zone cut at a split point of a signed zone.
	Scanner kv.Scanner
}

// Coordinator applies updates. It is safe for concurrent use.
type Coordinator struct {
	*transaction.Manager
	store   kv.Store
	catalog *catalog.Catalog
	now     func() time.Time
	signer  dnssec.TimedSigner
	scanner kv.Scanner

	apexDNAMEs  apexDNAMECache
	childNames  childNameCache
	nameServers nameServerCache
	mirrorSets  mirror.SetCache
	// splits joins the updates that find one stripe oversized.
	splits singleflight.Group
}

// NewCoordinator returns a Coordinator that writes to store and routes by catalog.
func NewCoordinator(store kv.Store, catalog *catalog.Catalog, options Options) *Coordinator {
	if options.Now == nil {
		options.Now = time.Now
	}
	store = retryingStore{store}
	return &Coordinator{
		store: store, catalog: catalog, now: options.Now, signer: options.Signer, scanner: options.Scanner,
		Manager: transaction.NewManager(store, topology{catalog}, options.Now),
	}
}

// Apply performs an update and cleans up in the background. It retries conflicts until ctx is done,
// so ctx should have a deadline.
func (c *Coordinator) Apply(ctx context.Context, request Request) Result {
	running := c.newExecution(request)
	running.writer.IsConcurrent = true
	result := running.getResult(ctx)
	// The cleanup raises the versions that the client reads for its next attempt.
	_, isRejected := errors.AsType[*VerdictError](result.Err)
	running.writer.RecordResponse(result.Err == nil || isRejected || errors.Is(result.Err, transaction.ErrContended) ||
		errors.As(result.Err, new(*RepetitionError)))
	running.writer.StartCleanup(isRejected && len(request.Conditions) > 0)
	return result
}

// Execute is Apply without goroutines, timers or admission. It returns the work that remains after the
// response, or nil. Skipping that work is safe.
func (c *Coordinator) Execute(ctx context.Context, request Request) (result Result, cleanup func(context.Context) error) {
	running := c.newExecution(request)
	result = running.getResult(ctx)
	return result, running.writer.GetCleanup()
}

func (e *execution) getResult(ctx context.Context) Result {
	result, err := e.run(ctx)
	if err != nil {
		result = newFailure(e.checkRefusal(ctx, err))
		e.refundDeletions(ctx, result.RCode)
	}
	return result
}
