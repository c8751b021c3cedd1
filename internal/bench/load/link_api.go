package load

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
)

// maxAPICallsPerServer stays below a server's connection limit. At capacity an update is dropped.
const maxAPICallsPerServer = 1000

// apiLink sends each RFC 2136 message of the generator as a PATCH request over TLS, and turns the
// status into an unsigned DNS response.
type apiLink struct {
	client    *http.Client
	token     string
	addresses []string
	receive   receiveFunc
	calls     errgroup.Group
	dropCount atomic.Uint64
}

func openAPILink(stream *Stream, timeout time.Duration, receive receiveFunc) (link, error) {
	if stream.Cluster == nil {
		return nil, errors.New("the api transport needs a cluster file")
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(stream.Cluster.CACertificate))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: maxAPICallsPerServer, MaxConnsPerHost: maxAPICallsPerServer}
	l := &apiLink{client: &http.Client{Transport: transport, Timeout: timeout}, token: stream.Cluster.APIToken, receive: receive}
	nodes := slices.Concat(stream.Cluster.Nodes, stream.Cluster.Gateways)
	for _, server := range stream.Servers {
		index := slices.IndexFunc(nodes, func(node config.Node) bool { return node.DNS == server.String() })
		if index < 0 {
			return nil, fmt.Errorf("no process of the cluster file has the DNS address %s", server)
		}
		l.addresses = append(l.addresses, nodes[index].HTTP)
	}
	l.calls.SetLimit(maxAPICallsPerServer * len(l.addresses))
	return l, nil
}

func (l *apiLink) send(messages [][]byte, serverIndex int) {
	for _, message := range messages {
		update := new(dns.Msg)
		if update.Unpack(message) != nil || !l.calls.TryGo(func() error { return l.patchZone(l.addresses[serverIndex], update) }) {
			l.dropCount.Add(1)
		}
	}
}

// encodePatch converts an update in which each RRset is deleted and then added.
func encodePatch(update *dns.Msg) ([]byte, error) {
	var edits []rrset.Edit
	for _, record := range update.Ns {
		header := record.Header()
		if header.Class == dns.ClassANY {
			edits = append(edits, rrset.Edit{Name: header.Name, Type: dns.Type(header.Rrtype).String(), ChangeType: rrset.Delete})
			continue
		}
		edit := &edits[len(edits)-1]
		edit.ChangeType = rrset.Replace
		edit.TTL, edit.Records = &header.Ttl, append(edit.Records, rrset.Record{Content: strings.TrimPrefix(record.String(), header.String())})
	}
	return json.Marshal(map[string][]rrset.Edit{"rrsets": edits})
}

// patchZone delivers no response after an error, so the update counts as lost.
func (l *apiLink) patchZone(address string, update *dns.Msg) error {
	body, err := encodePatch(update)
	if err != nil {
		return err
	}
	request, err := http.NewRequest(http.MethodPatch, "https://"+address+"/api/v1/servers/localhost/zones/"+update.Question[0].Name, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("X-API-Key", l.token)
	result, err := l.client.Do(request)
	if err != nil {
		return err
	}
	defer result.Body.Close()
	_, _ = io.Copy(io.Discard, result.Body) // The status decides; reading keeps the connection.
	rcode := dns.RcodeServerFailure
	if result.StatusCode == http.StatusNoContent {
		rcode = dns.RcodeSuccess
	} else if result.StatusCode/100 == 4 {
		rcode = dns.RcodeRefused
	}
	packed, err := new(dns.Msg).SetRcode(update, rcode).Pack()
	if err == nil {
		l.receive([]response{{message: packed}})
	}
	return err
}

func (l *apiLink) poll() {}

func (l *apiLink) getDropCount() uint64 { return l.dropCount.Load() }

func (l *apiLink) close() {
	_ = l.calls.Wait() // Its errors have been counted as lost updates.
	l.client.CloseIdleConnections()
}
