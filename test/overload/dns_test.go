package overload_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/client"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	workloadZone    = "load."
	transferTimeout = time.Minute
)

func prepareLookups(network string) func(*fixture) operation {
	return func(f *fixture) operation {
		resolver := dns.Client{Net: network, Timeout: lookupTimeout}
		var connections sync.Map
		return func(clientIndex int) (err error) {
			stored, _ := connections.LoadAndDelete(clientIndex)
			conn, isOpen := stored.(*dns.Conn)
			if !isOpen {
				if conn, err = resolver.Dial(f.getFrontEnd(clientIndex).DNS); err != nil {
					return removeAddresses(err)
				}
				f.t.Cleanup(func() { _ = conn.Close() })
			}
			name := pickLookupName()
			response, _, err := resolver.ExchangeWithConn(new(dns.Msg).SetQuestion(name, dns.TypeA), conn)
			if err != nil {
				return removeAddresses(err)
			}
			connections.Store(clientIndex, conn)
			return checkAnswer(response, name, 0)
		}
	}
}

// prepareGoClient shares one client. A tenth of the operations add names, and then look one up.
func prepareGoClient(f *fixture) operation {
	const nameCount = 10
	f.cluster.ImportZone(formatZone(workloadZone, 0))
	key := f.cluster.File.TSIG
	shared, err := client.New(client.Config{
		Servers: []string{f.getFrontEnd(0).DNS, f.getFrontEnd(1).DNS}, Key: client.Key{Name: key.Name, Algorithm: key.Algorithm, Secret: key.Secret},
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = shared.Close() })
	f.verify = func() { f.verifyBatches(nameCount) }
	return func(int) error {
		name := pickLookupName()
		if rand.N(10) == 0 {
			if err := f.writeBatch(func(batchID int) error {
				name = formatName(workloadZone, batchID, 0)
				return shared.Update(f.t.Context(), client.NewUpdate(workloadZone).Add(newBatch(workloadZone, batchID, nameCount)...))
			}); err != nil {
				return err
			}
		}
		result, err := shared.Lookup(f.t.Context(), name, dns.TypeA)
		if err != nil {
			return err
		}
		return checkAnswer(result.Message, name, 0)
	}
}

// exchangeUpdate sends a valid RFC 2136 message.
func (f *fixture) exchangeUpdate(clientIndex int, network string, request *dns.Msg) error {
	request.SetEdns0(dns.DefaultMsgSize, false).Compress = true
	response, err := harness.Exchange(network, f.getFrontEnd(clientIndex).DNS, request, &f.cluster.File.TSIG)
	if err != nil {
		return removeAddresses(err)
	}
	switch response.Rcode {
	case dns.RcodeSuccess:
		return nil
	case dns.RcodeServerFailure:
		return fmt.Errorf("SERVFAIL %v", response.IsEdns0().Option)
	default:
		// Only SERVFAIL tells a client that it may retry.
		return fmt.Errorf("%w: a valid update got %s %v", errWrongData, dns.RcodeToString[response.Rcode], response.IsEdns0())
	}
}

// addBatch adds nameCount names below parent, which is in zone.
func (f *fixture) addBatch(clientIndex int, network, zone, parent string, nameCount int) error {
	return f.writeBatch(func(batchID int) error {
		request := new(dns.Msg).SetUpdate(zone)
		request.Ns = newBatch(parent, batchID, nameCount)
		return f.exchangeUpdate(clientIndex, network, request)
	})
}

// sendUpdate adds a batch to workloadZone.
func (f *fixture) sendUpdate(clientIndex int, network string, nameCount int) error {
	return f.addBatch(clientIndex, network, workloadZone, workloadZone, nameCount)
}

