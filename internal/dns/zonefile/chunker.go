package zonefile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/miekg/dns"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const (
	// maxEntrySize limits a line, or the lines that parentheses join, in bytes.
	maxEntrySize    = 1 << 20
	maxIncludeDepth = 8
	// maxRunSize bounds the bytes that measurePlainLines searches, which it may do for each line.
	maxRunSize = 2 << 10
)

// chunk is a run of whole entries that a worker can parse on its own. Every line ends in LF.
type chunk struct {
	text  []byte
	start position
	state parserState
}

// chunker cuts master files into chunks. It interprets only what the next chunk inherits.
type chunker struct {
	chunkSize int
	// includeDirectory is the base of relative paths in $INCLUDE. It is empty if the directive is not allowed.
	includeDirectory string
	// dispatch takes over a chunk's text and returns a buffer for the next.
	dispatch func(chunk) ([]byte, error)
	// setApex is called once, at the first record, with the zone's name as the file implies it, or nil.
	setApex func(apex []byte) error
	lines   lineMap
	// onComment and onUnterminated are optional.
	onComment      func(line []byte)
	onUnterminated func(UnterminatedRecord)

	// parser has the state before the entries in pending.
	parser  parser
	pending []pendingEntries
	current chunk
	// last is the position of the last line read.
	last         position
	hasRecord    bool
	includeDepth int
}

// pendingEntries locates entries in the current chunk: one at offset, and one in each further line that ends before runEnd.
type pendingEntries struct{ offset, runEnd int }

// measurePlainLines returns the size of the whole lines at the start of data that need no interpretation: they have no directive,
// comment, parenthesis, carriage return or byte order mark.
func measurePlainLines(data []byte) int {
	for _, special := range []byte("($;\r\xef") {
		if index := bytes.IndexByte(data, special); index >= 0 {
			data = data[:index]
		}
	}
	return bytes.LastIndexByte(data, '\n') + 1
}

// entryStart locates an entry in the current chunk.
type entryStart struct {
	offset int
	at     position
}

// readFile returns a *fault for an error in the text. The caller flushes the last chunk, even then.
func (c *chunker) readFile(reader io.Reader, fileName string) error {
	reader, err := decompress(reader)
	if err != nil {
		return fmt.Errorf("read the master file: %w", err)
	}
	scanner := bufio.NewScanner(transform.NewReader(bufio.NewReaderSize(reader, 64<<10), unicode.BOMOverride(transform.Nop)))
	scanner.Buffer(make([]byte, 32<<10), maxEntrySize)
	var brackets lexer
	isTerminated, isRun := false, false
	scanner.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		if isRun = false; c.hasRecord && brackets.depth == 0 {
			if size := measurePlainLines(data[:min(len(data), maxRunSize, c.chunkSize)]); size > 0 {
				isRun = true
				return size, data[:size], nil
			}
		}
		advance, line := scanLine(data, isAtEnd)
		isTerminated = advance > len(line)
		return advance, line, nil
	})
	c.lines = append(c.lines, lineRun{c.last + 1, fileName, 1})
	var entry entryStart
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if isRun {
			lineCount := bytes.Count(scanner.Bytes(), []byte{'\n'})
			c.last, lineNumber = c.last+position(lineCount), lineNumber+lineCount-1
			if err := c.addPlainLines(scanner.Bytes()); err != nil {
				return err
			}
			continue
		}
		if c.last++; brackets.depth == 0 {
			entry = entryStart{len(c.current.text), c.last}
		}
		// Concatenated files carry a byte order mark in the middle.
		line := bytes.TrimPrefix(scanner.Bytes(), []byte("\ufeff"))
		c.current.text = append(append(c.current.text, line...), '\n')
		if len(line) > 0 && line[0] == ';' && c.onComment != nil {
			c.onComment(line)
		}
		if brackets.depth > 0 || bytes.IndexByte(line, '(') >= 0 {
			brackets.tokens = brackets.tokens[:0]
			if err := brackets.addLine(line); err != nil {
				return &fault{at: c.last, err: err}
			}
		}
		if len(c.current.text)-entry.offset > maxEntrySize {
			return &fault{at: entry.at, err: fmt.Errorf("the entry is longer than %d bytes, or %w", maxEntrySize, errOpenParenthesis)}
		}
		if brackets.depth == 0 {
			if !isTerminated && c.onUnterminated != nil {
				c.reportUnterminated(entry)
			}
			if err := c.finishEntry(entry, lineRun{fileName: fileName, firstLine: lineNumber + 1}); err != nil {
				return err
			}
		}
	}
	switch err := scanner.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return &fault{at: c.last + 1, err: fmt.Errorf("the line is longer than %d bytes", maxEntrySize)}
	case errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("the compressed master file is truncated: %w", err)
	case err != nil:
		return fmt.Errorf("read the master file: %w", err)
	case brackets.depth > 0:
		return &fault{at: entry.at, err: errOpenParenthesis}
	default:
		return nil
	}
}

