package defense

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/querystats"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	// An Agent compares its entries with each of two sources once in syncInterval. It changes a source after a failure, and after
	// syncsPerSource, in case that one is cut off or compromised.
	syncInterval, syncsPerSource = 3 * time.Second, 100
	// gatewaySyncInterval applies to a gateway's source in a cell, which is its only one while the core is down.
	gatewaySyncInterval = 400 * time.Millisecond
	// maintenanceInterval bounds the time for which the core offers an entry with a revoked certificate.
	maintenanceInterval = time.Second
	// maxExpiryWait bounds the effect of a step of the wall clock on the expiry of a rule.
	maxExpiryWait = 10 * time.Second
	trialLabel    = "trial"
)

var (
	askMethod  = transport.Method[request, report]{Name: "rule.ask", Roles: pki.AllRoles}
	syncMethod = transport.Method[digest, []signedEntry]{Name: "rule.sync", Roles: pki.AllRoles}
)

// request is what a Client asks of each front end.
type request struct {
	// Entries are merged first.
	Entries     []signedEntry
	IncludesTop bool
	// Candidate, if set, is measured against the ordinary traffic.
	Candidate *rule.Rule
}

// report is the reply to a request.
type report struct {
	Digest digest
	// Applied holds, by ID, the rules that the front end applies.
	Applied map[string]appliedRule
	// Refusal says why an entry of the request was refused.
	Refusal string
	Top     querystats.Top
	// OrdinaryRate is 0 if it is unknown. CandidateShare is the share of it that request.Candidate matches.
	OrdinaryRate, CandidateShare float64
}

type appliedRule struct {
	IssuedAt   time.Time
	MatchCount uint64
}

// FrontEnd is the DNS port of the process, as listener.Server is.
type FrontEnd interface {
	SetRules(rule.Set)
	GetTop() querystats.Top
	MeasureOrdinary(matches func(*rule.Query) bool) (queriesPerSecond, share float64)
}

// Cluster connects a Client or an Agent to the servers.
type Cluster struct {
	Peer     *transport.Peer
	Routes   *kvclient.Routes
	GetState func() *catalog.State
}

// AgentOptions configures an Agent.
type AgentOptions struct {
	Cluster
	FrontEnd FrontEnd
	// ApplySettings receives the values of all rules with the action rule.Override, by key.
	ApplySettings func(map[string]int)
	// ID is that of a server or, with IsGateway, of a gateway. Cell is empty outside a cell.
	ID        kv.ServerID
	IsGateway bool
	Cell      string
	// Path is the file that keeps the entries over a restart.
	Path   string
	Logger *slog.Logger
}

// Agent applies the rules in one process, and answers Clients. It is a metrics.Source.
type Agent struct {
	options AgentOptions
	store   *store
	// mutex guards the fields below.
	mutex    sync.Mutex
	applied  []*storedEntry
	settings map[string]int
	// endedCounts holds the matches of the rules that have ended, by the label "action".
	endedCounts map[string]uint64
}

// NewAgent applies the rules of options.Path. The caller must call Run.
func NewAgent(options AgentOptions) *Agent {
	a := &Agent{
		options: options, store: newStore(options.Peer.VerifySignature),
		endedCounts: map[string]uint64{string(rule.Drop): 0, string(rule.Truncate): 0, trialLabel: 0},
	}
	if err := a.loadEntries(); err != nil && !errors.Is(err, os.ErrNotExist) {
		options.Logger.Warn("ignoring the damaged file of rules", "path", options.Path, "error", err)
	}
	a.applyEntries(time.Now())
	transport.Handle(options.Peer, askMethod, func(_ context.Context, asked request) (report, error) { return a.answer(asked), nil })
	transport.Handle(options.Peer, syncMethod, func(_ context.Context, known digest) ([]signedEntry, error) {
		if entries := a.store.listValid(time.Now()); getDigest(entries) != known {
			return a.store.listSigned(entries), nil
		}
		return nil, nil
	})
	if a.isInCore() {
		serveRelay(options.Peer)
	}
	return a
}

