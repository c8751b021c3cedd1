package load

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/verify"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	// udpPayloadSize is the EDNS payload size that queries advertise.
	udpPayloadSize = 1232
	// caseBitCount is the length of the shortest generated label.
	caseBitCount = 8
	// readBackInterval limits the lookups of just-updated names to one in this many.
	readBackInterval = 16
)

// lookupProtocol sends queries of type A.
type lookupProtocol struct {
	generator *Generator
	// drawIndex and sendName belong to the sending goroutine.
	drawIndex func() uint32
	sendName  []byte

	checker       *verify.Checker
	receiveName   []byte
	responseCount uint
}

func (g *Generator) newLookupProtocol(drawIndex func() uint32) protocol {
	checker := verify.NewChecker(g.config.Zone, g.history)
	checker.RequiresDNSSEC = g.config.IsDNSSECOK
	return &lookupProtocol{generator: g, drawIndex: drawIndex, checker: checker}
}

// newLookupSampler returns the source of one worker's names. It prefers names whose update was just
// acknowledged: those are the lookups that can be stale, and few would be drawn otherwise.
func (g *Generator) newLookupSampler(stream *Stream) func() uint32 {
	picker, nonexistentPercent := newPicker(&g.config, rand.Uint64()), *cmp.Or(stream.NonexistentPercent, &g.config.NonexistentPercent)
	var drawCount uint
	return func() uint32 {
		if drawCount++; drawCount%readBackInterval == 0 && !g.config.SkipsReadBack {
			select {
			case index := <-g.acknowledged:
				return index
			default:
			}
		}
		if picker.drawPercent() < nonexistentPercent {
			return picker.drawNonexistent()
		}
		return picker.drawPopular()
	}
}

// encodeSequence extends the 16-bit message ID with the letter case of the name, so that a very
// late response is not taken for that of a newer query with the same ID and name.
func encodeSequence(name []byte, sequence uint32) {
	for bit := range caseBitCount {
		name[1+bit] ^= byte(sequence>>(16+bit)&1) << 5
	}
}

// planRequest leaves the name to appendRequest, which can then read back a later acknowledgement.
func (p *lookupProtocol) planRequest() (index uint32, isOwn bool) { return 0, true }

func (p *lookupProtocol) appendRequest(dst []byte, r *request) []byte {
	r.index = p.drawIndex()
	p.sendName = p.generator.config.Zone.AppendName(p.sendName[:0], r.index)
	r.shard = p.generator.findShard(p.sendName)
	encodeSequence(p.sendName, r.sequence)
	message := dnswire.AppendStart(dst, uint16(r.sequence), 0, p.sendName, dns.TypeA, dns.ClassINET)
	return dnswire.AppendOPT(message, &dnswire.OPT{UDPSize: udpPayloadSize, RequestsVersion: true, DNSSECOK: p.generator.config.IsDNSSECOK})
}

func (p *lookupProtocol) checkResponse(r *request, response []byte, receivedAt time.Duration) outcome {
	p.receiveName = p.generator.config.Zone.AppendName(p.receiveName[:0], r.index)
	encodeSequence(p.receiveName, r.sequence)
	if !bytes.HasPrefix(response[dnswire.HeaderSize:], p.receiveName) {
		return outcomeUnrelated
	}
	err := p.checker.CheckResponse(r.index, response, verify.Interval{Start: r.sentAt, End: receivedAt})
	if err == nil && p.checker.RequiresDNSSEC && p.responseCount%signatureSampleInterval == 0 {
		err = p.generator.verifySignatures(response)
	}
	p.responseCount++
	switch {
	case err == nil:
		return outcomeCorrect
	case errors.Is(err, verify.ErrNoAnswer):
		return outcomeFailed
	default:
		p.generator.recordWrongExample(r.index, receivedAt, err, response)
		return outcomeWrong
	}
}
