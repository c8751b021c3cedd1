package query

import (
	"encoding/binary"

	"github.com/stripedns/stripedns/internal/base/wire"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/readclient"
)

// A Driver that is short of CPU time passes a Question to another server of its cell, and gets the Answer. All that concerns the client,
// such as admission, cookies, TSIG and rate limits, stays with the Sink. Integers without a size are uvarints.
//
//	question  flags (1 byte), SizeLimit (2 bytes), Start
//	answer    flags (1 byte), Key (16 bytes), catalog version, Version.Catalog, Version.Index, ReadBytes, RoundCount, len(Source), Source, Message
const (
	questionHeaderSize = 3
	dnssecOKFlag       = 1
	existsFlag         = 1
	unprovenFlag       = 2
)

// offloadingLoop is a ReadLoop that can offload lookups, as readclient.ReadLoop can.
type offloadingLoop interface {
	CountQuery()
	MayOffload(key kv.Key) bool
	Offload(token uint64, request []byte)
	FinishExecution(execution readclient.Execution, result []byte)
	GetKeyWindowFill(key kv.Key) float64
}

var (
	_ offloadingLoop            = (*readclient.ReadLoop)(nil)
	_ readclient.OffloadHandler = (*Driver[struct{}])(nil)
)

func appendQuestion(buffer []byte, question Question) []byte {
	if buffer = append(buffer, 0); question.IsDNSSECOK {
		buffer[len(buffer)-1] = dnssecOKFlag
	}
	return append(binary.BigEndian.AppendUint16(buffer, uint16(question.SizeLimit)), question.Start...)
}

func parseQuestion(data []byte) (question Question, ok bool) {
	if len(data) <= questionHeaderSize+dnswire.HeaderSize+questionFieldsSize {
		return question, false
	}
	question = Question{IsDNSSECOK: data[0]&dnssecOKFlag != 0, SizeLimit: int(binary.BigEndian.Uint16(data[1:])), Start: data[questionHeaderSize:]}
	name, offset := question.Start[dnswire.HeaderSize:len(question.Start)-questionFieldsSize], 0
	for offset < len(name)-1 && name[offset] != 0 && name[offset] <= zone.MaxLabelLength {
		offset += 1 + int(name[offset])
	}
	return question, offset == len(name)-1 && name[offset] == 0 && len(name) <= zone.MaxNameLength && question.SizeLimit >= len(question.Start)
}

func appendAnswer(buffer []byte, answer *Answer, catalogVersion kv.CatalogVersion) []byte {
	var flags byte
	if answer.Exists {
		flags |= existsFlag
	}
	if answer.IsUnproven {
		flags |= unprovenFlag
	}
	buffer = append(append(buffer, flags), answer.Key[:]...)
	for _, field := range [...]uint64{
		uint64(catalogVersion), answer.Version.Catalog, answer.Version.Index, uint64(answer.ReadBytes), uint64(answer.RoundCount), uint64(len(answer.Source)),
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	return append(append(buffer, answer.Source...), answer.Message...)
}

// parseAnswer copies the message into the capacity of answer.Message. answer.Source is a part of data.
func parseAnswer(data []byte, answer *Answer) (catalogVersion kv.CatalogVersion, ok bool) {
	if len(data) <= kv.KeySize {
		return 0, false
	}
	flags, key, reader := data[0], kv.Key(data[1:]), wire.MakeReader(data[1+kv.KeySize:])
	var fields [5]uint64
	for index := range fields {
		fields[index] = reader.ReadNumber()
	}
	source := reader.ReadField()
	if reader.IsInvalid() || len(source) > zone.MaxNameLength {
		return 0, false
	}
	*answer = Answer{
		Key: key, Exists: flags&existsFlag != 0, IsUnproven: flags&unprovenFlag != 0, Version: dnswire.Version{Catalog: fields[1], Index: fields[2]},
		ReadBytes: int(uint32(fields[3])), RoundCount: int(uint16(fields[4])), Source: source, Message: append(answer.Message[:0], reader.GetRest()...),
	}
	return kv.CatalogVersion(fields[0]), true
}

func (d *Driver[T]) offload(s *lookup[T], question Question) {
	d.offloadCount++
	s.phase, s.offloadToken = phaseOffloaded, d.offloadCount<<tokenGenerationShift|s.token&(1<<tokenGenerationShift-1)|1
	d.offloadBuffer = appendQuestion(d.offloadBuffer[:0], question)
	d.offloader.Offload(s.offloadToken, d.offloadBuffer)
}

// CompleteOffload implements readclient.OffloadHandler. An answer from a newer catalog is discarded, because only its own reads make this
// server fetch that catalog, which may have withdrawn a key.
func (d *Driver[T]) CompleteOffload(token uint64, result []byte) {
	s, answer := d.getLookup(token), &d.work.answer
	if s.offloadToken != token || s.phase == phaseSuspended {
		return
	}
	d.GetTime()
	catalogVersion, isValid := parseAnswer(result, answer)
	switch r := &s.resolution; {
	case isValid && len(answer.Message) >= len(r.start) && len(answer.Message) <= r.sizeLimit && catalogVersion <= d.cluster.Catalog.GetState().Version:
		s.waitID++
		d.respond(s, answer, nil)
	case s.phase == phaseOffloaded:
		s.phase = phaseReading
		d.startFirstReads(s)
	}
}

// Execute implements readclient.OffloadHandler.
func (d *Driver[T]) Execute(execution readclient.Execution, request []byte) {
	if question, ok := parseQuestion(request); ok {
		if s := d.prepareLookup(question); d.offloader.GetKeyWindowFill(s.resolution.stripes[0].key) < 1 {
			d.activateLookup(s)
			s.execution, s.isExecution = execution, true
			d.startFirstReads(s)
			return
		}
	}
	d.offloader.FinishExecution(execution, nil)
}

// finishExecution leaves a failure and a stale answer to the server that has the client.
func (d *Driver[T]) finishExecution(s *lookup[T], answer *Answer, err error) {
	if d.offloadBuffer = d.offloadBuffer[:0]; err == nil && !answer.IsStale {
		d.offloadBuffer = appendAnswer(d.offloadBuffer, answer, s.resolution.state.Version)
	}
	d.offloader.FinishExecution(s.execution, d.offloadBuffer)
}
