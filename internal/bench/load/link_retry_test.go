package load

import (
	"net/netip"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

// recordingLink lists the servers to which each message ID was sent.
type recordingLink struct {
	link
	servers map[uint16][]int
}

func (l *recordingLink) poll() {}

func (l *recordingLink) send(messages [][]byte, serverIndex int) {
	for _, message := range messages {
		l.servers[dnswire.GetID(message)] = append(l.servers[dnswire.GetID(message)], serverIndex)
	}
}

func TestQueryIsRepeatedAtTheNextServerUntilItIsAnswered(t *testing.T) {
	const answeredID, failingID, lostID = 1, 2, 3
	buildMessage := func(id uint16, rcode int) []byte {
		return dnswire.AppendStart(nil, id, dnswire.Flags(rcode), []byte{0}, dns.TypeA, dns.ClassINET)
	}
	recorder, now, receivedCounts := &recordingLink{servers: map[uint16][]int{}}, time.Now(), map[uint16]int{}
	l := &retryingLink{link: recorder, stream: &Stream{Servers: make([]netip.AddrPort, 2), RetryCount: 2}, now: func() time.Time { return now }}
	l.receive = func(responses []response) {
		for _, received := range responses {
			receivedCounts[dnswire.GetID(received.message)]++
		}
	}
	l.send([][]byte{buildMessage(answeredID, 0), buildMessage(failingID, 0), buildMessage(lostID, 0)}, 1)
	l.filterResponses([]response{{message: buildMessage(answeredID, dns.RcodeNameError)}})
	for range 3 {
		l.poll()
		l.filterResponses([]response{{message: buildMessage(failingID, dns.RcodeServerFailure)}})
		now = now.Add(retryInterval)
	}
	l.poll()
	require.Equal(t, map[uint16][]int{answeredID: {1}, failingID: {1, 0, 1}, lostID: {1, 0, 1}}, recorder.servers)
	require.Equal(t, map[uint16]int{answeredID: 1, failingID: 1}, receivedCounts, "only the failure of the last attempt counts")
}
