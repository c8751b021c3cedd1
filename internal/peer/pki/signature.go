package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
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

// VerifySignature returns the identity of the cluster's peer whose Sign has returned proof for message.
func (c *Credentials) VerifySignature(message, proof []byte) (Identity, error) {
	if len(proof) == 0 || len(proof) <= int(proof[0]) {
		return Identity{}, errSignatureMismatch
	}
	end := 1 + int(proof[0])
	certificate, err := x509.ParseCertificate(proof[end:])
	if err != nil {
		return Identity{}, err
	}
	if key, isECDSA := certificate.PublicKey.(*ecdsa.PublicKey); !isECDSA || !ecdsa.VerifyASN1(key, hashMessage(message), proof[1:end]) {
		return Identity{}, errSignatureMismatch
	}
	return c.getBundle().verify(certificate, time.Now())
}
