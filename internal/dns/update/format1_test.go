package update

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvtest"
	"github.com/stripedns/stripedns/internal/kv/transaction"
)

// In format 1, a transaction on two stripes writes: 1 status, 2 and 3 intents, 4 commit, 5 and 6 resolutions, 7 deletion.
const (
	commitWrite = 4
	lastWrite   = 7
)

func TestCrashAtEachStep(t *testing.T) {
	for writeNumber := 1; writeNumber <= lastWrite; writeNumber++ {
		for _, fault := range []kvtest.Fault{kvtest.LoseRequest, kvtest.LoseResponse} {
			for _, cleaner := range []string{"writer", "reader"} {
				t.Run(fmt.Sprintf("write=%d/fault=%d/%s", writeNumber, fault, cleaner), func(t *testing.T) {
					testCrash(newFixtureWithFormat(t, kv.Format1), writeNumber, fault, cleaner == "writer")
				})
			}
		}
	}
}

func testCrash(f *fixture, writeNumber int, fault kvtest.Fault, isCleanedByWriter bool) {
	crashed, survivor := f.startFrontEnd(), f.startFrontEnd()
	crashAtWrite(crashed, writeNumber, fault)
	result, cleanup := f.execute(crashed, setText("1", "a", "b")...)
	if cleanup != nil {
		_ = cleanup(f.Context())
	}
	if isAcknowledged := result.RCode == dns.RcodeSuccess; isAcknowledged != (writeNumber > commitWrite) {
		f.Fatalf("result = %+v", result)
	}
	expected := "0"
	if writeNumber > commitWrite || writeNumber == commitWrite && fault == kvtest.LoseResponse {
		expected = "1"
	}
	f.requireText(expected, "a", "b")
	hasIntent := f.countGarbage() > 1
	if isCleanedByWriter {
		f.advanceClock(transaction.AbandonTimeout / 2)
		f.requireRCode(survivor, dns.RcodeSuccess, `yxrrset a TXT "`+expected+`"`)
	}
	f.advanceClock(2 * transaction.AbandonTimeout)
	for _, label := range []string{"a", "b"} {
		if isCleanedByWriter {
			f.requireRCode(survivor, dns.RcodeSuccess, "yxdomain "+label)
		} else {
			f.requireSuccess(survivor.CleanStripe(f.Context(), f.makeKey(label)))
		}
	}
	f.requireText(expected, "a", "b")
	if count := f.countGarbage(); count > 1 || hasIntent && count > 0 {
		f.Errorf("%d intents and status records remain", count)
	}
}

// fixedIDStore returns the first bytes of its first ID for every transaction until it meets a record.
type fixedIDStore struct {
	*kvtest.Store
	collisionCount int
}

func (s *fixedIDStore) NewID() kv.RequestID {
	id := s.Store.NewID()
	if s.collisionCount--; s.collisionCount >= 0 {
		id[0], id[1] = 0, 0
	}
	return id
}

func TestAbandonedStatusIsDeletedWhenItsKeyIsReused(t *testing.T) {
	f := newFixtureWithFormat(t, kv.Format1)
	crashed, survivor := f.startFrontEnd(), f.startFrontEnd()
	crashed.replaceInputs(&fixedIDStore{crashed.view, 1}, f.getTime)
	survivor.replaceInputs(&fixedIDStore{survivor.view, 1}, f.getTime)
	crashAtWrite(crashed, 3, kvtest.LoseRequest)
	f.execute(crashed, setText("1", "a", "b")...)
	f.advanceClock(2 * transaction.AbandonTimeout)
	f.requireRCode(survivor, dns.RcodeSuccess, setText("1", "c", "d")...)
	if count := f.countGarbage(); count != 0 {
		t.Errorf("%d intents and status records remain", count)
	}
}

func TestDelayedIntentIsAborted(t *testing.T) {
	f := newFixtureWithFormat(t, kv.Format1)
	front := f.startFrontEnd()
	var delayed kv.Write
	front.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if write.Key == f.makeKey("b") && delayed.Kind == 0 {
			delayed = write
			return kvtest.LoseRequest
		}
		return kvtest.NoFault
	}
	f.requireRCode(front, dns.RcodeServerFailure, setText("1", "a", "b")...)
	f.store.Write(t.Context(), delayed)
	f.requireText("0", "a", "b")
	f.requireSuccess(front.CleanStripe(t.Context(), delayed.Key))
	f.requireText("0", "a", "b")
	if count := f.countGarbage(); count != 0 {
		t.Errorf("%d intents and status records remain", count)
	}
}

func TestReaderRereadsAfterTheStatusIsDeleted(t *testing.T) {
	f := newFixtureWithFormat(t, kv.Format1)
	_, cleanup := f.execute(f.startFrontEnd(), setText("1", "a", "b")...)
	reader := f.store.NewView()
	reader.ReadHook = func(key kv.Key) error {
		if key != f.makeKey("a") {
			return cleanup(t.Context())
		}
		return nil
	}
	if text, _ := f.readText(reader, "a"); text != "1" {
		t.Errorf("a = %q after the acknowledgement, expected 1", text)
	}
}

// TestSlowTransactionCompletes has a younger writer meet the intents of each attempt after 1.2 s.
func TestSlowTransactionCompletes(t *testing.T) {
	f := newFixtureWithFormat(t, kv.Format1)
	slow, younger := f.startFrontEnd(), f.startFrontEnd()
	younger.view.SleepHook = func(time.Duration) { younger.view.ReadHook = func(kv.Key) error { return kv.ErrNoQuorum } }
	attemptCount, committedStatusPrefix := 0, []byte{byte(kv.TagStatus), 1, 2}
	slow.view.WriteHook = func(write kv.Write) kvtest.Fault {
		if bytes.HasPrefix(write.Data, committedStatusPrefix) {
			if attemptCount++; attemptCount > 2 {
				t.Fatal("the second attempt was aborted too")
			}
			f.advanceClock(transaction.AbandonTimeout * 6 / 5)
			// The younger writer gives up as soon as it has to wait.
			f.execute(younger, setText("2", "a")...)
		}
		return kvtest.NoFault
	}
	f.requireRCode(slow, dns.RcodeSuccess, setText("1", "a", "b")...)
	f.requireText("1", "a", "b")
}
