package rdata

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/miekg/dns"
)

// The types that the DNS library has no constant for.
const (
	typeWKS    = 11
	typeNSAP   = 22
	typeA6     = 38
	typeSINK   = 40
	typeDSYNC  = 66
	typeHHIT   = 67
	typeBRID   = 68
	typeDOA    = 259
	typeWALLET = 262
)

var (
	targetFields     = []field{{"name", nameSyntax}}
	preferenceFields = []field{{"preference", uint16Syntax}, {"name", nameSyntax}}
	textFields       = []field{{"text", stringListSyntax}}
	base64Fields     = []field{{"data", base64Syntax}}
	hexFields        = []field{{"data", hexSyntax}}
	digestFields     = []field{{"key tag", uint16Syntax}, {"algorithm", algorithmSyntax}, {"digest type", digestTypeSyntax},
		{"digest", hexSyntax}}
	keyFields = []field{{"flags", uint16Syntax}, {"protocol", keyProtocolSyntax}, {"algorithm", algorithmSyntax},
		{"key", optionalBase64Syntax}}
	daneFields = []field{{"usage", uint8Syntax}, {"selector", uint8Syntax}, {"matching type", uint8Syntax},
		{"certificate data", hexSyntax}}
	serviceFields   = []field{{"priority", uint16Syntax}, {"target", nameSyntax}, {"parameters", serviceParametersSyntax}}
	hashFields      = []field{{"hash algorithm", uint8Syntax}, {"flags", uint8Syntax}, {"iterations", uint16Syntax}, {"salt", saltSyntax}}
	signatureFields = []field{
		{"type covered", typeSyntax}, {"algorithm", algorithmSyntax}, {"labels", uint8Syntax}, {"original TTL", durationSyntax},
		{"expiration", timeSyntax}, {"inception", timeSyntax}, {"key tag", uint16Syntax}, {"signer", nameSyntax}, {"signature", base64Syntax},
	}
)

