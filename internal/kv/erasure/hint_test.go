package erasure

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

// requireEverySubsetDecodes returns the fragments of value.
func requireEverySubsetDecodes(t *testing.T, value []byte) (fragments [kv.GroupSize][]byte) {
	t.Helper()
	sealed := Seal(kv.Key{}, 1, value)
	for index := range fragments {
		fragments[index] = AppendFragment(nil, sealed, index)
	}
	for set := range fragmentSetCount {
		if set.count() == kv.DataFragments {
			decoded, ok := decodeSubset(kv.Key{}, 1, fragments, set)
			require.True(t, ok, "value %x, set %05b", value, set)
			require.Equal(t, sealed, decoded)
		}
	}
	return fragments
}

func TestEveryFragmentHasTheHint(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for hintSize := 1; hintSize <= kv.MaxHintSize; hintSize++ {
		value := make([]byte, kv.HintHeaderSize+hintSize+hintSize%7*9)
		_, _ = random.Read(value)
		value[0], value[1] = byte(kv.TagHinted), byte(hintSize)
		for _, fragment := range requireEverySubsetDecodes(t, value) {
			require.Equal(t, value[kv.HintHeaderSize:][:hintSize], GetHint(&kv.Record{Kind: kv.Fragment, Data: fragment}))
		}
	}
}

func TestBytesThatLookLikeAHintOrATrailerDecode(t *testing.T) {
	for size := range 60 {
		for _, start := range [][]byte{nil, {byte(kv.TagStripe)}, {byte(kv.TagHinted), 0}, {byte(kv.TagHinted), 2}, {byte(kv.TagHinted), 30}} {
			requireEverySubsetDecodes(t, append(start, bytes.Repeat([]byte{2, trailerMagic}, size)...))
		}
	}
}

func TestDamagedHintIsFound(t *testing.T) {
	var records [kv.GroupSize]kv.Record
	for slot, fragment := range requireEverySubsetDecodes(t, []byte{byte(kv.TagHinted), 3, 1, 2, 3, 4, 5}) {
		records[slot] = kv.Record{Kind: kv.Fragment, Version: 1, Data: fragment}
	}
	for offset := range records[0].Data {
		records[0].Data[offset]++
		_, corrupt, err := Recover(kv.Key{}, 1, records)
		require.NoError(t, err)
		require.Equal(t, []kv.Slot{0}, corrupt, "offset %d", offset)
		records[0].Data[offset]--
	}
}
