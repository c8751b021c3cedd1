package kvtest

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// LegacyPhase is the state of the status record of a transaction of kv.Format1.
type LegacyPhase byte

// The values are those of the disk format.
const (
	LegacyMissing LegacyPhase = iota
	LegacyPending
	LegacyCommitted
	LegacyAborted
)

// StoreLegacyTransaction leaves in store what a front end of kv.Format1 has left if it crashed before it resolved any intent.
// changes holds the new values.
func StoreLegacyTransaction(t testing.TB, store kv.Store, phase LegacyPhase, changes ...kv.Item) {
	t.Helper()
	replaceValue := func(key kv.Key, makeValue func(old kv.ReadResult) []byte) {
		results, err := store.Read(t.Context(), key)
		require.NoError(t, err)
		result := store.Write(t.Context(), kv.Write{
			Kind: kv.WriteCompareAndSwap, CatalogVersion: kv.AnyCatalog, Key: key, ExpectedVersion: results[0].Version, Data: makeValue(results[0]),
		})[0]
		require.Equal(t, kv.Applied, result.Outcome, "error %v", result.Err)
	}
	const recordFormat, isChanged, timesSize = 1, 1, 16
	id, statusKey := store.NewID(), changes[0].Key.WithSuffix(1)
	status := slices.Concat([]byte{byte(kv.TagStatus), recordFormat, byte(phase)}, id[:], make([]byte, timesSize))
	for _, change := range changes {
		status = append(status, change.Key[:]...)
		replaceValue(change.Key, func(old kv.ReadResult) []byte {
			header := slices.Concat([]byte{byte(kv.TagIntent), recordFormat}, id[:], statusKey[:], []byte{isChanged})
			header = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(header, uint64(old.Version)), uint32(len(old.Value)))
			return slices.Concat(header, old.Value, change.Value)
		})
	}
	if phase != LegacyMissing {
		replaceValue(statusKey, func(kv.ReadResult) []byte { return status })
	}
}
