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
			{clockReadInterval, silent, clockReadTimeout, true},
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
