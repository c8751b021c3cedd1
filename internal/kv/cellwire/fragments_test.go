package cellwire

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/kv"
)

func packFragments(records []kv.KeyedRecord) Fragments {
	var writer FragmentWriter
	for _, record := range records {
		writer.Add(record.Key, record.Version, record.Data)
	}
	return writer.Fragments
}

var sampleFragments = []kv.KeyedRecord{
	{Key: kv.FirstKey(0), Record: kv.Record{Kind: kv.Fragment, Version: 1, Data: []byte("first")}},
	{Key: kv.MaxKey, Record: kv.Record{Kind: kv.Fragment, Version: 1 << 40, Data: make([]byte, 300)}},
	{Key: kv.Key{0xff, 0xff, 0xff, 0xff, 0xff, 1}, Record: kv.Record{Kind: kv.Fragment, Version: 2}},
}

func TestFragmentsSurviveTheEncoding(t *testing.T) {
	packed := packFragments(sampleFragments)
	actual, err := packed.AppendUnpacked(nil)
	require.NoError(t, err)
	require.Equal(t, sampleFragments, actual)
	_, err = packed[:len(packed)-1].AppendUnpacked(nil)
	require.ErrorIs(t, err, ErrMalformed)
}

func FuzzFragments(f *testing.F) {
	f.Add([]byte(packFragments(sampleFragments)))
	f.Fuzz(func(t *testing.T, packed []byte) {
		if records, err := Fragments(packed).AppendUnpacked(nil); err == nil {
			again, err := packFragments(records).AppendUnpacked(nil)
			require.NoError(t, err)
			require.Equal(t, records, again)
		}
	})
}
