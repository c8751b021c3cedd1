package signer

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

// ErrUnknownKey means that a private key belongs to none of the DNSKEY records that it was compared with.
var ErrUnknownKey = errors.New("it is not the private key of a DNSKEY record")

// readText returns a file without its byte order mark, and without white space at the ends of its lines.
func readText(path string) (string, error) {
	content, err := os.ReadFile(path)
	var text strings.Builder
	for line := range strings.Lines(strings.TrimPrefix(string(content), "\ufeff")) {
		text.WriteString(strings.TrimRight(line, " \t\r\n") + "\n")
	}
	return text.String(), err
}

// parseRecords parses text, a part of the master file at path, whose names are absolute.
func parseRecords(text, path string) (records []zone.Record, err error) {
	parser := dns.NewZoneParser(strings.NewReader(text), ".", path)
	parser.SetDefaultTTL(0)
	for parsed, isParsed := parser.Next(); isParsed; parsed, isParsed = parser.Next() {
		record, err := zone.NewRecord(parsed)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, record)
	}
	return records, parser.Err()
}

// ReadPublicKeys returns the data of the DNSKEY records of apex in a file, such as BIND's Kexample.+013+12345.key or the
// output of dig. There is at least one.
func ReadPublicKeys(path string, apex []byte) (keys [][]byte, err error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	records, err := parseRecords(text, path)
	if err != nil {
		return nil, err
	}
	for _, record := range records {
		if record.Type != dns.TypeDNSKEY {
			continue
		}
		if !bytes.Equal(record.Name, apex) {
			return nil, fmt.Errorf("%s is a key of zone %s, expected %s", path, zone.FormatName(record.Name), zone.FormatName(apex))
		}
		keys = append(keys, record.Data)
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("%s has no DNSKEY record", path)
	}
	return keys, nil
}

// KeyFile names a private key in BIND's .private format or in a PEM format.
type KeyFile struct {
	Path string
	// Flags, unless 0, are those of the DNSKEY record if the key has none yet.
	Flags uint16
}

// FileKey is the content of a KeyFile.
type FileKey struct {
	*PrivateKey
	fields bindFields
}

// Read returns the key. Its DNSKEY record is one of candidates, or is in the .key file beside it, or follows from Flags.
func (f KeyFile) Read(apex []byte, candidates [][]byte) (*FileKey, error) {
	text, err := readText(f.Path)
	if err != nil {
		return nil, err
	}
	if stem, hasSuffix := strings.CutSuffix(f.Path, ".private"); hasSuffix {
		public, err := ReadPublicKeys(stem+".key", apex)
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
		candidates = slices.Concat(candidates, public)
	}
	key := new(FileKey)
	var private crypto.PrivateKey
	if block, _ := pem.Decode([]byte(text)); block != nil {
		private, err = parsePEM([]byte(text))
	} else {
		key.fields = parseBINDFields(text)
		private, err = key.fields.parseKey()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	if f.Flags != 0 {
		public, err := MakeDNSKEY(private, f.Flags, key.fields.getAlgorithm())
		if err != nil {
			return nil, fmt.Errorf("%s: %w", f.Path, err)
		}
		candidates = append(slices.Clip(candidates), public)
	}
	key.PrivateKey, err = MatchKey(private, apex, candidates)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	return key, nil
}

// IsActive reports whether the dates in the file, if any, let the key sign at the Unix time now.
func (k *FileKey) IsActive(now int64) bool {
	getDate := func(field string, missing int64) int64 {
		date, err := time.Parse("20060102150405", k.fields[field])
		if err != nil {
			return missing
		}
		return date.Unix()
	}
	return getDate("activate", 0) <= now && now < min(getDate("inactive", math.MaxInt64), getDate("delete", math.MaxInt64))
}

// MatchKey pairs private, a crypto.Signer, with the first of candidates that is its DNSKEY record.
func MatchKey(private crypto.PrivateKey, apex []byte, candidates [][]byte) (*PrivateKey, error) {
	own, err := MakeDNSKEY(private, 0, 0)
	if err != nil {
		return nil, err
	}
	for _, public := range candidates {
		if !bytes.Equal(public[dnssec.KeyHeaderSize:], own[dnssec.KeyHeaderSize:]) {
			continue
		}
		key, err := newPrivateKey(public, private)
		if err != nil {
			return nil, err
		}
		if err := key.checkPair(apex); err != nil {
			return nil, fmt.Errorf("key %d makes no valid signature: %w", dnssec.GetKeyTag(public), err)
		}
		return key, nil
	}
	return nil, fmt.Errorf("%w of zone %s", ErrUnknownKey, zone.FormatName(apex))
}

// MakeDNSKEY returns the data of the DNSKEY record of private, a crypto.Signer. rsaAlgorithm defaults to RSASHA256.
func MakeDNSKEY(private crypto.PrivateKey, flags uint16, rsaAlgorithm uint8) ([]byte, error) {
	encode := func(algorithm uint8, key []byte) []byte {
		return append(append(binary.BigEndian.AppendUint16(nil, flags), 3, algorithm), key...)
	}
	if pair, isSigner := private.(crypto.Signer); isSigner {
		switch public := pair.Public().(type) {
		case *rsa.PublicKey:
			exponent := big.NewInt(int64(public.E)).Bytes()
			return encode(cmp.Or(rsaAlgorithm, dns.RSASHA256), slices.Concat([]byte{byte(len(exponent))}, exponent, public.N.Bytes())), nil
		case ed25519.PublicKey:
			return encode(dns.ED25519, public), nil
		case *ecdsa.PublicKey:
			for algorithm, curve := range curves {
				if point, err := public.Bytes(); err == nil && curve == public.Curve {
					return encode(algorithm, point[1:]), nil
				}
			}
		}
	}
	return nil, errors.New("the type of the key is not supported, expected RSA, P-256, P-384 or Ed25519")
}

var curves = map[uint8]elliptic.Curve{dns.ECDSAP256SHA256: elliptic.P256(), dns.ECDSAP384SHA384: elliptic.P384()}

func parsePEM(text []byte) (crypto.PrivateKey, error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		switch block.Type {
		case "PRIVATE KEY":
			return x509.ParsePKCS8PrivateKey(block.Bytes)
		case "EC PRIVATE KEY":
			return x509.ParseECPrivateKey(block.Bytes)
		case "RSA PRIVATE KEY":
			return x509.ParsePKCS1PrivateKey(block.Bytes)
		}
	}
	return nil, errors.New("the PEM file has no unencrypted private key")
}

