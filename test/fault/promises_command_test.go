//go:build promises

package fault_test

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/assert"

	"github.com/stripedns/stripedns/test/fault/history"
	"github.com/stripedns/stripedns/test/harness"
)

const (
	commandNameCount, commandReaderCount = 6, 4
	// commandLookupCount lookups follow each command. The search for a linearization is exponential in it.
	commandLookupCount = 6
	commandTimeout     = time.Minute
)

// commandedZone is a zone that one operator imports, reconciles, signs, unsigns and deletes. One register is the ZSK that
// signs its answers: the operator generates each, and gives it a value.
type commandedZone struct {
	*promiseRun
	origin    string
	addresses []string
	// isReconciled allows `import --diff`. That is not atomic, so each name is then a register of its own.
	isReconciled bool
	// The operator alone uses these fields.
	operatorRandom *rand.Rand
	lastValue      history.Value
	// keys maps the value of each ZSK to its *dns.DNSKEY.
	keys sync.Map
}

func (z *commandedZone) getName(index int) string { return fmt.Sprintf("name%d.%s", index, z.origin) }

func (z *commandedZone) getKeyRegister() string { return "key of " + z.origin }

func (z *commandedZone) getRegister(index int) string {
	if z.isReconciled {
		return z.getName(index)
	}
	return z.origin
}

func (z *commandedZone) listNameRegisters() (registers []string) {
	for index := range commandNameCount {
		registers = append(registers, z.getRegister(index))
	}
	return slices.Compact(registers)
}

// runCommand records the effect that the exit code states. One command in six is killed early.
func (z *commandedZone) runCommand(registers []string, value history.Value, stdin string, arguments ...string) history.Outcome {
	timeout := commandTimeout
	if z.operatorRandom.IntN(6) == 0 {
		timeout = time.Duration(z.operatorRandom.Int64N(int64(time.Second)))
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, harness.Binary(z.t), slices.Concat([]string{"zone"}, arguments, []string{"--cluster", z.Path()})...)
	command.Stdin = strings.NewReader(stdin)
	operation := history.Operation{Kind: history.Set, Value: value, Question: strings.Join(arguments[:2], " "), Call: z.probes.GetElapsed()}
	output, _ := command.CombinedOutput()
	operation.Return, operation.Detail = z.probes.GetElapsed(), string(output)
	if value == history.Absent {
		operation.Kind = history.Delete
	}
	outcome, isDocumented := map[int]history.Outcome{-1: history.Unknown, 0: history.Succeeded, 1: history.NotApplied, 3: history.Unknown}[command.ProcessState.ExitCode()]
	if !isDocumented {
		outcome = history.Invalid
	}
	for _, operation.Register = range registers {
		if operation.Outcome = outcome; strings.Contains(operation.Detail, "; kept "+operation.Register) {
			operation.Outcome = history.NotApplied
		}
		z.probes.AppendOperation(operation)
	}
	return outcome
}

func (z *commandedZone) importZone(mode string) history.Outcome {
	var records []string
	for index := range commandNameCount {
		records = append(records, formatRecord(z.getName(index), z.lastValue))
	}
	return z.runCommand(z.listNameRegisters(), z.lastValue, formatZone(z.origin, records...), "import", mode, "--force", "-")
}

// generateKey returns a key, and the path of its private part.
func (z *commandedZone) generateKey() (*dns.DNSKEY, string) {
	key := &dns.DNSKEY{Hdr: dns.RR_Header{Name: z.origin, Rrtype: dns.TypeDNSKEY, Class: dns.ClassINET}, Flags: dns.ZONE, Protocol: 3, Algorithm: dns.ECDSAP256SHA256}
	private, err := key.Generate(256)
	assert.NoError(z.t, err)
	encoded, err := x509.MarshalPKCS8PrivateKey(private)
	assert.NoError(z.t, err)
	return key, harness.WriteFile(z.t, "key.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded})))
}

func (z *commandedZone) runRandomCommand() history.Outcome {
	z.lastValue++
	keyRegisters := []string{z.getKeyRegister()}
	switch choice := z.operatorRandom.IntN(12); {
	case choice < 4 && z.isReconciled:
		return z.importZone("--diff")
	case choice < 7:
		return z.importZone("--replace")
	case choice < 10:
		_, kskPath := z.generateKey()
		zsk, zskPath := z.generateKey()
		z.keys.Store(z.lastValue, zsk)
		return z.runCommand(keyRegisters, z.lastValue, "", "sign", z.origin, "--ksk", kskPath, "--zsk", zskPath)
	case choice < 11:
		return z.runCommand(keyRegisters, history.Absent, "", "unsign", z.origin)
	default:
		return z.runCommand(append(keyRegisters, z.listNameRegisters()...), history.Absent, "", "delete", z.origin, "--force")
	}
}

// findKey returns the value of the ZSK that has signed the answer, or history.Absent if that is unsigned.
func (z *commandedZone) findKey(response *dns.Msg) (found history.Value, err error) {
	if len(response.Answer) < 2 {
		return history.Absent, nil
	}
	if signature, isSignature := response.Answer[1].(*dns.RRSIG); isSignature && signature.ValidityPeriod(time.Now()) {
		for value, key := range z.keys.Range {
			if signature.Verify(key.(*dns.DNSKEY), response.Answer[:1]) == nil {
				return value.(history.Value), nil
			}
		}
	}
	return history.Absent, fmt.Errorf("no valid signature in %v", response)
}

func (z *commandedZone) readRandomName() {
	index := rand.IntN(commandNameCount)
	operation := history.Operation{
		Register: z.getRegister(index), Kind: history.Lookup, Question: z.getName(index), Address: z.addresses[rand.IntN(len(z.addresses))], Network: history.UDP,
	}
	if response := z.probes.Query(&operation, dns.TypeA); response != nil {
		keyRead := operation
		keyRead.Register, keyRead.Version = z.getKeyRegister(), ""
		keyRead.SetReadResult(z.findKey(response))
		z.probes.AppendOperation(keyRead)
		if operation.Outcome = history.Succeeded; response.Rcode != dns.RcodeRefused {
			operation.SetReadResult(decodeAnswer(response))
		}
	}
	z.probes.AppendOperation(operation)
}

func (r *promiseRun) startZoneCommands() (stop func()) {
	var zones []*commandedZone
	for index, origin := range []string{"replaced.test.", "reconciled.test."} {
		zones = append(zones, &commandedZone{
			promiseRun: r, origin: origin, addresses: listAddresses(r.frontEnds), isReconciled: index == 1, operatorRandom: rand.New(rand.NewPCG(r.random.Uint64(), 0)),
		})
	}
	stopOperators := r.startBackground(len(zones), func(_ context.Context, index int) {
		if zones[index].runRandomCommand() == history.Succeeded {
			for range commandLookupCount {
				go zones[index].readRandomName()
			}
		}
		time.Sleep(updateInterval)
	})
	stopReaders := r.startBackground(len(zones)*commandReaderCount, func(_ context.Context, index int) {
		zones[index%len(zones)].readRandomName()
		time.Sleep(lookupInterval)
	})
	return func() { stopOperators(); stopReaders() }
}

// isFirstRegisterOfCommand selects one of the operations that runCommand records for a command.
func isFirstRegisterOfCommand(operation history.Operation) bool {
	if strings.HasPrefix(operation.Question, "import") {
		return !strings.HasPrefix(operation.Register, "name") || strings.HasPrefix(operation.Register, "name0.")
	}
	return strings.HasPrefix(operation.Register, "key of ")
}
