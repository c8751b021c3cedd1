package concurrent

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/changelog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zone/zonetest"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/dns/zoneio"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/internal/testing/sim/event"
)

const (
	origin                = "test."
	apex     catalog.Name = "\x04test\x00"
	zoneText              = "test. 1 SOA ns.invalid. admin.invalid. 1 1 1 600 1\ntest. 1 NS ns.invalid.\n"
	// sharedOwner is the name whose RRset both plain and conditional updates change.
	sharedOwner               = "set"
	unsatisfiablePrerequisite = "yxdomain absent.right"

	updateTimeout, operationTimeout = 5 * time.Second, time.Minute
	validitySeconds                 = 16
)

var denials = []dnssec.Denial{dnssec.NSEC, dnssec.NSEC3, dnssec.NSEC3OptOut}

// startClients runs in the world.
func (p *process) startClients(isAdministrator bool) {
	start := func(maxPause time.Duration, operation func(context.Context, *rand.Rand)) {
		random := p.world.NewRandom()
		p.startGoroutine(func(ctx context.Context) {
			for p.store.Sleep(ctx, time.Duration(random.Int64N(int64(maxPause)))) == nil && !p.areClientsStopped.Load() {
				operationContext, cancel := context.WithTimeout(ctx, operationTimeout)
				operation(operationContext, random)
				cancel()
			}
		})
	}
	start(p.updatePause, p.runPlainUpdates)
	start(p.updatePause, p.runReadModifyWrite)
	start(4*time.Second, func(ctx context.Context, _ *rand.Rand) { _, _ = p.checkTransfer(ctx) })
	if isAdministrator {
		start(4*time.Second, p.runCommand)
	}
}

