package signer

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// A request also goes to the next signer after hedgeDelay, plus delayPerSignature for each signature.
	// That exceeds the time of an RSA signature, so that a busy signer does not double the work.
	hedgeDelay        = 100 * time.Millisecond
	delayPerSignature = 4 * time.Millisecond
	// timeoutInDelays gives the last of five signers as much time as the others had together.
	timeoutInDelays = 10
	// minCommandTimeout covers the TLS handshakes of a new process on a busy machine.
	minCommandTimeout = 15 * time.Second
	// avoidancePeriod is how long a signer that failed or was slow is asked last.
	avoidancePeriod = 5 * time.Second
	// keyDelay is hedgeDelay for a request that generates or writes a key.
	keyDelay = time.Second
)

const addSignersHint = "set signing_secret in the configuration of one server in each failure domain"

var errNoSigners = errors.New("the cluster has no signer: " + addSignersHint)

// Client reaches the signers. It implements dnssec.TimedSigner, and is safe for concurrent use.
type Client struct {
	routes  *kvclient.Routes
	catalog *catalog.Catalog
	// local is nil unless this process is a signer.
	local   *Service
	clock   agreedClock
	batcher batcher

	mutex sync.Mutex
	// failedAt is when each signer last failed a request or was overtaken.
	failedAt map[kv.ServerID]time.Time
}

// NewClient returns a client that prefers local, which may be nil.
func NewClient(routes *kvclient.Routes, catalog *catalog.Catalog, local *Service) *Client {
	c := &Client{routes: routes, catalog: catalog, local: local, failedAt: map[kv.ServerID]time.Time{}}
	c.batcher.call = c.callSigner
	c.clock.readMember = c.readMemberClock
	return c
}

// orderSigners returns the signers in random order, but those that failed recently last.
func (c *Client) orderSigners() []kv.ServerID {
	signers := c.catalog.GetState().ListSigners()
	rand.Shuffle(len(signers), func(a, b int) { signers[a], signers[b] = signers[b], signers[a] })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	getPenalty := func(id kv.ServerID) int { return int(max(avoidancePeriod-now.Sub(c.failedAt[id]), 0)) }
	slices.SortStableFunc(signers, func(a, b kv.ServerID) int { return getPenalty(a) - getPenalty(b) })
	return signers
}

func (c *Client) recordFailure(id kv.ServerID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failedAt[id] = time.Now()
}

// chooseTimeout extends timeout if ctx has no deadline. Such a caller is usually a command, which one failed call ends.
func chooseTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return timeout
	}
	return max(timeout, minCommandTimeout)
}

// callAny returns the first success. It asks a further signer after each failure, and after each delay.
func callAny[Request, Response any](
	ctx context.Context, c *Client, method transport.Method[Request, Response], request Request, delay time.Duration,
) (Response, error) {
	type outcome struct {
		id       kv.ServerID
		response Response
		err      error
	}
	ctx, cancel := context.WithTimeout(ctx, chooseTimeout(ctx, timeoutInDelays*delay))
	defer cancel()
	signers := c.orderSigners()
	outcomes, last := make(chan outcome, len(signers)), outcome{err: errNoSigners}
	for startedCount, failedCount := 0, 0; failedCount < len(signers); {
		var hedge <-chan time.Time
		if startedCount < len(signers) {
			go func(id kv.ServerID) {
				response, err := kvclient.Call(ctx, c.routes, id, method, request)
				outcomes <- outcome{id, response, err}
			}(signers[startedCount])
			startedCount, hedge = startedCount+1, time.After(delay)
		}
		select {
		case <-hedge:
			c.recordFailure(signers[startedCount-1])
		case last = <-outcomes:
			if last.err == nil {
				return last.response, nil
			}
			c.recordFailure(last.id)
			failedCount++
		}
	}
	if len(signers) > 0 && ctx.Err() != nil {
		last.err = fmt.Errorf("none of the %d signers responded in time: %w", len(signers), ctx.Err())
	} else if len(signers) > 0 {
		last.err = fmt.Errorf("none of the %d signers is available: %w", len(signers), last.err)
	}
	return last.response, last.err
}

// Sign implements dnssec.Signer.
func (c *Client) Sign(ctx context.Context, apex, key []byte, messages [][]byte) ([][]byte, error) {
	request := signRequest{KeyName{apex, key}, messages}
	if c.local != nil {
		if signatures, err := c.local.sign(ctx, request); err == nil {
			return signatures, nil
		}
	}
	return c.batcher.sign(ctx, request)
}

func (c *Client) callSigner(ctx context.Context, request signRequest) ([][]byte, error) {
	return callAny(ctx, c, signMethod, request, hedgeDelay+time.Duration(len(request.Messages))*delayPerSignature)
}

// authorizeRequest checks a request against the cached catalog, and against the latest before it refuses.
func (c *Client) authorizeRequest(ctx context.Context, request signRequest) error {
	now, err := c.GetTime(ctx)
	if err != nil || request.checkState(c.catalog.GetState(), now) == nil {
		return err
	}
	state, err := c.catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	return request.checkState(state, now)
}

func (r *signRequest) checkState(state *catalog.State, now int64) error {
	served := state.FindZone(catalog.Name(r.Apex))
	if served == nil || served.Signing == nil {
		return fmt.Errorf("%s: %w", r.KeyName, dnssec.ErrNotAuthorized)
	}
	keys := dnssec.Keys{Apex: r.Apex, Signing: served.Signing, Now: now}
	for _, message := range r.Messages {
		if err := keys.AuthorizeMessage(r.Public, message); err != nil {
			return err
		}
	}
	return nil
}

// GenerateKey creates and stores a key, and returns the data of its DNSKEY record.
func (c *Client) GenerateKey(ctx context.Context, apex []byte, keyType KeyType, isKSK bool) ([]byte, error) {
	key, err := callAny(ctx, c, generateMethod, generateRequest{keyType, apex, isKSK}, keyDelay)
	if err != nil {
		return nil, fmt.Errorf("generate a key: %w", err)
	}
	return key.Public, c.StoreKey(ctx, key)
}

// ImportKey stores a key that was made elsewhere.
func (c *Client) ImportKey(ctx context.Context, apex []byte, key *PrivateKey) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key.private)
	if err != nil {
		return err
	}
	sealed, err := callAny(ctx, c, importMethod, importRequest{KeyName{apex, key.Public}, encoded}, keyDelay)
	if err != nil {
		return fmt.Errorf("import a key: %w", err)
	}
	return c.StoreKey(ctx, sealed)
}
