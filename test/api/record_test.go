package api_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

type versionOutput struct{ Zone, Version string }

func TestRecordCommands(t *testing.T) {
	cluster := startCluster(t)
	server := cluster.Nodes[0]
	oldVersion := decodeJSON[versionOutput](t, cluster.Run("record", "get", "www.example", "--json")).Version
	version := decodeJSON[versionOutput](t, cluster.Run("record", "set", "www.example", "A", "192.0.2.2", "192.0.2.3", "--ttl", "60", "--if-version", oldVersion, "--json")).Version
	expected := "; zone example. version " + version + "\nwww.example.\t60\tIN\tA\t192.0.2.2\nwww.example.\t60\tIN\tA\t192.0.2.3\n"
	if actual := cluster.Run("record", "get", "www.example", "a"); actual != expected {
		t.Errorf("record get printed %q, expected %q", actual, expected)
	}
	body := newClient(cluster, server).expectStatus(t, http.StatusOK, http.MethodGet, examplePath+"?rrset_name=www.example.", "")
	if actual := decodeJSON[versionOutput](t, body).Version; actual != version {
		t.Errorf("version in the API = %q, expected %q", actual, version)
	}
	for arguments, expected := range map[string]string{
		"delete www.example A --if-version " + oldVersion: "another version",
		"delete www.example A --if-version=":              "two numbers",
		"set www.example A 192.0.2.9 --if-absent":         "the RRset exists",
		"set www.example A 192.0.2":                       "192.0.2",
		"set www.example CNAME ns1.example.":              "conflicts",
		"set www.other A 192.0.2.9":                       "not found",
		"get www.other --zone example":                    "out of zone",
	} {
		if result := cluster.Execute(strings.Fields("record " + arguments)...); result.ExitCode != 1 || !strings.Contains(result.Stderr, expected) {
			t.Errorf("record %s: %+v, expected exit code 1 and %q", arguments, result, expected)
		}
	}
	cluster.Run("record", "delete", "www.example", "A", "192.0.2.2", "--if-version", version)
	server.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.3")
	cluster.Run("record", "delete", "www.example", "ANY")
	if rcode := server.Query("www.example.", dns.TypeA).Rcode; rcode != dns.RcodeNameError {
		t.Errorf("RCODE = %s, expected NXDOMAIN", dns.RcodeToString[rcode])
	}

	cluster.ImportZone(strings.Replace(harness.ExampleZone, "example.", "child.example.", 1))
	for recordType, expected := range map[string]string{"DS": "example.", "NS": "child.example."} {
		if actual := decodeJSON[versionOutput](t, cluster.Run("record", "get", "child.example", recordType, "--json")).Zone; actual != expected {
			t.Errorf("zone of the %s RRset = %q, expected %q", recordType, actual, expected)
		}
	}
}