func (c *chunker) addPlainLines(lines []byte) error {
	offset := len(c.current.text)
	c.current.text, c.pending = append(c.current.text, lines...), append(c.pending, pendingEntries{offset, offset + len(lines)})
	return c.flushIfFull()
}

// finishEntry handles the entry that ends the chunk. next describes the line after it.
func (c *chunker) finishEntry(entry entryStart, next lineRun) error {
	text := c.current.text[entry.offset:]
	if c.hasRecord && !mayBeDirective(text) {
		c.pending = append(c.pending, pendingEntries{entry.offset, entry.offset})
	} else if err := c.interpretEntry(entry, next); err != nil {
		return err
	}
	return c.flushIfFull()
}

func (c *chunker) flushIfFull() error {
	if len(c.current.text) >= c.chunkSize {
		return c.flush()
	}
	return nil
}

func mayBeDirective(text []byte) bool {
	for _, character := range text {
		if character != ' ' && character != '\t' {
			return character == '$' || character == '('
		}
	}
	return false
}

// interpretEntry parses a directive or the first record.
func (c *chunker) interpretEntry(entry entryStart, next lineRun) error {
	c.skipPending()
	text := c.current.text[entry.offset:]
	if _, _, err := c.parser.lexer.readEntry(text); err != nil {
		return &fault{at: entry.at, err: err}
	}
	tokens := c.parser.lexer.tokens
	if len(tokens) > 0 && bytes.EqualFold(tokens[0], []byte("$INCLUDE")) {
		return c.includeFile(entry, tokens[1:], next)
	}
	var apexErr error
	c.parser.emit = func(record *zone.Record) error {
		if !c.hasRecord {
			c.hasRecord, apexErr = true, c.setApex(c.inferApex(record))
		}
		return nil
	}
	if err := c.parser.parseEntry(text); err != nil {
		return &fault{at: entry.at, err: err}
	}
	return apexErr
}

func (c *chunker) inferApex(first *zone.Record) []byte {
	if first.Type == dns.TypeSOA {
		return slices.Clone(first.Name)
	}
	return dnswire.AppendLower(nil, c.parser.origin)
}

// skipPending gives the parser the owner and the TTL that the pending records leave behind. It
// ignores their errors, which the chunk's worker reports.
func (c *chunker) skipPending() {
	p := &c.parser
	needsOwner, needsTTL := true, p.ttlSource != ttlFromDirective
	for len(c.pending) > 0 && (needsOwner || needsTTL) {
		text := c.popPending()
		if _, _, err := p.lexer.readEntry(text); err != nil || len(p.lexer.tokens) == 0 {
			continue
		}
		tokens := p.lexer.tokens
		if hasOwner(text) {
			needsOwner = needsOwner && p.setOwner(tokens[0]) != nil
			tokens = tokens[1:]
		}
		if fields, _ := parseHeader(tokens); needsTTL && fields.hasTTL {
			p.recordExplicitTTL(fields.ttl)
			needsTTL = false
		}
	}
	c.pending = c.pending[:0]
}

