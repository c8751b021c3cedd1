package writes_test

import (
	"encoding/json"
	"fmt"
	"net"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// startNsupdate runs nsupdate with commands against a socket of the test, which plays a load balancer.
func startNsupdate(t *testing.T, c *harness.Cluster, commands string) (balancer net.PacketConn, client *exec.Cmd, output *strings.Builder) {
	balancer, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = balancer.Close() })
	require.NoError(t, balancer.SetDeadline(time.Now().Add(time.Minute)))
	key, output := c.File.TSIG, new(strings.Builder)
	client = exec.CommandContext(t.Context(), harness.RequireProgram(t, "nsupdate"),
		"-u", "4", "-r", "15", "-y", key.Algorithm+":"+key.Name+":"+key.Secret)
	client.Stdin = strings.NewReader(fmt.Sprintf("server 127.0.0.1 %d\n%s\nsend\n", balancer.LocalAddr().(*net.UDPAddr).Port, commands))
	client.Stdout, client.Stderr = output, output
	require.NoError(t, client.Start())
	return balancer, client, output
}

// forwardRequest passes the next datagram of balancer to a front end, and returns a function that delivers the response.
func forwardRequest(t *testing.T, balancer net.PacketConn, to *harness.Process) (deliver func()) {
	buffer := make([]byte, dns.MaxMsgSize)
	size, sender, err := balancer.ReadFrom(buffer)
	require.NoError(t, err)
	conn, err := dns.Dial("tcp", to.DNS)
	require.NoError(t, err)
	defer conn.Close()
	_, err = conn.Write(buffer[:size])
	require.NoError(t, err)
	size, err = conn.Read(buffer)
	require.NoError(t, err)
	return func() {
		_, err := balancer.WriteTo(buffer[:size], sender)
		require.NoError(t, err)
	}
}

// The response to nsupdate is lost, its name is deleted and the zone gets another ID. Then the retransmission arrives.
func TestRetransmissionAfterAZoneCommandIsNotApplied(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, harness.Options{})
	makeZone := func(origin string) string { return strings.ReplaceAll(harness.ExampleZone, "example.", origin) }
	commands := map[string]func(origin string){
		"replace.": func(origin string) { c.ImportZone(makeZone(origin), "--replace") },
		"sign.":    func(origin string) { c.Run("zone", "sign", origin) },
		"unsign.":  func(origin string) { c.Run("zone", "sign", origin); c.Run("zone", "unsign", origin) },
		"rebuild.": func(origin string) { c.Run("zone", "rebuild", origin) },
		"create.":  func(origin string) { c.Run("zone", "delete", origin); c.ImportZone(makeZone(origin)) },
	}
	var checks []func()
	for origin, runCommand := range commands {
		c.ImportZone(makeZone(origin))
		name := "new." + origin
		unsent := c.SignUpdate(harness.NewReplacement(t, origin, "www."+origin+" 60 A 192.0.2.8"))
		balancer, client, output := startNsupdate(t, c, fmt.Sprintf("zone %s\nprereq nxdomain %s\nadd %[2]s 60 A 192.0.2.9", origin, name))
		forwardRequest(t, balancer, c.Nodes[0])
		c.Nodes[1].ExpectAnswer(name, dns.TypeA, "192.0.2.9")
		deletion := new(dns.Msg).SetUpdate(origin)
		deletion.RemoveName(harness.ParseRecords(t, name+" 0 A 192.0.2.9"))
		require.Equal(t, dns.RcodeSuccess, c.Nodes[1].Update(deletion))
		runCommand(origin)
		checks = append(checks, func() {
			forwardRequest(t, balancer, c.Gateways[0])()
			require.NoError(t, client.Wait(), "%s: %s", origin, output)
			require.Equal(t, dns.RcodeNameError, c.Nodes[2].Query(name, dns.TypeA).Rcode, origin)
			c.Nodes[3].ExpectRCode(unsent, dns.RcodeSuccess)
			c.Nodes[4].ExpectAnswer("www."+origin, dns.TypeA, "192.0.2.8")
		})
	}
	for _, check := range checks {
		check()
	}
}

func TestCopyAfterARestoreIsNotApplied(t *testing.T) {
	t.Parallel()
	source, target := harness.Start(t, harness.Options{Zones: []string{harness.ExampleZone}}), harness.Start(t, harness.Options{})
	// A restore keeps the target's admin key, so the updates are signed with another one.
	require.NoError(t, json.Unmarshal([]byte(source.Run("key", "create", "owner", "--json")), &source.File.TSIG))
	archived := source.SignUpdate(harness.NewReplacement(t, "example.", "www.example. 60 A 192.0.2.2"))
	source.Nodes[0].ExpectRCode(archived, dns.RcodeSuccess)
	source.Nodes[0].SetRecords("example.", "www.example. 60 A 192.0.2.3")
	path := filepath.Join(t.TempDir(), "backup.zip")
	source.Run("backup", path)
	target.Run("restore", "--replace", "--signing-secret", filepath.Join(source.Directory, "signing-secret"), path)
	later := source.SignUpdate(harness.NewReplacement(t, "example.", "www.example. 60 A 192.0.2.4"))
	source.Nodes[0].ExpectRCode(later, dns.RcodeSuccess)
	source.Run("restore", "--replace", path)
	for _, c := range []*harness.Cluster{source, target} {
		c.Nodes[1].ExpectRCode(archived, dns.RcodeServerFailure)
		c.Nodes[1].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.3")
	}
	_, err := source.Nodes[2].TrySend("tcp", later)
	require.NoError(t, err)
	source.Nodes[2].ExpectAnswer("www.example.", dns.TypeA, "192.0.2.3")
}
