package cli

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/test/harness"
)

// listRecords returns the sorted records of a master file, without the SOA, whose serial advances.
func listRecords(t *testing.T, text string) string {
	t.Helper()
	var records []string
	parser := dns.NewZoneParser(strings.NewReader(text), "", "")
	for record, ok := parser.Next(); ok; record, ok = parser.Next() {
		if record.Header().Rrtype != dns.TypeSOA {
			records = append(records, record.String())
		}
	}
	if parser.Err() != nil {
		t.Errorf("parse %q: %v", text, parser.Err())
	}
	slices.Sort(records)
	return strings.Join(records, "\n")
}

func renameExample(name string) string {
	return strings.Replace(harness.ExampleZone, "example.", name, 1)
}

func TestZoneLifeCycle(t *testing.T) {
	cluster := startExample(t)
	gateway := cluster.Gateways[0]
	expectEqual(t, "export", listRecords(t, cluster.Run("zone", "export", "EXAMPLE")), listRecords(t, harness.ExampleZone))

	changed := strings.Replace(harness.ExampleZone, "192.0.2.1", "192.0.2.2", 1)
	expectFailure(t, cluster.Execute("zone", "import", harness.WriteFile(t, "a.zone", changed)), 1, "use --replace")
	expectFailure(t, cluster.Execute("zone", "import", "--replace", harness.WriteFile(t, "a.zone", changed+"bad A\n")), 1, "a.zone: line 9")
	gateway.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.1")

	_, withoutOrigin, _ := strings.Cut(changed, "\n")
	result := harness.Execute(t, withoutOrigin, "zone", "import", "--cluster", cluster.Path(), "--origin", "example", "--replace", "-")
	expectEqual(t, "import from standard input", result, harness.Result{Stdout: "imported zone example.: 6 records\n", Stderr: result.Stderr})
	gateway.ExpectAnswer("www.example.", dns.TypeA, "192.0.2.2")
	expectEqual(t, "zone list", cluster.Run("zone", "list"), "example.\n")

	cluster.Run("zone", "delete", "example.")
	expectEqual(t, "RCODE after the deletion", gateway.Query("www.example.", dns.TypeA).Rcode, dns.RcodeRefused)
	expectEqual(t, "zone list", cluster.Run("zone", "list", "--json"), "[]\n")
	for _, arguments := range [][]string{{"zone", "delete"}, {"zone", "export"}, {"locate"}} {
		expectFailure(t, cluster.Execute(append(arguments, "example.")...), 1, "not found")
		expectFailure(t, cluster.Execute(append(arguments, "a..b")...), 1, "empty label")
	}
}

func TestConcurrentZoneCommands(t *testing.T) {
	cluster := harness.Start(t, harness.Options{})
	var group sync.WaitGroup
	for i := range 32 {
		name := fmt.Sprintf("zone%d.test.", i)
		path := harness.WriteFile(t, "a.zone", renameExample(name))
		group.Go(func() {
			expectEqual(t, "import exit code", cluster.Execute("zone", "import", path).ExitCode, 0)
			if err := cluster.Nodes[i%5].CheckAnswer("www."+name, dns.TypeA, "192.0.2.1"); err != nil {
				t.Error(err)
			}
			expectEqual(t, "export", listRecords(t, cluster.Execute("zone", "export", name).Stdout), listRecords(t, renameExample(name)))
			expectEqual(t, "delete exit code", cluster.Execute("zone", "delete", name).ExitCode, 0)
		})
	}
	group.Wait()
	expectEqual(t, "zone list", cluster.Run("zone", "list"), "")
}

func TestImportFromPrimary(t *testing.T) {
	primary, cluster := startExample(t), harness.Start(t, harness.Options{})
	keyFile := harness.WriteFile(t, "transfer.key", primary.Run("key", "create", "transfer", "--read-only"))
	arguments := []string{"zone", "import", "--origin", "example.", "--from-primary", primary.Nodes[0].DNS}
	expectFailure(t, cluster.Execute(arguments...), 1, "REFUSED")
	cluster.Run(append(arguments, "--key-file", keyFile)...)
	expectEqual(t, "export", listRecords(t, cluster.Run("zone", "export", "example.")), listRecords(t, harness.ExampleZone))
}
