package zonefile

import (
	"bytes"
	"errors"
	"fmt"
)

// lexer splits one entry, which parentheses may extend over several lines, into tokens.
type lexer struct {
	// tokens refer to the lines given, and keep their quotes and escapes.
	tokens [][]byte
	// depth is the number of open parentheses. The entry is complete when it is 0 after a line.
	depth      int
	hasComment bool
}

var (
	errOpenParenthesis  = errors.New(`"(" is never closed`)
	errCloseParenthesis = errors.New(`")" has no matching "("`)
	errOpenQuote        = errors.New("quoted string does not end on its line")
	errFinalBackslash   = errors.New("backslash at the end of a line")
)

// isOrdinary marks the bytes that continue an unquoted token and have no other meaning.
var isOrdinary = func() (table [256]bool) {
	for character := int('!'); character < len(table); character++ {
		table[character] = bytes.IndexByte([]byte("();\"\\\x7f"), byte(character)) < 0
	}
	return table
}()

func (l *lexer) reset() { *l = lexer{tokens: l.tokens[:0]} }

func (l *lexer) addLine(line []byte) error {
	for len(line) > 0 {
		length := 1
		switch line[0] {
		case ' ', '\t':
		case ';':
			l.hasComment = true
			return nil
		case '(':
			l.depth++
		case ')':
			if l.depth--; l.depth < 0 {
				return errCloseParenthesis
			}
		default:
			var err error
			if length, err = measureToken(line); err != nil {
				return err
			}
			l.tokens = append(l.tokens, line[:length])
		}
		line = line[length:]
	}
	return nil
}

// readEntry tokenizes the entry at the start of text and returns the text after it.
func (l *lexer) readEntry(text []byte) (rest []byte, lineCount int, err error) {
	l.reset()
	for {
		var line []byte
		line, text, _ = bytes.Cut(text, []byte{'\n'})
		lineCount++
		if err := l.addLine(line); err != nil || l.depth == 0 {
			return text, lineCount, err
		}
		if len(text) == 0 {
			return nil, 1, errOpenParenthesis
		}
	}
}

// measureToken returns the length of the token at the start of line. Quotes may open anywhere in a
// token, as in alpn="h2,h3".
func measureToken(line []byte) (int, error) {
	isQuoted := false
	for index := 0; index < len(line); index++ {
		switch character := line[index]; {
		case isOrdinary[character]:
		case character == '"':
			isQuoted = !isQuoted
		case character == '\\':
			if index++; index == len(line) {
				return 0, errFinalBackslash
			}
		case isQuoted:
		case character == '\t' || character >= ' ' && character <= '~':
			return index, nil
		default:
			return 0, fmt.Errorf(`the control character 0x%02x is outside quotes: remove it, or write it as \%03d`, character, character)
		}
	}
	if isQuoted {
		return 0, errOpenQuote
	}
	return len(line), nil
}

// scanLine returns the results of a bufio.SplitFunc for lines that end in LF, CRLF or CR.
func scanLine(data []byte, isAtEnd bool) (advance int, line []byte) {
	line, _, hasLineFeed := bytes.Cut(data, []byte{'\n'})
	switch index := bytes.IndexByte(line, '\r'); {
	case index >= 0 && index < len(line)-1:
		return index + 1, line[:index]
	case hasLineFeed:
		advance = len(line) + 1
	case isAtEnd && len(line) > 0:
		advance = len(line)
	default:
		return 0, nil
	}
	return advance, bytes.TrimSuffix(line, []byte{'\r'})
}
