package load

import (
	"context"
	"errors"
	"net/netip"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/client"
)

// maxClientCalls bounds the concurrent calls of one client. At capacity a lookup is dropped.
const maxClientCalls = 20_000

// clientLink passes queries to the public Go client, which chooses the server itself.
type clientLink struct {
	client    *client.Client
	receive   receiveFunc
	calls     errgroup.Group
	dropCount atomic.Uint64
}

func openClientLink(servers []netip.AddrPort, timeout time.Duration, receive receiveFunc) (link, error) {
	config := client.Config{LookupTimeout: timeout}
	for _, server := range servers {
		config.Servers = append(config.Servers, server.String())
	}
	opened, err := client.New(config)
	if err != nil {
		return nil, err
	}
	l := &clientLink{client: opened, receive: receive}
	l.calls.SetLimit(maxClientCalls)
	return l, nil
}

func (l *clientLink) send(messages [][]byte, _ int) {
	for _, message := range messages {
		query := new(dns.Msg)
		if query.Unpack(message) != nil || !l.calls.TryGo(func() error { return l.runLookup(query) }) {
			l.dropCount.Add(1)
		}
	}
}

// runLookup delivers the client's result as the response to query. After an error, the lookup is lost.
func (l *clientLink) runLookup(query *dns.Msg) error {
	result, err := l.client.Lookup(context.Background(), query.Question[0].Name, query.Question[0].Qtype)
	if rcodeError, ok := errors.AsType[*client.RcodeError](err); ok {
		result.Message = new(dns.Msg).SetRcode(query, rcodeError.Rcode)
	} else if err != nil {
		return err
	}
	result.Message.Id, result.Message.Question = query.Id, query.Question
	packed, err := result.Message.Pack()
	if err == nil {
		l.receive([]response{{message: packed}})
	}
	return err
}

func (l *clientLink) poll() {}

func (l *clientLink) getDropCount() uint64 { return l.dropCount.Load() }

func (l *clientLink) close() {
	_ = l.client.Close()
	_ = l.calls.Wait() // Its errors have been counted as lost lookups.
}
