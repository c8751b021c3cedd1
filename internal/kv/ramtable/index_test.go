package ramtable

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMatchTagEqualsAComparisonOfEachPosition(t *testing.T) {
	random, tags := rand.New(rand.NewPCG(1, 2)), []uint8{0, 1, 2, 0x7f, 0x80, 0x81, 0xfe, 0xff}
	for range 10_000 {
		var b bucket
		var expected uint
		tag := tags[random.IntN(len(tags))]
		for position := range b.tags {
			if b.tags[position] = tags[random.IntN(len(tags))]; b.tags[position] == tag {
				expected |= 1 << position
			}
		}
		require.Equal(t, expected, b.matchTag(tag), "tag %#x in %#x", tag, b.tags)
	}
}
