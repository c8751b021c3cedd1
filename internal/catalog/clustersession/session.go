// Package clustersession assembles a process's access to a cluster.
//
// The catalog is stored in the key-value store, and the store's client needs the catalog to find the shards.
// This package lies above both and closes the loop: it presents the cached catalog as a kvclient.Topology.
package clustersession

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"time"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/kv/readclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// commandReadTimeout lets a command outlast a busy or restarting group. No resolver waits for it.
const commandReadTimeout = 10 * time.Second

// CoreTimeout covers a handshake and a call at a round trip of 400 ms.
const CoreTimeout = 1500 * time.Millisecond

// Session is one process's access to a cluster. The embedded Client is its kv.Store and kv.Scanner.
type Session struct {
	*kvclient.Client
	Peer    *transport.Peer
	Routes  *kvclient.Routes
	Reads   *readclient.Client
	Catalog *catalog.Catalog
}

// Options configures Open.
type Options struct {
	Peer *transport.Peer
	// State is any catalog of the cluster, however old.
	State *catalog.State
	// Seeds are peer addresses to ask for the catalog, besides those in State.
	Seeds []netip.AddrPort
	// Lookup configures Reads; Open sets its Transport, Router and OnCatalog.
	Lookup readclient.Options
	Logger *slog.Logger
}

// Open assembles a session, which owns options.Peer from then on. It sends nothing.
func Open(options Options) (*Session, error) {
	cache := catalog.NewCache(options.State)
	routes := newRoutes(options.Peer, topology{cache: cache, logger: options.Logger, self: options.Lookup.LocalServer}, options.Seeds)
	readOptions := options.Lookup
	readOptions.Transport, readOptions.Router = options.Peer, routes
	readOptions.OnCatalog = func(version kv.CatalogVersion, server kv.ServerID) {
		if version > cache.GetState().Version {
			routes.PreferStateSource(server)
		}
	}
	reads := readclient.NewClient(readOptions)
	client, err := kvclient.NewClient(routes, reads)
	if err != nil {
		options.Peer.Close()
		return nil, err
	}
	cell, _ := options.State.FindCellServer(options.Lookup.LocalServer)
	catalogOptions := catalog.Options{
		IsInCell:  cell != nil,
		IsGateway: options.Peer.GetRole() == pki.RoleGateway, Source: routes, Attachments: attachmentSigner{options.Peer, routes},
	}
	if options.Peer.GetRole() == pki.RoleCell {
		catalogOptions.ReadThroughCore = routes.RefreshState
	}
	catalog := catalog.NewCatalog(client, cache, catalogOptions)
	return &Session{Client: client, Peer: options.Peer, Routes: routes, Reads: reads, Catalog: catalog}, nil
}

// Connect opens a session for a process with no stored catalog, which it fetches from one of the
// servers at seeds. That copy can be slightly old; Catalog.Refresh returns a current one.
// If no seed answers within coreWait, it also accepts the redacted and untrusted copy of one of cellServers.
func Connect(
	ctx context.Context, coreWait time.Duration, credentials *pki.Credentials, seeds []netip.AddrPort, logger *slog.Logger, cellServers ...transport.Target,
) (*Session, error) {
	if len(seeds) == 0 {
		return nil, errors.New("connect to the cluster: no server address")
	}
	peer := transport.NewPeer(credentials, logger)
	encoded, err := fetchInitialState(ctx, coreWait, peer, seeds, cellServers)
	var state *catalog.State
	if err == nil {
		state, err = catalog.DecodeStateLazily(encoded)
	}
	if err != nil {
		peer.Close()
		return nil, fmt.Errorf("connect to the cluster: %w", err)
	}
	return Open(Options{Peer: peer, Lookup: readclient.Options{Timeout: commandReadTimeout}, State: state, Seeds: seeds, Logger: logger})
}

func fetchInitialState(ctx context.Context, coreWait time.Duration, peer *transport.Peer, seeds []netip.AddrPort, cellServers []transport.Target) ([]byte, error) {
	var targets []transport.Target
	for _, seed := range seeds {
		targets = append(targets, transport.Target{Address: seed})
	}
	if len(cellServers) > 0 {
		coreContext, cancel := context.WithTimeout(ctx, coreWait)
		defer cancel()
		if encoded, err := kvclient.FetchInitialState(coreContext, peer, targets); err == nil {
			return encoded, nil
		}
	}
	return kvclient.FetchInitialState(ctx, peer, append(targets, cellServers...))
}

// Close closes everything that the session holds.
func (s *Session) Close() error {
	err := s.Client.Close()
	s.Reads.Close()
	s.Routes.Close()
	s.Peer.Close()
	return err
}
