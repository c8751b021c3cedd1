package signer

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

const (
	// rrsetSeparator starts each RRset of a Request, in which several have the same name and type.
	rrsetSeparator = "; RRset\n"
	// MinValidity leaves several seconds between the renewal of a signature and its expiry.
	MinValidity = 10 * time.Second
	// MaxValidity bounds the life of any signature.
	MaxValidity = 366 * 24 * time.Hour
	// DefaultOfflineValidity outlasts the default lifetime of a ZSK.
	DefaultOfflineValidity = 120 * 24 * time.Hour
)

// Request lists the RRsets that an offline KSK must sign. There is at least one.
type Request [][]zone.Record

// FormatText returns the content of the file that ReadRequest reads.
func (r Request) FormatText() (text []byte) {
	for _, rrset := range r {
		text = append(text, rrsetSeparator...)
		for index := range rrset {
			text = zonefile.AppendRecord(text, &rrset[index])
		}
	}
	return text
}

// ReadRequest reads a file, and checks that it has only key records of one zone.
func ReadRequest(path string) (Request, error) {
	rrsets, err := readRecordGroups(path)
	for _, rrset := range rrsets {
		for _, record := range rrset {
			if !dnssec.IsKeyType(record.Type) || record.Type != rrset[0].Type || !bytes.Equal(record.Name, rrsets[0][0].Name) {
				return nil, fmt.Errorf("%s is not the output of `stripedns zone keys request`", path)
			}
		}
	}
	return rrsets, err
}

// ReadSignatures reads a file with the output of Request.SignRRsets.
func ReadSignatures(path string) ([]zone.Record, error) {
	groups, err := readRecordGroups(path)
	return slices.Concat(groups...), err
}

// readRecordGroups returns the records of a file, grouped by rrsetSeparator. There is at least one.
func readRecordGroups(path string) (groups [][]zone.Record, err error) {
	text, err := readText(path)
	if err != nil {
		return nil, err
	}
	for part := range strings.SplitSeq(text, rrsetSeparator) {
		group, err := parseRecords(part, path)
		if err != nil {
			return nil, err
		}
		if len(group) > 0 {
			groups = append(groups, group)
		}
	}
	if len(groups) == 0 {
		return nil, fmt.Errorf("%s has no records", path)
	}
	return groups, nil
}

// GetApex returns the name of the zone.
func (r Request) GetApex() []byte { return r[0][0].Name }

// ListKeys returns the data of the DNSKEY records.
func (r Request) ListKeys() (keys [][]byte) {
	for _, record := range slices.Concat(r...) {
		if record.Type == dns.TypeDNSKEY {
			keys = append(keys, record.Data)
		}
	}
	return keys
}

// SignRRsets returns the signatures of key as lines of a master file.
func (r Request) SignRRsets(ctx context.Context, key *PrivateKey, validity time.Duration) (text []byte, err error) {
	if validity < MinValidity || validity > MaxValidity {
		return nil, fmt.Errorf("--validity is %v, expected %v to %v", validity, MinValidity, MaxValidity)
	}
	now := time.Now()
	for _, rrset := range r {
		signature, err := dnssec.SignOffline(ctx, key, key.Public, rrset, now.Unix(), now.Add(validity).Unix())
		if err != nil {
			return nil, err
		}
		text = zonefile.AppendRecord(text, &signature)
	}
	return text, nil
}