// signZone signs workloadZone. After the overload, dnssec-verify must accept it, and its batches must have nameCount names.
func (f *fixture) signZone(nameCount int) {
	verifier := harness.RequireProgram(f.t, "dnssec-verify")
	f.cluster.Run("zone", "sign", workloadZone)
	f.verify = func() {
		path := harness.WriteFile(f.t, "signed.zone", f.verifyBatches(nameCount))
		output, err := exec.CommandContext(f.t.Context(), verifier, "-o", workloadZone, path).CombinedOutput()
		require.NoError(f.t, err, "%.2000s", output)
	}
}

func prepareUpdates(nameCount int, isSigned bool, network string) func(*fixture) operation {
	return func(f *fixture) operation {
		f.verify = func() { f.verifyBatches(nameCount) }
		f.cluster.ImportZone(formatZone(workloadZone, lookupNameCount))
		if isSigned {
			f.signZone(nameCount)
		}
		return func(clientIndex int) error { return f.sendUpdate(clientIndex, network, nameCount) }
	}
}

// prepareMirroredUpdates replaces the TXT record of the apex or the wildcard of a signed zone, whose stripe has mirrors.
func prepareMirroredUpdates(f *fixture) operation {
	f.cluster.ImportZone(formatZone(workloadZone, lookupNameCount) + "* 300 TXT initial\n")
	f.signZone(0)
	return func(clientIndex int) error {
		name := []string{workloadZone, "*." + workloadZone}[clientIndex/2%2]
		header := dns.RR_Header{Name: name, Rrtype: dns.TypeTXT, Class: dns.ClassINET, Ttl: 300}
		records := []dns.RR{&dns.TXT{Hdr: header, Txt: []string{fmt.Sprint(rand.Uint64())}}}
		request := new(dns.Msg).SetUpdate(workloadZone)
		request.RemoveRRset(records)
		request.Insert(records)
		return f.exchangeUpdate(clientIndex, "udp", request)
	}
}

// prepareHostUpdates adds the hosts of one delegation, which is split meanwhile.
func prepareHostUpdates(f *fixture) operation {
	const nameCount = 5
	f.cluster.ImportZone(formatZone(workloadZone, lookupNameCount) + "provider 300 NS ns.invalid.\n")
	f.signZone(nameCount)
	return func(clientIndex int) error {
		return f.addBatch(clientIndex, "udp", workloadZone, "provider."+workloadZone, nameCount)
	}
}

// prepareReloads sends SIGHUP to a front end before each lookup.
func prepareReloads(f *fixture) operation {
	lookUp := prepareLookups("udp")(f)
	return func(clientIndex int) error {
		if err := syscall.Kill(f.getFrontEnd(clientIndex).PID, syscall.SIGHUP); err != nil {
			return err
		}
		return lookUp(clientIndex)
	}
}

func (f *fixture) addSignature(request *dns.Msg) *dns.Msg {
	return request.SetTsig(f.cluster.File.TSIG.Name, dns.Fqdn(f.cluster.File.TSIG.Algorithm), 300, time.Now().Unix())
}

// enableTLS makes transfers use TLS. It restarts the two front ends.
func (f *fixture) enableTLS() {
	firstPort, authorities := harness.ReservePorts(f.t, 2), x509.NewCertPool()
	require.True(f.t, authorities.AppendCertsFromPEM([]byte(f.cluster.File.CACertificate)))
	getAddress := func(clientIndex int) string { return fmt.Sprint("127.0.0.1:", firstPort+clientIndex%2) }
	for index := range 2 {
		f.getFrontEnd(index).EditConfig(func(settings *config.Config) {
			settings.DNSOverTLS = []netip.AddrPort{netip.MustParseAddrPort(getAddress(index))}
		})
		f.getFrontEnd(index).Restart()
	}
	f.cluster.WaitUntilHealthy()
	dialer := tls.Dialer{Config: &tls.Config{RootCAs: authorities, NextProtos: []string{"dot"}}}
	f.dialDNS = func(ctx context.Context, clientIndex int) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", getAddress(clientIndex))
	}
}

