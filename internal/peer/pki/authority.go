package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"strconv"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

const (
	authorityLifetime   = 30 * 365 * 24 * time.Hour
	certificateLifetime = 5 * 365 * 24 * time.Hour
	// lifetimeSpread is the most that is added at random to certificateLifetime. Forgotten certificates
	// then stop one process after another, weeks apart, and not the whole cluster at once.
	lifetimeSpread = 365 * 24 * time.Hour
	// maxClockSkew backdates certificates, so that a peer with a slow clock accepts a new one.
	maxClockSkew = 24 * time.Hour
)

// Authority signs a cluster's certificates. It is safe for concurrent use.
type Authority struct{ bundle *bundle }

// NewAuthority generates the authority and the first datagram secret of a new cluster.
func NewAuthority() (*Authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "stripedns cluster " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}
	content, err := generateKeyPair(template, authorityLifetime, nil)
	if err != nil {
		return nil, err
	}
	content.CACertificate = content.Certificate
	content.DatagramSecret = NewDatagramSecret()
	parsed, err := newBundle(content)
	if err != nil {
		return nil, err
	}
	return &Authority{parsed}, nil
}

// WithClusterID returns a copy of the authority whose file and credentials name the cluster id.
func (a *Authority) WithClusterID(id kv.ClusterID) *Authority {
	named := *a.bundle
	named.content.ClusterID = id
	return &Authority{&named}
}

// NewDatagramSecret returns DatagramSecretSize random bytes.
func NewDatagramSecret() []byte {
	secret := make([]byte, DatagramSecretSize)
	_, _ = rand.Read(secret)
	return secret
}

// LoadAuthority reads a file that Authority.Save wrote.
func LoadAuthority(path string) (*Authority, error) {
	parsed, err := loadBundle(path)
	if err != nil {
		return nil, err
	}
	if !parsed.keyPair.Leaf.IsCA {
		return nil, fmt.Errorf("%s: holds the credentials of %q, expected a certificate authority", path, parsed.keyPair.Leaf.Subject.CommonName)
	}
	return &Authority{parsed}, nil
}

// Save replaces the file at path atomically, with mode 0600.
func (a *Authority) Save(path string) error { return a.bundle.save(path) }

// CACertificate returns the authority's certificate in PEM.
func (a *Authority) CACertificate() string { return a.bundle.content.CACertificate }

// Issue returns credentials with a new key. hosts are the IP addresses and DNS names under which
// HTTPS clients reach the subject.
func (a *Authority) Issue(role Role, id uint32, hosts ...string) (*Credentials, error) {
	return a.IssueFor(Identity{Role: role, ID: id}, hosts...)
}

// IssueFor is Issue for the role, the ID and the realm of subject. With a realm, the credentials hold only its datagram secret.
func (a *Authority) IssueFor(subject Identity, hosts ...string) (*Credentials, error) {
	template := &x509.Certificate{
		Subject: pkix.Name{
			CommonName:         subject.String(),
			OrganizationalUnit: []string{string(subject.Role)},
			SerialNumber:       strconv.FormatUint(uint64(subject.ID), 10),
		},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth},
	}
	secret := a.bundle.content.DatagramSecret
	if subject.Realm != "" {
		template.Subject.Locality, secret = []string{subject.Realm}, secret.DeriveForRealm(subject.Realm)
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	content, err := generateKeyPair(template, certificateLifetime+mathrand.N(lifetimeSpread), a.bundle)
	if err != nil {
		return nil, fmt.Errorf("issue %s: %w", template.Subject.CommonName, err)
	}
	content.CACertificate, content.DatagramSecret = a.CACertificate(), secret
	content.ClusterID = a.bundle.content.ClusterID
	parsed, err := newBundle(content)
	if err != nil {
		return nil, err
	}
	return newCredentials(parsed)
}

// Reissue returns new credentials with the role, ID and hosts of those in data, the content of a
// credentials file, and the identity of the old certificate. That one may have expired.
func (a *Authority) Reissue(data []byte) (*Credentials, Identity, error) {
	parsed, err := parseBundle(data)
	if err != nil {
		return nil, Identity{}, err
	}
	certificate := parsed.keyPair.Leaf
	if certificate.CheckSignatureFrom(a.bundle.keyPair.Leaf) != nil {
		return nil, Identity{}, errors.New("the credentials belong to another cluster")
	}
	old, err := GetIdentity(certificate)
	if err != nil {
		return nil, Identity{}, err
	}
	hosts := certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	rotated, err := a.IssueFor(old, hosts...)
	return rotated, old, err
}

// generateKeyPair returns a new key and its certificate, self-signed if issuer is nil.
// The curve is P-256 because browsers reject Ed25519 certificates.
func generateKeyPair(template *x509.Certificate, lifetime time.Duration, issuer *bundle) (fileContent, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return fileContent{}, err
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-maxClockSkew), time.Now().Add(lifetime)
	parent, signer := template, any(key)
	if issuer != nil {
		parent, signer = issuer.keyPair.Leaf, issuer.keyPair.PrivateKey
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return fileContent{}, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	return fileContent{
		Format:      fileFormat,
		Certificate: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		Key:         string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
	}, err
}
