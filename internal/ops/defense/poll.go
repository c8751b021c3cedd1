package defense

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/ops/presence"
)

const (
	// A poll ends replyTimeout after the last reply, which allows for a handshake over 300 ms, or firstReplyTimeout without any. A preliminary one
	// ends after preliminaryTimeout, once half of the servers have replied. Each is divided into steps, so that a stall of this process uses up only one.
	replyTimeout, firstReplyTimeout = 1500 * time.Millisecond, 5 * time.Second
	preliminaryTimeout, timeoutStep = 150 * time.Millisecond, 25 * time.Millisecond
	// A poll has maxOpenCalls in progress. One that has taken slowCallTime waits for the network, and no longer counts.
	maxOpenCalls, slowCallTime = 128, 50 * time.Millisecond
	maxErrorBytes              = 200
	noReply                    = "no reply in time"
)

// Coverage says which front ends a result is from.
type Coverage struct {
	FrontEndCount int `json:"front_end_count"`
	// Missing lists those of them that have not replied, or have not made a change.
	Missing []MissingFrontEnd `json:"missing"`
}

// MissingFrontEnd has only printable ASCII in Error.
type MissingFrontEnd struct {
	Name  string `json:"name"`
	Error string `json:"error"`
}

// reply is the result of a request to one front end.
type reply struct {
	id        kv.ServerID
	isGateway bool
	cell      string
	// failure is empty if report is valid.
	failure string
	report
}

func (r *reply) getName() string {
	switch {
	case r.isGateway:
		return fmt.Sprint("gateway ", r.id)
	case r.cell != "":
		return fmt.Sprintf("server %d of %s", r.id, r.cell)
	default:
		return fmt.Sprint("server ", r.id)
	}
}

func describeCoverage(replies []reply) Coverage {
	coverage := Coverage{FrontEndCount: len(replies), Missing: []MissingFrontEnd{}}
	for index := range replies {
		if failure := replies[index].failure; failure != "" {
			// The text can be that of a compromised cell.
			quoted := strconv.QuoteToASCII(failure[:min(len(failure), maxErrorBytes)])
			coverage.Missing = append(coverage.Missing, MissingFrontEnd{replies[index].getName(), quoted[1 : len(quoted)-1]})
		}
	}
	return coverage
}

// listServers returns the servers of cell, or all if that is empty.
func listServers(state *catalog.State, cell string) (replies []reply, _ error) {
	if cell != "" && state.FindCell(cell) == nil {
		return nil, fmt.Errorf("the cluster has no cell %.60q: %w", cell, catalog.ErrInvalid)
	}
	for _, group := range append([]catalog.Cell{{Servers: state.Servers}}, state.Cells...) {
		for index := 0; (cell == "" || cell == group.Name) && index < len(group.Servers); index++ {
			replies = append(replies, reply{id: group.Servers[index].ID, cell: group.Name, failure: noReply})
		}
	}
	return replies, nil
}

// poll sends asked to each front end of cell, or to all if that is empty. It needs no quorum.
func (c *Client) poll(ctx context.Context, cell string, asked request, isPreliminary bool) ([]reply, error) {
	replies, err := listServers(c.GetState(), cell)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Each call sends the function that records its result.
	results, pendingCount, repliedCount := make(chan func(), len(replies)+kv.GroupSize+1), len(replies), 0
	gateways, hasOrdinaryRate := map[kv.ServerID]*report{}, false
	if cell == "" {
		pendingCount += c.startGatewayCalls(ctx, asked, gateways, results)
	}
	openCalls := make(chan struct{}, maxOpenCalls)
	for index := range replies {
		server := replies[index].id
		go func() {
			openCalls <- struct{}{}
			callContext, endCall := context.WithCancel(ctx)
			go func() { _ = timeutil.Sleep(callContext, slowCallTime); <-openCalls }()
			received, err := kvclient.Call(callContext, c.Routes, server, askMethod, asked)
			endCall()
			results <- func() {
				if replies[index].report, replies[index].failure = received, ""; err != nil {
					replies[index].failure = err.Error()
				} else {
					repliedCount, hasOrdinaryRate = repliedCount+1, hasOrdinaryRate || received.OrdinaryRate > 0
				}
			}
		}()
	}
	getTimeout := func() time.Duration {
		switch {
		case repliedCount == 0:
			return firstReplyTimeout
		case !isPreliminary || 2*repliedCount < len(replies):
			return replyTimeout
		case asked.Candidate != nil && !hasOrdinaryRate:
			return 3 * preliminaryTimeout // The slow servers may be those with the traffic.
		}
		return preliminaryTimeout
	}
	for silence := time.Duration(0); pendingCount > 0 && silence < getTimeout(); {
		select {
		case record := <-results:
			record()
			pendingCount, silence = pendingCount-1, 0
		case <-time.After(timeoutStep):
			silence += timeoutStep
		}
	}
	return append(replies, describeGateways(gateways)...), ctx.Err()
}

// startGatewayCalls returns the number of results that it will send. Those add each known gateway to gateways, with nil if it is silent.
func (c *Client) startGatewayCalls(ctx context.Context, asked request, gateways map[kv.ServerID]*report, results chan<- func()) int {
	for _, id := range c.Gateways {
		gateways[id] = nil
	}
	if c.agent != nil && c.agent.options.IsGateway {
		gateways[c.agent.options.ID] = new(c.agent.answer(asked))
	}
	group, _ := c.Routes.GetGroup(kv.CatalogShard)
	for _, server := range group.Servers {
		go func() {
			reports, _ := kvclient.Call(ctx, c.Routes, server, relayMethod, asked) // Each member reaches every gateway.
			results <- func() {
				for id, received := range reports {
					gateways[id] = &received
				}
			}
		}()
	}
	go func() {
		known := presence.List(ctx, c.Routes)
		results <- func() {
			for _, gateway := range known {
				if gateways[gateway.ID] == nil {
					gateways[gateway.ID] = nil
				}
			}
		}
	}()
	return kv.GroupSize + 1
}

func describeGateways(gateways map[kv.ServerID]*report) (replies []reply) {
	for id, received := range gateways {
		if received == nil {
			replies = append(replies, reply{id: id, isGateway: true, failure: "no reply through the metadata group"})
		} else {
			replies = append(replies, reply{id: id, isGateway: true, report: *received})
		}
	}
	slices.SortFunc(replies, func(a, b reply) int { return cmp.Compare(a.id, b.id) })
	return replies
}
