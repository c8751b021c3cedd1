package fault_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stripedns/stripedns/internal/ops/clusterstatus"
	"github.com/stripedns/stripedns/test/harness"
)

// readStatusAt returns the status that the dashboard of process shows, or that of the command if process is nil.
func (s *scenario) readStatusAt(process *harness.Process) (status clusterstatus.Status, err error) {
	if process == nil {
		return s.TryReadStatus()
	}
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodGet, "http://"+process.HTTP+"/api/v1/cluster/status", nil)
	if err != nil {
		return status, err
	}
	request.Header.Set("X-API-Key", s.File.APIToken)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return status, err
	}
	defer response.Body.Close()
	return status, json.NewDecoder(response.Body).Decode(&status)
}

func (s *scenario) waitForProblems(process *harness.Process, expected ...string) {
	s.t.Helper()
	harness.WaitUntil(s.t, fmt.Sprintf("the status has %q", expected), func() error {
		status, err := s.readStatusAt(process)
		for _, text := range expected {
			if problems := fmt.Sprint(status.Problems); err == nil && (status.Healthy || !strings.Contains(problems, text)) {
				return fmt.Errorf("healthy is %t, and the problems are %s", status.Healthy, problems)
			}
		}
		return err
	})
}

// The command reaches both sides, and each dashboard only its own.
func TestStatusDuringAPartition(t *testing.T) {
	runInNamespace(t, scenarioOptions{nodeCount: domainCount}, func(s *scenario) {
		minority := []*harness.Process{s.Nodes[0], s.Nodes[1], s.Gateways[0]}
		majority := slices.Concat(s.Nodes[2:], s.Gateways[1:])
		s.dropPackets(minority, majority, 100)
		s.dropPackets(majority, minority, 100)
		s.waitForProblems(s.Nodes[2], "100% of names at risk", "3 front ends unreachable")
		s.waitForProblems(s.Gateways[0], "100% of names unavailable", "of queries fail")
		s.waitForProblems(nil, "of queries fail", "100% of names at risk", "2 servers cut off", "server 1, server 2")
	})
}
