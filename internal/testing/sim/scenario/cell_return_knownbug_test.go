//go:build knownbugs

package scenario

import "testing"

func TestKnownBugN701RestartOfTheCoreClearsTheTablesOfTheOnlyCell(t *testing.T) {
	c := newCellCluster(t, shortenLog, shortenBuffer)
	c.requireTablesOutlastARevocation(func() {
		for _, server := range c.Servers {
			server.Crash()
			server.Start()
		}
		c.RunFor(settlingTime)
	})
}
