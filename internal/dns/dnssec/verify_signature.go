package dnssec

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"encoding/binary"
	"math/big"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	rrsigLabelsOffset = 3
	// keyProtocol is the only value of that field in a DNSKEY record (RFC 4034, section 2.1.2).
	keyProtocol, keyProtocolOffset = 3, 2
)

// Verify returns nil if signature is the RRSIG record of key over rrset, whatever its validity period (RFC 4035, section 5.3).
// It works on the wire format, because the DNS library's text form preserves neither every name nor all record data.
func Verify(signature zone.Record, apex, key []byte, rrset []zone.Record) error {
	data, headerSize := signature.Data, rrsigSignerOffset+len(apex)
	if signature.Type != dns.TypeRRSIG || len(data) < headerSize {
		return dns.ErrSig
	}
	header := dnswire.AppendLower(slices.Clone(data[:rrsigSignerOffset]), data[rrsigSignerOffset:headerSize])
	if len(key) < KeyHeaderSize || !isMadeBy(data, key) || key[keyProtocolOffset] != keyProtocol || !HasFlag(key, dns.ZONE) ||
		!bytes.Equal(header[rrsigSignerOffset:], apex) {
		return dns.ErrKey
	}
	owner := getSignedOwner(signature.Name, int(data[rrsigLabelsOffset]))
	if owner == nil || len(rrset) == 0 || !zone.IsSubdomain(signature.Name, apex) {
		return dns.ErrRRset
	}
	signed := slices.Clone(rrset)
	for index := range signed {
		if signed[index].Type != binary.BigEndian.Uint16(data) || !bytes.Equal(signed[index].Name, signature.Name) {
			return dns.ErrRRset
		}
		signed[index].Name, signed[index].TTL = owner, binary.BigEndian.Uint32(data[rrsigTTLOffset:])
	}
	return verifyMessage(key, appendCanonical(header, signed), data[headerSize:])
}

// getSignedOwner returns name or the wildcard that a signature with labelCount covers, or nil if name has fewer labels (RFC 4035, section 5.3.2).
func getSignedOwner(name []byte, labelCount int) []byte {
	extraCount := -labelCount
	for suffix := name; len(suffix) > 1; suffix = zone.TrimLabel(suffix) {
		extraCount++
	}
	switch {
	case extraCount < 0:
		return nil
	case extraCount == 0:
		return name
	}
	for range extraCount {
		name = zone.TrimLabel(name)
	}
	return append([]byte("\x01*"), name...)
}

// verifyMessage takes the data of a DNSKEY record, and the signature field of an RRSIG record.
func verifyMessage(key, message, field []byte) error {
	if err := CheckVerifiable(key); err != nil {
		return err
	}
	algorithm, public := GetAlgorithm(key), key[KeyHeaderSize:]
	if algorithm == dns.ED25519 {
		if len(public) != ed25519.PublicKeySize || !ed25519.Verify(public, message, field) {
			return dns.ErrSig
		}
		return nil
	}
	hash := dns.AlgorithmToHash[algorithm]
	digest := hash.New()
	digest.Write(message)
	if IsRSA(algorithm) {
		exponent, modulus := parseRSAKey(key)
		return rsa.VerifyPKCS1v15(&rsa.PublicKey{N: modulus, E: int(exponent.Int64())}, hash, digest.Sum(nil), field)
	}
	curve := elliptic.P256()
	if hash == crypto.SHA384 {
		curve = elliptic.P384()
	}
	// RFC 6605, section 4: the key is a point without the prefix of SEC 1, and the signature is two integers of the hash's size.
	const uncompressedPrefix = 4
	point, err := ecdsa.ParseUncompressedPublicKey(curve, append([]byte{uncompressedPrefix}, public...))
	if size := hash.Size(); err != nil || len(field) != 2*size ||
		!ecdsa.Verify(point, digest.Sum(nil), new(big.Int).SetBytes(field[:size]), new(big.Int).SetBytes(field[size:])) {
		return dns.ErrSig
	}
	return nil
}
