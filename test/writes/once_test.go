// Package writes_test checks the write path on real processes: copies of a signed update, bursts of
// large writes, full disks and unreachable leaders.
package writes_test

import (
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestCopyOfAnUpdateIsNotAppliedByAnyFrontEnd(t *testing.T) {
	c := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}})
	records := harness.ParseRecords(t, "new.example. 300 A 192.0.2.9")
	creation, deletion := new(dns.Msg).SetUpdate("example."), new(dns.Msg).SetUpdate("example.")
	creation.NameNotUsed(records)
	creation.Insert(records)
	deletion.RemoveName(records)
	refusedCreation := creation.Copy()
	refusedCreation.Id++
	first, refused := c.SignUpdate(creation), c.SignUpdate(refusedCreation)

	sentAt := time.Now()
	c.Nodes[0].ExpectRCode(first, dns.RcodeSuccess)
	// An early copy may be another client's equal update, whose prerequisite fails. Its age counts in whole seconds.
	rcode, err := c.Nodes[1].TrySend("udp", first)
	require.NoError(t, err)
	if time.Since(sentAt) < 2*time.Second {
		require.Equal(t, dns.RcodeServerFailure, rcode)
	} else {
		require.Contains(t, []int{dns.RcodeServerFailure, dns.RcodeSuccess}, rcode)
	}
	time.Sleep(3 * time.Second)
	c.Nodes[1].ExpectRCode(first, dns.RcodeSuccess)
	c.Nodes[1].ExpectRCode(refused, dns.RcodeYXDomain)
	c.Nodes[2].ExpectRCode(c.SignUpdate(deletion), dns.RcodeSuccess)

	harness.KillAll(c.Processes()...)
	for _, process := range c.Processes() {
		process.Restart()
	}
	c.WaitUntilHealthy()
	// From this age a copy counts as a retransmission, and not as a possible new update.
	time.Sleep(3 * time.Second)
	for _, process := range c.Processes() {
		process.ExpectRCode(first, dns.RcodeSuccess)
		process.ExpectRCode(refused, dns.RcodeYXDomain)
	}
	if response := c.Gateways[0].Query("new.example.", dns.TypeA); response.Rcode != dns.RcodeNameError {
		t.Errorf("response %v, expected that the name stays deleted", response)
	}
}
