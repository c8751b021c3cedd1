package config

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/stripedns/stripedns/internal/base/secretfile"
)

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

// ApplySettings applies lines of TOML, such as `log.level="debug"`.
func (c *Config) ApplySettings(settings []string) error {
	for _, setting := range settings {
		if err := decodeTOML("", []byte(setting), c); err != nil {
			return fmt.Errorf("setting %s: %w", setting, errors.Unwrap(err))
		}
	}
	return nil
}

// Save validates the configuration and writes the result of EncodeChanges to path. Relative paths stay relative.
func (c *Config) Save(path string) error {
	if _, err := c.resolve(path); err != nil {
		return err
	}
	content, err := c.EncodeChanges()
	if err != nil {
		return err
	}
	return secretfile.Write(path, []byte(content))
}

// EncodeChanges returns, as TOML, the keys whose values differ from Default. The others are left
// out, so that the better default of a later build applies.
func (c *Config) EncodeChanges() (string, error) {
	changed, err := convertToTable(c)
	defaults, defaultsErr := convertToTable(new(Default()))
	if err := cmp.Or(err, defaultsErr); err != nil {
		return "", err
	}
	removeEqualKeys(changed, defaults)
	content, err := toml.Marshal(changed)
	return string(content), err
}

type tomlTable = map[string]any

// ListChangedKeys returns the sorted keys whose values differ in other. A table stands for its keys.
func (c *Config) ListChangedKeys(other *Config) ([]string, error) {
	table, err := convertToTable(c)
	otherTable, otherErr := convertToTable(other)
	keys := slices.Concat(slices.Collect(maps.Keys(table)), slices.Collect(maps.Keys(otherTable)))
	keys = slices.DeleteFunc(keys, func(key string) bool { return reflect.DeepEqual(table[key], otherTable[key]) })
	slices.Sort(keys)
	return slices.Compact(keys), errors.Join(err, otherErr)
}

func convertToTable(config *Config) (table tomlTable, err error) {
	content, err := toml.Marshal(config)
	if err == nil {
		err = toml.Unmarshal(content, &table)
	}
	return table, err
}

func removeEqualKeys(table, defaults tomlTable) {
	for key, value := range table {
		if reflect.DeepEqual(value, defaults[key]) {
			delete(table, key)
		} else if inner, isTable := value.(tomlTable); isTable {
			innerDefaults, _ := defaults[key].(tomlTable)
			removeEqualKeys(inner, innerDefaults)
		}
	}
}

// obsoleteKeys are accepted, but have no effect.
var obsoleteKeys = []string{"delegate_lookups", "rebuild_throttle"}

// Encode writes every key that has an effect as TOML, including the empty ones.
func (c *Config) Encode(output io.Writer) error {
	return toml.NewEncoder(output).Encode(copyWithEmptyKeys(reflect.ValueOf(*c)).Interface())
}

// copyWithEmptyKeys returns a copy of table whose tags lack omitempty.
func copyWithEmptyKeys(table reflect.Value) reflect.Value {
	var fields []reflect.StructField
	var values []reflect.Value
	for field, value := range table.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if slices.Contains(obsoleteKeys, key) {
			continue
		}
		if _, isText := value.Interface().(encoding.TextMarshaler); value.Kind() == reflect.Struct && !isText {
			value = copyWithEmptyKeys(value)
		}
		fields = append(fields, reflect.StructField{Name: field.Name, Type: value.Type(), Tag: reflect.StructTag(fmt.Sprintf("toml:%q", key))})
		values = append(values, value)
	}
	result := reflect.New(reflect.StructOf(fields)).Elem()
	for index, value := range values {
		result.Field(index).Set(value)
	}
	return result
}

// Edit rewrites the configuration file at path, without its comments.
func Edit(path string, edit func(*Config) error) error {
	config := Default()
	if err := DecodeTOMLFile(path, &config); err != nil {
		return err
	}
	if err := edit(&config); err != nil {
		return err
	}
	return config.Save(path)
}
