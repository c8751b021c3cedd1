package reads

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/bench/attack"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	// peerRoundTrip is long, so that a busy machine cannot make one round trip look like two.
	peerRoundTrip = 200 * time.Millisecond
	// Each of the two states asks for new names of each kind: warmUpCount, and then measuredCount. One stall of the
	// machine delays about one lookup of each kind for every 40 ms, so the latter is large enough for a 99th percentile.
	warmUpCount, measuredCount = 50, 600
	namesPerState              = warmUpCount + measuredCount
	lookupInterval             = time.Millisecond
)

// answerKind is a family of names. In records, %[1]s is a name and %[2]s a second name of its own.
type answerKind struct {
	label, records string
	// expected is the RCODE, and the types of the records other than RRSIG, NSEC3, SOA, OPT and DS.
	expected   string
	isWildcard bool
}

const dsRecord = "%[1]s DS 1 13 2 0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef\n"

var answerKinds = []answerKind{
	{"referral", "%[1]s NS ns.invalid.\n; %[2]s\n", "NOERROR NS", false},
	{"referral-ds", "%[1]s NS ns.invalid.\n; %[2]s\n" + dsRecord, "NOERROR NS", false},
	{"sibling", "%[1]s NS ns.%[2]s\n%[2]s NS ns.%[2]s\nns.%[2]s A 192.0.2.1\n", "NOERROR NS A", false},
	{"sibling-ds", "%[1]s NS ns.%[2]s\n%[2]s NS ns.%[2]s\nns.%[2]s A 192.0.2.1\n" + dsRecord, "NOERROR NS A", false},
	{"cname", "%[1]s CNAME %[2]s\n%[2]s A 192.0.2.1\n", "NOERROR CNAME A", false},
	{"absent", "; %[1]s %[2]s\n", "NXDOMAIN", false},
	{"wildcard", "; %[1]s %[2]s\n", "NOERROR A", true},
}

// nameFamily is the names of one kind below one parent.
type nameFamily struct {
	answerKind
	parent string
}

func (f nameFamily) getName(index int) string {
	return fmt.Sprintf("%s%d.%s", f.label, index, f.parent)
}

// makeZone returns a zone with the kinds that have a wildcard, or the others, both below the apex and below the split point "co".
func makeZone(origin string, hasWildcard bool) (text string, families []nameFamily) {
	var lines strings.Builder
	fmt.Fprintf(&lines, "$ORIGIN %s\n$TTL 300\n@ SOA ns.invalid. hostmaster 1 3600 600 86400 300\n@ NS ns.invalid.\n", origin)
	for _, parent := range []string{origin, "co." + origin} {
		for index := range 500 {
			fmt.Fprintf(&lines, "host%d.%s A 192.0.2.2\n", index, parent)
		}
		if hasWildcard {
			fmt.Fprintf(&lines, "*.%s A 192.0.2.3\n", parent)
		}
		for _, kind := range answerKinds {
			if kind.isWildcard != hasWildcard {
				continue
			}
			family := nameFamily{kind, parent}
			families = append(families, family)
			for index := range 2 * namesPerState {
				fmt.Fprintf(&lines, kind.records, family.getName(index), "target-"+family.getName(index))
			}
		}
	}
	return lines.String(), families
}

// delayPeers gives every pair of servers a round trip of peerRoundTrip.
func delayPeers(t *testing.T, cluster *harness.Cluster) {
	relay, err := attack.StartRelay(func([]byte) time.Duration { return peerRoundTrip / 2 })
	require.NoError(t, err)
	t.Cleanup(relay.Stop)
	var ports []string
	for _, node := range cluster.Nodes {
		_, port, err := net.SplitHostPort(node.Peer)
		require.NoError(t, err)
		ports = append(ports, port)
	}
	harness.RunProgram(t, fmt.Sprintf(`table netdev delay {
		chain ingress {
			type filter hook ingress device lo priority 0;
			meta mark != %[1]d th dport { %[2]s } fwd to %[3]s
			meta mark != %[1]d th sport { %[2]s } fwd to %[3]s
		}
	}
	`, attack.RelayedMark, strings.Join(ports, ","), attack.RelayDevice), "nft", "--file", "-")
	t.Cleanup(func() { harness.RunProgram(t, "", "nft", "delete", "table", "netdev", "delay") })
}

