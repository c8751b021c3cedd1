package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/ops/defense"
)

const (
	topPath, rulesPath = "/api/v1/cluster/top", "/api/v1/cluster/rules"
	maxRuleBytes       = 64 << 10
	// The polls of one kind are pollIntervalPerServer times the servers apart, whatever the number of viewers.
	pollIntervalPerServer = 2 * time.Millisecond
	// maxTopAge is how long a top list is reused.
	maxTopAge = time.Second
)

// Defense is implemented by defense.Client.
type Defense interface {
	GetTop(ctx context.Context, cell string, rowCount int) (*defense.Top, error)
	ListRules(ctx context.Context) (*defense.RuleList, error)
	AddRule(ctx context.Context, addition defense.Addition) (*defense.Change, error)
	RemoveRule(ctx context.Context, id, author string) (*defense.Change, error)
}

// sharedPoll lets the requests that wait together share one poll of the fleet.
type sharedPoll struct {
	mutex     sync.Mutex
	startedAt time.Time
	result    any
	err       error
}

// topKey selects a sharedPoll of Handler.topPolls.
type topKey struct {
	cell     string
	rowCount int
}

// getResult returns that of a poll which began at most maxAge before the call.
func (p *sharedPoll) getResult(maxAge, interval time.Duration, poll func(context.Context) (any, error)) (any, error) {
	oldest := time.Now().Add(-maxAge)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.startedAt.Before(oldest) {
		time.Sleep(time.Until(p.startedAt.Add(interval)))
		ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
		defer cancel()
		p.startedAt = time.Now()
		p.result, p.err = poll(ctx)
	}
	return p.result, p.err
}

func (h *Handler) writePoll(e *exchange, shared *sharedPoll, maxAge time.Duration, poll func(context.Context) (any, error)) error {
	result, err := shared.getResult(maxAge, time.Duration(len(h.catalog.GetState().ListAllServers()))*pollIntervalPerServer, poll)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, result)
}

func (h *Handler) getTop(e *exchange) error {
	parameters := e.request.URL.Query()
	rowCount, err := strconv.Atoi(cmp.Or(parameters.Get("rows"), fmt.Sprint(defense.DefaultRowCount)))
	key := topKey{parameters.Get("cell"), rowCount}
	switch {
	case err != nil || rowCount < 1 || rowCount > defense.MaxRowCount:
		return newError(http.StatusUnprocessableEntity, "rows is %.20q, expected 1 to %d", parameters.Get("rows"), defense.MaxRowCount)
	case key.cell != "" && h.catalog.GetState().FindCell(key.cell) == nil:
		return newError(http.StatusUnprocessableEntity, "the cluster has no cell %.60q", key.cell)
	}
	shared, _ := h.topPolls.LoadOrStore(key, &sharedPoll{})
	return h.writePoll(e, shared.(*sharedPoll), maxTopAge, func(ctx context.Context) (any, error) { return h.backend.Defense.GetTop(ctx, key.cell, rowCount) })
}

func (h *Handler) listRules(e *exchange) error {
	return h.writePoll(e, &h.rulePoll, 0, func(ctx context.Context) (any, error) { return h.backend.Defense.ListRules(ctx) })
}

type ruleRequest struct {
	rule.Rule
	DurationSeconds *int32 `json:"duration_seconds"`
	IsConfirmed     bool   `json:"confirm"`
}

func (h *Handler) addRule(e *exchange) error {
	content, err := h.readBody(e, maxRuleBytes)
	if err != nil {
		return err
	}
	body, err := decodeBody[ruleRequest](content)
	if err != nil {
		return err
	}
	// Without a misspelled condition, the rule would match more.
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&ruleRequest{}); err != nil {
		return rejectInput(err)
	}
	addition := defense.Addition{Rule: body.Rule, Duration: defense.DefaultDuration, Author: describeToken(e), IsConfirmed: body.IsConfirmed}
	if body.DurationSeconds != nil {
		addition.Duration = time.Duration(*body.DurationSeconds) * time.Second
	}
	change, err := h.backend.Defense.AddRule(e.request.Context(), addition)
	if errors.Is(err, defense.ErrNeedsConfirmation) {
		return newError(http.StatusConflict, `%w; nothing has changed, and "confirm" allows it`, err)
	}
	return writeChange(e, change, err)
}

func (h *Handler) removeRule(e *exchange) error {
	change, err := h.backend.Defense.RemoveRule(e.request.Context(), e.request.PathValue("rule_id"), describeToken(e))
	return writeChange(e, change, err)
}

func describeToken(e *exchange) string { return "token " + e.credential.Name }

func writeChange(e *exchange, change *defense.Change, err error) error {
	if err != nil {
		return err
	}
	e.logAttributes = append(e.logAttributes, slog.String("id", change.Rule.ID), slog.String("rule", change.Rule.Description))
	return e.writeJSON(http.StatusOK, change)
}
