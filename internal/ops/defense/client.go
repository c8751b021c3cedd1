package defense

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/kv"
)

const (
	// maxUnconfirmedShare is the share of the ordinary queries that a rule may take away without confirmation.
	maxUnconfirmedShare = 0.5
	// maxFetchCount bounds the servers with different entries that one operation reads.
	maxFetchCount = 8
)

// ErrNeedsConfirmation means that nothing has changed, because the rule would affect most ordinary queries.
var ErrNeedsConfirmation = errors.New("the rule needs confirmation")

var idPattern = regexp.MustCompile(`^[0-9a-f]{10}$`)

// Client performs an operator's requests. It is safe for concurrent use. A change needs the certificate of an administrator or of the core.
type Client struct {
	Cluster
	// Gateways lists gateways that are expected to run, besides those that the metadata group knows.
	Gateways []kv.ServerID
	store    *store
	// agent is nil in a command.
	agent *Agent
}

// NewClient returns the Client of a command.
func NewClient(cluster Cluster) *Client {
	return &Client{Cluster: cluster, store: newStore(cluster.Peer.VerifySignature)}
}

// NewClient returns the Client of the agent's process.
func (a *Agent) NewClient() *Client {
	return &Client{Cluster: a.options.Cluster, store: a.store, agent: a}
}

// RuleStatus is an entry with the front ends that apply it.
type RuleStatus struct {
	// Entry has only an ID if no server has offered it with a valid certificate. With IsRemoved, some front ends have missed the removal.
	Entry
	Description string `json:"description"`
	// AppliedCount of the FrontEndCount in the rule's scope apply it. MatchCount sums their matches since the rule or the process began.
	AppliedCount  int    `json:"applied_count"`
	FrontEndCount int    `json:"front_end_count"`
	MatchCount    uint64 `json:"match_count"`
}

// RuleList is sorted by age, the oldest first.
type RuleList struct {
	Rules []RuleStatus `json:"rules"`
	Coverage
}

// ListRules returns the rules that are in force, or that some front end applies.
func (c *Client) ListRules(ctx context.Context) (*RuleList, error) {
	replies, err := c.pollEntries(ctx, "", request{}, false)
	if err != nil {
		return nil, err
	}
	list, now, entries := &RuleList{Rules: []RuleStatus{}, Coverage: describeCoverage(replies)}, time.Now(), map[string]Entry{}
	for index := range replies {
		for id := range replies[index].Applied {
			if idPattern.MatchString(id) && len(entries) < maxEntryCount {
				entries[id] = Entry{ID: id}
			}
		}
	}
	for _, stored := range c.store.list(now) {
		if _, isApplied := entries[stored.ID]; isApplied || stored.isInForce(now) {
			entries[stored.ID] = stored.Entry
		}
	}
	for _, entry := range entries {
		list.Rules = append(list.Rules, describeRule(entry, replies))
	}
	slices.SortFunc(list.Rules, func(a, b RuleStatus) int { return cmp.Or(a.IssuedAt.Compare(b.IssuedAt), cmp.Compare(a.ID, b.ID)) })
	return list, nil
}

func describeRule(entry Entry, replies []reply) RuleStatus {
	status := RuleStatus{Entry: entry, Description: entry.String()}
	if entry.IsRemoved {
		status.Description = "removed, but still applied"
	} else if entry.Action == "" {
		status.Description = "still applied, but no server has it with a valid signature"
	}
	for index := range replies {
		if !entry.appliesTo(replies[index].cell) {
			continue
		}
		status.FrontEndCount++
		if applied, isApplied := replies[index].Applied[entry.ID]; isApplied && (entry.Action == "" || applied.IssuedAt.Equal(entry.IssuedAt)) {
			status.AppliedCount, status.MatchCount = status.AppliedCount+1, status.MatchCount+applied.MatchCount
		}
	}
	return status
}