func listDefinitions() map[uint16]typeDefinition {
	return map[uint16]typeDefinition{
		dns.TypeA:     {fields: []field{{"address", ipv4Syntax}}},
		dns.TypeNS:    {fields: targetFields},
		dns.TypeMD:    {fields: targetFields},
		dns.TypeMF:    {fields: targetFields},
		dns.TypeCNAME: {fields: targetFields},
		dns.TypeSOA: {fields: []field{
			{"primary", nameSyntax}, {"mailbox", nameSyntax}, {"serial", uint32Syntax},
			{"refresh", durationSyntax}, {"retry", durationSyntax}, {"expire", durationSyntax}, {"minimum", durationSyntax},
		}},
		dns.TypeMB:      {fields: targetFields},
		dns.TypeMG:      {fields: targetFields},
		dns.TypeMR:      {fields: targetFields},
		typeWKS:         {mnemonic: "WKS", fields: []field{{"address", ipv4Syntax}, {"services", servicesSyntax}}},
		dns.TypePTR:     {fields: targetFields},
		dns.TypeHINFO:   {fields: []field{{"CPU", stringSyntax}, {"operating system", stringSyntax}}},
		dns.TypeMINFO:   {fields: []field{{"responsible mailbox", nameSyntax}, {"error mailbox", nameSyntax}}},
		dns.TypeMX:      {fields: preferenceFields},
		dns.TypeTXT:     {fields: textFields},
		dns.TypeRP:      {fields: []field{{"mailbox", nameSyntax}, {"TXT name", nameSyntax}}},
		dns.TypeAFSDB:   {fields: []field{{"subtype", uint16Syntax}, {"name", nameSyntax}}},
		dns.TypeX25:     {fields: []field{{"address", stringSyntax}}, check: checkX25},
		dns.TypeISDN:    {fields: []field{{"address", stringSyntax}, {"subaddress", makeOptional(stringSyntax)}}},
		dns.TypeRT:      {fields: preferenceFields},
		typeNSAP:        {mnemonic: "NSAP", fields: []field{{"address", nsapSyntax}}},
		dns.TypeNSAPPTR: {fields: targetFields},
		dns.TypeSIG:     {fields: signatureFields, check: checkSIG},
		dns.TypeKEY:     {fields: keyFields, check: checkLegacyKey},
		dns.TypePX:      {fields: []field{{"preference", uint16Syntax}, {"RFC 822 name", nameSyntax}, {"X.400 name", nameSyntax}}},
		dns.TypeGPOS:    {fields: []field{{"longitude", stringSyntax}, {"latitude", stringSyntax}, {"altitude", stringSyntax}}},
		dns.TypeAAAA:    {fields: []field{{"address", ipv6Syntax}}},
		dns.TypeLOC:     {fields: []field{{"location", locationSyntax}}},
		dns.TypeNXT:     {fields: []field{{"next name", nameSyntax}, {"types", legacyBitmapSyntax}}},
		dns.TypeEID:     {fields: hexFields},
		dns.TypeNIMLOC:  {fields: hexFields},
		dns.TypeSRV:     {fields: []field{{"priority", uint16Syntax}, {"weight", uint16Syntax}, {"port", uint16Syntax}, {"target", nameSyntax}}},
		dns.TypeATMA:    {fields: []field{{"address", atmAddressSyntax}}},
		dns.TypeNAPTR: {check: checkNAPTR, fields: []field{
			{"order", uint16Syntax}, {"preference", uint16Syntax}, {"flags", stringSyntax}, {"services", stringSyntax},
			{"regular expression", stringSyntax}, {"replacement", nameSyntax},
		}},
		dns.TypeKX: {fields: preferenceFields},
		dns.TypeCERT: {fields: []field{
			{"certificate type", certificateTypeSyntax}, {"key tag", uint16Syntax}, {"algorithm", algorithmSyntax}, {"certificate", base64Syntax},
		}},
		typeA6:        {mnemonic: "A6", fields: []field{{"address", addressChainSyntax}}},
		dns.TypeDNAME: {fields: targetFields},
		typeSINK: {mnemonic: "SINK", fields: []field{
			{"meaning", uint8Syntax}, {"coding", uint8Syntax}, {"subcoding", uint8Syntax}, {"data", optionalBase64Syntax},
		}},
		dns.TypeAPL: {fields: []field{{"prefixes", prefixListSyntax}}},
		dns.TypeDS:  {fields: digestFields, check: checkDS},
		dns.TypeSSHFP: {check: checkSSHFP, fields: []field{
			{"algorithm", uint8Syntax}, {"fingerprint type", uint8Syntax}, {"fingerprint", hexSyntax},
		}},
		dns.TypeIPSECKEY:   {fields: []field{{"precedence", uint8Syntax}, {"gateway and key", ipsecGatewaySyntax}}},
		dns.TypeRRSIG:      {fields: signatureFields, check: checkRRSIG},
		dns.TypeNSEC:       {fields: []field{{"next name", nameSyntax}, {"types", bitmapSyntax}}, check: checkNSEC},
		dns.TypeDNSKEY:     {fields: keyFields, check: checkKey},
		dns.TypeDHCID:      {fields: base64Fields},
		dns.TypeNSEC3:      {fields: append(hashFields, field{"next hash", hashSyntax}, field{"types", bitmapSyntax}), check: checkNSEC3},
		dns.TypeNSEC3PARAM: {fields: hashFields},
		dns.TypeTLSA:       {fields: daneFields},
		dns.TypeSMIMEA:     {fields: daneFields},
		dns.TypeHIP:        {fields: []field{{"host identity", hostIdentitySyntax}}},
		dns.TypeNINFO:      {fields: textFields},
		dns.TypeRKEY:       {fields: keyFields, check: checkResourceKey},
		dns.TypeTALINK:     {fields: []field{{"previous name", nameSyntax}, {"next name", nameSyntax}}},
		dns.TypeCDS:        {fields: digestFields, check: checkDS},
		dns.TypeCDNSKEY:    {fields: keyFields, check: checkKey},
		dns.TypeOPENPGPKEY: {fields: base64Fields},
		dns.TypeCSYNC:      {fields: []field{{"serial", uint32Syntax}, {"flags", uint16Syntax}, {"types", bitmapSyntax}}},
		dns.TypeZONEMD: {check: checkZONEMD, fields: []field{
			{"serial", uint32Syntax}, {"scheme", uint8Syntax}, {"hash algorithm", uint8Syntax}, {"digest", hexSyntax},
		}},
		dns.TypeSVCB:  {fields: serviceFields},
		dns.TypeHTTPS: {fields: serviceFields},
		typeDSYNC: {mnemonic: "DSYNC", fields: []field{
			{"type", typeSyntax}, {"scheme", schemeSyntax}, {"port", uint16Syntax}, {"target", nameSyntax},
		}},
		typeHHIT:      {mnemonic: "HHIT", fields: base64Fields},
		typeBRID:      {mnemonic: "BRID", fields: base64Fields},
		dns.TypeSPF:   {fields: textFields},
		dns.TypeUINFO: {fields: []field{{"text", stringSyntax}}, isPrivate: true},
		dns.TypeUID:   {fields: []field{{"ID", uint32Syntax}}, isPrivate: true},
		dns.TypeGID:   {fields: []field{{"ID", uint32Syntax}}, isPrivate: true},
		dns.TypeNID:   {fields: []field{{"preference", uint16Syntax}, {"node ID", locatorSyntax}}},
		dns.TypeL32:   {fields: []field{{"preference", uint16Syntax}, {"locator", ipv4Syntax}}},
		dns.TypeL64:   {fields: []field{{"preference", uint16Syntax}, {"locator", locatorSyntax}}},
		dns.TypeLP:    {fields: preferenceFields},
		dns.TypeEUI48: {fields: []field{{"address", newHexGroupSyntax(6, 1, "-")}}},
		dns.TypeEUI64: {fields: []field{{"address", newHexGroupSyntax(8, 1, "-")}}},
		dns.TypeURI:   {fields: []field{{"priority", uint16Syntax}, {"weight", uint16Syntax}, {"target", finalStringSyntax}}},
		dns.TypeCAA:   {fields: []field{{"flags", uint8Syntax}, {"tag", tagSyntax}, {"value", finalStringSyntax}}},
		dns.TypeAVC:   {fields: textFields},
		typeDOA: {mnemonic: "DOA", fields: []field{
			{"enterprise", uint32Syntax}, {"type", uint32Syntax}, {"location", uint8Syntax}, {"media type", stringSyntax}, {"data", objectSyntax},
		}},
		dns.TypeAMTRELAY: {fields: []field{{"precedence", uint8Syntax}, {"relay", relaySyntax}}},
		dns.TypeRESINFO:  {fields: textFields},
		typeWALLET:       {mnemonic: "WALLET", fields: textFields},
		dns.TypeTA:       {fields: digestFields, check: checkDS},
		dns.TypeDLV:      {fields: digestFields, check: checkDS},
	}
}

