package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"time"
)

// signatureContext precedes each signed message. TLS signs with the same key, and lets a client choose at most the first 32 bytes.
const signatureContext = "stripedns signature of a peer's message, version 1\x00"

var errSignatureMismatch = errors.New("the signature does not match the message")

func hashMessage(message []byte) []byte {
	digest := sha256.Sum256(slices.Concat([]byte(signatureContext), message))
	return digest[:]
}

// Sign returns the proof that VerifySignature needs: the size of an ECDSA signature in one byte, the signature and the certificate.
func (c *Credentials) Sign(message []byte) ([]byte, error) {
	keyPair := &c.getBundle().keyPair
	key, isECDSA := keyPair.PrivateKey.(*ecdsa.PrivateKey)
	if !isECDSA {
		return nil, fmt.Errorf("the private key is a %T, expected an ECDSA key", keyPair.PrivateKey)
	}
	signature, err := key.Sign(rand.Reader, hashMessage(message), crypto.SHA256)
	if err != nil {
		return nil, err
	}
	return slices.Concat([]byte{byte(len(signature))}, signature, keyPair.Leaf.Raw), nil
}

// SplitProof returns the parts of a result of Sign. Both are empty if proof is truncated.
func SplitProof(proof []byte) (signature, certificate []byte) {
	if len(proof) == 0 || len(proof) <= int(proof[0]) {
		return nil, nil
	}
	end := 1 + int(proof[0])
	return proof[1:end], proof[end:]
}

// IsOfCluster reports whether the cluster's authority has issued a DER-encoded certificate, which may have expired.
func (c *Credentials) IsOfCluster(encoded []byte) bool {
	certificate, err := x509.ParseCertificate(encoded)
	block, _ := pem.Decode([]byte(c.getBundle().content.CACertificate)) // newBundle has parsed it.
	authority, authorityErr := x509.ParseCertificate(block.Bytes)
	return err == nil && authorityErr == nil && certificate.CheckSignatureFrom(authority) == nil
}

// VerifySignature returns the identity of the cluster's peer whose Sign has returned proof for message.
func (c *Credentials) VerifySignature(message, proof []byte) (Identity, error) {
	signature, encoded := SplitProof(proof)
	if len(encoded) == 0 {
		return Identity{}, errSignatureMismatch
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return Identity{}, err
	}
	if key, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey); !isECDSA || !ecdsa.VerifyASN1(key, hashMessage(message), signature) {
		return Identity{}, errSignatureMismatch
	}
	return c.getBundle().verify(certificate, time.Now())
}
