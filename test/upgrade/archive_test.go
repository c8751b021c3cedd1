package upgrade

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/tsig"
)

// backdateArchive returns a copy of a release's archive that is old enough for a restore without a wait. Only the times
// of the manifest differ.
func backdateArchive(t *testing.T, path string) string {
	t.Helper()
	input, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer input.Close()
	file, err := os.Create(filepath.Join(t.TempDir(), "backdated.zip"))
	require.NoError(t, err)
	output := zip.NewWriter(file)
	for _, entry := range input.File {
		if entry.Name != "manifest.json" {
			require.NoError(t, output.Copy(entry))
			continue
		}
		reader, err := entry.Open()
		require.NoError(t, err)
		var fields map[string]json.RawMessage
		require.NoError(t, errors.Join(json.NewDecoder(reader).Decode(&fields), reader.Close()))
		for _, name := range []string{"created_at", "finished_at"} {
			if encoded, isPresent := fields[name]; isPresent {
				var value time.Time
				require.NoError(t, json.Unmarshal(encoded, &value))
				fields[name], err = json.Marshal(value.Add(-tsig.MaxFudgeSeconds * time.Second))
				require.NoError(t, err)
			}
		}
		writer, err := output.Create(entry.Name)
		require.NoError(t, err)
		require.NoError(t, json.NewEncoder(writer).Encode(fields))
	}
	require.NoError(t, errors.Join(output.Close(), file.Close()))
	return file.Name()
}
