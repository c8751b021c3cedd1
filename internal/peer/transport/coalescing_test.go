package transport

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// sendAtRate sends 2 s of messages to random destinations in virtual time. It returns the messages for each datagram and
// the longest delay, both of the last second.
func sendAtRate(t *testing.T, rate, destinationCount int, mayDelay bool) (messagesPerDatagram float64, maxDelay time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		start, random := time.Now(), rand.New(rand.NewPCG(1, 2))
		var messageCount, datagramCount, totalCount int
		o := newOutbox(nil, datagramSender[int]{
			getPayloadLimit: func(int) int { return MinPayloadLimit },
			flush:           func() {},
			send: func(_ int, packed []byte) {
				isMeasured := time.Since(start) > time.Second
				visitPacked(packed, func(message []byte) {
					if totalCount++; isMeasured {
						messageCount++
						maxDelay = max(maxDelay, time.Since(start)-time.Duration(binary.BigEndian.Uint64(message)))
					}
				})
				if isMeasured {
					datagramCount++
				}
			},
		})
		go o.run()
		add := o.add
		if mayDelay {
			add = o.addDelayable
		}
		for range 2 * rate {
			require.True(t, add(random.IntN(destinationCount), binary.BigEndian.AppendUint64(nil, uint64(time.Since(start)))))
			time.Sleep(time.Second / time.Duration(rate))
		}
		time.Sleep(coalescingDelay)
		synctest.Wait()
		close(o.done)
		require.Equal(t, 2*rate, totalCount)
		messagesPerDatagram = float64(messageCount) / float64(datagramCount)
	})
	return messagesPerDatagram, maxDelay
}

func TestFrequentMessagesToManyDestinationsShareDatagrams(t *testing.T) {
	for _, load := range []struct{ rate, destinationCount int }{{1800, 12}, {5400, 36}, {20000, 12}} {
		messagesPerDatagram, maxDelay := sendAtRate(t, load.rate, load.destinationCount, true)
		t.Logf("%+v: %.2f messages for each datagram", load, messagesPerDatagram)
		require.Greater(t, messagesPerDatagram, 2.4)
		require.LessOrEqual(t, maxDelay, coalescingDelay)
	}
}

func TestMessagesAreNotDelayedWithoutGain(t *testing.T) {
	for name, load := range map[string]struct {
		rate, destinationCount int
		mayDelay               bool
	}{"low rate": {300, 12, true}, "few destinations": {5000, 5, true}, "urgent": {1800, 12, false}} {
		_, maxDelay := sendAtRate(t, load.rate, load.destinationCount, load.mayDelay)
		require.Zero(t, maxDelay, name)
	}
}