// The tables are filled by init, because the syntaxes that contain a type refer back to them.
var (
	// definitions is indexed by type. It is a slice because an import consults it twice for each record.
	definitions     []*typeDefinition
	typesByMnemonic = map[string]uint16{}
	unknownType     typeDefinition
)

func init() {
	listed := listDefinitions()
	for recordType, mnemonic := range dns.TypeToString {
		// BIND 9.18 does not read three of the library's mnemonics. They are still parsed, because backups have them.
		if typesByMnemonic[mnemonic] = recordType; recordType != dns.TypeNone && recordType != dns.TypeReserved && recordType != dns.TypeNXNAME {
			definition := listed[recordType]
			definition.mnemonic = mnemonic
			listed[recordType] = definition
		}
	}
	for recordType, definition := range listed {
		definitions = append(definitions, make([]*typeDefinition, max(0, int(recordType)+1-len(definitions)))...)
		definitions[recordType], typesByMnemonic[definition.mnemonic] = &definition, recordType
	}
}

func findDefinition(recordType uint16) *typeDefinition {
	if int(recordType) < len(definitions) && definitions[recordType] != nil {
		return definitions[recordType]
	}
	return &unknownType
}

// ParseType converts a mnemonic such as "AAAA", or "TYPE28", in any letter case.
func ParseType[Text string | []byte](text Text) (uint16, error) {
	if recordType, isKnown := typesByMnemonic[string(text)]; isKnown {
		return recordType, nil
	}
	upper := strings.ToUpper(string(text))
	if recordType, isKnown := typesByMnemonic[upper]; isKnown {
		return recordType, nil
	}
	if digits, isGeneric := strings.CutPrefix(upper, "TYPE"); isGeneric {
		if number, err := strconv.ParseUint(digits, 10, 16); err == nil {
			return uint16(number), nil
		}
	}
	return 0, fmt.Errorf("unknown record type %.64q", text)
}

// FormatType returns the mnemonic of a type, or else the form "TYPE65280".
func FormatType(recordType uint16) string {
	if mnemonic := findDefinition(recordType).mnemonic; mnemonic != "" {
		return mnemonic
	}
	return "TYPE" + strconv.Itoa(int(recordType))
}

// IsText reports whether the data of a type is a list of strings, like that of TXT.
func IsText(recordType uint16) bool {
	fields := findDefinition(recordType).fields
	return len(fields) > 0 && fields[0].syntax == stringListSyntax
}

// IsMetaType reports whether a type exists only in messages (RFC 6895, section 3.1).
func IsMetaType(recordType uint16) bool {
	return recordType == 0 || recordType == dns.TypeOPT || recordType >= 128 && recordType <= 255
}
