package signer

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"fmt"
	"runtime"

	"github.com/miekg/dns"
	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// algorithms lists those that RFC 8624 allows for signing and Go implements. bitCount is the size of a generated key.
var algorithms = map[uint8]struct {
	hash     crypto.Hash
	bitCount int
}{
	dns.RSASHA256:       {crypto.SHA256, 2048},
	dns.RSASHA512:       {crypto.SHA512, 2048},
	dns.ECDSAP256SHA256: {crypto.SHA256, 256},
	dns.ECDSAP384SHA384: {crypto.SHA384, 384},
	dns.ED25519:         {0, 256},
}

// PrivateKey is a key pair of a zone.
type PrivateKey struct {
	// Public is the data of the DNSKEY record.
	Public  []byte
	private crypto.Signer
}

// CheckAlgorithm returns an error unless the cluster can sign with the algorithm.
func CheckAlgorithm(algorithm uint8) error {
	if _, isSupported := algorithms[algorithm]; !isSupported {
		return fmt.Errorf("DNSSEC algorithm %d is not supported, expected 8, 10, 13, 14 or 15", algorithm)
	}
	return nil
}

// GenerateKey returns a new key pair.
func GenerateKey(algorithm uint8, isKSK bool) (*PrivateKey, error) {
	return KeyType{Algorithm: algorithm}.generateKey(isKSK)
}

// maxRSABitCount is the limit of RFC 5702, section 2.
const maxRSABitCount = 4096

// KeyType describes a key to generate.
type KeyType struct {
	Algorithm uint8
	// MinBitCount raises the size of an RSA key above the default.
	MinBitCount int `cbor:",omitempty"`
}

// GetKeyType returns the type of a successor of the DNSKEY record with this data.
func GetKeyType(key []byte) KeyType {
	return KeyType{dnssec.GetAlgorithm(key), dnssec.GetBitCount(key)}
}

func (t KeyType) generateKey(isKSK bool) (*PrivateKey, error) {
	algorithm, bitCount := t.Algorithm, algorithms[t.Algorithm].bitCount
	if err := CheckAlgorithm(algorithm); err != nil {
		return nil, err
	}
	if dnssec.IsRSA(algorithm) {
		bitCount = min(max(bitCount, t.MinBitCount), maxRSABitCount)
	}
	public := &dns.DNSKEY{Hdr: dns.RR_Header{Name: ".", Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: dns.ZONE, Protocol: 3,
		Algorithm: algorithm}
	if isKSK {
		public.Flags |= dns.SEP
	}
	private, err := public.Generate(bitCount)
	if err != nil {
		return nil, err
	}
	record, err := zone.NewRecord(public)
	if err != nil {
		return nil, err
	}
	if dnssec.GetKeyTag(record.Data) == 0 {
		return t.generateKey(isKSK) // Some software takes the tag 0 for a missing one.
	}
	return newPrivateKey(record.Data, private)
}

func newPrivateKey(public []byte, private crypto.PrivateKey) (*PrivateKey, error) {
	if rsaKey, isRSA := private.(*rsa.PrivateKey); isRSA {
		rsaKey.Precompute()
	}
	signer, isSigner := private.(crypto.Signer)
	if !isSigner || len(public) < 5 {
		return nil, errors.New("the key is not a DNSSEC key pair")
	}
	return &PrivateKey{Public: public, private: signer}, CheckAlgorithm(dnssec.GetAlgorithm(public))
}

// sign returns the signature field of an RRSIG record. Without a source of randomness ECDSA is
// deterministic (RFC 6979), so a restored machine cannot repeat a nonce.
func (k *PrivateKey) sign(message []byte) ([]byte, error) {
	hash := algorithms[dnssec.GetAlgorithm(k.Public)].hash
	if hash != 0 {
		digest := hash.New()
		digest.Write(message)
		message = digest.Sum(nil)
	}
	signature, err := k.private.Sign(nil, message, hash)
	if _, isECDSA := k.private.Public().(*ecdsa.PublicKey); err != nil || !isECDSA {
		return signature, err
	}
	// RFC 6605, section 4: two integers of the hash's size.
	input, fields := cryptobyte.String(signature), make([]byte, 2*hash.Size())
	var first, second []byte
	if !input.ReadASN1(&input, asn1.SEQUENCE) || !input.ReadASN1Integer(&first) || !input.ReadASN1Integer(&second) ||
		max(len(first), len(second)) > hash.Size() {
		return nil, errors.New("the ECDSA key does not match its algorithm")
	}
	copy(fields[hash.Size()-len(first):], first)
	copy(fields[len(fields)-len(second):], second)
	return fields, nil
}

// Sign implements dnssec.Signer for this key alone.
func (k *PrivateKey) Sign(ctx context.Context, _, key []byte, messages [][]byte) (signatures [][]byte, err error) {
	if !bytes.Equal(key, k.Public) {
		return nil, fmt.Errorf("key %d is requested, but key %d is loaded", dnssec.GetKeyTag(key), dnssec.GetKeyTag(k.Public))
	}
	signatures = make([][]byte, len(messages))
	for index, message := range messages {
		if signatures[index], err = k.sign(message); err != nil || ctx.Err() != nil {
			return nil, errors.Join(err, ctx.Err())
		}
		if index%8 == 7 {
			runtime.Gosched() // The server's lookups must not wait for a whole batch.
		}
	}
	return signatures, nil
}

// checkPair returns an error unless the private key belongs to the public one.
func (k *PrivateKey) checkPair(apex []byte) error {
	rrset := []zone.Record{{Name: apex, Type: dns.TypeDNSKEY, Data: k.Public}}
	signature, err := dnssec.SignOffline(context.Background(), k, k.Public, rrset, 0, 0)
	if err != nil {
		return err
	}
	return dnssec.Verify(signature, apex, k.Public, rrset)
}

func parsePKCS8(encoded, public []byte) (*PrivateKey, error) {
	private, err := x509.ParsePKCS8PrivateKey(encoded)
	if err != nil {
		return nil, err
	}
	return newPrivateKey(public, private)
}