// applyUpdate sends the prerequisites and changes in commands, followed by the addition or deletion of changed.
func (p *process) applyUpdate(ctx context.Context, changed *entry, verb string, commands ...string) update.Result {
	for _, owner := range changed.owners {
		commands = append(commands, fmt.Sprint(verb, " ", owner, map[string]string{"add": " 1"}[verb], " TXT ", changed.text))
	}
	message, err := zonetest.MakeUpdate(origin, commands...)
	packed := requireValue(requireValue(message, err).Pack())
	now := time.Now().Unix()
	request := update.Request{
		Update: requireValue(zone.ParseUpdate(packed)), Credential: p.genesis.ListCredentials()[0], SignedAt: now,
		IdempotencyKey: kv.IdempotencyKey{Fingerprint: uint64(p.ledger.getNextSequence()), Expiry: now + 300, ReceivedAt: now},
	}
	ctx, cancel := context.WithTimeout(ctx, updateTimeout)
	defer cancel()
	result := (&changelog.Updater{Coordinator: p.coordinator, Log: p.Zones.GetLog()}).Apply(ctx, request)
	p.ledger.finishUpdate(changed, result)
	p.recordEvent("update %q: RCODE %d, %v", commands, result.RCode, result.Err)
	switch isUnsatisfiable := slices.Contains(commands, unsatisfiablePrerequisite); {
	case result.RCode == dns.RcodeNameError && isUnsatisfiable:
		p.countEvent("rejected updates")
	case result.RCode == dns.RcodeSuccess && !isUnsatisfiable:
		p.countEvent("acknowledged updates")
	case errors.Is(result.Err, kv.ErrDiskFull):
		p.countEvent("updates refused for disk space")
	case result.RCode != dns.RcodeServerFailure && (result.RCode != dns.RcodeNXRrset || request.Update.FindSOAPrerequisite() == nil):
		p.fail(fmt.Errorf("update %q has RCODE %d: %s", commands, result.RCode, result.Reason))
	}
	return result
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (p *process) runPlainUpdates(ctx context.Context, random *rand.Rand) {
	switch random.IntN(6) {
	case 0:
		// Transactions of overlapping names queue, and can then be joined, also with one that is rejected.
		for range 4 {
			added := p.ledger.beginAddition(event.Choose(random, "left", "left", "middle"), "right", event.Choose(random, "first.co", "second"))
			commands := event.Choose(random, nil, nil, []string{unsatisfiablePrerequisite})
			p.goroutines.Go(func() { p.applyUpdate(p.ctx, added, "add", commands...) })
		}
	case 1:
		p.applyUpdate(ctx, p.ledger.beginAddition(), "add")
	case 2:
		p.applyUpdate(ctx, p.ledger.beginAddition(sharedOwner), "add")
	default:
		for deleted := p.ledger.beginDeletion(random); deleted != nil; deleted = p.ledger.beginDeletion(random) {
			if p.applyUpdate(ctx, deleted, "delete").RCode != dns.RcodeSuccess || random.IntN(3) == 0 {
				return
			}
		}
	}
}

// findZone returns the present entry of the zone.
func (p *process) findZone(ctx context.Context) (*catalog.Zone, error) { return p.FindZone(ctx, apex) }

// readStripe returns the present records of the stripe of name.
func (p *process) readStripe(ctx context.Context, name string) ([]zone.Record, error) {
	served, err := p.findZone(ctx)
	if err != nil {
		return nil, err
	}
	owner := requireValue(zone.ParseName(name))
	routed, err := update.ReadRouted(ctx, p.store, p.Zones.Catalog, served, owner)
	if err != nil {
		return nil, err
	}
	if current, err := p.findZone(ctx); err != nil || current.ID != served.ID {
		return nil, errors.Join(err, catalog.ErrConflict)
	}
	return zone.ListRecords(routed.GetResult(owner).Value, served.Layout.Apex)
}

// runReadModifyWrite replaces an RRset on the condition of the serial, as in RFC 2136, section 5.7.
func (p *process) runReadModifyWrite(ctx context.Context, random *rand.Rand) {
	apexRecords, err := p.readStripe(ctx, origin)
	if err != nil {
		return
	}
	// Sometimes this client's own plain update is visible only to its read.
	var transient *entry
	if random.IntN(4) == 0 {
		transient = p.ledger.beginAddition(sharedOwner)
		p.applyUpdate(ctx, transient, "add")
	}
	startedAt := p.ledger.getNextSequence()
	records, err := p.readStripe(ctx, sharedOwner+"."+origin)
	if err != nil {
		return
	}
	texts := listTexts(records)
	p.fail(p.ledger.checkTexts(texts, startedAt, sharedOwner))
	if transient != nil && p.ledger.tryBeginDeletion(transient) {
		p.applyUpdate(ctx, transient, "delete")
	}
	serial := zone.FindSOA(apexRecords).GetSerial()
	commands := []string{fmt.Sprintf("yxrrset @ SOA ns.invalid. admin.invalid. %d 1 1 600 1", serial), "delete " + sharedOwner + " TXT"}
	for _, text := range texts[sharedOwner] {
		commands = append(commands, "add "+sharedOwner+" 1 TXT "+text)
	}
	if rcode := p.applyUpdate(ctx, p.ledger.beginAddition(sharedOwner), "add", commands...).RCode; rcode != dns.RcodeServerFailure {
		p.countEvent("SOA prerequisites with " + dns.RcodeToString[rcode])
	}
}

func (p *process) signZone(ctx context.Context, denial dnssec.Denial) error {
	_, err := p.SignZone(ctx, apex, keymanager.SignOptions{
		Denial: denial, Algorithm: dns.ED25519, Policy: zonekeys.SigningPolicy{ValiditySeconds: validitySeconds},
	})
	return err
}

// runCommand ignores failures, since a command may fail during any fault.
func (p *process) runCommand(ctx context.Context, random *rand.Rand) {
	p.runningCommandCount.Add(1)
	defer p.runningCommandCount.Add(-1)
	if p.areCommandsStopped.Load() {
		return
	}
	served, err := p.findZone(ctx)
	if err != nil {
		return
	}
	name, denial, updateCount := "zone rebuild", event.Choose(random, denials...), p.ledger.acknowledgedCount.Load()
	switch choice := random.IntN(5); {
	case served.Signing == nil && choice < 3:
		name, err = "zone sign", p.signZone(ctx, denial)
	case served.Signing == nil:
		_, err = p.Rebuild(ctx, apex, "", zonekeys.ColocationAutomatic, nil)
	case choice < 2:
		_, err = p.Rebuild(ctx, apex, denial, zonekeys.ColocationAutomatic, nil)
	case choice < 4:
		name, err = "zone keys roll", p.RollZSK(ctx, apex, keymanager.RollOptions{})
	default:
		name, err = "zone unsign", p.UnsignZone(ctx, apex, nil)
	}
	p.recordEvent("%s: %v", name, err)
	if err == nil && p.ledger.acknowledgedCount.Load() > updateCount {
		p.countEvent(name + " beside updates")
	}
}

// checkTransfer checks a full transfer. It returns the Unix time at which the first signature expires, or 0 if there is none.
func (p *process) checkTransfer(ctx context.Context) (firstExpiry int64, err error) {
	startedAt := p.ledger.getNextSequence()
	served, err := p.findZone(ctx)
	if err == nil {
		err = p.Zones.WaitForSerial(ctx, served)
	}
	var text []byte
	if err == nil {
		err = p.Zones.TransferZone(ctx, served, func(records []zone.Record) error {
			for index := range records {
				text = zonefile.AppendRecord(text, &records[index])
			}
			return nil
		})
	}
	if err != nil {
		p.recordEvent("transfer: %v", err)
		return 0, err
	}
	firstExpiry, err = p.checkContent(string(text), startedAt)
	if err != nil {
		p.fail(fmt.Errorf("%w, in the transfer\n%s", err, text))
	}
	p.countEvent("full transfers")
	return firstExpiry, nil
}

func (p *process) checkContent(text string, startedAt int) (firstExpiry int64, err error) {
	var records []zone.Record
	parser := dns.NewZoneParser(strings.NewReader(text), origin, "")
	firstExpiry = math.MaxInt64
	for record, isParsed := parser.Next(); isParsed; record, isParsed = parser.Next() {
		records = append(records, requireValue(zone.NewRecord(record)))
		if signature, isSignature := record.(*dns.RRSIG); isSignature {
			firstExpiry = min(firstExpiry, int64(signature.Expiration))
		}
	}
	if err := errors.Join(parser.Err(), p.ledger.checkTexts(listTexts(records), startedAt, "")); err != nil {
		return 0, err
	}
	content, serial := strings.Join(slices.Sorted(strings.Lines(text)), ""), records[0].GetSerial()
	if earlier, _ := p.contents.LoadOrStore(serial, content); earlier != content {
		return 0, fmt.Errorf("serial %d also names\n%s", serial, earlier)
	}
	if firstExpiry == math.MaxInt64 {
		return 0, nil
	}
	// Reading checks the chain. Signatures may expire while the faults exceed the promises, so they are verified at an earlier time.
	compiled, err := zonefile.Read(context.Background(), strings.NewReader(text), zonefile.Options{Origin: []byte(apex)})
	if err != nil {
		return 0, err
	}
	defer compiled.Close()
	p.countEvent("verified transfers")
	return firstExpiry, dnssec.VerifyZone(context.Background(), compiled, firstExpiry-1)
}

func (p *process) importZone(ctx context.Context) error {
	_, err := p.Zones.Import(ctx, zoneio.FromReader(strings.NewReader(zoneText)), zoneio.Options{})
	return err
}
