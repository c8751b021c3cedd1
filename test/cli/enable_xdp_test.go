package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

// enableXDP runs the packaged script on directory/node1, with stubs for the commands that need root.
func enableXDP(t *testing.T, directory string) ([]byte, error) {
	const stubs = `runuser() { shift 3; "$@"; }; install() { :; }; systemctl() { :; }; stripedns() { "$BINARY" "$@"; }` + "\n"
	script := string(testutil.RequireValue(os.ReadFile("../../packaging/stripedns-enable-xdp")))
	require.Contains(t, script, "/var/lib/stripedns")
	command := exec.CommandContext(t.Context(), "bash", "-c", stubs+strings.ReplaceAll(script, "/var/lib/stripedns", `"$DIRECTORY"`),
		"stripedns-enable-xdp", "stripedns-server@node1", "lo")
	command.Env = append(os.Environ(), "BINARY="+harness.Binary(t), "DIRECTORY="+directory)
	return command.CombinedOutput()
}

func TestEnableXDPNeverCorruptsTheConfiguration(t *testing.T) {
	directory, inventoryPath := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "inventory.toml")
	var inventory strings.Builder
	for _, number := range []string{"1", "2", "3", "4", "5"} {
		inventory.WriteString("[[server]]\nfailure_domain = 'domain" + number + "'\naddress = '192.0.2." + number + "'\n")
	}
	require.NoError(t, os.WriteFile(inventoryPath, []byte(inventory.String()), 0o600))
	output, err := exec.CommandContext(t.Context(), harness.Binary(t), "init", "--dir", directory, inventoryPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	path := filepath.Join(directory, "node1", "config.toml")
	original := string(testutil.RequireValue(os.ReadFile(path)))
	require.NoError(t, os.Chmod(path, 0o640))

	for _, prefix := range []string{
		"", "\ufeff", "xdp_interfaces = []\n", "\ufeffxdp_interfaces = ['eth0'] # [\n", "\"xdp_interfaces\" = ['eth0']\n",
		"xdp_interfaces = [\n  \"eth0\",\n  \"eth1\",\n]\n", "  xdp_interfaces = [ # ]\r\n  'a]', \"b#\", # it's ]\r\n  \"c#\"]\r\n",
	} {
		require.NoError(t, os.WriteFile(path, []byte(prefix+original), 0o600))
		output, err := enableXDP(t, directory)
		require.NoError(t, err, "prefix %q: %s", prefix, output)
		require.Equal(t, "xdp_interfaces = [\"lo\"]\n"+original, string(testutil.RequireValue(os.ReadFile(path))), "prefix %q", prefix)
		require.Equal(t, []string{"lo"}, testutil.RequireValue(config.Load(path)).XDPInterfaces)
		require.EqualValues(t, 0o640, testutil.RequireValue(os.Stat(path)).Mode().Perm())
	}

	// The script does not recognize an escaped key, so its result has the key twice.
	expected := `"xdp\u005finterfaces" = []` + "\n" + original
	require.NoError(t, os.WriteFile(path, []byte(expected), 0o600))
	_, err = enableXDP(t, directory)
	require.Error(t, err)
	require.Equal(t, expected, string(testutil.RequireValue(os.ReadFile(path))))
	require.Empty(t, testutil.RequireValue(filepath.Glob(path+".*")))
}
