package fleetchange

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
)

// SelectorHelp describes the arguments of SelectServers.
const SelectorHelp = `SERVERS are IDs, ranges such as 6-10, names, or filters such as site=paris and
cell=tokyo,domain=rack1. The keys are site, domain, cell and draining (true or
false). Without cell=, domain= means the core.`

// SelectServers returns the servers that any of selectors matches, sorted by ID. Each must match one, so that a mistyped selector changes nothing.
func SelectServers(state *catalog.State, selectors []string) ([]kv.ServerID, error) {
	var selected []kv.ServerID
	for _, selector := range selectors {
		matches, err := parseSelector(selector)
		if err != nil {
			return nil, fmt.Errorf("selector %.80q: %w: %w", selector, err, catalog.ErrInvalid)
		}
		previousCount := len(selected)
		for server := range state.VisitFleet {
			if matches(server) {
				selected = append(selected, server.ID)
			}
		}
		if len(selected) == previousCount {
			return nil, fmt.Errorf("server %.80s %w", selector, catalog.ErrNotFound)
		}
		slices.Sort(selected)
		selected = slices.Compact(selected)
	}
	return selected, nil
}

// SelectRemovedServers returns the removed servers that the IDs and ranges among selectors match, sorted by ID, and the
// selectors for SelectServers, which lack those that match only removed servers.
func SelectRemovedServers(state *catalog.State, selectors []string) (removed []kv.ServerID, remaining []string) {
	for _, selector := range selectors {
		previousCount := len(removed)
		if first, last, err := parseRange(selector); err == nil {
			for id := first; id <= min(last, state.MaxServerID); id++ {
				if state.IsServerRemoved(id) {
					removed = append(removed, id)
				}
			}
		}
		if _, err := SelectServers(state, []string{selector}); err == nil || len(removed) == previousCount {
			remaining = append(remaining, selector)
		}
	}
	slices.Sort(removed)
	return slices.Compact(removed), remaining
}

type serverFilter func(catalog.FleetServer) bool

func parseSelector(selector string) (serverFilter, error) {
	if strings.Contains(selector, "=") {
		return parseFilters(selector)
	}
	if strings.Trim(selector, "0123456789-") != "" {
		return func(server catalog.FleetServer) bool { return server.GetName() == selector }, nil
	}
	first, last, err := parseRange(selector)
	return func(server catalog.FleetServer) bool { return first <= server.ID && server.ID <= last }, err
}

// parseRange returns the inclusive bounds of an ID or a range.
func parseRange(selector string) (firstID, lastID kv.ServerID, err error) {
	firstText, lastText, isRange := strings.Cut(selector, "-")
	if !isRange {
		lastText = firstText
	}
	first, firstErr := strconv.ParseUint(firstText, 10, 32)
	last, lastErr := strconv.ParseUint(lastText, 10, 32)
	if firstErr != nil || lastErr != nil || first == 0 || first > last {
		return 0, 0, errors.New("expected an ID or an ascending range; server IDs start at 1")
	}
	return kv.ServerID(first), kv.ServerID(last), nil
}

func parseFilters(selector string) (serverFilter, error) {
	values := map[string]string{}
	for term := range strings.SplitSeq(selector, ",") {
		key, value, _ := strings.Cut(term, "=")
		if !slices.Contains([]string{"site", "domain", "cell", "draining"}, key) || value == "" || values[key] != "" {
			return nil, errors.New("expected each of site=, domain=, cell= and draining= at most once, with a value")
		}
		values[key] = value
	}
	matches := func(key, actual string) bool { return values[key] == "" || values[key] == actual }
	return func(server catalog.FleetServer) bool {
		return matches("site", server.GetSite()) && matches("cell", server.GetCellName()) && matches("draining", strconv.FormatBool(server.IsDraining)) &&
			matches("domain", server.DomainName) && (values["domain"] == "" || server.GetCellName() == values["cell"])
	}, nil
}

// FormatServers returns a text such as "server 3" or "5 servers (1-3, 6, 11)". ids is sorted.
func FormatServers(ids []kv.ServerID) string {
	if len(ids) == 1 {
		return fmt.Sprint("server ", ids[0])
	}
	var ranges []string
	for start, end := 0, 1; start < len(ids); end++ {
		if end < len(ids) && ids[end] == ids[end-1]+1 {
			continue
		}
		text := fmt.Sprint(ids[start])
		if end-start > 1 {
			text += fmt.Sprint("-", ids[end-1])
		}
		ranges, start = append(ranges, text), end
	}
	return fmt.Sprintf("%d servers (%s)", len(ids), strings.Join(ranges, ", "))
}
