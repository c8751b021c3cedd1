package cli

import (
	"fmt"
	"os"
	"regexp"
	"testing"

	"github.com/stripedns/stripedns/internal/testing/testutil"
	"github.com/stripedns/stripedns/test/harness"
)

func TestChangeByACommandIsLogged(t *testing.T) {
	cluster := startExample(t)
	cluster.Run("record", "set", "audited.example.", "A", "192.0.2.1")
	cluster.ImportZone(renameExample("other."))
	cluster.Run("zone", "delete", "other.")
	cluster.Execute("zone", "delete", "other.")
	for _, fields := range []string{
		`"record set" zone=example. name=audited.example. result=success`, `"zone import" zone=other. result=success`,
		`"zone delete" zone=other. result=success`, `"zone delete" zone=other. result=failure reason=`,
	} {
		pattern := regexp.MustCompile(`level=INFO msg=command server=\d certificate=\w+ .*command=` + regexp.QuoteMeta(fields))
		harness.WaitUntil(t, "the line with "+fields, func() error {
			lineCount := 0
			for _, node := range cluster.Nodes {
				lineCount += len(pattern.FindAll(testutil.RequireValue(os.ReadFile(node.Log)), -1))
			}
			if lineCount != 1 {
				return fmt.Errorf("%d lines, expected 1", lineCount)
			}
			return nil
		})
	}
}
