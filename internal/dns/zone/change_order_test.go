package zone_test

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"testing"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

// measureEvaluation returns the least CPU time in nanoseconds that this thread needs to evaluate count additions to one stripe.
func measureEvaluation(t *testing.T, count int, makeRecord func(index int) zone.Record) int64 {
	layout := zone.Layout{Apex: []byte("\x04test\x00")}
	update := zone.Update{Zone: layout.Apex}
	for index := count; index > 0; index-- {
		update.Changes = append(update.Changes, zone.Change{Kind: zone.AddRecord, Record: makeRecord(index)})
	}
	operations, err := update.Split(&layout, 0)
	require.NoError(t, err)
	require.Len(t, operations, 1)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getCPUTime := func() int64 {
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
		return now.Nano()
	}
	measure := func() int64 {
		start := getCPUTime()
		zone.Evaluate(nil, 0, operations[0].Data)
		return getCPUTime() - start
	}
	return min(measure(), measure(), measure())
}

// A shard's leader evaluates in the loop of all shards of its server.
func TestCostOfAnEvaluationIsNotQuadratic(t *testing.T) {
	const smallCount, growthFactor = 500, 64
	name := []byte("\x01a\x04test\x00")
	makeAddress := func(index int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(index)) }
	for shape, makeRecord := range map[string]func(int) zone.Record{
		"names": func(index int) zone.Record {
			return zone.Record{Name: fmt.Appendf(nil, "\x05%05d%s", index, name), Type: dns.TypeA, Data: makeAddress(1)}
		},
		"types": func(index int) zone.Record { return zone.Record{Name: name, Type: uint16(33000 + index)} },
		"data":  func(index int) zone.Record { return zone.Record{Name: name, Type: dns.TypeA, Data: makeAddress(index)} },
	} {
		ratio := measureEvaluation(t, growthFactor*smallCount, makeRecord) / max(measureEvaluation(t, smallCount, makeRecord), 1)
		require.Less(t, ratio, int64(10*growthFactor), "growth of the CPU time for many %s", shape)
	}
}

func TestSmallChangeOfALargeNameCostsLittleMoreThanDecodingIt(t *testing.T) {
	layout, name := zone.Layout{Apex: []byte("\x04test\x00")}, []byte("\x01a\x04test\x00")
	stripe := zone.Stripe{Name: name}
	for index := range 40_000 {
		stripe.Records = append(stripe.Records, zone.Record{Name: name, Type: uint16(65280 + index/4000), Data: binary.BigEndian.AppendUint16(nil, uint16(index))})
	}
	value, err := stripe.AppendValue(nil, layout.Apex)
	require.NoError(t, err)
	update := zone.Update{Zone: layout.Apex}
	for index := 0; index < len(stripe.Records); index += 4000 {
		update.Changes = append(update.Changes, zone.Change{Kind: zone.DeleteRecord, Record: stripe.Records[index]})
	}
	operations, err := update.Split(&layout, 0)
	require.NoError(t, err)
	require.Less(t, testing.AllocsPerRun(1, func() { require.True(t, zone.Evaluate(value, 1, operations[0].Data).Changed) }), 1000.0)
}
