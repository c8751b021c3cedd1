// Package tsigstore keeps the secrets of the TSIG keys that are withheld from gateways.
//
// Every process can read the catalog, so the catalog holds only the hash of such a secret. Each server keeps the secrets as
// files that are named by their hash, and hands them only to servers and administrators. The hash also authenticates a copy.
package tsigstore

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/base/timeutil"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

const (
	callTimeout         = 3 * time.Second
	replicationInterval = time.Second
	maxAskedCount       = 3 * kv.GroupSize
)

var (
	storeMethod = transport.Method[[]byte, struct{}]{Name: "tsig.store", Roles: []pki.Role{pki.RoleAdmin}}
	fetchMethod = transport.Method[[]byte, []byte]{Name: "tsig.fetch", Roles: []pki.Role{pki.RoleAdmin, pki.RoleServer}}

	errNotStored = errors.New("the server lacks the secret")
)

// Store is the access of a server or an administrator to the withheld secrets. It is safe for concurrent use.
type Store struct {
	Routes  *kvclient.Routes
	Catalog *catalog.Catalog
	// Directory is empty for an administrator.
	Directory string

	// secrets maps a hash, as a string, to its secret.
	secrets sync.Map
}

// hashSecret adds a prefix, because HMAC-SHA256 uses the plain hash of a secret above 64 bytes as its key (RFC 2104, section 2).
func hashSecret(secret []byte) []byte {
	hash := sha256.Sum256(append([]byte("stripedns withheld TSIG key\x00"), secret...))
	return hash[:]
}

// Withhold returns key with the hash in place of its secret.
func Withhold(key access.Credential) access.Credential {
	key.Secret, key.IsWithheld = hashSecret(key.Secret), true
	return key
}

// WriteSecret stores secret in the directory of a server's Store.
func WriteSecret(directory string, secret []byte) error {
	if err := secretfile.CreateDirectory(directory); err != nil {
		return err
	}
	return secretfile.Write(filepath.Join(directory, hex.EncodeToString(hashSecret(secret))), secret)
}

// FindSecret returns the secret of key without I/O, or nil if this process lacks it. The Store of a gateway is nil.
func (s *Store) FindSecret(key *access.Credential) []byte {
	if !key.IsWithheld {
		return key.Secret
	}
	if s != nil {
		if secret, isKnown := s.secrets.Load(string(key.Secret)); isKnown {
			return secret.([]byte)
		}
	}
	return nil
}

// FetchSecret is FindSecret that also reads the disk, and asks the servers.
func (s *Store) FetchSecret(ctx context.Context, key *access.Credential) ([]byte, error) {
	if secret := s.FindSecret(key); secret != nil || !key.IsWithheld {
		return secret, nil
	}
	if s == nil {
		return nil, fmt.Errorf("TSIG key %s is withheld from gateways", key.Name)
	}
	secret, err := s.readSecret(ctx, key.Secret)
	if err != nil {
		if secret, err = s.askServers(ctx, key.Secret); err == nil && s.Directory != "" {
			err = WriteSecret(s.Directory, secret)
		}
	}
	if secret != nil {
		s.secrets.Store(string(key.Secret), secret)
	}
	if err != nil {
		return nil, fmt.Errorf("fetch the secret of TSIG key %s: %w", key.Name, err)
	}
	return secret, nil
}

func (s *Store) readSecret(_ context.Context, hash []byte) ([]byte, error) {
	secret, err := os.ReadFile(filepath.Join(s.Directory, hex.EncodeToString(hash)))
	if err != nil || !bytes.Equal(hashSecret(secret), hash) {
		return nil, errNotStored
	}
	return secret, nil
}

// askServers asks the metadata group, which receives a secret first, and some other servers in case that group is down.
func (s *Store) askServers(ctx context.Context, hash []byte) (_ []byte, err error) {
	state := s.Catalog.GetState()
	servers := slices.Clone(state.Groups[kv.CatalogShard].Servers[:])
	for _, index := range rand.Perm(len(state.Servers)) {
		if id := state.Servers[index].ID; len(servers) < maxAskedCount && !slices.Contains(servers, id) {
			servers = append(servers, id)
		}
	}
	responses := callServers(ctx, s.Routes, fetchMethod, hash, servers)
	for range cap(responses) {
		response := <-responses
		if response.err == nil && bytes.Equal(hashSecret(response.value), hash) {
			return response.value, nil
		}
		err = response.err
	}
	return nil, errors.Join(errors.New("no server that was asked has it"), err)
}

