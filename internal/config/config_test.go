package config

import (
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const minimalServer = `id = 7
dns = ["192.0.2.1:53", "[2001:db8::1]:53"]
http = "192.0.2.1:8053"
peer = "192.0.2.1:7053"
data_dir = "data"
`

func writeFile(t *testing.T, directory, content string) string {
	t.Helper()
	path := filepath.Join(directory, "config.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestLoadAppliesDefaultsInEveryEncoding(t *testing.T) {
	directory := t.TempDir()
	expected := Default()
	expected.ID = 7
	expected.DNS = []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:53"), netip.MustParseAddrPort("[2001:db8::1]:53")}
	expected.HTTP, expected.Peer = netip.MustParseAddrPort("192.0.2.1:8053"), netip.MustParseAddrPort("192.0.2.1:7053")
	expected.DataDir, expected.StateDir, expected.Credentials = directory+"/data", directory+"/state", directory+"/credentials.json"
	expected.Storage.ElectionTimeout.Duration = 2 * time.Second

	text := minimalServer + "[storage]\nelection_timeout = \"2s\"\n"
	utf16Text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	marshaled, err := toml.Marshal(&expected)
	require.NoError(t, err)
	for name, content := range map[string]string{
		"plain": text, "BOM": "\uFEFF" + text, "CRLF": strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16": utf16Text, "marshaled": string(marshaled),
	} {
		actual, err := Load(writeFile(t, directory, content))
		if len(actual.Seeds) == 0 {
			actual.Seeds = nil
		}
		if err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: Load = %+v, %v, expected %+v", name, actual, err, expected)
		}
	}
}

func TestLoadNamesTheCause(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(minimalServer, old, replacement, 1) }
	for _, test := range []struct{ content, expected string }{
		{minimalServer + "datadir = 1\n", `config.toml: line 6: unknown key "datadir"`},
		{minimalServer + "[limits]\n\ntcp = 1\n", `config.toml: line 8: unknown key "limits.tcp"`},
		{minimalServer + "id = 8\n", "config.toml: line 6: "},
		{minimalServer + "threads = \"2\"\n", "config.toml: line 6: threads: "},
		{minimalServer + "threads = -1\n", "threads is -1, expected 0 to 1024"},
		{minimalServer + "[storage]\nelection_timeout = 500\n", "not a duration with a unit"},
		{minimalServer + "[storage]\nelection_timeout = \"1ms\"\n", "storage.election_timeout is 1ms"},
		{minimalServer + "[log]\nlevel = \"loud\"\n", "config.toml: line 7: "},
		{minimalServer + "[log]\nformat = \"xml\"\n", `log.format is "xml"`},
		{minimalServer + "[tls]\nallow_plaintext = true\n", "needs a loopback http address"},
		{minimalServer + "[tls]\nkey = \"key.pem\"\n", "must be set together"},
		{minimalServer + "state_dir = \"data/state\"\n", "lies inside data_dir"},
		{minimalServer + "role = \"gateway\"\n", "neither peer nor data_dir"},
		{replace(`"data"`, `"."`), "lies inside data_dir"},
		{replace("id = 7", ""), "id is required"},
		{replace("id = 7", "id = -7"), "config.toml: line 1: "},
		{replace("192.0.2.1:8053", "localhost:8053"), "config.toml: line 3: "},
		{replace("192.0.2.1:8053", "0.0.0.0:53"), "overlap"},
		{replace("192.0.2.1:8053", "192.0.2.1:0"), "a port from 1"},
		{"", "id is required"},
	} {
		_, err := Load(writeFile(t, t.TempDir(), test.content))
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "\n") {
			t.Errorf("Load(%q) error = %v, expected one line with %q", test.content, err, test.expected)
		}
	}
}

func TestClusterFileIsPrivateAndRelocatable(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "before")
	require.NoError(t, os.Mkdir(directory, 0o700))
	path := writeFile(t, directory, "")
	require.NoError(t, os.Chmod(path, 0o644))
	cluster := Cluster{Nodes: []Node{{ID: 1}}, Authority: filepath.Join(directory, "authority.json")}
	require.NoError(t, cluster.Save(path))
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("Stat = %v, %v, expected mode 0600", info, err)
	}
	moved := filepath.Join(t.TempDir(), "after")
	require.NoError(t, os.Rename(directory, moved))
	loaded, err := LoadCluster(filepath.Join(moved, filepath.Base(path)))
	if expected := filepath.Join(moved, "authority.json"); err != nil || loaded.Authority != expected {
		t.Fatalf("LoadCluster = %+v, %v, expected authority %s", loaded, err, expected)
	}
}

func FuzzDecodeTOML(f *testing.F) {
	f.Add([]byte(minimalServer))
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded := Default()
		if decodeTOML("fuzz", content, &decoded) != nil || decoded.Validate() != nil {
			return
		}
		marshaled, err := toml.Marshal(&decoded)
		require.NoError(t, err)
		reloaded := Default()
		if err := decodeTOML("fuzz", marshaled, &reloaded); err != nil {
			t.Fatalf("decode %q: %v", marshaled, err)
		}
	})
}
