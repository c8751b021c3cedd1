package overload_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	zonesPath = "/api/v1/servers/localhost/zones"
	zonePath  = zonesPath + "/" + workloadZone
	// slowUploadCount is ten times one slow upload at each front end.
	slowUploadCount = 20
)

// apiClient sends half of the clients of each front end over HTTPS, and the others over plain HTTP.
type apiClient struct {
	*fixture
	client *http.Client
}

func newAPIClient(f *fixture) apiClient {
	roots := x509.NewCertPool()
	require.True(f.t, roots.AppendCertsFromPEM([]byte(f.cluster.File.CACertificate)))
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12}, MaxIdleConnsPerHost: 1024}
	f.t.Cleanup(transport.CloseIdleConnections)
	return apiClient{f, &http.Client{Transport: transport, Timeout: time.Minute}}
}

// send returns the body of a successful response.
func (c apiClient) send(ctx context.Context, clientIndex int, method, path string, body io.Reader) ([]byte, error) {
	scheme := []string{"http://", "https://"}[clientIndex/2%2]
	request, err := http.NewRequestWithContext(ctx, method, scheme+c.getFrontEnd(clientIndex).HTTP+path, body)
	if err != nil {
		return nil, err
	}
	request.Header.Set("X-API-Key", c.cluster.File.APIToken)
	response, err := c.client.Do(request)
	if err != nil {
		return nil, removeAddresses(err)
	}
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode < http.StatusMultipleChoices:
		return content, removeAddresses(err)
	case response.StatusCode == http.StatusServiceUnavailable:
		return nil, fmt.Errorf("%s 503", content)
	default:
		return nil, fmt.Errorf("%w: a valid request got status %d: %s", errWrongData, response.StatusCode, content)
	}
}

// addSlowUploads makes further clients send a body that takes longer than the run.
func (c apiClient) addSlowUploads(method, path string) {
	body := append(bytes.Repeat([]byte(" "), 4<<20-2), "{}"...)
	c.slowClientCount = slowUploadCount
	c.slowOperation = func(ctx context.Context, clientIndex int) {
		_, _ = c.send(ctx, clientIndex, method, path, slowReader{ctx, bytes.NewReader(body)}) // The run ends first.
	}
}

func checkZoneJSON(content []byte, nameCount int) error {
	var zone struct {
		RRsets []struct {
			Name, Type string
			Records    []struct{ Content string }
		}
	}
	if err := json.Unmarshal(content, &zone); err != nil {
		return fmt.Errorf("%w: %w", errWrongData, err)
	}
	records := newInventory()
	for _, set := range zone.RRsets {
		for _, record := range set.Records {
			if set.Type == "A" {
				records.addText(set.Name, record.Content)
			}
		}
	}
	return records.checkBatch(0, nameCount)
}

// prepareZoneReads alternates between the two formats.
func prepareZoneReads(f *fixture) operation {
	f.cluster.ImportZone(formatZone(workloadZone, *largeZoneSize))
	api := newAPIClient(f)
	f.slowClientCount = *slowReaderCount
	f.slowOperation = func(ctx context.Context, clientIndex int) {
		request := fmt.Appendf(nil, "GET %s HTTP/1.1\r\nHost: localhost\r\nX-API-Key: %s\r\n\r\n", zonePath, f.cluster.File.APIToken)
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", f.getFrontEnd(clientIndex).HTTP); err == nil {
			readSlowly(ctx, conn, request)
		}
	}
	return func(clientIndex int) error {
		content, err := api.send(f.t.Context(), clientIndex, http.MethodGet, zonePath, nil)
		if err == nil {
			err = checkZoneJSON(content, *largeZoneSize)
		}
		if err == nil {
			content, err = api.send(f.t.Context(), clientIndex, http.MethodGet, zonePath+"/export", nil)
		}
		if err != nil {
			return err
		}
		return checkMasterFile(bytes.NewReader(content), *largeZoneSize)
	}
}

func preparePatches(f *fixture) operation {
	const nameCount = 10_000
	f.cluster.ImportZone(formatZone(workloadZone, 0))
	f.verify = func() { f.verifyBatches(nameCount) }
	api := newAPIClient(f)
	api.addSlowUploads(http.MethodPatch, zonePath)
	return func(clientIndex int) error {
		return f.writeBatch(func(batchID int) error {
			body := []byte(`{"rrsets":[`)
			for index := range nameCount {
				name := formatName(workloadZone, batchID, index)
				body = append(append(body, `{"type":"A","ttl":300,"changetype":"REPLACE","name":"`...), name...)
				body = append(getAddress(name, 0).AppendTo(append(body, `","records":[{"content":"`...)), `"}]},`...)
			}
			body = append(body[:len(body)-1], "]}"...)
			_, err := api.send(f.t.Context(), clientIndex, http.MethodPatch, zonePath, bytes.NewReader(body))
			return err
		})
	}
}

func prepareCreations(f *fixture) operation {
	nameCount, api := *largeZoneSize/4, newAPIClient(f)
	text, err := json.Marshal(formatRecords(nameCount))
	require.NoError(f.t, err)
	api.addSlowUploads(http.MethodPost, zonesPath)
	return f.createZones(nameCount, func(clientIndex int, zone string) error {
		body := fmt.Appendf(nil, `{"name":%q,"zone":%s}`, zone, text)
		_, err := api.send(f.t.Context(), clientIndex, http.MethodPost, zonesPath+"?rrsets=false", bytes.NewReader(body))
		return err
	})
}

// prepareMonitoring mixes the dashboard, the status, the metrics and the API's small reads.
func prepareMonitoring(f *fixture) operation {
	api, name := newAPIClient(f), pickLookupName()
	requests := []struct{ path, expected string }{
		{"/", "<title>"},
		{"/metrics", "stripedns_http_responses_total"},
		{"/api/v1/cluster/status", f.cluster.Nodes[4].Peer},
		{"/api/v1/cluster/locate?name=" + name, name},
		{zonesPath, lookupZone},
		{zonesPath + "/" + lookupZone + "?rrset_name=" + name, getAddress(name, 0).String()},
	}
	return func(clientIndex int) error {
		request := requests[rand.N(len(requests))]
		content, err := api.send(f.t.Context(), clientIndex, http.MethodGet, request.path, nil)
		if err == nil && !bytes.Contains(content, []byte(request.expected)) {
			return fmt.Errorf("%w: the body of %s lacks %q: %.200s", errWrongData, request.path, request.expected, content)
		}
		return err
	}
}
