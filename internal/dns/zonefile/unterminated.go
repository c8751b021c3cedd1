package zonefile

import (
	"bytes"
	"slices"

	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

// UnterminatedRecord is a record whose data reaches the end of its file, without a line break. Many editors save
// files that way, but so does a copy that is interrupted within the record.
type UnterminatedRecord struct {
	zone.Record
	// Location is that of Error.
	Location string
	// fileText is the record's data as the file spells it, and fullText as an export would. Both have the form of normalizeText.
	fileText, fullText []byte
}

// CompareData reports whether other, which has the type of r, has equal data, or else data whose line could have been truncated to r.
func (r *UnterminatedRecord) CompareData(other *zone.Record) (isEqual, isLonger bool) {
	text := formatData(other)
	isEqual = bytes.Equal(text, r.fullText)
	return isEqual, !isEqual && bytes.HasPrefix(text, r.fileText)
}

func formatData(record *zone.Record) []byte {
	return normalizeText(rdata.AppendText(nil, record.Type, record.Data))
}

// normalizeText removes spaces, quotes and letter case, in which the spellings of a record differ.
func normalizeText(text []byte) []byte {
	return slices.DeleteFunc(bytes.ToLower(text), func(character byte) bool { return character == ' ' || character == '"' })
}

// reportUnterminated passes the last entry of a file to onUnterminated, unless it shows its own end or is no valid record.
func (c *chunker) reportUnterminated(entry entryStart) {
	c.skipPending()
	text, p := c.current.text[entry.offset:], parser{parserState: c.parser.parserState}
	if _, _, err := p.lexer.readEntry(text); err != nil || p.lexer.hasComment || mayBeDirective(text) || bytes.HasSuffix(text, []byte(")\n")) {
		return
	}
	p.emit = func(record *zone.Record) error {
		tokens := p.lexer.tokens
		if hasOwner(text) {
			tokens = tokens[1:]
		}
		fields, err := parseHeader(tokens)
		c.onUnterminated(UnterminatedRecord{*record, c.lines.describe(entry.at), normalizeText(bytes.Join(fields.data, nil)), formatData(record)})
		return err
	}
	_ = p.parseEntry(text) // The chunk's worker reports an error.
}
