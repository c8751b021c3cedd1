package load

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/verify"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
)

const tsigFudgeSeconds = 300

// pendingUpdate is what the response to an update is checked against.
type pendingUpdate struct {
	update *verify.Update
	mac    string
}

// updateProtocol sends RFC 2136 messages that replace whole RRsets. It never resends one,
// because a duplicate could be applied after a later update.
type updateProtocol struct {
	generator *Generator
	sequence  *updateSequence
	builder   *registry.Builder
	// created holds the names whose creation is acknowledged and whose deletion is not yet sent, oldest first. At
	// capacity a name is never deleted.
	created chan uint32
}

// newUpdateProtocol gives the workers with equal workerNumber of all generators of a run the same sequence.
func (g *Generator) newUpdateProtocol(workerNumber int) protocol {
	return &updateProtocol{
		generator: g, sequence: newUpdateSequence(&g.config, uint64(g.config.Start.UnixNano())+uint64(workerNumber)),
		builder: g.config.Zone.NewBuilder(), created: make(chan uint32, maxOutstanding),
	}
}

func signMessage(message *dns.Msg, key config.TSIG) (packed []byte, mac string, err error) {
	message.SetTsig(dns.CanonicalName(key.Name), dns.CanonicalName(key.Algorithm), tsigFudgeSeconds, time.Now().Unix())
	return dns.TsigGenerate(message, key.Secret, "", false)
}

func checkKey(key config.TSIG) error {
	if key.Name == "" || key.Secret == "" {
		return errors.New("updates need a TSIG key with a name and a secret")
	}
	if _, _, err := signMessage(new(dns.Msg), key); err != nil {
		return fmt.Errorf("TSIG key %q with algorithm %q: %w", key.Name, key.Algorithm, err)
	}
	return nil
}

func (p *updateProtocol) planRequest() (index uint32, isOwn bool) {
	config, next := &p.generator.config, p.sequence.drawUpdate()
	switch {
	case next.owner != config.GeneratorIndex:
		return 0, false
	case next.kind == changeName:
		return next.index, true
	case next.kind == deleteName && len(p.created) > 0:
		return <-p.created, true
	default:
		stride := uint32(config.GeneratorCount)
		return (registry.FirstCreatedIndex/stride+p.generator.createdCount.Add(1))*stride + uint32(config.GeneratorIndex), true
	}
}

// addChange deletes each RRset that change concerns, and adds the new records.
func (p *updateProtocol) addChange(message *dns.Msg, change verify.Change) {
	names, stamp := p.generator.config.Zone, change.Stamp()
	if names.ChangesDS(change.Index) && !names.HasDS(change.Index, stamp) {
		message.RemoveRRset([]dns.RR{&dns.ANY{Hdr: dns.RR_Header{Name: names.FormatName(change.Index), Rrtype: dns.TypeDS}}})
	}
	var previousType uint16
	for _, record := range p.builder.BuildUpdate(change.Index, stamp) {
		header := dns.RR_Header{Name: zone.FormatName(record.Owner), Rrtype: record.Type, Class: dns.ClassINET, Ttl: registry.TTL}
		if record.Type != previousType {
			message.RemoveRRset([]dns.RR{&dns.ANY{Hdr: header}})
		}
		previousType = record.Type
		if !change.IsDeletion() {
			message.Ns = append(message.Ns, &dns.RFC3597{Hdr: header, Rdata: hex.EncodeToString(record.Data)})
		}
	}
}

func (p *updateProtocol) appendRequest(dst []byte, r *request) []byte {
	g := p.generator
	indexes := []uint32{r.index}
	if g.config.UpdatePattern == TwoNames {
		indexes = append(indexes, p.sequence.drawSecondIndex(r.index))
	}
	r.shard = g.findShard(g.config.Zone.AppendName(dst, r.index)[len(dst):])
	g.lastUpdateSentAt.Store(int64(r.sentAt))
	r.pendingUpdate = &pendingUpdate{update: g.history.BeginUpdate(r.sentAt, indexes...)}

	message := new(dns.Msg).SetUpdate(g.config.Zone.Spec().Origin)
	message.Id = uint16(r.sequence)
	for _, change := range r.pendingUpdate.update.Changes {
		p.addChange(message, change)
	}
	packed, mac, err := signMessage(message, g.config.TSIG)
	if err != nil {
		panic(fmt.Sprintf("sign an update with a validated key: %v", err))
	}
	r.pendingUpdate.mac = mac
	return append(dst, packed...)
}

func (p *updateProtocol) checkResponse(r *request, response []byte, receivedAt time.Duration) outcome {
	g, update := p.generator, r.pendingUpdate.update
	rcode := dnswire.GetFlags(response).Rcode()
	// Only the signature, or the TLS connection, ties a response to this request. Without it the outcome is unknown.
	if rcode == dns.RcodeServerFailure ||
		g.config.Updates.Transport != API && dns.TsigVerify(slices.Clone(response), g.config.TSIG.Secret, r.pendingUpdate.mac, false) != nil {
		return outcomeFailed
	}
	var err error
	result := outcomeFailed
	if rcode == dns.RcodeSuccess {
		result, err = outcomeCorrect, g.history.ConfirmUpdate(update, receivedAt)
		for _, change := range update.Changes {
			sendUnlessFull(g.acknowledged, change.Index)
			if g.config.Zone.IsCreated(change.Index) && !change.IsDeletion() {
				sendUnlessFull(p.created, change.Index)
			}
		}
	} else {
		err = g.history.RejectUpdate(update)
	}
	if err != nil {
		g.recordWrongExample(r.index, receivedAt, err, response)
		return outcomeWrong
	}
	return result
}

func sendUnlessFull(queue chan<- uint32, index uint32) {
	select {
	case queue <- index:
	default:
	}
}
