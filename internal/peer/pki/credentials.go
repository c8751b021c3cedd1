package pki

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// Credentials are the certificate, key and first datagram secret of one process or administrator.
// They are safe for concurrent use.
type Credentials struct {
	// path is empty unless the credentials were loaded from a file.
	path string

	mutex    sync.Mutex // guards the fields below
	bundle   *bundle
	identity Identity
	fileInfo os.FileInfo
	// reloadFailure is the last reported error, or "" if the file of fileInfo is in use.
	reloadFailure string
}

func newCredentials(parsed *bundle) (*Credentials, error) {
	if expiry := parsed.keyPair.Leaf.NotAfter; time.Now().After(expiry) {
		return nil, fmt.Errorf("the certificate expired on %s: renew it with `stripedns cert rotate`, with --admin for a cluster file",
			expiry.Format(time.DateOnly))
	}
	identity, err := parsed.verify(parsed.keyPair.Leaf, time.Now())
	if err != nil {
		return nil, err
	}
	return &Credentials{bundle: parsed, identity: identity}, nil
}

// ParseCredentials parses the content of a credentials file.
func ParseCredentials(data []byte) (*Credentials, error) {
	parsed, err := parseBundle(data)
	if err != nil {
		return nil, err
	}
	return newCredentials(parsed)
}

// LoadCredentials reads the file at path. If the file is later replaced with a new certificate of
// the same cluster, role and ID, the next TLS handshake uses it.
func LoadCredentials(path string) (*Credentials, error) {
	fileInfo, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	parsed, err := loadBundle(path)
	if err != nil {
		return nil, err
	}
	credentials, err := newCredentials(parsed)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	credentials.path, credentials.fileInfo = path, fileInfo
	return credentials, nil
}

// Save replaces the file at path atomically, with mode 0600.
func (c *Credentials) Save(path string) error { return c.getBundle().save(path) }

// MarshalJSON returns the content of a credentials file.
func (c *Credentials) MarshalJSON() ([]byte, error) { return json.Marshal(c.getBundle().content) }

// Identity returns the identity in the certificate.
func (c *Credentials) Identity() Identity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maybeReloadLocked()
	return c.identity
}

// ExpiresAt returns the end of the certificate's validity.
func (c *Credentials) ExpiresAt() time.Time { return c.getBundle().keyPair.Leaf.NotAfter }

// DatagramSecret returns the secret of generation 0. The caller must not modify it.
func (c *Credentials) DatagramSecret() DatagramSecret { return c.getBundle().content.DatagramSecret }

// GetClusterID returns the empty ID if the cluster was created with storage format 1 or 2.
func (c *Credentials) GetClusterID() kv.ClusterID { return c.getBundle().content.ClusterID }

// GetCertificate is the tls.Config.GetCertificate of an HTTPS listener.
func (c *Credentials) GetCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &c.getBundle().keyPair, nil
}

// NewPeerConfig returns the mutual TLS configuration for either end of one peer connection.
// authorize receives the other end's identity, once its certificate is verified, and may reject it.
func (c *Credentials) NewPeerConfig(authorize func(Identity) error) *tls.Config {
	current := c.getBundle()
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		CurvePreferences:       []tls.CurveID{tls.X25519},
		Certificates:           []tls.Certificate{current.keyPair},
		ClientAuth:             tls.RequireAnyClientCert,
		SessionTicketsDisabled: true,
		// Peers are named by role and ID, not by host name; VerifyConnection checks the chain.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if len(state.PeerCertificates) == 0 {
				return errors.New("peer sent no certificate")
			}
			identity, err := current.verify(state.PeerCertificates[0], time.Now())
			if err != nil {
				return err
			}
			return authorize(identity)
		},
	}
}

func (c *Credentials) getBundle() *bundle {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maybeReloadLocked()
	return c.bundle
}

// maybeReloadLocked adopts a changed file. An unusable file is reported once, and read again at each call, because
// a change of its owner or mode leaves its size and time as they are.
func (c *Credentials) maybeReloadLocked() {
	if c.path == "" {
		return
	}
	fileInfo, err := os.Stat(c.path)
	if err != nil || os.SameFile(fileInfo, c.fileInfo) && fileInfo.ModTime().Equal(c.fileInfo.ModTime()) && fileInfo.Size() == c.fileInfo.Size() {
		return
	}
	if err := c.reloadLocked(); err != nil {
		if c.reloadFailure != err.Error() {
			c.reloadFailure = err.Error()
			slog.Error("keeping the previous credentials", "path", c.path, "error", err)
		}
		return
	}
	c.fileInfo, c.reloadFailure = fileInfo, ""
	slog.Info("reloaded credentials", "path", c.path, "serial", c.identity.Serial)
}

func (c *Credentials) reloadLocked() error {
	loaded, err := LoadCredentials(c.path)
	switch {
	case err != nil:
		return err
	case !bytes.Equal(loaded.bundle.content.DatagramSecret, c.bundle.content.DatagramSecret):
		return errors.New("the file belongs to another cluster")
	case loaded.identity.Role != c.identity.Role || loaded.identity.ID != c.identity.ID:
		return fmt.Errorf("the file is for %s, expected %s", loaded.identity, c.identity)
	}
	c.bundle, c.identity = loaded.bundle, loaded.identity
	return nil
}
