package clusterstatus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/dns/listener"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/shard"
	"github.com/stripedns/stripedns/internal/kv/storagerpc"
	"github.com/stripedns/stripedns/internal/ops/audit"
	"github.com/stripedns/stripedns/internal/ops/presence"
	"github.com/stripedns/stripedns/internal/ops/zonemonitor"
)

// refreshTimeout bounds the wait for the metadata group, without which the cached State is used.
const refreshTimeout = 300 * time.Millisecond

// Status is the state of a cluster.
type Status struct {
	// Healthy says that every shard and the metadata group has all of its members up and caught up,
	// with no rebuild or replacement under way or due, that every cell is healthy, and that no set of witnesses lacks a majority or a former member.
	Healthy bool `json:"healthy"`
	// Problems is sorted by severity. It also has those that do not affect Healthy, such as failing queries.
	Problems       []Problem         `json:"problems"`
	Totals         TrafficTotals     `json:"totals"`
	CatalogVersion kv.CatalogVersion `json:"catalog_version"`
	// Format is the cluster-wide storage format.
	Format    kv.Format `json:"format"`
	ZoneCount int       `json:"zone_count"`
	// ShardCount excludes the metadata group.
	ShardCount int `json:"shard_count"`
	// StripeCount is the number of stored stripes, and FullCopyCount the number of their copies that
	// are not yet reduced to fragments.
	StripeCount   int `json:"stripe_count"`
	FullCopyCount int `json:"full_copy_count"`
	// UncountedShardCount counts the shards that StripeCount may lack stripes of, because none of their members serves.
	UncountedShardCount int `json:"uncounted_shard_count"`
	// DegradedCount counts the shards with 4 serving members, AtRiskCount those with 3, which survive
	// no further failure, and UnavailableCount those with fewer.
	DegradedCount    int `json:"degraded_count"`
	AtRiskCount      int `json:"at_risk_count"`
	UnavailableCount int `json:"unavailable_count"`
	// AtRiskShare and UnavailableShare are the shares of the data shards in those two states. Names are spread
	// over the shards by a hash, so they are also the shares of the names.
	AtRiskShare      float64 `json:"at_risk_share"`
	UnavailableShare float64 `json:"unavailable_share"`
	// FailingAnswerShare is the highest share of a zone's answers that need an unavailable shard, without their CNAME targets.
	FailingAnswerShare float64 `json:"failing_answer_share"`
	// StoppedZones lists the zones of which a value that most answers need is unavailable together with its mirrors.
	StoppedZones []string `json:"stopped_zones,omitempty"`
	// MetadataServingCount counts the serving members of the metadata group.
	MetadataServingCount int `json:"metadata_serving_count"`
	// MetadataGroup is indexed by failure domain. Signers lists the servers that hold the DNSSEC keys.
	MetadataGroup [kv.GroupSize]kv.ServerID `json:"metadata_group"`
	Signers       []kv.ServerID             `json:"signers"`
	// TransferServers, unless empty, lists the only servers that send NOTIFY and transfers.
	TransferServers []kv.ServerID `json:"transfer_servers,omitempty"`
	// CutOffServers answer the observer, but do not reach a quorum of one of their groups.
	CutOffServers []kv.ServerID `json:"cut_off_servers,omitempty"`
	// MissingWitnesses lists the unreachable servers of the sets of witnesses that lack a majority.
	MissingWitnesses []kv.ServerID `json:"missing_witnesses,omitempty"`
	// Transfers lists the secondary zones that fail to refresh, and the secondaries that lag.
	Transfers zonemonitor.Report `json:"transfers"`
	// Signatures is nil if no zone is signed.
	Signatures *catalog.SignatureStatus `json:"signatures,omitempty"`
	// Audit describes the stored records that are invalid as input. It is nil if no zone may have any, or if
	// the auditor has not answered.
	Audit *audit.Report `json:"audit,omitempty"`
	// DamagedZones lists the zones that may have lost names in a shard's recovery, until each is
	// restored or its loss is accepted.
	DamagedZones []string `json:"damaged_zones,omitempty"`
	// FarthestDomains is the pair of failure domains with the longest round trip; nil if none is known.
	FarthestDomains *DomainDistance `json:"farthest_domains,omitempty"`
	// ExpiredZones lists the secondary zones that get SERVFAIL, because their primary has not answered for too long.
	ExpiredZones []string `json:"expired_zones,omitempty"`
	// ZonesWithoutKeyBackup lists the zones that the cluster signs with a key that is in no backup.
	ZonesWithoutKeyBackup []string `json:"zones_without_key_backup,omitempty"`
	// PendingMoveCount counts the moves that balancing and draining have yet to start.
	PendingMoveCount int `json:"pending_move_count"`
	// Rebuild sums the rebuilds of all servers; nil if there is none.
	Rebuild        *RebuildProgress     `json:"rebuild,omitempty"`
	FailureDomains [kv.GroupSize]string `json:"failure_domains"`
	Servers        []ServerStatus       `json:"servers"`
	Gateways       []GatewayStatus      `json:"gateways"`
	Cells          []CellStatus         `json:"cells,omitempty"`
	Sites          []SiteStatus         `json:"sites"`
	Services       []ServiceStatus      `json:"services"`
	// UnhealthyShards is sorted by the number of serving members, fewest first.
	UnhealthyShards []ShardStatus `json:"unhealthy_shards"`

	// lostFormerWitnesses lists the unreachable witnesses that have left their groups, which therefore do not show the failure.
	lostFormerWitnesses []kv.ServerID
}