// countRoundTrips returns 0 unless the response is the expected one.
func countRoundTrips(address, name, expected string) int {
	client := dns.Client{Timeout: 10 * peerRoundTrip}
	response, latency, err := client.Exchange(new(dns.Msg).SetQuestion(name, dns.TypeA).SetEdns0(1232, true), address)
	if err != nil {
		return 0
	}
	actual := dns.RcodeToString[response.Rcode]
	for _, record := range slices.Concat(response.Answer, response.Ns, response.Extra) {
		if recordType := record.Header().Rrtype; slices.Contains([]uint16{dns.TypeNS, dns.TypeA, dns.TypeCNAME}, recordType) {
			actual += " " + dns.TypeToString[recordType]
		}
	}
	if actual != expected {
		return 0
	}
	return int(latency / peerRoundTrip)
}

// runPhase returns, for each family, the number of lookups by their result of countRoundTrips.
func runPhase(frontEnd *harness.Process, families []nameFamily, firstIndex, nameCount int) map[nameFamily]map[int]int {
	var mutex sync.Mutex
	var lookups sync.WaitGroup
	histograms := map[nameFamily]map[int]int{}
	for _, family := range families {
		histograms[family] = map[int]int{}
	}
	ticker := time.NewTicker(lookupInterval)
	defer ticker.Stop()
	for index := range nameCount {
		for _, family := range families {
			<-ticker.C
			lookups.Go(func() {
				roundTripCount := countRoundTrips(frontEnd.DNS, family.getName(firstIndex+index), family.expected)
				mutex.Lock()
				defer mutex.Unlock()
				histograms[family][roundTripCount]++
			})
		}
	}
	lookups.Wait()
	return histograms
}

// The front end is under load, and has never been asked for any of the names.
func TestEveryKindOfAnswerTakesOneRoundTrip(t *testing.T) {
	harness.RequireProgram(t, "nft")
	harness.RunInNamespace(t, false, func() {
		cluster := harness.Start(t, harness.Options{})
		var families []nameFamily
		for _, denial := range []string{"unsigned", "nsec3", "nsec3-opt-out"} {
			for _, hasWildcard := range []bool{false, true} {
				origin := fmt.Sprintf("%s.wildcard-%t.", denial, hasWildcard)
				text, added := makeZone(origin, hasWildcard)
				families = append(families, added...)
				cluster.ImportZone(text)
				if denial != "unsigned" {
					cluster.Run("zone", "sign", "--denial", denial, origin)
				}
			}
		}
		delayPeers(t, cluster)
		for index, state := range []string{"healthy", "two servers paused"} {
			if index > 0 {
				for _, paused := range cluster.Domains(3, 4) {
					paused.Pause()
					defer paused.Resume()
				}
			}
			// A new front end has yet to learn the split points and the stable indexes.
			runPhase(cluster.Nodes[index], families, index*namesPerState, warmUpCount)
			histograms := runPhase(cluster.Nodes[index], families, index*namesPerState+warmUpCount, measuredCount)
			oneRoundCount := 0
			for _, family := range families {
				histogram := histograms[family]
				oneRoundCount += histogram[1]
				assert.GreaterOrEqual(t, 100*histogram[1], 99*measuredCount, "%s, %s: lookups by round trips, where 0 is a failure: %v",
					state, family.getName(0), histogram)
			}
			t.Logf("%s: %d of %d lookups took one round trip", state, oneRoundCount, len(families)*measuredCount)
		}
	})
}
