package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// FileError locates a problem in a file.
type FileError struct {
	Path string
	// Line counts from 1; it is 0 if the problem has no single line.
	Line int
	Err  error
}

func (e *FileError) Error() string {
	if e.Line == 0 {
		return fmt.Sprintf("%s: %v", e.Path, e.Err)
	}
	return fmt.Sprintf("%s:%d: %v", e.Path, e.Line, e.Err)
}

func (e *FileError) Unwrap() error { return e.Err }

// Duration is a time.Duration that is written with its unit, such as "500ms".
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf("%q is not a duration with a unit, such as \"500ms\" or \"10m\"", text)
	}
	return nil
}

// readText returns the content of the file at path as UTF-8, without a byte order mark.
func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return content, err
}

// DecodeTOMLFile decodes the file at path into the struct that target points to. Keys that the
// file omits keep their values. A key that target lacks is an error.
func DecodeTOMLFile(path string, target any) error {
	content, err := readText(path)
	if err != nil {
		return err
	}
	return decodeTOML(path, content, target)
}

func decodeTOML(path string, content []byte, target any) error {
	err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(target)
	if err == nil {
		return nil
	}
	if missing, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		first := missing.Errors[0]
		line, _ := first.Position()
		return &FileError{Path: path, Line: line, Err: fmt.Errorf("unknown key %q", strings.Join(first.Key(), "."))}
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		message := strings.TrimPrefix(invalid.Error(), "toml: ")
		if key := invalid.Key(); len(key) > 0 {
			message = strings.Join(key, ".") + ": " + message
		}
		return &FileError{Path: path, Line: line, Err: errors.New(message)}
	}
	return &FileError{Path: path, Err: err}
}

// Marshal returns the configuration as a TOML file.
func (c *Config) Marshal() ([]byte, error) { return toml.Marshal(c) }
