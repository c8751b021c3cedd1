// Package cells_test checks, on real processes, what an operator and a client see of a cluster with cells.
package cells_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

const origin = "example."

func TestMain(m *testing.M) { harness.Main(m) }

func startCluster(t *testing.T, cellCount, cellSize int) *harness.Cluster {
	t.Helper()
	t.Parallel()
	return harness.Start(t, harness.Options{CellCount: cellCount, CellSize: cellSize, Zones: []string{harness.ExampleZone}})
}

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value), text)
	return value
}

// sendRequest returns the status code and the body of the response, or 0 and the error.
func sendRequest(cluster *harness.Cluster, server *harness.Process, method, path, body string) (statusCode int, responseBody string) {
	request, err := http.NewRequest(method, "http://"+server.HTTP+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header.Set("X-API-Key", cluster.File.APIToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

func waitForReadiness(t *testing.T, cluster *harness.Cluster, server *harness.Process, expectedCode int, expectedText string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint("/readyz has status ", expectedCode), func() error {
		if code, body := sendRequest(cluster, server, http.MethodGet, "/readyz", ""); code != expectedCode || !strings.Contains(body, expectedText) {
			return fmt.Errorf("status %d: %s", code, body)
		}
		return nil
	})
}

func waitForMetric(t *testing.T, server *harness.Process, name string, expected float64) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint(name, " is ", expected), func() error {
		actual, err := server.TryReadMetric(name)
		if err == nil && actual != expected {
			err = fmt.Errorf("it is %v", actual)
		}
		return err
	})
}

func waitForStatusText(t *testing.T, cluster *harness.Cluster, expected string) {
	t.Helper()
	harness.WaitUntil(t, "status prints "+expected, func() error {
		if output := cluster.Execute("status").Stdout; !strings.Contains(output, expected) {
			return fmt.Errorf("it prints:\n%s", output)
		}
		return nil
	})
}

func applyToAll(processes []*harness.Process, action func(*harness.Process)) {
	for _, process := range processes {
		action(process)
	}
}

func restart(process *harness.Process) { process.Restart() }
