package rdata

import (
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"errors"
	"fmt"
	"slices"

	"github.com/miekg/dns"
)

// The functions of this file are the check functions of types. Each field of their data is valid.

// checkDigestSize requires sizes[algorithm] bytes, unless that is 0 or the algorithm is beyond the list.
func checkDigestSize(digest []byte, algorithm byte, sizes ...int) error {
	if int(algorithm) < len(sizes) && sizes[algorithm] != 0 && len(digest) != sizes[algorithm] {
		return fmt.Errorf("the digest has %d bytes, expected %d for digest type %d", len(digest), sizes[algorithm], algorithm)
	}
	return nil
}

func checkDS(data []byte) error {
	return checkDigestSize(data[4:], data[3], 0, sha1.Size, sha256.Size, 0, sha512.Size384)
}

func checkSSHFP(data []byte) error {
	return checkDigestSize(data[2:], data[1], 0, sha1.Size, sha256.Size)
}

// checkZONEMD follows RFC 8976, section 2.2.4.
func checkZONEMD(data []byte) error {
	const minimumSize = 12
	digest := data[6:]
	err := checkDigestSize(digest, data[5], 0, sha512.Size384, sha512.Size)
	if err == nil && len(digest) < minimumSize {
		return fmt.Errorf("the digest has %d bytes, expected at least %d", len(digest), minimumSize)
	}
	return err
}

func checkKey(data []byte) error {
	if len(data) == 4 {
		return fmt.Errorf("key: %w", errMissing)
	}
	if data[3] == dns.PRIVATEDNS && MeasureName(data[4:]) == 0 {
		return fmt.Errorf("a key of algorithm %d must start with a name (RFC 4034, appendix A.1.1)", data[3])
	}
	return nil
}

// checkLegacyKey allows a KEY record whose flags say that it has no key (RFC 2535, section 3.1.2).
func checkLegacyKey(data []byte) error {
	const noKeyFlags = 0xc0
	switch {
	case data[0]&noKeyFlags != noKeyFlags:
		return checkKey(data)
	case len(data) > 4:
		return errors.New("the flags say that there is no key, but one follows")
	default:
		return nil
	}
}

func checkResourceKey(data []byte) error {
	if flags := readUint16(data); flags != 0 {
		return fmt.Errorf("the flags are %d, expected 0", flags)
	}
	return checkKey(data)
}

func checkSIG(data []byte) error {
	if readUint16(data) == 0 {
		return errors.New("a covered type of 0 marks the signature of a message (RFC 2931), which cannot be in a zone")
	}
	return nil
}

func checkRRSIG(data []byte) error {
	const signerOffset = 18
	if covered := uint16(readUint16(data)); IsMetaType(covered) {
		return fmt.Errorf("type %s cannot be signed", FormatType(covered))
	}
	signerLabelCount, rest := 0, data[signerOffset:]
	for ; rest[0] != 0; rest = rest[1+int(rest[0]):] {
		signerLabelCount++
	}
	if labelCount := int(data[3]); labelCount < signerLabelCount {
		return fmt.Errorf("labels is %d, but the signer's name has %d", labelCount, signerLabelCount)
	}
	return nil
}

func checkNSEC(data []byte) error {
	if MeasureName(data) == len(data) {
		return fmt.Errorf("types: %w", errMissing)
	}
	return nil
}

// maxHashSize is the size of the longest NSEC3 hash whose base32hex form fits in a label.
const maxHashSize = MaxLabelLength * 5 / 8

func checkNSEC3(data []byte) error {
	hash := data[5+int(data[4]):]
	if hash[0] == 0 || hash[0] > maxHashSize {
		return fmt.Errorf("the next hash has %d bytes, expected 1 to %d", hash[0], maxHashSize)
	}
	return checkDigestSize(hash[1:1+hash[0]], data[0], 0, sha1.Size)
}

// IsHashLabel reports whether label can start the owner name of an NSEC3 record.
func IsHashLabel(label []byte) bool {
	_, err := decodeBase32(nil, label)
	return err == nil && len(label) > 0
}

// checkX25 follows RFC 1183, section 3.1.
func checkX25(data []byte) error {
	if address := data[1:]; len(address) < 4 || !areDigits(address) {
		return fmt.Errorf("the address is %q, expected at least 4 digits", address)
	}
	return nil
}

func areDigits(text []byte) bool {
	return !slices.ContainsFunc(text, func(character byte) bool { return !isDigit(character) })
}

func checkNAPTR(data []byte) error {
	data = data[4:]
	for range 2 {
		data = data[1+int(data[0]):]
	}
	expression := string(data[1 : 1+int(data[0])])
	if err := checkSubstitution(expression); err != nil {
		return fmt.Errorf("regular expression %q: %w", expression, err)
	}
	return nil
}