// prepareTLSLookups makes one handshake for each lookup.
func prepareTLSLookups(f *fixture) operation {
	return func(clientIndex int) error {
		conn, err := f.dialDNS(f.t.Context(), clientIndex)
		if err != nil {
			return removeAddresses(err)
		}
		defer func() { _ = conn.Close() }()
		name := pickLookupName()
		response, _, err := (&dns.Client{Timeout: lookupTimeout}).ExchangeWithConn(new(dns.Msg).SetQuestion(name, dns.TypeA), &dns.Conn{Conn: conn})
		if err != nil {
			return removeAddresses(err)
		}
		return checkAnswer(response, name, 0)
	}
}

func (f *fixture) transferZone(clientIndex int, request *dns.Msg) (*inventory, error) {
	key, records := f.cluster.File.TSIG, newInventory()
	transfer := dns.Transfer{ReadTimeout: transferTimeout, TsigSecret: map[string]string{key.Name: key.Secret}}
	conn, err := f.dialDNS(f.t.Context(), clientIndex)
	if err != nil {
		return nil, removeAddresses(err)
	}
	transfer.Conn = &dns.Conn{Conn: conn}
	envelopes, err := transfer.In(f.addSignature(request), "")
	if err != nil {
		return nil, removeAddresses(err)
	}
	for envelope := range envelopes {
		err = errors.Join(err, removeAddresses(envelope.Error))
		for _, record := range envelope.RR {
			switch record := record.(type) {
			case *dns.A:
				address, _ := netip.AddrFromSlice(record.A.To4())
				records.add(record.Hdr.Name, address)
			case *dns.SOA:
				records.serial = record.Serial
			}
		}
	}
	return records, err
}

func (f *fixture) addSlowSecondaries(newRequest func() *dns.Msg) {
	f.slowClientCount = *slowReaderCount
	f.slowOperation = func(ctx context.Context, clientIndex int) {
		message, _, err := dns.TsigGenerate(f.addSignature(newRequest()), f.cluster.File.TSIG.Secret, "", false)
		if err != nil {
			f.t.Error(err)
		}
		if conn, err := f.dialDNS(ctx, clientIndex); err == nil {
			readSlowly(ctx, conn, dnswire.AppendFrame(nil, message))
		}
	}
}

func prepareFullTransfers(f *fixture) operation {
	f.cluster.ImportZone(formatZone(workloadZone, *largeZoneSize))
	newRequest := func() *dns.Msg { return new(dns.Msg).SetAxfr(workloadZone) }
	f.addSlowSecondaries(newRequest)
	return func(clientIndex int) error {
		records, err := f.transferZone(clientIndex, newRequest())
		if err != nil {
			return err
		}
		return records.checkBatch(0, *largeZoneSize)
	}
}

func prepareIncrementalTransfers(f *fixture) operation {
	const batchCount, nameCount = 40, 1000
	f.cluster.ImportZone(formatZone(workloadZone, *largeZoneSize))
	// A secondary starts with a full transfer.
	_, err := f.transferZone(0, new(dns.Msg).SetAxfr(workloadZone))
	require.NoError(f.t, err)
	serial := f.getFrontEnd(0).ReadSerial(workloadZone)
	for range batchCount {
		require.NoError(f.t, f.sendUpdate(0, "tcp", nameCount))
	}
	newRequest := func() *dns.Msg {
		return new(dns.Msg).SetIxfr(workloadZone, serial, "ns.invalid.", "hostmaster.invalid.")
	}
	f.addSlowSecondaries(newRequest)
	send := func(clientIndex int) error {
		records, err := f.transferZone(clientIndex, newRequest())
		if err == nil && records.batches[0][0] > 0 {
			return errors.New("the response is a full transfer")
		}
		for batchID := 1; batchID <= batchCount && err == nil; batchID++ {
			err = records.checkBatch(batchID, nameCount)
		}
		return err
	}
	harness.WaitUntil(f.t, "the last update has a serial", func() error { return send(0) })
	return send
}
