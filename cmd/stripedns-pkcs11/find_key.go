//go:build cgo

package main

import (
	"crypto"
	"crypto/rsa"
	"errors"
	"fmt"
	"math/big"

	"github.com/ThalesGroup/crypto11"
)

var errNoKey = errors.New("the token has no private key with the label")

// findKey counts the private objects, because a token may hold one without its public object.
func (l *keyLocation) findKey(token *crypto11.Context) (crypto.Signer, error) {
	keys, err := token.FindPrivateKeys(nil, []byte(l.label))
	switch {
	case err != nil:
		return nil, err
	case len(keys) == 0:
		return nil, fmt.Errorf("%w %q", errNoKey, l.label)
	case len(keys) > 1:
		return nil, fmt.Errorf("the token has %d private keys with the label %q, expected 1", len(keys), l.label)
	}
	// Only the private object of an RSA key includes the public key (PKCS #11 Current Mechanisms 2.40, section 2.1.3).
	attributes, err := token.GetAttributes(keys[0], []crypto11.AttributeType{crypto11.CkaModulus, crypto11.CkaPublicExponent})
	if modulus, exponent := attributes[crypto11.CkaModulus], attributes[crypto11.CkaPublicExponent]; err == nil && len(modulus.Value) > 0 && len(exponent.Value) > 0 {
		return keyPair{keys[0], &rsa.PublicKey{N: new(big.Int).SetBytes(modulus.Value), E: int(new(big.Int).SetBytes(exponent.Value).Int64())}}, nil
	}
	pairs, err := token.FindKeyPairs(nil, []byte(l.label))
	if err != nil {
		return nil, err
	}
	if len(pairs) == 0 {
		return nil, fmt.Errorf("the token has the private key %q without its public key: store that as a public object with the same ID", l.label)
	}
	return pairs[0], nil
}

// keyPair is the crypto.Signer of a private object.
type keyPair struct {
	crypto11.PrivateKey
	public crypto.PublicKey
}

func (p keyPair) Public() crypto.PublicKey { return p.public }
