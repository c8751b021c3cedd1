// Package presence tells the cluster which gateways run, and with which build.
//
// The catalog lists the servers, and each has a peer port on which it can be asked for its status.
// A gateway has neither. It therefore reports itself, once per interval, to the members of the
// metadata group. They keep the reports in memory, so reporting needs no quorum. Each also keeps a file
// of the gateways that it knows, so that one that has stopped is still missed after a restart.
package presence

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	reportInterval = time.Second
	// maxReportAge is the age at which a gateway counts as unreachable: it has missed one report and is late for the next.
	maxReportAge = 2500 * time.Millisecond
	// listTimeout bounds the wait for members that are paused or cut off.
	listTimeout = 700 * time.Millisecond
)

var (
	reportMethod = transport.Method[Report, struct{}]{Name: "presence.report", Roles: []pki.Role{pki.RoleGateway}}
	listMethod   = transport.Method[struct{}, []Report]{Name: "presence.list", Roles: pki.AllRoles}
)

// Report describes a running gateway.
type Report struct {
	ID kv.ServerID
	// Serial identifies the gateway's certificate.
	Serial    string
	ExpiresAt time.Time `json:",omitzero"`
	// Name and Site may be empty.
	Name, Site string
	Build      string
	// LatestFormat is the highest format that the build supports.
	LatestFormat kv.Format
	DNS, HTTP    string
	IsFlooded    bool
	Traffic      listener.Snapshot
	// Age is the time since a server received the report. The gateway leaves it 0.
	Age time.Duration
}

// GetName returns the gateway's name, or one such as "gateway1".
func (r *Report) GetName() string { return cmp.Or(r.Name, fmt.Sprint("gateway", r.ID)) }

// IsRecent reports whether the gateway is still reporting.
func (r *Report) IsRecent() bool { return r.Age < maxReportAge }

// Announce sends the result of describe to the metadata group, until ctx is done.
func Announce(ctx context.Context, routes *kvclient.Routes, describe func() Report) {
	for {
		callMetadataGroup(ctx, routes, reportMethod, describe(), reportInterval)
		if timeutil.Sleep(ctx, reportInterval) != nil {
			return
		}
	}
}

// List returns the newest report of each gateway, sorted by ID. It needs one member of the metadata group.
func List(ctx context.Context, routes *kvclient.Routes) []Report {
	return Merge(callMetadataGroup(ctx, routes, listMethod, struct{}{}, listTimeout)...)
}

// WaitForNewReports returns once every recent report has been received during the call.
func WaitForNewReports(ctx context.Context, routes *kvclient.Routes) error {
	for start := time.Now(); ; {
		elapsed := time.Since(start)
		if !slices.ContainsFunc(List(ctx, routes), func(report Report) bool { return report.IsRecent() && report.Age >= elapsed }) {
			return nil
		}
		if err := timeutil.Sleep(ctx, reportInterval/10); err != nil {
			return err
		}
	}
}

// Merge returns the newest report of each gateway in lists, sorted by ID.
func Merge(lists ...[]Report) []Report {
	reports := slices.Concat(lists...)
	slices.SortFunc(reports, func(a, b Report) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.Age, b.Age)) })
	return slices.CompactFunc(reports, func(a, b Report) bool { return a.ID == b.ID })
}

// callMetadataGroup calls every member in parallel. The response of one that fails is the zero value.
func callMetadataGroup[Request, Response any](
	ctx context.Context, routes *kvclient.Routes, method transport.Method[Request, Response], request Request, timeout time.Duration,
) []Response {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	group, _ := routes.GetGroup(kv.CatalogShard)
	responses := make([]Response, kv.GroupSize)
	var calls sync.WaitGroup
	for slot, server := range group.Servers {
		calls.Go(func() { responses[slot], _ = kvclient.Call(ctx, routes, server, method, request) })
	}
	calls.Wait()
	return responses
}

// Serve makes a server store and list reports. It forgets a gateway whose certificate is revoked.
// path is the file of the known gateways.
func Serve(peer *transport.Peer, path string, isRevoked func(*Report) bool, logger *slog.Logger) {
	type entry struct {
		Report
		receivedAt time.Time
	}
	var mutex sync.Mutex
	entries := map[kv.ServerID]entry{}
	if content, err := os.ReadFile(path); err == nil && json.Unmarshal(content, &entries) != nil {
		logger.Warn("ignoring the damaged list of gateways", "path", path)
		entries = map[kv.ServerID]entry{}
	}
	transport.Handle(peer, reportMethod, func(_ context.Context, report Report) (struct{}, error) {
		mutex.Lock()
		defer mutex.Unlock()
		previous := entries[report.ID]
		if entries[report.ID] = (entry{report, time.Now()}); previous.Serial == report.Serial && previous.Build == report.Build {
			return struct{}{}, nil
		}
		content, err := json.Marshal(entries)
		if err == nil {
			err = secretfile.Write(path, content)
		}
		if err != nil {
			logger.Warn("cannot save the list of gateways", "error", err)
		}
		return struct{}{}, nil
	})
	transport.Handle(peer, listMethod, func(context.Context, struct{}) (reports []Report, _ error) {
		mutex.Lock()
		defer mutex.Unlock()
		maps.DeleteFunc(entries, func(_ kv.ServerID, stored entry) bool { return isRevoked(&stored.Report) })
		for _, stored := range entries {
			stored.Age = time.Since(stored.receivedAt)
			reports = append(reports, stored.Report)
		}
		return reports, nil
	})
}