// pollEntries is poll, and also merges the entries of the servers into the client's store.
func (c *Client) pollEntries(ctx context.Context, cell string, asked request, isPreliminary bool) ([]reply, error) {
	replies, err := c.poll(ctx, cell, asked, isPreliminary)
	sources, own := map[digest]kv.ServerID{}, getDigest(c.store.listValid(time.Now()))
	for index := range replies {
		if reply := &replies[index]; reply.failure == "" && !reply.isGateway && reply.Digest != own && sources[reply.Digest] == 0 && len(sources) < maxFetchCount {
			sources[reply.Digest] = reply.id
		}
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	var fetches sync.WaitGroup
	for server := range maps.Values(sources) {
		fetches.Go(func() { _ = c.fetchEntries(ctx, c.store, server) }) // A rule that is missed is listed as unknown.
	}
	fetches.Wait()
	return replies, err
}

// Addition describes a new rule.
type Addition struct {
	rule.Rule
	Duration time.Duration
	Author   string
	// IsConfirmed allows a rule that would affect most ordinary queries.
	IsConfirmed bool
}

// Change is the result of an addition or a removal. The missing front ends make it once they reach one that has.
type Change struct {
	Rule RuleStatus `json:"rule"`
	// OrdinaryShare is the share of the ordinary queries that an added rule affects; nil if no front end has had enough of them.
	OrdinaryShare *float64 `json:"ordinary_share,omitempty"`
	Coverage
}

// AddRule adds a rule, or replaces the one with the same conditions and cell.
func (c *Client) AddRule(ctx context.Context, addition Addition) (*Change, error) {
	added, err := addition.Normalize()
	if err != nil {
		return nil, err
	}
	if addition.Duration < MinDuration || addition.Duration > MaxDuration {
		return nil, fmt.Errorf("the duration is %v, expected %v to %v: %w", addition.Duration, MinDuration, MaxDuration, catalog.ErrInvalid)
	}
	replies, err := c.pollEntries(ctx, added.Cell, request{Candidate: &added}, true)
	if err != nil {
		return nil, err
	}
	share, now := measureOrdinaryShare(added, replies), time.Now()
	others := slices.DeleteFunc(c.store.list(now), func(entry *storedEntry) bool { return !entry.isInForce(now) || entry.ID == added.GetID() })
	switch {
	case len(others) >= MaxRuleCount:
		return nil, fmt.Errorf("%d rules are in force, which is the limit: %w", len(others), catalog.ErrInvalid)
	case addition.IsConfirmed || added.IsTrial:
	case share != nil && *share > maxUnconfirmedShare:
		return nil, fmt.Errorf("%w: it would affect %.0f%% of the ordinary queries", ErrNeedsConfirmation, 100**share)
	case added.StopsValidation(c.GetState()):
		return nil, fmt.Errorf("%w: it drops the DNSKEY or DS queries of a signed zone, without which validating resolvers fail its lookups", ErrNeedsConfirmation)
	case share == nil && added.IsBroad(c.GetState()):
		return nil, fmt.Errorf("%w: it covers a whole zone, and the ordinary queries are too few to measure its effect", ErrNeedsConfirmation)
	}
	change, err := c.issueEntry(ctx, Entry{ID: added.GetID(), Rule: added, Author: addition.Author, ExpiresAt: now.Add(addition.Duration).UTC()})
	if err == nil {
		change.OrdinaryShare = share
	}
	return change, err
}

// measureOrdinaryShare returns nil if it is unknown.
func measureOrdinaryShare(candidate rule.Rule, replies []reply) *float64 {
	var rate, affectedRate float64
	for index := range replies {
		reply := &replies[index]
		if !isValidRate(reply.OrdinaryRate) || !isValidRate(reply.CandidateShare) {
			continue
		}
		rate, affectedRate = rate+reply.OrdinaryRate, affectedRate+reply.OrdinaryRate*min(reply.CandidateShare, 1)
		if candidate.Setting == rule.LookupsPerSecond && candidate.Value > 0 {
			affectedRate += max(reply.OrdinaryRate-float64(candidate.Value), 0)
		}
	}
	if rate == 0 || candidate.Action == rule.Override && candidate.Setting != rule.LookupsPerSecond {
		return nil
	}
	return new(affectedRate / rate)
}

// RemoveRule ends the rule id. It may be repeated for front ends that have missed it.
func (c *Client) RemoveRule(ctx context.Context, id, author string) (*Change, error) {
	if !idPattern.MatchString(id) {
		return nil, fmt.Errorf("the rule ID is %.40q, expected 10 hexadecimal digits: %w", id, catalog.ErrInvalid)
	}
	var replies []reply
	isKnown := func() bool {
		return c.store.find(id) != nil || slices.ContainsFunc(replies, func(reply reply) bool { _, isApplied := reply.Applied[id]; return isApplied })
	}
	// A preliminary poll can miss the distant cell that alone has the rule.
	for _, isPreliminary := range []bool{true, false} {
		var err error
		if replies, err = c.pollEntries(ctx, "", request{}, isPreliminary); err != nil {
			return nil, err
		}
		if isKnown() {
			return c.issueEntry(ctx, Entry{ID: id, IsRemoved: true, Author: author, ExpiresAt: time.Now().UTC()})
		}
	}
	return nil, fmt.Errorf("rule %s %w", id, catalog.ErrNotFound)
}

// issueEntry sets entry.IssuedAt, and sends entry to the front ends that it applies to.
func (c *Client) issueEntry(ctx context.Context, entry Entry) (*Change, error) {
	entry.IssuedAt = time.Now().UTC()
	retained := retainedEntry{Entry: entry, RetainedUntil: entry.ExpiresAt}
	if previous := c.store.find(entry.ID); previous != nil {
		retained.IssuedAt = slices.MaxFunc([]time.Time{entry.IssuedAt, previous.IssuedAt.Add(1)}, time.Time.Compare)
		retained.RetainedUntil = slices.MaxFunc([]time.Time{entry.ExpiresAt, previous.RetainedUntil}, time.Time.Compare)
	} else if entry.IsRemoved {
		retained.RetainedUntil = entry.IssuedAt.Add(MaxDuration)
	}
	if checkpoint := c.store.find(checkpointID); checkpoint != nil && !retained.IssuedAt.After(checkpoint.IssuedAt) {
		retained.IssuedAt = checkpoint.IssuedAt.Add(1)
	}
	message, err := retained.encode()
	if err != nil {
		return nil, err
	}
	signed, err := c.signEntry(c.store, message)
	if err != nil {
		return nil, err
	}
	replies, err := c.poll(ctx, entry.Cell, request{Entries: []signedEntry{signed}}, false)
	for index := range replies {
		reply := &replies[index]
		applied, isApplied := reply.Applied[entry.ID]
		if isApplied == entry.IsRemoved || isApplied && !applied.IssuedAt.Equal(retained.IssuedAt) {
			reply.failure = cmp.Or(reply.failure, reply.Refusal, "it has a later version of the rule, or its clock is past the expiry")
		}
	}
	change := &Change{Rule: describeRule(retained.Entry, replies), Coverage: describeCoverage(replies)}
	if entry.IsRemoved {
		change.Rule.Description = "removed"
	}
	if err == nil && len(change.Missing) == len(replies) {
		err = fmt.Errorf("%s: %s", change.Missing[0].Name, change.Missing[0].Error)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: the change of rule %s is not confirmed: %w", kv.ErrUnknownOutcome, entry.ID, err)
	}
	return change, nil
}