func (a *Agent) isInCore() bool { return !a.options.IsGateway && a.options.Cell == "" }

// loadEntries accepts revoked and expired certificates, because each entry was verified before it was saved.
func (a *Agent) loadEntries() error {
	var entries []signedEntry
	content, err := os.ReadFile(a.options.Path)
	if err == nil {
		err = json.Unmarshal(content, &entries)
	}
	savedCount, isOfCluster := len(entries), map[string]bool{}
	entries = slices.DeleteFunc(entries, func(entry signedEntry) bool {
		_, certificate := pki.SplitProof(entry.Proof)
		if _, isChecked := isOfCluster[string(certificate)]; !isChecked {
			isOfCluster[string(certificate)] = a.options.Peer.IsOfCluster(certificate)
		}
		return !isOfCluster[string(certificate)]
	})
	if len(entries) < savedCount {
		a.options.Logger.Warn("ignoring the saved rules of another cluster", "path", a.options.Path, "entry_count", savedCount-len(entries))
	}
	return errors.Join(err, a.store.merge(entries, true, time.Now()))
}

// renewProofs finds the entries whose certificate is no longer valid. A server of the core signs them again, and other processes fetch those proofs.
func (a *Agent) renewProofs() error {
	messages := a.store.markInvalidProofs(time.Now())
	if !a.isInCore() {
		return nil
	}
	for _, message := range messages {
		if _, err := a.options.signEntry(a.store, message); err != nil {
			return err
		}
	}
	return nil
}

// signEntry signs an encoded entry, and adds it to target.
func (c *Cluster) signEntry(target *store, message []byte) (signed signedEntry, err error) {
	signed.Message = message
	if signed.Proof, err = c.Peer.Sign(message); err != nil {
		return signed, err
	}
	return signed, target.add(signed, false, time.Now())
}

// maintainEntries runs until ctx is done.
func (a *Agent) maintainEntries(ctx context.Context) {
	for {
		if err := a.renewProofs(); err != nil {
			a.options.Logger.Warn("cannot sign the rules of an invalid certificate again", "error", err)
		}
		if err := a.maybeIssueCheckpoint(ctx); err != nil && ctx.Err() == nil {
			a.options.Logger.Warn("cannot discard the oldest removals of rules", "error", err)
		}
		if timeutil.Sleep(ctx, maintenanceInterval) != nil {
			return
		}
	}
}

func (a *Agent) saveEntries() {
	content, err := json.Marshal(a.store.listSigned(a.store.list(time.Now())))
	if err == nil {
		err = secretfile.Write(a.options.Path, content)
	}
	if err != nil {
		a.options.Logger.Warn("cannot save the rules", "error", err)
	}
}

// Run ends rules at their expiry, and follows the other processes, until ctx is done.
func (a *Agent) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for _, isNear := range []bool{true, false} {
		tasks.Go(func() { a.followSources(ctx, isNear) })
	}
	tasks.Go(func() { a.maintainEntries(ctx) })
	for slot := 0; a.options.IsGateway && slot < kv.GroupSize; slot++ {
		tasks.Go(func() { a.answerRelay(ctx, slot) })
	}
	// A stalled disk must not delay an expiry.
	unsaved := make(chan struct{}, 1)
	defer close(unsaved)
	tasks.Go(func() {
		for range unsaved {
			a.saveEntries()
		}
	})
	for {
		now, wait := time.Now(), maxExpiryWait
		for _, entry := range a.applyEntries(now) {
			wait = min(wait, entry.ExpiresAt.Sub(now))
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		case <-a.store.changed:
			if len(unsaved) == 0 {
				unsaved <- struct{}{}
			}
		}
	}
}

