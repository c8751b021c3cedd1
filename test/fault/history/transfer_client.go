package history

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/config"
)

const transferReadTimeout = 5 * time.Second

// RequestTransfer sends a signed AXFR or IXFR request to address, and returns the records of the response.
func RequestTransfer(request *dns.Msg, address string, key config.TSIG) ([]dns.RR, error) {
	transfer := dns.Transfer{ReadTimeout: transferReadTimeout, TsigSecret: map[string]string{key.Name: key.Secret}}
	envelopes, err := transfer.In(request.SetTsig(key.Name, dns.Fqdn(key.Algorithm), tsigFudge, time.Now().Unix()), address)
	if err != nil {
		return nil, err
	}
	var records []dns.RR
	for envelope := range envelopes {
		records, err = append(records, envelope.RR...), envelope.Error
	}
	return records, err
}

// TransferClient is a secondary of the recorded zone that transfers from each of its addresses in turn.
type TransferClient struct {
	serials       *Serials
	addresses     []string
	key           config.TSIG
	zoneCopy      Copy
	transferCount int
}

// NewTransferClient returns a TransferClient with an empty copy, whose transfers s checks.
func (s *Serials) NewTransferClient(addresses []string, key config.TSIG) *TransferClient {
	return &TransferClient{serials: s, addresses: addresses, key: key}
}

// Transfer makes one transfer, and returns an error if it fails. Serials.Check reports a violation in its content.
func (f *TransferClient) Transfer(isIncremental bool) ([]dns.RR, error) {
	zone := f.serials.recorder.options.Zone
	request := new(dns.Msg).SetAxfr(zone)
	if soa := f.zoneCopy.SOA; isIncremental && soa != nil {
		request.SetIxfr(zone, soa.Serial, soa.Ns, soa.Mbox)
	}
	f.transferCount++
	address := f.addresses[f.transferCount%len(f.addresses)]
	records, err := RequestTransfer(request, address, f.key)
	if err != nil {
		return nil, err
	}
	if err := f.serials.ApplyTransfer(&f.zoneCopy, records); err != nil {
		f.serials.addViolation(fmt.Errorf("%s from %s: %w", dns.Type(request.Question[0].Qtype), address, err))
		f.zoneCopy = Copy{}
	}
	return records, nil
}

// ReachSerial makes one incremental transfer, after which the copy must have the serial of expected.
func (f *TransferClient) ReachSerial(expected *dns.SOA) error {
	_, err := f.Transfer(true)
	if actual := f.zoneCopy.SOA; err == nil && expected != nil && (actual == nil || actual.Serial != expected.Serial) {
		return fmt.Errorf("the copy has %v, expected serial %d", actual, expected.Serial)
	}
	return err
}

// TransferClientPair follows the recorded zone both by IXFR and by AXFR. Each full transfer is also a read of every register.
type TransferClientPair struct {
	*Serials
	incremental, full *TransferClient
	checkZone         func([]dns.RR) error
}

// NewTransferClientPair returns transfer clients of addresses. If checkZone is not nil, its error for a full transfer is a violation.
func NewTransferClientPair(recorder *Recorder, addresses []string, checkZone func([]dns.RR) error) *TransferClientPair {
	serials, key := NewSerials(recorder), recorder.options.Key
	return &TransferClientPair{serials, serials.NewTransferClient(addresses, key), serials.NewTransferClient(addresses, key), checkZone}
}

// Run transfers until ctx ends. Each transfer client waits for its interval between two transfers.
func (p *TransferClientPair) Run(ctx context.Context, incrementalInterval, fullInterval time.Duration) {
	var transferClients sync.WaitGroup
	transferClients.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(incrementalInterval) {
			_, _ = p.incremental.Transfer(true)
		}
	})
	for ; ctx.Err() == nil; time.Sleep(fullInterval) {
		_ = p.transferAll()
	}
	transferClients.Wait()
}

func (p *TransferClientPair) transferAll() error {
	return p.recorder.RecordSnapshot(func() ([]dns.RR, error) {
		records, err := p.full.Transfer(false)
		if err == nil && p.checkZone != nil {
			if err := p.checkZone(records[:len(records)-1]); err != nil {
				p.addViolation(err)
			}
		}
		return records, err
	})
}

// Converge makes one transfer of each kind, and returns an error unless both end at the same serial.
func (p *TransferClientPair) Converge() error {
	if err := p.transferAll(); err != nil {
		return err
	}
	return p.incremental.ReachSerial(p.full.zoneCopy.SOA)
}

func (s *Serials) addViolation(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.violations) < maxViolationCount {
		s.violations = append(s.violations, fmt.Errorf("%s (%v): %w", time.Now().UTC().Format("15:04:05.000"), s.recorder.GetElapsed(), err))
	}
}

// Check returns the violations that the transfer clients found, and that of CheckOrder. No transfer may be in progress.
func (s *Serials) Check() error { return errors.Join(errors.Join(s.violations...), s.CheckOrder()) }
