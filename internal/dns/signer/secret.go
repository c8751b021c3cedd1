package signer

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/base/errorcode"
	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// sealedKeyFormat is the first byte of a sealed key. AES-256-GCM of the key in PKCS #8 follows.
const sealedKeyFormat = 1

// ErrOtherSecret means that a secret does not open a sealed key.
var ErrOtherSecret = errorcode.New("other-signing-secret", "is damaged, or sealed with another signing secret")

const secretSize = 32

// Secret is the signing secret, which seals private keys, with the ones that it has replaced.
type Secret struct {
	// versions has the newest first. That one seals, and all of them open.
	versions [][secretSize]byte
}

// NewSecret returns a random secret.
func NewSecret() Secret { return new(Secret).MakeSuccessor() }

// MakeSuccessor returns a random secret that also opens what s opens.
func (s *Secret) MakeSuccessor() Secret {
	versions := append(make([][secretSize]byte, 1), s.versions...)
	_, _ = rand.Read(versions[0][:]) // It never returns an error.
	return Secret{versions}
}

// ReadSecret reads a file whose lines have 64 hexadecimal digits each.
func ReadSecret(path string) (Secret, error) {
	text, err := readText(path)
	if err != nil {
		return Secret{}, err
	}
	secret, isValid := parseSecret(text)
	if !isValid {
		return Secret{}, fmt.Errorf("%s is not a signing secret: expected 64 hexadecimal digits on each line", path)
	}
	return secret, nil
}

func parseSecret(text string) (secret Secret, isValid bool) {
	for line := range strings.FieldsSeq(text) {
		decoded, err := hex.DecodeString(line)
		if err != nil || len(decoded) != secretSize {
			return Secret{}, false
		}
		secret.versions = append(secret.versions, [secretSize]byte(decoded))
	}
	return secret, len(secret.versions) > 0
}

func (s *Secret) formatText() (text []byte) {
	for _, version := range s.versions {
		text = append(hex.AppendEncode(text, version[:]), '\n')
	}
	return text
}

// ListLines returns the lines of the secret's file, newest first.
func (s *Secret) ListLines() []string { return strings.Fields(string(s.formatText())) }

// Save writes the file that ReadSecret reads.
func (s *Secret) Save(path string) error { return secretfile.Write(path, s.formatText()) }

func newCipher(version [secretSize]byte) cipher.AEAD {
	// Neither fails for a key of this size.
	block, _ := aes.NewCipher(version[:])
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// decrypt returns nil if no version of the secret has sealed ciphertext with this associated data.
func (s *Secret) decrypt(ciphertext, associated []byte) []byte {
	for _, version := range s.versions {
		if plaintext, err := newCipher(version).Open(nil, nil, ciphertext, associated); err == nil {
			return plaintext
		}
	}
	return nil
}

// KeyName identifies a private key.
type KeyName struct {
	// Apex is the zone's name, and Public the data of the DNSKEY record.
	Apex, Public []byte
}

func (n KeyName) encode() []byte { return slices.Concat(n.Apex, n.Public) }

func (n KeyName) String() string {
	if zone.MeasureName(n.Apex) == 0 {
		return "a key of a malformed name"
	}
	return fmt.Sprintf("key %d of zone %s", dnssec.GetKeyTag(n.Public), zone.FormatName(n.Apex))
}

// SealedKey is a private key that only the signing secret opens.
type SealedKey struct {
	KeyName
	Sealed []byte
}

func (s *Secret) seal(apex []byte, key *PrivateKey) (SealedKey, error) {
	name := KeyName{apex, key.Public}
	encoded, err := x509.MarshalPKCS8PrivateKey(key.private)
	return SealedKey{name, newCipher(s.versions[0]).Seal([]byte{sealedKeyFormat}, nil, encoded, name.encode())}, err
}

// Open returns the private key.
func (s *Secret) Open(key SealedKey) (*PrivateKey, error) {
	if len(key.Sealed) == 0 || key.Sealed[0] != sealedKeyFormat {
		return nil, fmt.Errorf("%s is sealed in an unknown format", key.KeyName)
	}
	encoded := s.decrypt(key.Sealed[1:], key.encode())
	if encoded == nil {
		return nil, fmt.Errorf("%s %w", key.KeyName, ErrOtherSecret)
	}
	return parsePKCS8(encoded, key.Public)
}
