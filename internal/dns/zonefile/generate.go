package zonefile

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// maxGeneratedCount is the number of records that one $GENERATE directive may produce.
const maxGeneratedCount = 65536

var (
	rangePattern = regexp.MustCompile(`^(\d{1,10})-(\d{1,10})(?:/([1-9]\d{0,9}))?$`)
	// placeholderPattern also matches escapes, so that \$ is skipped.
	placeholderPattern = regexp.MustCompile(`\\.|\$\$|\$\{[^}]*\}?|\$`)
	modifierPattern    = regexp.MustCompile(`^\$(?:\{([+-]?\d{1,10})(?:,(\d{1,2})(?:,([doxXnN]))?)?\})?$`)
)

// generateRecords expands BIND's "$GENERATE start-stop[/step] owner [TTL] [class] type data".
func (p *parser) generateRecords(arguments [][]byte) error {
	if len(arguments) < 4 {
		return errors.New("$GENERATE needs a range, an owner, a type and data")
	}
	start, stop, step, err := parseRange(string(arguments[0]))
	if err != nil {
		return err
	}
	fields, err := parseHeader(arguments[2:])
	if err != nil {
		return err
	}
	if len(fields.data) == 1 {
		fields.data[0] = unquoteTemplate(fields.data[0])
	}
	template := bytes.Join(arguments[1:], []byte{' '})
	generator := parser{parserState: p.parserState, emit: p.emit}
	if p.countGenerated != nil {
		// One record is enough for the chunker, since all have the same TTL.
		err, stop = p.countGenerated(((stop-start)/step+1)*len(template)), start
	}
	for value := start; value <= stop && err == nil; value += step {
		err = generator.parseTemplate(template, value)
	}
	// As in BIND, the next record can inherit the TTL, but not the owner.
	p.ttl, p.ttlSource = generator.ttl, generator.ttlSource
	return err
}

// unquoteTemplate removes one level of quotes, as BIND does: it takes data of several fields as one quoted
// string, in which \" stands for a quote of the data.
func unquoteTemplate(token []byte) []byte {
	if len(token) < 2 || token[0] != '"' || token[len(token)-1] != '"' {
		return token
	}
	return bytes.ReplaceAll(token[1:len(token)-1], []byte(`\"`), []byte{'"'})
}

func parseRange(text string) (start, stop, step int, err error) {
	groups := rangePattern.FindStringSubmatch(text)
	if groups != nil {
		start, stop, step = convertDigits(groups[1]), convertDigits(groups[2]), max(convertDigits(groups[3]), 1)
	}
	if groups == nil || stop < start || (stop-start)/step >= maxGeneratedCount {
		return 0, 0, 0, fmt.Errorf("invalid $GENERATE range %q, expected start-stop[/step] with 1 to %d values", text, maxGeneratedCount)
	}
	return start, stop, step, nil
}

// convertDigits converts a number that a pattern has matched; 0 if its group is empty.
func convertDigits(text string) int {
	number, _ := strconv.Atoi(text)
	return number
}

func (p *parser) parseTemplate(template []byte, value int) (err error) {
	line := placeholderPattern.ReplaceAllFunc(template, func(placeholder []byte) []byte {
		text, isValid := expandPlaceholder(string(placeholder), value)
		if !isValid {
			err = fmt.Errorf("invalid $GENERATE modifier %q for value %d, expected ${offset[,width[,base]]} and a result of at least 0", placeholder, value)
		}
		return []byte(text)
	})
	if err != nil {
		return err
	}
	if _, _, err := p.lexer.readEntry(line); err != nil {
		return err
	}
	if p.lexer.hasComment {
		return errors.New(`the generated record has a ";" outside quotes: write the data of $GENERATE as "\"text; text\""`)
	}
	return p.parseRecord(p.lexer.tokens, true)
}

func expandPlaceholder(placeholder string, value int) (text string, isValid bool) {
	if placeholder == "$$" {
		return `\$`, true
	}
	if placeholder[0] == '\\' {
		return placeholder, true
	}
	groups := modifierPattern.FindStringSubmatch(placeholder)
	if groups == nil {
		return "", false
	}
	value += convertDigits(groups[1])
	switch width, base := convertDigits(groups[2]), groups[3]; base {
	case "":
		text = fmt.Sprintf("%0*d", width, value)
	case "n", "N":
		// The width counts the dots between the reversed nibbles.
		nibbles := strings.Split(fmt.Sprintf("%0*x", (width+1)/2, value), "")
		slices.Reverse(nibbles)
		if text = strings.Join(nibbles, "."); len(text) < width {
			text += "."
		}
		if base == "N" {
			text = strings.ToUpper(text)
		}
	default:
		text = fmt.Sprintf("%0*"+base, width, value)
	}
	return text, value >= 0
}