type response[T any] struct {
	value T
	err   error
}

// callServers calls all servers concurrently. The channel receives as many responses as its capacity.
func callServers[T any](
	ctx context.Context, routes *kvclient.Routes, method transport.Method[[]byte, T], request []byte, servers []kv.ServerID,
) <-chan response[T] {
	responses := make(chan response[T], len(servers))
	for _, id := range servers {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, callTimeout)
			defer cancel()
			value, err := kvclient.Call(ctx, routes, id, method, request)
			responses <- response[T]{value, err}
		}()
	}
	return responses
}

// Prepare returns the form of a new credential that the catalog stores. If that lacks the secret, a quorum of the metadata
// group has synced the secret, so that it survives as the catalog does.
func (s *Store) Prepare(ctx context.Context, credential access.Credential) (access.Credential, error) {
	state := s.Catalog.GetState()
	if credential.Kind != access.TSIGKey || !state.WithholdsKey(&credential.Scope) {
		return credential, nil
	}
	if err := credential.Validate(); err != nil {
		return credential, err
	}
	return s.storeSecret(ctx, state, credential)
}

// PreparePrimary is Prepare for the key of a secondary zone's primary. It changes primary.
func (s *Store) PreparePrimary(ctx context.Context, primary *catalog.Primary) error {
	state := s.Catalog.GetState()
	if len(primary.Secret) == 0 || state.TrustsGateways || state.GetFormat() < kv.Format5 {
		return nil
	}
	key, err := s.storeSecret(ctx, state, *primary.GetKey())
	primary.Secret, primary.IsWithheld = key.Secret, key.IsWithheld
	return err
}

// storeSecret returns credential without its secret once a quorum of the metadata group has synced that.
func (s *Store) storeSecret(ctx context.Context, state *catalog.State, credential access.Credential) (access.Credential, error) {
	var failures []error
	responses := callServers(ctx, s.Routes, storeMethod, credential.Secret, state.Groups[kv.CatalogShard].Servers[:])
	for storedCount := 0; storedCount <= kv.ParityFragments; {
		if response := <-responses; response.err == nil {
			storedCount++
		} else if failures = append(failures, response.err); len(failures) > kv.ParityFragments {
			return credential, fmt.Errorf("store the secret of TSIG key %s: %w: %w", credential.Name, kv.ErrNoQuorum, response.err)
		}
	}
	return Withhold(credential), nil
}

// Serve answers the requests of other servers and of administrators.
func (s *Store) Serve(peer *transport.Peer) {
	transport.Handle(peer, fetchMethod, s.readSecret)
	transport.Handle(peer, storeMethod, func(_ context.Context, secret []byte) (struct{}, error) {
		return struct{}{}, WriteSecret(s.Directory, secret)
	})
}

// Run loads or copies the secret of each withheld key of the catalog, until ctx is done.
func (s *Store) Run(ctx context.Context, logger *slog.Logger) {
	var replicated, reported *catalog.State
	for ; ctx.Err() == nil; _ = timeutil.Sleep(ctx, replicationInterval) {
		state := s.Catalog.GetState()
		if state == replicated {
			continue
		}
		var failures error
		for _, credential := range state.ListCredentials() {
			_, err := s.FetchSecret(ctx, credential)
			failures = errors.Join(failures, err)
		}
		for served := range state.VisitZones {
			if served.IsSecondary() {
				_, err := s.FetchSecret(ctx, served.Settings.Primary.GetKey())
				failures = errors.Join(failures, err)
			}
		}
		if failures == nil {
			replicated = state
		} else if state != reported && ctx.Err() == nil {
			reported = state
			logger.Warn("this server cannot verify a TSIG key yet", "error", failures)
		}
	}
}
