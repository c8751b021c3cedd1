// Package rule defines an operator's rules against an attack, and matches queries against them.
//
// A Rule is text, as commands and the API exchange it. A Set is the compiled form, which a front end consults for each
// unsigned query. Package ops/defense distributes the rules.
package rule

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// The limits of one rule.
const (
	MaxNetworkCount               = 256
	maxSuffixCount, maxTypeCount  = 16, 16
	maxTextBytes                  = 200
	maxSettingValue               = 1 << 30
	idBytes, minNarrowNetworkBits = 5, 8
)

// Action says what a rule does.
type Action string

// The actions.
const (
	// Drop sends no response.
	Drop Action = "drop"
	// Truncate sends an empty response with TC, and does not apply to TCP.
	Truncate Action = "truncate"
	// Override replaces a key of the configuration file, and matches no query.
	Override Action = "set"
)

// The keys that Override can replace.
const (
	ResponsesPerSecond      = "limits.responses_per_second"
	ResponseBytesPerSecond  = "limits.response_bytes_per_second"
	LookupsPerSecond        = "limits.lookups_per_second"
	TCPConnectionsPerClient = "limits.tcp_connections_per_client"
	DnstapSampleInterval    = "dnstap.sample_interval"
)

// SettingKeys lists those keys.
var SettingKeys = []string{ResponsesPerSecond, ResponseBytesPerSecond, LookupsPerSecond, TCPConnectionsPerClient, DnstapSampleInterval}

// Rule matches a query that is in each of its lists. An empty list does not limit it.
type Rule struct {
	Action   Action   `json:"action"`
	Networks []string `json:"networks,omitempty"`
	// Suffixes holds names, each of which matches itself and the names below it.
	Suffixes []string `json:"suffixes,omitempty"`
	Types    []string `json:"types,omitempty"`
	// Setting and Value belong to Override.
	Setting string `json:"setting,omitempty"`
	Value   int    `json:"value,omitempty"`
	// Cell is empty for every front end.
	Cell string `json:"cell,omitempty"`
	// IsTrial counts the matches, and takes no action.
	IsTrial bool   `json:"trial,omitempty"`
	Comment string `json:"comment,omitempty"`
}

// Normalize returns the canonical form of r, or an error that wraps catalog.ErrInvalid.
func (r Rule) Normalize() (Rule, error) {
	var networkErr, suffixErr, typeErr error
	r.Networks, networkErr = normalizeList("networks", r.Networks, MaxNetworkCount, ParseNetwork, netip.Prefix.String)
	r.Suffixes, suffixErr = normalizeList("suffixes", r.Suffixes, maxSuffixCount, parseSuffix, FormatName)
	r.Types, typeErr = normalizeList("types", r.Types, maxTypeCount, ParseType, FormatType)
	if err := cmp.Or(networkErr, suffixErr, typeErr, r.checkAction(), checkText("cell", r.Cell), checkText("comment", r.Comment)); err != nil {
		return Rule{}, fmt.Errorf("%w: %w", err, catalog.ErrInvalid)
	}
	return r, nil
}

func (r Rule) checkAction() error {
	hasCondition := len(r.Networks)+len(r.Suffixes)+len(r.Types) > 0
	minValue := 0
	if r.Setting == TCPConnectionsPerClient || r.Setting == DnstapSampleInterval {
		minValue = 1
	}
	switch {
	case r.Action != Drop && r.Action != Truncate && r.Action != Override:
		return fmt.Errorf("action is %q, expected %s, %s or %s", r.Action, Drop, Truncate, Override)
	case r.Action != Override && (r.Setting != "" || r.Value != 0):
		return fmt.Errorf("action %s takes no setting or value", r.Action)
	case r.Action != Override && !hasCondition:
		return errors.New("the rule needs a network, a suffix or a type")
	case r.Action != Override:
	case hasCondition || r.IsTrial:
		return fmt.Errorf("action %s takes no network, suffix, type or trial", r.Action)
	case !slices.Contains(SettingKeys, r.Setting):
		return fmt.Errorf("setting is %q, expected one of %s", r.Setting, strings.Join(SettingKeys, ", "))
	case r.Value < minValue || r.Value > maxSettingValue:
		return fmt.Errorf("%s is %d, expected %d to %d", r.Setting, r.Value, minValue, maxSettingValue)
	}
	return nil
}

func checkText(field, text string) error {
	if len(text) > maxTextBytes || !utf8.ValidString(text) || strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) }) {
		return fmt.Errorf("%s is %.40q, expected at most %d bytes of printable characters", field, text, maxTextBytes)
	}
	return nil
}

func normalizeList[T any](field string, texts []string, maxCount int, parse func(string) (T, error), format func(T) string) (result []string, _ error) {
	if len(texts) > maxCount {
		return nil, fmt.Errorf("the rule has %d %s, and the limit is %d", len(texts), field, maxCount)
	}
	for _, text := range texts {
		if text == "" {
			return nil, fmt.Errorf("one of the %s is empty", field)
		}
		value, err := parse(text)
		if err != nil {
			return nil, err
		}
		result = append(result, format(value))
	}
	slices.Sort(result)
	return slices.Compact(result), nil
}

// parseSuffix refuses a wildcard, which would match only a literal "*". FormatName writes that as \042.
func parseSuffix(text string) ([]byte, error) {
	if strings.Contains(text, "*") {
		return nil, fmt.Errorf(`suffix is %.80q, expected a name without "*": a suffix matches every name below it`, text)
	}
	return zone.ParseName(text)
}

