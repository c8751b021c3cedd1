package conformance

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// testCase is one line of a case file. A query case has its one step inline.
type testCase struct {
	ID     string
	Origin string
	Zone   string
	// Import is "accepted" (the default), "refused" or "accepted_or_refused".
	Import     string
	OmitOrigin bool `json:"omit_origin"`
	// Error is text that the message of a refused import must contain.
	Error string
	Steps []step
	step

	Source, Description string
	Tags                []string
}

type step struct {
	Query      *query
	Update     *update
	Pipeline   []step
	ImportZone *struct{ Origin, Zone string } `json:"import_zone"`
	DeleteZone string                         `json:"delete_zone"`
	ExportZone string                         `json:"export_zone"`
	Expected   expectation
}

type query struct {
	Name, Type, Transport string
	RD, Signed            bool
	EDNS                  *struct {
		UDPSize    uint16 `json:"udp_size"`
		Version    uint8
		DO         bool
		Z          uint16
		OptionCode uint16 `json:"option_code"`
	}
}

type update struct {
	Zone, Transport, TSIG  string
	Prerequisites, Changes []string
}

// expectation leaves a field nil or empty if it is not compared.
type expectation struct {
	RCode, TSIG                      string
	AA, TC, RD, RA                   *bool
	Answer, Authority, Glue, Records []string
	AnswerCount                      *int `json:"answer_count"`
	IgnoreTTL                        bool `json:"ignore_ttl"`
	OPT                              json.RawMessage
}

func loadSharedCases(t *testing.T, fileName string) []testCase {
	t.Helper()
	directory := cmp.Or(os.Getenv("STRIPEDNS_CONFORMANCE"), filepath.Join(harness.ModuleRoot(t), "..", "shared", "conformance"))
	path := filepath.Join(directory, fileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		t.Skipf("%s does not exist", path)
	}
	return loadCases(t, path)
}

func loadCases(t *testing.T, path string) (cases []testCase) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	for decoder.More() {
		var next testCase
		if err := decoder.Decode(&next); err != nil {
			t.Fatalf("%s: case %d: %v", path, len(cases)+1, err)
		}
		if next.Query != nil {
			next.Steps = []step{next.step}
		}
		cases = append(cases, next)
	}
	if len(cases) == 0 {
		t.Fatalf("%s has no cases", path)
	}
	return cases
}
