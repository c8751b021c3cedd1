package bufferpool

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersInUseKeepTheirContent(t *testing.T) {
	var pool Pool
	var actual, expected [8][]byte
	random := rand.New(rand.NewPCG(1, 2))
	for step := range 2000 {
		index := random.IntN(len(actual))
		if random.IntN(3) == 0 {
			pool.Release(actual[index])
			actual[index], expected[index] = nil, nil
		}
		data := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(12)))
		actual[index], expected[index] = pool.Append(actual[index], data), append(expected[index], data...)
		require.Equal(t, expected, actual)
	}
}

func TestReleasedBuffersAreReusedUpToTheLimit(t *testing.T) {
	var pool Pool
	data := make([]byte, 5000)
	require.Zero(t, testing.AllocsPerRun(10, func() { pool.Release(pool.Append(pool.Append(nil, data[:10]), data)) }))
	for range 10 {
		pool.Release(make([]byte, maxFreeBytes/4))
	}
	require.LessOrEqual(t, pool.freeBytes, maxFreeBytes)
}
