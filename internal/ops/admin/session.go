// Package admin performs an administrator's operations on a running cluster, with the credentials
// in cluster.json.
package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/clustersession"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/internal/ops/controller"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	connectTimeout      = 10 * time.Second
	recordExpiryTimeout = time.Second
)

// ErrNoServer means that no server of the cluster file has accepted a connection.
var ErrNoServer = errors.New("no server is reachable")

// Session is an administrator's connection to a cluster. It is safe for concurrent use.
type Session struct {
	*clustersession.Session
	// File is the content that the cluster file at Path had when the session began.
	File        *config.Cluster
	Path        string
	Zones       *zoneio.Cluster
	Keys        *keymanager.Manager
	TSIGSecrets *tsigstore.Store

	fleet     controller.Fleet
	signers   *signer.Client
	serial    string
	expiresAt time.Time
}

// Connect opens a session with the cluster file at path. One server of the core must be reachable.
func Connect(ctx context.Context, path string) (*Session, error) { return connect(ctx, path, false) }

// ConnectAsObserver is Connect for a session that changes nothing. It also accepts the catalog of a cell server, and so works without the core.
func ConnectAsObserver(ctx context.Context, path string) (*Session, error) {
	return connect(ctx, path, true)
}

// openSession returns a Session without the clients of zones, keys and the fleet. coreWait is that of clustersession.Connect.
func openSession(ctx context.Context, path string, isObserver bool, coreWait time.Duration) (*Session, error) {
	file, err := config.LoadCluster(path)
	if err != nil {
		return nil, err
	}
	credentials, seeds, cellServers, err := parseAccess(file, isObserver)
	if err != nil {
		return nil, &config.FileError{Path: path, Err: err}
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	session, err := clustersession.Connect(ctx, coreWait, credentials, seeds, slog.New(slog.DiscardHandler), cellServers...)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoServer, err)
	}
	return &Session{Session: session, File: file, Path: path, serial: credentials.Identity().Serial, expiresAt: credentials.ExpiresAt()}, nil
}

func connect(ctx context.Context, path string, isObserver bool) (*Session, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	s, err := openSession(ctx, path, isObserver, clustersession.CoreTimeout)
	if err != nil {
		return nil, err
	}
	s.signers, s.fleet = signer.NewClient(s.Routes, s.Catalog, nil), controller.NewFleet(s.Routes)
	s.Catalog.SetAgreedClock(s.signers)
	s.Zones = &zoneio.Cluster{Store: s.Session, Scanner: s.Session, Catalog: s.Catalog, Signer: s.signers, GetLateness: s.PollLateness}
	s.Keys = &keymanager.Manager{Zones: s.Zones, Signers: s.signers}
	s.TSIGSecrets = &tsigstore.Store{Routes: s.Routes, Catalog: s.Catalog}
	s.recordCertificateExpiry(ctx)
	return s, nil
}

func parseAccess(file *config.Cluster, includesCells bool) (_ *pki.Credentials, seeds []netip.AddrPort, cellServers []transport.Target, _ error) {
	if len(file.Credentials) == 0 {
		return nil, nil, nil, errors.New(`"credentials" is missing`)
	}
	nodes := slices.Clip(file.Nodes)
	for index := 0; includesCells && index < len(file.Cells); index++ {
		nodes = append(nodes, file.Cells[index].Servers...)
	}
	for index, node := range nodes {
		switch address, err := netip.ParseAddrPort(node.Peer); {
		case err != nil:
			return nil, nil, nil, fmt.Errorf("peer address %q of server %d: %w", node.Peer, node.ID, err)
		case index < len(file.Nodes):
			seeds = append(seeds, address)
		default:
			cellServers = append(cellServers, transport.Target{ID: node.ID, Address: address})
		}
	}
	credentials, err := pki.ParseCredentials(file.Credentials)
	return credentials, seeds, cellServers, err
}

// NewCoordinator returns a Coordinator, and the credential for its requests.
func (s *Session) NewCoordinator() (*update.Coordinator, *access.Credential, error) {
	credential := s.Catalog.GetState().FindAPIToken(s.File.APIToken)
	if credential == nil {
		return nil, nil, fmt.Errorf("the api_token of %s is unknown or revoked", s.Path)
	}
	return update.NewCoordinator(s, s.Catalog, update.Options{Scanner: s, Signer: s.Zones.Signer}), credential, nil
}

// GetStatus polls every server. It needs no quorum. A gateway of the cluster file that has never
// reported counts as unreachable.
func (s *Session) GetStatus(ctx context.Context) *clusterstatus.Status {
	var observer clusterstatus.Observer
	for _, listed := range s.File.Gateways {
		observer.Gateways = append(observer.Gateways, clusterstatus.GatewayStatus{ID: listed.ID, DNS: listed.DNS, HTTP: listed.HTTP})
	}
	return clusterstatus.GetStatus(ctx, s.fleet, s.Catalog, observer)
}

// recordCertificateExpiry lets the servers' metrics report the expiry of a certificate that only the
// cluster file holds. It sends nothing unless that certificate is new. After a failure, the next command tries again.
func (s *Session) recordCertificateExpiry(ctx context.Context) {
	state, expiry := s.Catalog.GetState(), catalog.UnixMilli(s.expiresAt.UnixMilli())
	if state.AdminCertificateExpiry < expiry {
		ctx, cancel := context.WithTimeout(ctx, recordExpiryTimeout)
		defer cancel()
		_ = s.Catalog.RecordAdminCertificate(ctx, expiry)
	}
}

// FetchNewestCatalog installs the newest catalog that any reachable server has cached. Without the metadata group, the
// copy from a single server can lack changes that others know.
func (s *Session) FetchNewestCatalog(ctx context.Context) error {
	for _, server := range s.Catalog.GetState().Servers {
		s.Routes.PreferStateSource(server.ID)
		if err := s.Catalog.FetchFromPeers(ctx); err != nil {
			return err
		}
	}
	return nil
}

// CheckHealthy returns nil if the cluster is healthy.
func (s *Session) CheckHealthy(ctx context.Context) error {
	if status := s.GetStatus(ctx); !status.Healthy {
		return errors.New(status.Summarize())
	}
	return nil
}

// Locate returns the members that store name. It needs no quorum.
func (s *Session) Locate(ctx context.Context, name catalog.Name) (*clusterstatus.Location, error) {
	return clusterstatus.Locate(ctx, s.fleet, s, s.Catalog, name)
}