// popPending removes the last pending entry, and returns the chunk's text from its start.
func (c *chunker) popPending() []byte {
	last := &c.pending[len(c.pending)-1]
	last.runEnd = last.offset + bytes.LastIndexByte(c.current.text[last.offset:max(last.runEnd-1, last.offset)], '\n') + 1
	if last.runEnd == last.offset {
		c.pending = c.pending[:len(c.pending)-1]
	}
	return c.current.text[last.runEnd:]
}

// flush dispatches the current chunk and starts the next.
func (c *chunker) flush() (err error) {
	c.skipPending()
	// A chunk before the first record holds only what interpretEntry has checked.
	text := c.current.text
	if c.hasRecord && len(text) > 0 {
		text, err = c.dispatch(c.current)
	}
	c.current = chunk{text: text[:0], start: c.last + 1, state: c.parser.parserState}
	return err
}

// includeFile implements "$INCLUDE file [origin]". Afterwards the origin and the owner are as before.
func (c *chunker) includeFile(entry entryStart, arguments [][]byte, next lineRun) error {
	file, origin, err := c.openIncluded(arguments)
	c.current.text = c.current.text[:entry.offset]
	if err != nil {
		return &fault{at: entry.at, err: fmt.Errorf("$INCLUDE: %w", err)}
	}
	defer file.Close()
	outer := c.parser.parserState
	c.parser.origin = origin
	c.includeDepth++
	if err := c.flush(); err != nil {
		return err
	}
	if err := c.readFile(file, file.Name()); err != nil {
		return err
	}
	c.skipPending()
	c.includeDepth--
	outer.ttl, outer.ttlSource = c.parser.ttl, c.parser.ttlSource
	c.parser.parserState, next.start = outer, c.last+1
	c.lines = append(c.lines, next)
	return c.flush()
}

func (c *chunker) openIncluded(arguments [][]byte) (file *os.File, origin []byte, err error) {
	switch origin = c.parser.origin; {
	case c.includeDirectory == "":
		return nil, nil, errors.New("it is allowed only in a zone that is read from a named file")
	case c.includeDepth == maxIncludeDepth:
		return nil, nil, fmt.Errorf("more than %d files are nested", maxIncludeDepth)
	case len(arguments) == 0 || len(arguments) > 2:
		return nil, nil, errors.New("expected a file name and an optional origin")
	case len(arguments) == 2:
		if origin, err = appendName(nil, arguments[1], origin); err != nil {
			return nil, nil, err
		}
	}
	file, err = openShared(c.includeDirectory, string(bytes.Trim(arguments[0], `"`)))
	return file, origin, err
}

// openShared opens a file in or below directory, or else a regular file that every user who reaches directory may read.
// A master file from someone else can therefore not make the import read the operator's keys or private data.
func openShared(directory, path string) (*os.File, error) {
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	if relativePath, err := filepath.Rel(directory, path); err == nil {
		if file, err := os.OpenInRoot(directory, relativePath); err == nil {
			return file, nil
		}
	}
	path, pathErr := filepath.EvalSymlinks(path)
	directory, directoryErr := filepath.EvalSymlinks(directory)
	if err := cmp.Or(pathErr, directoryErr); err != nil {
		return nil, err
	}
	const readableByOthers, searchableByOthers = 0o004, 0o001
	// The loop ends at a common ancestor, which is "/" at the latest.
	for part := path; part == path || !strings.HasPrefix(directory+"/", strings.TrimSuffix(part, "/")+"/"); part = filepath.Dir(part) {
		info, err := os.Stat(part)
		if err != nil {
			return nil, err
		}
		if mode := info.Mode(); part == path && (!mode.IsRegular() || mode&readableByOthers == 0) || mode.IsDir() && mode&searchableByOthers == 0 {
			return nil, fmt.Errorf("%s has mode %v: a file outside %s must be a regular file that every user may read", part, mode, directory)
		}
	}
	return os.Open(path)
}
