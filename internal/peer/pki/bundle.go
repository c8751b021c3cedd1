package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/kv"
)

// DatagramSecretSize is the length in bytes of the secret that datagram keys are derived from.
const DatagramSecretSize = 32

const fileFormat = 1

// fileContent is the JSON form of a credentials file and of the authority file.
type fileContent struct {
	Format        int    `json:"format"`
	CACertificate string `json:"ca_certificate"`
	Certificate   string `json:"certificate"`
	Key           string `json:"key"`
	// DatagramSecret is that of generation 0.
	DatagramSecret DatagramSecret `json:"datagram_secret"`
	// ClusterID is empty in a cluster that was created with storage format 1 or 2.
	ClusterID kv.ClusterID `json:"cluster_id,omitempty"`
}

// bundle is a parsed fileContent. It is immutable.
type bundle struct {
	content fileContent
	keyPair tls.Certificate
	roots   *x509.CertPool
}

func newBundle(content fileContent) (*bundle, error) {
	if content.Format != fileFormat {
		return nil, fmt.Errorf("format is %d, expected %d", content.Format, fileFormat)
	}
	if len(content.DatagramSecret) != DatagramSecretSize && len(content.DatagramSecret) != realmSecretSize {
		return nil, fmt.Errorf("datagram_secret has %d bytes, expected %d", len(content.DatagramSecret), DatagramSecretSize)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM([]byte(content.CACertificate)) {
		return nil, errors.New("ca_certificate holds no PEM certificate")
	}
	keyPair, err := tls.X509KeyPair([]byte(content.Certificate), []byte(content.Key))
	if err != nil {
		return nil, fmt.Errorf("certificate and key: %w", err)
	}
	return &bundle{content: content, keyPair: keyPair, roots: roots}, nil
}

func parseBundle(data []byte) (*bundle, error) {
	var content fileContent
	if err := json.Unmarshal(data, &content); err != nil {
		return nil, fmt.Errorf("not a credentials file: %w", err)
	}
	return newBundle(content)
}

func loadBundle(path string) (*bundle, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	parsed, err := parseBundle(data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func (b *bundle) save(path string) error {
	data, err := json.MarshalIndent(b.content, "", "  ")
	if err != nil {
		return err
	}
	return secretfile.Write(path, append(data, '\n'))
}

// verify checks that the authority signed certificate and that it is valid at now.
func (b *bundle) verify(certificate *x509.Certificate, now time.Time) (Identity, error) {
	// The authority issues no certificate for the future, so a time before this one or the own one is that of a wrong clock.
	now = slices.MaxFunc([]time.Time{now, certificate.NotBefore, b.keyPair.Leaf.NotBefore}, time.Time.Compare)
	options := x509.VerifyOptions{Roots: b.roots, CurrentTime: now, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := certificate.Verify(options); err != nil {
		return Identity{}, err
	}
	return GetIdentity(certificate)
}
