package fault_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

// All interfaces read and write the same names, so each must see what the others acknowledged.
func TestAPIClientAndBackupsDuringFaults(t *testing.T) {
	options := scenarioOptions{networks: []history.Network{history.HTTP, history.GoClient, history.UDP}}
	runScenario(t, options, func(s *scenario) {
		processes, directory := s.Processes(), s.t.TempDir()
		var exportCount, backupCount int
		s.readSnapshotsDuringFaults(
			func() ([]dns.RR, error) {
				exportCount++
				return s.exportOverHTTP(processes[exportCount%len(processes)])
			},
			func() ([]dns.RR, error) {
				backupCount++
				return s.backUpLoadZone(filepath.Join(directory, fmt.Sprint(backupCount, ".zip")))
			},
		)
	})
}

func (s *scenario) exportOverHTTP(frontEnd *harness.Process) ([]dns.RR, error) {
	status, text, err := history.CallAPI(frontEnd.HTTP, s.File.APIToken, http.MethodGet, loadZone+"/export", nil)
	if err != nil || status != http.StatusOK {
		return nil, fmt.Errorf("export at %s: status %d, error %w: %.300s", frontEnd.HTTP, status, err, text)
	}
	return s.parseExport(loadZone, string(text))
}

// backUpLoadZone returns the records of loadZone in a new backup. There are none if it lacks the zone.
func (s *scenario) backUpLoadZone(path string) ([]dns.RR, error) {
	if result := s.Execute("backup", "--unencrypted", path); result.ExitCode != 0 {
		return nil, fmt.Errorf("backup: %s", result.Stderr)
	}
	archive, err := zip.OpenReader(path)
	if err != nil {
		s.t.Errorf("open a completed backup: %v", err)
		return nil, err
	}
	defer archive.Close()
	names, _ := fs.Glob(archive, "zones/*")
	for _, name := range names {
		if text, _ := fs.ReadFile(archive, name); strings.HasPrefix(string(text), loadZone) {
			return s.parseExport(loadZone, string(text))
		}
	}
	return nil, nil
}

// tryCredentials reports which of three requests frontEnd accepts: an update with key, and a change
// and a read with token. The first two write name.
func tryCredentials(frontEnd *harness.Process, key config.TSIG, token, name string) (accepted []string) {
	update := new(dns.Msg).SetUpdate(loadZone)
	update.Insert([]dns.RR{&dns.TXT{Hdr: dns.RR_Header{Name: name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}, Txt: []string{"key"}}})
	patch := fmt.Appendf(nil, `{"rrsets": [{"name": %q, "type": "A", "ttl": 1, "changetype": "REPLACE", "records": [{"content": "192.0.2.1"}]}]}`, name)
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for description, isAccepted := range map[string]func() bool{
		"update": func() bool {
			response, _ := harness.Exchange("tcp", frontEnd.DNS, update, &key)
			return response != nil && response.Rcode == dns.RcodeSuccess
		},
		"PATCH": func() bool {
			status, _, _ := history.CallAPI(frontEnd.HTTP, token, http.MethodPatch, loadZone, patch)
			return status == http.StatusNoContent
		},
		"GET": func() bool {
			status, _, _ := history.CallAPI(frontEnd.HTTP, token, http.MethodGet, loadZone+"?rrset_name="+name, nil)
			return status == http.StatusOK
		},
	} {
		requests.Go(func() {
			if isAccepted() {
				mutex.Lock()
				defer mutex.Unlock()
				accepted = append(accepted, description)
			}
		})
	}
	requests.Wait()
	return accepted
}

// createCredentials returns a new key and token once every front end has accepted them.
func (s *scenario) createCredentials(name string) (key config.TSIG, token string) {
	if err := json.Unmarshal([]byte(s.Run("key", "create", name, "--json")), &key); err != nil {
		s.t.Fatal(err)
	}
	token = strings.TrimSpace(s.Run("token", "create", name))
	for _, frontEnd := range s.Processes() {
		harness.WaitUntil(s.t, frontEnd.DNS+" accepts the new credentials", func() error {
			if accepted := tryCredentials(frontEnd, key, token, "allowed."+loadZone); len(accepted) < 3 {
				return fmt.Errorf("accepted only %v", accepted)
			}
			return nil
		})
	}
	return key, token
}

func TestCredentialsWithdrawnWhileFrontEndsAreDown(t *testing.T) {
	const forbiddenName = "forbidden." + loadZone
	runScenario(t, scenarioOptions{}, func(s *scenario) {
		processes := s.Processes()
		for round := range s.scaleRounds(2) {
			name, command := fmt.Sprint("credential", round), []string{"revoke", "rotate"}[round%2]
			key, token := s.createCredentials(name)
			nodes := s.chooseDomains(2)
			s.pause(nodes[0], s.Gateways[0])
			s.kill(nodes[1], s.Gateways[1])
			s.Run("key", command, name)
			s.Run("token", command, name)
			// The requests wait in the sockets, so they are the first that the paused front ends see.
			stopRequests := s.startBackground(len(processes), func(_ context.Context, workerIndex int) {
				if accepted := tryCredentials(processes[workerIndex], key, token, forbiddenName); len(accepted) > 0 {
					s.t.Errorf("%s accepted %v after %s", processes[workerIndex].DNS, accepted, command)
				}
				time.Sleep(20 * time.Millisecond)
			})
			s.waitForUpdates()
			s.restoreAll()
			s.WaitUntilHealthy()
			s.waitForUpdates()
			stopRequests()
		}
		harness.WaitUntil(s.t, forbiddenName+" gets NXDOMAIN", func() error {
			if response, err := s.Nodes[0].TryQuery(forbiddenName, dns.TypeANY); err != nil || response.Rcode != dns.RcodeNameError {
				return fmt.Errorf("response is %v, error %w", response, err)
			}
			return nil
		})
	})
}