// ServerState summarizes a server. The first state that applies is reported.
type ServerState string

// The states of a server.
const (
	ServerUnreachable ServerState = "unreachable"
	ServerFlooded     ServerState = "flooded"
	ServerWaiting     ServerState = "waiting"
	ServerRebuilding  ServerState = "rebuilding"
	ServerFilling     ServerState = "filling"
	ServerCatchingUp  ServerState = "catching_up"
	ServerDraining    ServerState = "draining"
	ServerDrained     ServerState = "drained"
	ServerUp          ServerState = "up"
)

// Build identifies the program that a process runs. It is zero for an unreachable server.
type Build struct {
	Version string `json:"build,omitempty"`
	// LatestFormat is the highest storage format that the build supports.
	LatestFormat kv.Format `json:"latest_format,omitempty"`
}

// GatewayStatus is the state of one gateway: ServerUp or ServerUnreachable.
type GatewayStatus struct {
	ID kv.ServerID `json:"id"`
	catalog.Label
	DNS   string      `json:"dns,omitempty"`
	HTTP  string      `json:"http,omitempty"`
	State ServerState `json:"state"`
	Build
	Load
}

// Load describes the DNS port of a server or gateway. It is zero for an unreachable one.
type Load struct {
	// IsFlooded is also true for a flood of the DNS port alone, which does not change the state of a server.
	IsFlooded bool `json:"flooded"`
	// FailedShare is the share of the ordinary queries that got no response, SERVFAIL, or TC from a limit.
	FailedShare float64           `json:"failed_share"`
	Traffic     listener.Snapshot `json:"traffic"`
}

// describeLoad counts any drop of a flood as flooded, so that no query is left out of FailedShare without a warning.
func describeLoad(isFlooded bool, traffic listener.Snapshot) Load {
	if traffic.OrdinaryQueriesPerSecond == 0 && traffic.BlockedShare == 0 {
		// A build of format 3 makes no estimate.
		traffic.OrdinaryQueriesPerSecond = traffic.QueriesPerSecond * (1 - traffic.FloodShare)
		traffic.OrdinaryFailedShare = divide(traffic.UnansweredShare-traffic.FloodShare, 1-traffic.FloodShare)
	}
	return Load{isFlooded || traffic.FloodShare > 0, traffic.OrdinaryFailedShare, traffic}
}

// ServerStatus is the state of one server.
type ServerStatus struct {
	ID kv.ServerID `json:"id"`
	catalog.Label
	FailureDomain string      `json:"failure_domain"`
	Peer          string      `json:"peer"`
	DNS           string      `json:"dns,omitempty"`
	HTTP          string      `json:"http,omitempty"`
	State         ServerState `json:"state"`
	Build
	Load
	// Error says why the server is unreachable.
	Error      string `json:"error,omitempty"`
	IsDraining bool   `json:"draining"`
	// AwaitedServers lists the servers whose answers this one needs after a reboot, before it resumes.
	AwaitedServers []kv.ServerID `json:"awaited_servers,omitempty"`
	// DiskPressure is 1 if the free disk space is too small for imports, 2 if also for updates that add data, 3 if for all, and 4 if full.
	DiskPressure shard.DiskPressure `json:"disk_pressure"`
	// IsShortOfMemory says that the server takes no import and no further shard.
	IsShortOfMemory bool `json:"short_of_memory,omitempty"`
	// IsDiskStalled says that the server's syncs hang, or are too slow for a write.
	IsDiskStalled bool `json:"disk_stalled,omitempty"`
	// LookupDelaySeconds is how long fragment reads wait at the server.
	LookupDelaySeconds float64 `json:"lookup_delay_seconds"`
	// The server is a member of ShardCount groups, answers reads for ServingCount and leads LeadingCount.
	ShardCount   int              `json:"shard_count"`
	ServingCount int              `json:"serving_count"`
	LeadingCount int              `json:"leading_count"`
	RecordCount  int              `json:"record_count"`
	Rebuild      *RebuildProgress `json:"rebuild,omitempty"`
}