// ParseNetwork accepts a prefix without host bits, or one address.
func ParseNetwork(text string) (netip.Prefix, error) {
	network, err := netip.ParsePrefix(text)
	if address, addressErr := netip.ParseAddr(text); addressErr == nil && address.Zone() == "" {
		network, err = netip.PrefixFrom(address, address.BitLen()), nil
	}
	switch {
	case err != nil || network.Addr().Is4In6():
		return network, fmt.Errorf("network is %.60q, expected an address or a prefix such as 192.0.2.0/24", text)
	case network != network.Masked():
		return network, fmt.Errorf("network %s has host bits, unlike %s", network, network.Masked())
	}
	return network, nil
}

// ParseType accepts a mnemonic, or the form TYPE65 of RFC 3597.
func ParseType(text string) (uint16, error) {
	recordType, isKnown := dns.StringToType[strings.ToUpper(text)]
	if digits, hasPrefix := strings.CutPrefix(strings.ToUpper(text), "TYPE"); hasPrefix {
		number, err := strconv.ParseUint(digits, 10, 16)
		recordType, isKnown = uint16(number), err == nil
	}
	switch {
	case !isKnown:
		return 0, fmt.Errorf("type is %.40q, expected a mnemonic such as ANY, or TYPE and a number", text)
	case IsTransfer(recordType):
		return 0, fmt.Errorf("type is %s, but no rule applies to transfers", FormatType(recordType))
	}
	return recordType, nil
}

// IsTransfer reports whether a query of recordType asks for a zone transfer.
func IsTransfer(recordType uint16) bool {
	return recordType == dns.TypeAXFR || recordType == dns.TypeIXFR
}

// FormatType is the inverse of ParseType.
func FormatType(recordType uint16) string {
	if text := dns.TypeToString[recordType]; text != "" && text == strings.ToUpper(text) {
		return text
	}
	return fmt.Sprint("TYPE", recordType)
}

// FormatName returns a valid wire-format name in lower case. It writes every byte except letters, digits, "-" and "_" as \DDD,
// because an attacker chooses the name, and an operator pastes it into a shell.
func FormatName(name []byte) string {
	var text []byte
	for ; name[0] != 0; name = name[1+name[0]:] {
		for _, character := range name[1 : 1+name[0]] {
			switch {
			case 'A' <= character && character <= 'Z':
				text = append(text, character+'a'-'A')
			case 'a' <= character && character <= 'z', '0' <= character && character <= '9', character == '-', character == '_':
				text = append(text, character)
			default:
				text = fmt.Appendf(text, `\%03d`, character)
			}
		}
		text = append(text, '.')
	}
	return cmp.Or(string(text), ".")
}

// GetID identifies the queries or the setting of a normalized rule, and its cell. A later rule with the same ID replaces it.
func (r Rule) GetID() string {
	hash := sha256.Sum256(fmt.Appendf(nil, "%q%q%q%q%q", r.Networks, r.Suffixes, r.Types, r.Setting, r.Cell))
	return hex.EncodeToString(hash[:idBytes])
}

// String describes a normalized rule without its cell and its comment.
func (r Rule) String() string {
	const maxListedCount = 3
	text := string(r.Action)
	if r.Action == Override {
		return fmt.Sprintf("%s %s=%d", text, r.Setting, r.Value)
	}
	for index, list := range [][]string{r.Suffixes, r.Types, r.Networks} {
		if len(list) > 0 {
			text += []string{" suffix ", " type ", " from "}[index] + strings.Join(list[:min(len(list), maxListedCount)], ",")
		}
		if len(list) > maxListedCount {
			text += fmt.Sprintf(" and %d more", len(list)-maxListedCount)
		}
	}
	if r.IsTrial {
		text += " (trial)"
	}
	return text
}

// IsBroad reports whether a normalized rule covers a whole zone for a large part of all clients, and for the types of most queries.
func (r Rule) IsBroad(state *catalog.State) bool {
	compiled := Compile(r, nil)
	coversZone := len(r.Suffixes) == 0
	for served := range state.VisitZones {
		coversZone = coversZone || compiled.matchesName([]byte(served.Name))
	}
	return r.Action != Override && coversZone && slices.ContainsFunc([]uint16{dns.TypeA, dns.TypeAAAA, dns.TypeNS}, compiled.matchesType) &&
		compiled.matchesManyClients()
}

// StopsValidation reports whether a normalized rule selects the DNSKEY or DS queries of a signed zone by their type, and drops them for a large
// part of all clients. Those queries are few, but the validation of all other answers depends on them.
func (r Rule) StopsValidation(state *catalog.State) bool {
	compiled := Compile(r, nil)
	if r.Action != Drop || !compiled.matchesManyClients() || !slices.Contains(compiled.types, dns.TypeDNSKEY) && !slices.Contains(compiled.types, dns.TypeDS) {
		return false
	}
	for served := range state.VisitZones {
		if served.Layout.Chain != nil && compiled.matchesName([]byte(served.Name)) {
			return true
		}
	}
	return false
}

func (m *Matcher) matchesManyClients() bool {
	return len(m.networks) == 0 || slices.ContainsFunc(m.networks, func(network netip.Prefix) bool { return network.Bits() <= minNarrowNetworkBits })
}
