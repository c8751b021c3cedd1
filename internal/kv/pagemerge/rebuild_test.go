package pagemerge

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/erasure"
)

var (
	testKey   = kv.Key{0, 0, 0, 1, 7}
	testValue = []byte("a value that is long enough to fill three fragments")
)

// makeRecord builds a member's record from a code: fragment, full copy, corrupt fragment or
// tombstone (f, F, x, t) at version 5; a newer full copy (N); an older fragment (o); absent (-).
func makeRecord(code byte, slot kv.Slot) kv.Record {
	version := map[byte]kv.Index{'N': 9, 'o': 3}[code]
	if version == 0 {
		version = 5
	}
	sealed := erasure.Seal(testKey, version, testValue)
	switch code {
	case '-':
		return kv.Record{}
	case 't':
		return kv.Record{Kind: kv.Tombstone, Version: version}
	case 'F', 'N':
		return kv.Record{Kind: kv.Full, Version: version, Data: sealed}
	}
	fragment := erasure.AppendFragment(nil, sealed, testKey.FragmentIndex(slot))
	if code == 'x' {
		fragment[0] ^= 1
	}
	return kv.Record{Kind: kv.Fragment, Version: version, Data: fragment}
}

// makePages takes one code per slot; a space is a member that sent no page.
func makePages(codes string) *Pages {
	var pages Pages
	for slot, code := range []byte(codes) {
		if code == ' ' {
			continue
		}
		pages[slot] = &Page{Last: kv.MaxKey}
		if record := makeRecord(code, kv.Slot(slot)); record.Kind != kv.Absent {
			pages[slot].Records = Packed{}.Append(testKey, record)
		}
	}
	return &pages
}

func TestMergeDecidesByQuorum(t *testing.T) {
	full := kv.Record{Kind: kv.Full, Version: 5, Data: erasure.Seal(testKey, 5, testValue)}
	for codes, expected := range map[string]*Stripe{
		"fff  ": {Record: full, Reduced: true},
		"  fff": {Record: full, Reduced: true},
		"F f F": {Record: full, Reduced: true},
		"FFF  ": {Record: full},
		"xfff ": {Record: full, Reduced: true},
		"-fff ": {Record: full, Reduced: true},
		"ttt  ": {Record: kv.Record{Kind: kv.Tombstone, Version: 5}},
		"t-t  ": {},
		"f--- ": {},
		"ffN  ": {Superseded: true},
		"xff  ": nil,
		"off  ": nil,
		"-ff  ": nil,
	} {
		stripes, _, err := Merge(makePages(codes), 6)
		if expected == nil {
			if !errors.Is(err, ErrUndecided) {
				t.Errorf("%q: error %v, expected ErrUndecided", codes, err)
			}
			continue
		}
		if err != nil || len(stripes) != 1 {
			t.Fatalf("%q: %d stripes and error %v, expected 1 stripe", codes, len(stripes), err)
		}
		actual := stripes[0]
		if actual.Kind != expected.Kind || actual.Version != expected.Version || !bytes.Equal(actual.Data, expected.Data) ||
			actual.Reduced != expected.Reduced || actual.Superseded != expected.Superseded {
			t.Errorf("%q: stripe %+v, expected %+v", codes, actual, *expected)
		}
	}
}

func TestMergeStopsAtTheShortestPage(t *testing.T) {
	pages := makePages("ff-  ")
	pages[2].Last = kv.FirstKey(1)
	stripes, last, err := Merge(pages, 6)
	if err != nil || len(stripes) != 0 || last != kv.FirstKey(1) {
		t.Errorf("%d stripes up to %s and error %v, expected none up to %s", len(stripes), last, err, kv.FirstKey(1))
	}
}

func FuzzUnpack(f *testing.F) {
	f.Add([]byte(Packed{}.Append(testKey, makeRecord('F', 0)).Append(kv.MaxKey, makeRecord('t', 0))))
	f.Fuzz(func(t *testing.T, data []byte) {
		records, err := Packed(data).Unpack()
		if err != nil {
			return
		}
		var packed Packed
		for _, record := range records {
			packed = packed.Append(record.Key, record.Record)
		}
		again, err := packed.Unpack()
		if err != nil || !slices.EqualFunc(records, again, func(a, b kv.KeyedRecord) bool {
			return a.Key == b.Key && a.Kind == b.Kind && a.Version == b.Version && bytes.Equal(a.Data, b.Data)
		}) {
			t.Errorf("records %v and error %v after a round trip, expected %v", again, err, records)
		}
	})
}
