package signer

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/stripedns/stripedns/internal/base/metrics"
	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A gateway only has records signed.
var keyManagers = []pki.Role{pki.RoleServer, pki.RoleAdmin}

var (
	signMethod = transport.Method[signRequest, [][]byte]{Name: "signer.sign"}
	// generateMethod and importMethod return a key without storing it.
	generateMethod = transport.Method[generateRequest, SealedKey]{Name: "signer.generate", Roles: keyManagers}
	importMethod   = transport.Method[importRequest, SealedKey]{Name: "signer.import", Roles: []pki.Role{pki.RoleAdmin}}
	storeMethod    = transport.Method[SealedKey, struct{}]{Name: "signer.store", Roles: keyManagers}
	fetchMethod    = transport.Method[KeyName, SealedKey]{Name: "signer.fetch", Roles: keyManagers}
)

type signRequest struct {
	KeyName
	Messages [][]byte
}

type generateRequest struct {
	KeyType
	Apex  []byte
	IsKSK bool
}

type importRequest struct {
	KeyName
	PKCS8 []byte
}

// Service is the signer role of a server.
type Service struct {
	clusterID kv.ClusterID
	// secret opens keys. sealingSecret is the same, or a predecessor while secret is only staged.
	secret, sealingSecret atomic.Pointer[Secret]
	// rotationMutex orders the changes of both.
	rotationMutex sync.Mutex
	directory     string
	// keys maps KeyName.encode to the *PrivateKey of each key that has been loaded.
	keys           sync.Map
	signatureCount atomic.Uint64
}

// NewService returns a signer of the cluster clusterID that keeps its keys in directory.
func NewService(secret Secret, directory string, clusterID kv.ClusterID) (*Service, error) {
	s := &Service{directory: directory, clusterID: clusterID}
	err := s.loadSecrets(&secret, func(path string, owner kv.ClusterID) error {
		// The next rotation would overwrite it, and the backups of that cluster may need it.
		return os.Rename(path, path+"."+string(owner))
	})
	return s, cmp.Or(secretfile.CreateDirectory(directory), err)
}

// CheckSecret returns an error unless a signer of the cluster clusterID can start with the secret in the file at path, and its keys in directory.
func CheckSecret(path, directory string, clusterID kv.ClusterID) error {
	secret, err := ReadSecret(path)
	if err != nil {
		return err
	}
	s := &Service{directory: directory, clusterID: clusterID}
	return s.loadSecrets(&secret, func(string, kv.ClusterID) error { return nil })
}

// Serve makes peer answer the requests of other processes. client is that of this process.
func (s *Service) Serve(peer *transport.Peer, client *Client) {
	transport.Handle(peer, signMethod, func(ctx context.Context, request signRequest) ([][]byte, error) {
		// An administrator signs a zone before the catalog lists its keys.
		if transport.GetCaller(ctx).Role != pki.RoleAdmin {
			if err := client.authorizeRequest(ctx, request); err != nil {
				return nil, err
			}
		}
		return s.sign(ctx, request)
	})
	transport.Handle(peer, stageMethod, s.stageSecret)
	transport.Handle(peer, rotateMethod, s.rotateSecret)
	transport.Handle(peer, generateMethod, s.generateKey)
	transport.Handle(peer, importMethod, s.importKey)
	transport.Handle(peer, storeMethod, s.storeKey)
	transport.Handle(peer, fetchMethod, s.fetchKey)
}

// WriteMetrics implements metrics.Source.
func (s *Service) WriteMetrics(out metrics.Writer) {
	out.WriteCounter("dnssec_signatures_total", "Signatures that this signer has made.", s.signatureCount.Load())
}

func (s *Service) getPath(name KeyName) string {
	digest := sha256.Sum256(name.encode())
	return filepath.Join(s.directory, hex.EncodeToString(digest[:]))
}

// fetchKey seals the key anew, because its file may be older than the secret.
func (s *Service) fetchKey(_ context.Context, name KeyName) (SealedKey, error) {
	key, err := s.readKey(name)
	if err != nil {
		return SealedKey{}, err
	}
	return s.sealingSecret.Load().seal(name.Apex, key)
}

// readKey verifies the file, so that a damaged one is neither used nor handed out.
func (s *Service) readKey(name KeyName) (*PrivateKey, error) {
	sealed, err := os.ReadFile(s.getPath(name))
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return s.secret.Load().Open(SealedKey{name, sealed})
}

func (s *Service) loadKey(name KeyName) (*PrivateKey, error) {
	if key, isLoaded := s.keys.Load(string(name.encode())); isLoaded {
		return key.(*PrivateKey), nil
	}
	key, err := s.readKey(name)
	if err == nil {
		s.keys.Store(string(name.encode()), key)
	}
	return key, err
}

func (s *Service) storeKey(_ context.Context, key SealedKey) (struct{}, error) {
	if _, err := s.secret.Load().Open(key); err != nil {
		return struct{}{}, err
	}
	return struct{}{}, secretfile.Write(s.getPath(key.KeyName), key.Sealed)
}

func (s *Service) generateKey(_ context.Context, request generateRequest) (SealedKey, error) {
	key, err := request.generateKey(request.IsKSK)
	if err != nil {
		return SealedKey{}, err
	}
	return s.sealingSecret.Load().seal(request.Apex, key)
}

func (s *Service) importKey(_ context.Context, request importRequest) (SealedKey, error) {
	key, err := parsePKCS8(request.PKCS8, request.Public)
	if err != nil {
		return SealedKey{}, err
	}
	return s.sealingSecret.Load().seal(request.Apex, key)
}

func (s *Service) sign(ctx context.Context, request signRequest) ([][]byte, error) {
	key, err := s.loadKey(request.KeyName)
	if err != nil {
		return nil, err
	}
	s.signatureCount.Add(uint64(len(request.Messages)))
	return key.Sign(ctx, request.Apex, request.Public, request.Messages)
}