// ShardStatus describes a shard that is not healthy.
type ShardStatus struct {
	Shard kv.ShardID                `json:"shard"`
	Nodes [kv.GroupSize]kv.ServerID `json:"nodes"`
	// Missing lists the members that do not answer reads.
	Missing []kv.ServerID `json:"missing"`
	// Leader is 0 if there is none.
	Leader kv.ServerID `json:"leader"`
	// Learner is the server that is rebuilding to take a slot, or 0.
	Learner kv.ServerID `json:"learner,omitempty"`
	// HasFrozenMember says that a server waits for `shard recover` to finish.
	HasFrozenMember bool `json:"has_frozen_member,omitempty"`
	// FrozenServers lists those servers.
	FrozenServers []kv.ServerID `json:"-"`
	// Epoch is that of Nodes.
	Epoch kv.Epoch `json:"-"`
}

// RebuildProgress describes the rebuilds that are running or queued.
type RebuildProgress struct {
	ShardCount    int `json:"shard_count"`
	RebuiltCount  int `json:"rebuilt_count"`
	ExpectedCount int `json:"expected_count"`
	// SecondsLeft extrapolates the present rate; nil if no progress was observed.
	SecondsLeft *float64 `json:"seconds_left,omitempty"`
}

// Observer describes who asks for a status.
type Observer struct {
	// Server is the server that asks, or 0 for a gateway or a command.
	Server kv.ServerID
	// Gateways lists gateways that are expected to run. One that has never reported counts as unreachable.
	Gateways []GatewayStatus
	// Self is the report of a gateway that asks, which the metadata group may lack.
	Self *presence.Report
}

func (o *Observer) addSelf(reports []presence.Report) []presence.Report {
	if o.Self == nil {
		return reports
	}
	return presence.Merge([]presence.Report{*o.Self}, reports)
}

// GetStatus polls every server. It needs no quorum, and takes about 1 s if a server is paused.
func GetStatus(ctx context.Context, fleet Fleet, zoneCatalog *catalog.Catalog, observer Observer) *Status {
	state := getRecentState(ctx, zoneCatalog)
	gateways := make(chan []GatewayStatus, 1)
	go func() { gateways <- describeGateways(observer.addSelf(fleet.ListGateways(ctx)), observer.Gateways) }()
	services := make(chan []ServiceStatus, 1)
	go func() { services <- describeServices(ctx, fleet) }()
	cells := make(chan []CellStatus, 1)
	go func() { cells <- DescribeCells(ctx, fleet, state) }()
	pings := make(chan map[kv.ServerID]*Report, 1)
	go func() { pings <- pollPings(ctx, fleet, state) }()
	s := newView(state, pollServers(ctx, pollWithTraffic(fleet), state.Servers, len(state.Servers)))
	s.confirmLagging(ctx, fleet)
	cutOff := s.markCutOffMembers()
	status := &Status{
		CutOffServers: cutOff, TransferServers: state.TransferServers,
		Format: state.GetStoredFormat(), Gateways: <-gateways, Cells: <-cells,
		CatalogVersion: state.Version, ZoneCount: state.CountZones(), ShardCount: state.ShardCount,
		MetadataServingCount: s.Shards[kv.CatalogShard].CountServing(), Services: <-services,
		Signatures:      state.GetSignatureStatus(time.Now()),
		FarthestDomains: s.findFarthestDomains(),
		FailureDomains:  state.FailureDomains, UnhealthyShards: []ShardStatus{},
		PendingMoveCount: len(s.PlanMoves(new(placement.Planner), nil, nil)),
	}
	for id := range s.Shards {
		status.addShard(kv.ShardID(id), &s.Shards[id])
	}
	slices.SortStableFunc(status.UnhealthyShards, func(a, b ShardStatus) int { return cmp.Compare(len(b.Missing), len(a.Missing)) })
	for index := range state.Servers {
		status.addServer(s.describeServer(&state.Servers[index]))
	}
	s.visitReplicas(func(_ *catalog.Server, replica *shard.ReplicaStatus, _ *ShardView) {
		if replica.Shard != kv.CatalogShard {
			status.FullCopyCount += replica.UnreducedCount
		}
	})
	status.MissingWitnesses = state.CellLeases.ListMissingWitnesses(status.IsReachable)
	status.Audit = s.getAuditReport(ctx, fleet, status.Services)
	status.Transfers = s.getZoneReport(ctx, fleet, status.Services)
	status.MetadataGroup, status.Signers = s.Shards[kv.CatalogShard].Group.Servers, state.ListSigners()
	status.lostFormerWitnesses = status.listLostFormerWitnesses(&state.CellLeases)
	status.DamagedZones = s.listDamagedZones()
	for served := range state.VisitZones {
		if served.IsExpired {
			status.ExpiredZones = append(status.ExpiredZones, served.Name.String())
		}
		if served.LacksKeyBackup() {
			status.ZonesWithoutKeyBackup = append(status.ZonesWithoutKeyBackup, served.Name.String())
		}
	}
	slices.Sort(status.ExpiredZones)
	slices.Sort(status.ZonesWithoutKeyBackup)
	status.Healthy = len(status.DamagedZones) == 0 && len(status.UnhealthyShards) == 0 && status.PendingMoveCount == 0 && status.Rebuild == nil &&
		status.areCellsHealthy() && status.areWitnessesHealthy()
	status.AtRiskShare = float64(status.countDataShards(kv.Quorum, kv.Quorum)) / float64(state.ShardCount)
	status.UnavailableShare = float64(status.countDataShards(0, kv.Quorum-1)) / float64(state.ShardCount)
	status.addFailingAnswers(s)
	status.Totals, status.Sites = status.sumTraffic(), status.describeSites(<-pings)
	if status.Problems = status.listProblems(observer); status.MetadataServingCount >= kv.Quorum && state.CheckConverted() != nil {
		readOnly := Problem{Critical, "read-only", "updates and transfers are refused, and no signature is renewed, until `stripedns cluster upgrade`"}
		status.Problems = slices.Insert(status.Problems, 0, readOnly)
	}
	return status
}

