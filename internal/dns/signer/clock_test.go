package signer

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/base/timeutil"
)

const (
	day = 24 * time.Hour
	// silent is the offset of a member that does not respond.
	silent = time.Duration(1)
)

// newClock returns a clock whose members have these offsets from the local one, and respond in the order of their slots.
func newClock(offsets *[5]time.Duration) *agreedClock {
	return &agreedClock{readMember: func(ctx context.Context, slot int) (time.Time, error) {
		offset := offsets[slot]
		if time.Sleep(time.Duration(slot) * time.Millisecond); offset == silent {
			<-ctx.Done()
			return time.Time{}, ctx.Err()
		}
		return time.Now().Add(offset).Round(0), nil
	}}
}

func TestMinorityOfWrongClocksIsIgnored(t *testing.T) {
	for offsets, expected := range map[[5]time.Duration]time.Duration{
		{day, day, 0, 0, 0}:                0,
		{-day, day, 0, 0, 0}:               0,
		{silent, silent, 0, 0, 0}:          0,
		{day, day, silent, silent, 0}:      silent,
		{day, day, silent, silent, silent}: silent,
		{day, silent, silent, 0, 0}:        silent, // No process can tell this from the case of two wrong clocks.
		{silent, silent, silent, 0, 0}:     silent,
		{0, -day, -day, -day, -day}:        -day, // The local clock is the wrong one.
		{day, silent, silent, silent, 0}:   silent,
		{day, day, silent, 0, 0}:           silent,
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Second) // The slower members end.
			actual, err := newClock(&offsets).getTime(t.Context())
			if expected == silent {
				require.ErrorContains(t, err, "clocks agree", offsets)
				return
			}
			require.NoError(t, err, offsets)
			require.Equal(t, expected, time.Until(actual), offsets)
		})
	}
}

func TestAgreedTimeOutlastsTheMetadataGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offsets [5]time.Duration
		clock := newClock(&offsets)
		for _, step := range []struct{ offset, expected time.Duration }{{day, day}, {silent, day}, {0, 0}} {
			offsets = [5]time.Duration{step.offset, step.offset, step.offset, step.offset, step.offset}
			actual, err := clock.getTime(t.Context())
			require.NoError(t, err)
			require.Equal(t, step.expected, time.Until(actual))
			time.Sleep(clockReadInterval)
			synctest.Wait() // The slower members have read offsets.
		}
	})
}

func TestTimeIsReadBeforeTheFirstSignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // The slower members end.
		var isDown atomic.Bool
		healthy, faulty := newClock(&[5]time.Duration{}), newClock(&[5]time.Duration{day, day, silent, silent, 0})
		client := &Client{}
		client.clock.readMember = func(ctx context.Context, slot int) (time.Time, error) {
			if isDown.Load() {
				return faulty.readMember(ctx, slot)
			}
			return healthy.readMember(ctx, slot)
		}
		isDown.Store(true)
		time.AfterFunc(time.Minute, func() { isDown.Store(false) })
		client.WaitForTime(t.Context())
		isDown.Store(true)
		time.Sleep(2 * clockReadInterval)
		actual, err := client.GetTime(t.Context())
		require.NoError(t, err)
		require.Equal(t, time.Now().Unix(), actual)
	})
}

func TestOnlyTheFirstReadOfACommandWaitsForSlowMembers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const responseDelay = 2 * clockReadTimeout
		clock := &agreedClock{readMember: func(ctx context.Context, _ int) (time.Time, error) {
			return time.Now(), timeutil.Sleep(ctx, responseDelay)
		}}
		for _, expected := range []time.Duration{responseDelay, clockReadTimeout} {
			start := time.Now()
			_, err := clock.getTime(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, time.Since(start))
			time.Sleep(clockReadInterval)
		}
	})
}

func TestAgreedTimeIsOptionalUntilTheFirstAgreement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(clockReadTimeout) // The last read ends.
		var offsets [5]time.Duration
		client := &Client{}
		client.clock.readMember = newClock(&offsets).readMember
		for _, step := range []struct {
			pause, offset, expectedDelay time.Duration
			isKnown                      bool
		}{
			{0, silent, clockReadTimeout, false},
			{0, silent, 0, false},
			{optionalReadInterval, day, 2 * time.Millisecond, true},
			{clockReadInterval, silent, optionalWaitTimeout, true},
		} {
			time.Sleep(step.pause)
			synctest.Wait() // The slower members have read offsets.
			offsets = [5]time.Duration{step.offset, step.offset, step.offset, step.offset, step.offset}
			start := time.Now()
			actual, isKnown := client.ReadAgreedTime(t.Context())
			require.Equal(t, step.expectedDelay, time.Since(start))
			require.Equal(t, step.isKnown, isKnown)
			require.Equal(t, step.isKnown, time.Until(actual) == day)
		}
	})
}

// A server that has started without the metadata group keeps reading in WaitForTime.
func TestLookupDoesNotWaitForRepeatedFirstReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(minCommandTimeout) // The last read ends.
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		client := &Client{}
		client.clock.readMember = newClock(&[5]time.Duration{silent, silent, silent, 0, 0}).readMember
		go client.WaitForTime(ctx)
		time.Sleep(clockReadTimeout + time.Millisecond)
		for range 100 {
			start := time.Now()
			_, isKnown := client.EstimateAgreedTime(ctx)
			require.False(t, isKnown)
			require.Zero(t, time.Since(start))
			time.Sleep(300 * time.Millisecond)
		}
	})
}

// A service that starts with the metadata group must not take the local clock because WaitForTime has failed before.
func TestOptionalReadIgnoresTheFailuresOfOtherCallers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // The slower members end.
		offsets := [5]time.Duration{silent, silent, silent, day, day}
		client := &Client{}
		client.clock.readMember = newClock(&offsets).readMember
		_, err := client.GetTime(t.Context())
		require.Error(t, err)
		synctest.Wait()
		offsets = [5]time.Duration{day, day, day, day, day}
		actual, isKnown := client.ReadAgreedTime(t.Context())
		require.True(t, isKnown)
		require.Equal(t, day, time.Until(actual))
	})
}

func TestCallersAbandonTheReadOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(clockReadTimeout) // The last read ends.
		offsets := [5]time.Duration{day, day, day, day, day}
		client := &Client{}
		client.clock.readMember = newClock(&offsets).readMember
		client.WaitForTime(t.Context())
		time.Sleep(clockReadInterval)
		synctest.Wait() // The slower members have read offsets.
		offsets = [5]time.Duration{silent, silent, silent, day, day}
		go func() { _, _ = client.GetTime(t.Context()) }()
		time.Sleep(optionalWaitTimeout)

		start := time.Now()
		actual, isKnown := client.ReadAgreedTime(t.Context())
		require.True(t, isKnown)
		require.Equal(t, day, time.Until(actual))
		require.Zero(t, time.Since(start))

		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		_, err := client.GetTime(ctx)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.Equal(t, time.Millisecond, time.Since(start))
	})
}

func TestCommandRepeatsTheShorterReadOfAnotherCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := &Client{}
		client.clock.readMember = func(ctx context.Context, _ int) (time.Time, error) {
			return time.Now(), timeutil.Sleep(ctx, 2*clockReadTimeout)
		}
		go client.ReadAgreedTime(t.Context())
		synctest.Wait()
		_, err := client.GetTime(t.Context())
		require.NoError(t, err)
	})
}