// bindFields maps the lower-case name of each field of a .private file to the first word of its value. Package dns
// parses such a file only if the public key is known.
type bindFields map[string]string

func parseBINDFields(text string) bindFields {
	fields := bindFields{}
	for line := range strings.Lines(text) {
		name, value, _ := strings.Cut(line, ":")
		if words := strings.Fields(value); len(words) > 0 {
			fields[strings.ToLower(strings.TrimSpace(name))] = words[0]
		}
	}
	return fields
}

// getAlgorithm returns 0 if the field is missing or not a number.
func (f bindFields) getAlgorithm() uint8 {
	algorithm, _ := strconv.ParseUint(f["algorithm"], 10, 8)
	return uint8(algorithm)
}

func (f bindFields) decodeField(name string) ([]byte, error) {
	value, err := base64.StdEncoding.DecodeString(f[strings.ToLower(name)])
	if err != nil || len(value) == 0 {
		return nil, fmt.Errorf("the field %s is missing or not in base64", name)
	}
	return value, nil
}

func (f bindFields) parseKey() (crypto.PrivateKey, error) {
	if !strings.HasPrefix(strings.ToLower(f["private-key-format"]), "v1.") {
		return nil, errors.New("expected a private key in BIND's format v1 or in PEM")
	}
	algorithm := f.getAlgorithm()
	if err := CheckAlgorithm(algorithm); err != nil {
		return nil, err
	}
	if dnssec.IsRSA(algorithm) {
		return f.parseRSAKey()
	}
	value, err := f.decodeField("PrivateKey")
	switch size := algorithms[algorithm].bitCount / 8; {
	case err != nil:
		return nil, err
	case len(value) > size || algorithm == dns.ED25519 && len(value) < size:
		return nil, fmt.Errorf("the field PrivateKey has %d bytes, expected %d", len(value), size)
	case algorithm == dns.ED25519:
		return ed25519.NewKeyFromSeed(value), nil
	default:
		// BIND omits leading zeros.
		return ecdsa.ParseRawPrivateKey(curves[algorithm], append(make([]byte, size-len(value), size), value...))
	}
}

func (f bindFields) parseRSAKey() (*rsa.PrivateKey, error) {
	var numbers []*big.Int
	for _, name := range []string{"Modulus", "PublicExponent", "PrivateExponent", "Prime1", "Prime2"} {
		value, err := f.decodeField(name)
		if err != nil {
			return nil, err
		}
		numbers = append(numbers, new(big.Int).SetBytes(value))
	}
	if err := dnssec.CheckRSAKey(numbers[1], numbers[0]); err != nil {
		return nil, err
	}
	return &rsa.PrivateKey{PublicKey: rsa.PublicKey{N: numbers[0], E: int(numbers[1].Int64())}, D: numbers[2], Primes: numbers[3:]}, nil
}

// WriteFiles writes the key to directory as BIND's .key and .private files, and returns the path of the latter.
func (k *PrivateKey) WriteFiles(directory string, apex []byte, ttl uint32, isSigning bool, now time.Time) (string, error) {
	algorithm, date := dnssec.GetAlgorithm(k.Public), now.UTC().Format("20060102150405")
	name := strings.ReplaceAll(zone.FormatName(apex), "/", "%2F")
	stem := filepath.Join(directory, fmt.Sprintf("K%s+%03d+%05d", name, algorithm, dnssec.GetKeyTag(k.Public)))
	// Other signers take a key's state from these dates.
	text := (&dns.DNSKEY{Algorithm: algorithm}).PrivateKeyString(k.private) + "Created: " + date + "\nPublish: " + date + "\n"
	if isSigning {
		text += "Activate: " + date + "\n"
	}
	public := zonefile.AppendRecord(nil, &zone.Record{Name: apex, Type: dns.TypeDNSKEY, TTL: ttl, Data: k.Public})
	return stem + ".private", errors.Join(secretfile.Write(stem+".key", public), secretfile.Write(stem+".private", []byte(text)))
}