// applyEntries brings the front end up to date, and returns the rules in force.
func (a *Agent) applyEntries(now time.Time) []*storedEntry {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	current := slices.DeleteFunc(a.store.list(now), func(entry *storedEntry) bool { return !entry.isInForce(now) || !entry.appliesTo(a.options.Cell) })
	if slices.Equal(current, a.applied) {
		return current
	}
	rules, settings := compileEntries(current)
	if a.options.FrontEnd.SetRules(rules); !maps.Equal(settings, a.settings) {
		a.options.ApplySettings(settings)
	}
	for _, entry := range a.applied {
		if !slices.Contains(current, entry) {
			addMatches(a.endedCounts, entry)
			a.options.Logger.Info("rule ended", "id", entry.ID, "match_count", entry.matchCount.Load())
		}
	}
	for _, entry := range current {
		if !slices.Contains(a.applied, entry) {
			a.options.Logger.Info("rule applied", "id", entry.ID, "rule", entry.String(), "author", entry.Author, "expires_at", entry.ExpiresAt)
		}
	}
	a.applied, a.settings = current, settings
	return current
}

func addMatches(counts map[string]uint64, entry *storedEntry) {
	if entry.IsTrial {
		counts[trialLabel] += entry.matchCount.Load()
	} else if entry.Action != rule.Override {
		counts[string(entry.Action)] += entry.matchCount.Load()
	}
}

func (a *Agent) answer(asked request) (reply report) {
	if err := a.store.merge(asked.Entries, false, time.Now()); err != nil {
		reply.Refusal = err.Error()
	}
	reply.Applied = map[string]appliedRule{}
	for _, entry := range a.applyEntries(time.Now()) {
		reply.Applied[entry.ID] = appliedRule{entry.IssuedAt, entry.matchCount.Load()}
	}
	if reply.Digest = getDigest(a.store.listValid(time.Now())); asked.IncludesTop {
		reply.Top = a.options.FrontEnd.GetTop()
	}
	if asked.Candidate != nil {
		if candidate, err := asked.Candidate.Normalize(); err == nil {
			reply.OrdinaryRate, reply.CandidateShare = a.options.FrontEnd.MeasureOrdinary(rule.Compile(candidate, nil).Matches)
		}
	}
	return reply
}

// followSources merges the entries of a server of the own cell or core if isNear, and otherwise those of one outside.
func (a *Agent) followSources(ctx context.Context, isNear bool) {
	interval := syncInterval
	if a.options.IsGateway && !isNear {
		interval = gatewaySyncInterval
	}
	for offset, syncCount := int(a.options.ID), 1; ; syncCount++ {
		if sources := a.listSources(isNear); len(sources) > 0 {
			callContext, cancel := context.WithTimeout(ctx, syncInterval)
			if a.options.fetchEntries(callContext, a.store, sources[offset%len(sources)].ID) != nil || syncCount%syncsPerSource == 0 {
				offset = rand.IntN(len(sources))
			}
			cancel()
		}
		if timeutil.Sleep(ctx, interval) != nil {
			return
		}
	}
}

func (a *Agent) listSources(isNear bool) []catalog.Server {
	state := a.options.GetState()
	own := state.Servers
	if cell := state.FindCell(a.options.Cell); cell != nil {
		own = cell.Servers
	}
	if isNear {
		return slices.DeleteFunc(slices.Clone(own), func(server catalog.Server) bool { return server.ID == a.options.ID && !a.options.IsGateway })
	}
	return slices.DeleteFunc(slices.Clone(state.ListAllServers()), func(server catalog.Server) bool {
		return slices.ContainsFunc(own, func(near catalog.Server) bool { return near.ID == server.ID })
	})
}

// fetchEntries merges the entries of server into target.
func (c *Cluster) fetchEntries(ctx context.Context, target *store, server kv.ServerID) error {
	entries, err := kvclient.Call(ctx, c.Routes, server, syncMethod, getDigest(target.listValid(time.Now())))
	return errors.Join(err, target.merge(entries, false, time.Now()))
}

// WriteMetrics implements metrics.Source.
func (a *Agent) WriteMetrics(out metrics.Writer) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	counts := maps.Clone(a.endedCounts)
	for _, entry := range a.applied {
		addMatches(counts, entry)
	}
	out.WriteGauge("dns_rules", "Rules that this front end applies.", float64(len(a.applied)))
	out.WriteCounters("dns_rule_matches_total", "Matches of queries with rules.", "action", counts)
}
