package httpapi

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
)

// A status is reused for minStatusInterval, or for statusIntervalPerServer times the servers if that is
// longer. Viewers therefore poll at most 250 servers a second, whatever their number and the fleet's size.
const (
	// minStatusInterval is slightly less than the interval of the dashboard's requests.
	minStatusInterval       = 900 * time.Millisecond
	statusIntervalPerServer = 4 * time.Millisecond
	// statusTimeout leaves time for the first poll's TLS handshake with every server.
	statusTimeout = 20 * time.Second
	// maxStatusWait is how long a viewer waits for a poll before it gets the previous status. The dashboard
	// takes a longer silence for a hung process.
	maxStatusWait = time.Second
)

// statusResponse is the cluster's status, as one process sees it.
type statusResponse struct {
	*clusterstatus.Status
	Time time.Time `json:"time"`
	// IntervalSeconds is how long this response is reused.
	IntervalSeconds float64 `json:"interval_seconds"`
	// Process names the process that answers, and Traffic is its own.
	Process string            `json:"process"`
	Traffic listener.Snapshot `json:"traffic"`
}

// encodedStatus is the result of one poll.
type encodedStatus struct {
	status                *clusterstatus.Status
	plain, compressed     []byte
	producedAt, expiresAt time.Time
}

// statusCache shares one poll of the fleet between viewers. It does nothing without a viewer.
type statusCache struct {
	latest atomic.Pointer[encodedStatus]
	polls  singleflight.Group
}

func (h *Handler) getStatus(e *exchange) error {
	status, err := h.status.getStatus(h.pollStatus)
	if err != nil {
		return err
	}
	e.Header().Set("Content-Type", jsonType)
	e.Header().Set("Status-Age-Milliseconds", fmt.Sprint(time.Since(status.producedAt).Milliseconds()))
	body := status.plain
	if strings.Contains(e.request.Header.Get("Accept-Encoding"), "gzip") {
		e.Header().Set("Content-Encoding", "gzip")
		body = status.compressed
	}
	_, err = e.Write(body)
	return err
}

func (h *Handler) pollStatus() (*encodedStatus, error) {
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	startedAt := time.Now()
	observer := clusterstatus.Observer{Server: h.backend.Server}
	if h.backend.DescribeGateway != nil {
		observer.Self = new(h.backend.DescribeGateway())
	}
	status := clusterstatus.GetStatus(ctx, h.backend.Fleet, h.catalog, observer)
	interval := max(minStatusInterval, time.Duration(len(h.catalog.GetState().ListAllServers()))*statusIntervalPerServer)
	plain, err := json.Marshal(statusResponse{status, time.Now(), interval.Seconds(), h.backend.Name, h.backend.GetTraffic()})
	if err != nil {
		return nil, err
	}
	var buffer bytes.Buffer
	writer := gzip.NewWriter(&buffer)
	_, err = writer.Write(plain)
	err = errors.Join(err, writer.Close())
	return &encodedStatus{status, plain, buffer.Bytes(), time.Now(), startedAt.Add(interval)}, err
}

func (c *statusCache) getStatus(poll func() (*encodedStatus, error)) (*encodedStatus, error) {
	previous := c.latest.Load()
	if previous != nil && time.Now().Before(previous.expiresAt) {
		return previous, nil
	}
	results := c.polls.DoChan("", func() (any, error) {
		if c.latest.Load() != previous {
			return nil, nil // Another viewer's poll has just ended.
		}
		status, err := poll()
		if err == nil {
			c.latest.Store(status)
		}
		return nil, err
	})
	// A status from before the present viewers came is of no use to them.
	var timeout <-chan time.Time
	if previous != nil && time.Since(previous.expiresAt) < statusTimeout {
		timeout = time.After(maxStatusWait)
	}
	select {
	case result := <-results:
		return c.latest.Load(), result.Err
	case <-timeout:
		return previous, nil
	}
}

func (h *Handler) locateName(e *exchange) error {
	name, err := clusterstatus.ParseName(e.request.URL.Query().Get("name"))
	if err != nil {
		return err
	}
	ctx, cancel := e.startRead()
	defer cancel()
	location, err := clusterstatus.Locate(ctx, h.backend.Fleet, h.backend.Zones.Store, h.catalog, name)
	if err != nil {
		return err
	}
	return e.writeJSON(http.StatusOK, location)
}