func (s *View) getAuditReport(ctx context.Context, fleet Fleet, services []ServiceStatus) *audit.Report {
	auditor, isNeeded := slices.IndexFunc(services, func(service ServiceStatus) bool { return service.Name == audit.ServiceName }), false
	for served := range s.State.VisitZones {
		isNeeded = isNeeded || served.NeedsAudit
	}
	if auditor < 0 || !isNeeded {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	if report, err := fleet.GetAuditReport(ctx, services[auditor].Server); err == nil {
		return &report
	}
	return nil
}

func describeGateways(reports []presence.Report, expected []GatewayStatus) []GatewayStatus {
	gateways := make([]GatewayStatus, len(reports))
	for index, report := range reports {
		gateway := &gateways[index]
		*gateway = GatewayStatus{ID: report.ID, DNS: report.DNS, HTTP: report.HTTP, State: ServerUnreachable,
			Build: Build{report.Build, report.LatestFormat}, Label: catalog.Label{Name: report.GetName(), Site: report.Site}}
		if report.IsRecent() {
			gateway.State, gateway.Load = ServerUp, describeLoad(report.IsFlooded, report.Traffic)
		}
	}
	for _, gateway := range expected {
		if !slices.ContainsFunc(reports, func(report presence.Report) bool { return report.ID == gateway.ID }) {
			gateway.State = ServerUnreachable
			gateways = append(gateways, gateway)
		}
	}
	return gateways
}

func (s *Status) addShard(id kv.ShardID, view *ShardView) {
	if id != kv.CatalogShard {
		s.StripeCount += view.stripeCount
		if view.CountServing() == 0 {
			s.UncountedShardCount++
		}
	}
	if view.isHealthy() {
		return
	}
	described := ShardStatus{Shard: id, Nodes: view.Group.Servers, Epoch: view.Group.Epoch, Missing: []kv.ServerID{}, Learner: view.Membership.Learner.Server}
	described.HasFrozenMember, described.FrozenServers = len(view.frozenServers) > 0, view.frozenServers
	if view.leader != nil {
		described.Leader = view.leader.Leader
	}
	for slot, isServing := range view.isServing {
		if !isServing {
			described.Missing = append(described.Missing, view.Group.Servers[slot])
		}
	}
	switch servingCount := view.CountServing(); {
	case servingCount < kv.Quorum:
		s.UnavailableCount++
	case servingCount == kv.Quorum:
		s.AtRiskCount++
	case servingCount < kv.GroupSize:
		s.DegradedCount++
	}
	s.UnhealthyShards = append(s.UnhealthyShards, described)
}

// countDataShards counts the unhealthy data shards that have from fewest to most serving members.
func (s *Status) countDataShards(fewest, most int) (count int) {
	for _, described := range s.UnhealthyShards {
		servingCount := kv.GroupSize - len(described.Missing)
		if described.Shard != kv.CatalogShard && fewest <= servingCount && servingCount <= most {
			count++
		}
	}
	return count
}

func (s *View) describeServer(server *catalog.Server) ServerStatus {
	reported := s.Reports[server.ID]
	status := ServerStatus{
		ID: server.ID, FailureDomain: s.State.FailureDomains[server.Domain], Peer: server.Peer, DNS: server.DNS, HTTP: server.HTTP,
		Label: describeLabel(s.State, server.ID), IsDraining: server.IsDraining, LookupDelaySeconds: reported.LookupDelay.Seconds(), Rebuild: s.sumRebuilds(server, reported),
	}
	for index := range s.Shards {
		if view := &s.Shards[index]; view.Group.Servers[server.Domain] == server.ID {
			status.ShardCount++
			if view.isServing[server.Domain] {
				status.ServingCount++
			}
		}
	}
	for _, replica := range reported.Replicas {
		status.RecordCount += replica.RecordCount
		status.AwaitedServers = append(status.AwaitedServers, replica.AwaitedServers...)
		if replica.Leading {
			status.LeadingCount++
		}
	}
	slices.Sort(status.AwaitedServers)
	status.AwaitedServers = slices.Compact(status.AwaitedServers)
	if reported.err != nil {
		status.Error = reported.err.Error()
	} else {
		status.Build = Build{cmp.Or(reported.Build, "unknown"), reported.LatestFormat}
		status.Load, status.DiskPressure = describeLoad(reported.IsFlooded, reported.traffic), reported.DiskPressure
		status.IsShortOfMemory, status.IsDiskStalled = reported.IsShortOfMemory, reported.IsDiskStalled
	}
	if status.State = classifyServer(&status, reported); status.State == ServerDrained && s.State.CellLeases.IsWitness(status.ID) {
		status.State = ServerDraining
	}
	return status
}

func classifyServer(status *ServerStatus, reported *Report) ServerState {
	switch {
	case reported.err != nil:
		return ServerUnreachable
	case reported.LookupDelay >= storagerpc.FloodedLookupDelay:
		return ServerFlooded
	case len(status.AwaitedServers) > 0:
		return ServerWaiting
	case status.Rebuild != nil:
		return ServerRebuilding
	case status.ServingCount < status.ShardCount:
		return ServerCatchingUp
	case status.IsDraining && status.ShardCount > 0:
		return ServerDraining
	case status.IsDraining:
		return ServerDrained
	default:
		return ServerUp
	}
}

// sumRebuilds counts the replicas that are learners, or that must become one to hold their slot again.
// The records of the server's other shards count as rebuilt, so that the progress does not fall when a shard is finished.
func (s *View) sumRebuilds(server *catalog.Server, reported *Report) *RebuildProgress {
	var progress RebuildProgress
	for _, replica := range reported.Replicas {
		if int(replica.Shard) >= len(s.Shards) {
			continue
		}
		view := &s.Shards[replica.Shard]
		if replica.Phase == shard.Rebuilding || replica.Phase == shard.Joining && view.Group.Servers[server.Domain] == server.ID {
			progress.ShardCount++
			progress.RebuiltCount += replica.RebuiltCount
			progress.ExpectedCount += cmp.Or(replica.ExpectedCount, view.recordCount)
		} else {
			progress.RebuiltCount += replica.RecordCount
			progress.ExpectedCount += replica.RecordCount
		}
	}
	if progress.ShardCount == 0 {
		return nil
	}
	if reported.RebuildRate > 0 {
		progress.SecondsLeft = new(float64(progress.ExpectedCount-progress.RebuiltCount) / reported.RebuildRate)
	}
	return &progress
}

func (s *Status) addServer(server ServerStatus) {
	s.Servers = append(s.Servers, server)
	if server.Rebuild == nil {
		return
	}
	if s.Rebuild == nil {
		s.Rebuild = &RebuildProgress{}
	}
	s.Rebuild.ShardCount += server.Rebuild.ShardCount
	s.Rebuild.RebuiltCount += server.Rebuild.RebuiltCount
	s.Rebuild.ExpectedCount += server.Rebuild.ExpectedCount
	if left := server.Rebuild.SecondsLeft; left != nil && (s.Rebuild.SecondsLeft == nil || *left > *s.Rebuild.SecondsLeft) {
		s.Rebuild.SecondsLeft = left
	}
}

// getRecentState prefers a fresh State, but does not depend on the metadata group.
func getRecentState(ctx context.Context, catalog *catalog.Catalog) *catalog.State {
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, _ = catalog.Refresh(ctx)
	return catalog.GetState()
}
