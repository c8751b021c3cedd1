package pki

import (
	"crypto/hkdf"
	"crypto/sha256"
	"slices"
)

const (
	// TagSize is the length in bytes of a Tag.
	TagSize = 8
	// realmSecretSize is that of a key and two tags.
	realmSecretSize = DatagramSecretSize + 2*TagSize
)

// Tag is a constant that lets a receiver discard junk cheaply. It authenticates nothing, because anyone on the path can copy it.
type Tag [TagSize]byte

// DatagramSecret is one generation of a secret. That of the core is DatagramSecretSize random bytes. That of a realm is derived from
// it, and also holds the core's tags, so that one socket filter passes the datagrams of every realm.
type DatagramSecret []byte

// Derive returns size bytes for the purpose that label names. The secret is uniformly random, and needs no extraction step.
func (s DatagramSecret) Derive(label string, size int) []byte {
	derived, err := hkdf.Expand(sha256.New, s, label, size)
	if err != nil {
		panic(err) // Only a size of several kilobytes fails.
	}
	return derived
}

// GetFilterTag returns the tag that begins the session of each datagram.
func (s DatagramSecret) GetFilterTag() Tag {
	if len(s) == realmSecretSize {
		return Tag(s[DatagramSecretSize:])
	}
	return Tag(s.Derive("stripedns datagram filter 1", TagSize))
}

// GetPreamble returns the tag that precedes a TLS handshake, if s is of generation 0.
func (s DatagramSecret) GetPreamble() Tag {
	if len(s) == realmSecretSize {
		return Tag(s[DatagramSecretSize+TagSize:])
	}
	return Tag(s.Derive("stripedns stream preamble 1", TagSize))
}

// DeriveForRealm returns the secret of the cells in realm, if s is that of the core. It reveals neither s nor that of another realm.
func (s DatagramSecret) DeriveForRealm(realm string) DatagramSecret {
	filterTag, preamble := s.GetFilterTag(), s.GetPreamble()
	return slices.Concat(s.Derive("stripedns realm secret 1"+realm, DatagramSecretSize), filterTag[:], preamble[:])
}
