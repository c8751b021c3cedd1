package zonefile

import (
	"bytes"
	"crypto/sha1"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/dns/zone"
)

func TestSorterOrdersTheEntriesOfConcurrentWriters(t *testing.T) {
	const writerCount, keyCount = 3, 2 * sampleCount
	for _, isUniform := range []bool{true, false} {
		sorter := (&Zone{stripes: newSpool(t.TempDir(), 256)}).NewSorter(isUniform)
		var keys [][]byte
		for index := range keyCount {
			key := fmt.Appendf(nil, "host%d", index)
			if hash := sha1.Sum(key); isUniform {
				key = hash[:]
			}
			keys = append(keys, key)
		}
		var writers errgroup.Group
		for range writerCount {
			writers.Go(func() (err error) {
				writer := sorter.NewWriter()
				for _, key := range keys {
					err = errors.Join(err, writer.Add(t.Context(), key, key[2:]))
				}
				return errors.Join(err, writer.Flush(t.Context()))
			})
		}
		require.NoError(t, writers.Wait())
		var entries []Entry
		require.NoError(t, sorter.Visit(t.Context(), func(sorted []Entry) error {
			require.Zero(t, len(sorted)%writerCount, "equal keys are in one call")
			require.Less(t, len(sorted), writerCount*keyCount/100)
			entries = append(entries, sorted...)
			return nil
		}))
		slices.SortFunc(keys, bytes.Compare)
		require.Len(t, entries, writerCount*keyCount)
		for index, entry := range entries {
			if key := keys[index/writerCount]; !bytes.Equal(entry.Key, key) || !bytes.Equal(entry.Value, key[2:]) {
				t.Fatalf("entry %d is %q, expected the key %q", index, entry, key)
			}
		}
		errStopped := errors.New("stopped")
		require.ErrorIs(t, sorter.Visit(t.Context(), func([]Entry) error { return errStopped }), errStopped)
		require.NoError(t, sorter.Close())
	}
}

func TestReadBatchesTakesConcurrentCalls(t *testing.T) {
	text := fileHeader + "@ NS ns\n$GENERATE 1-5000 host$ A 192.0.2.1\n$GENERATE 1-5000 sub.host$ TXT a\n"
	source, err := Read(t.Context(), strings.NewReader(text), Options{})
	require.NoError(t, err)
	copyZone := func(extra ...zone.Record) (*Zone, error) {
		return ReadBatches(t.Context(), func(emit func([]zone.Record) error) error {
			err := source.ShareRecords(t.Context(), 8, func(batches iter.Seq[Batch]) (err error) {
				for batch := range batches {
					err = errors.Join(err, emit(batch.Records))
				}
				return err
			})
			_ = emit(extra) // ReadBatches must report a fault that produce ignores.
			return err
		}, Options{Origin: source.Layout.Apex})
	}
	_, err = copyZone(zone.Record{Name: []byte("\x05other\x00"), Type: 1, Data: make([]byte, 4)})
	require.ErrorContains(t, err, "outside the zone")
	copied, err := copyZone()
	require.NoError(t, err)
	require.Equal(t, listRecords(t, source), listRecords(t, copied))
}

// A chunk that starts within or after plain lines inherits the last owner and TTL, and keeps the line numbers.
func TestPlainLinesAreCutAtAnySize(t *testing.T) {
	text := "$ORIGIN test.\n@ 60 SOA ns hostmaster 1 2 3 4 5\n NS ns\n"
	for index := range 40 {
		text += fmt.Sprintf("a%d %d A 192.0.2.1\n\n TXT x\nb%[1]d A 192.0.2.2\n\tTXT y\n MX (1\n m)\n AAAA ::1\n", index, 100+index)
	}
	expected, err := readLines(t, text, Options{limits: &smallLimits})
	require.NoError(t, err)
	for chunkSize := 2; chunkSize < 400; chunkSize += 13 {
		options := Options{limits: &limits{chunkSize: chunkSize, blockSize: 1 << 20, bucketSize: 1 << 20}}
		actual, err := readLines(t, text, options)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "chunkSize %d", chunkSize)
		_, err = readLines(t, text+"c A 192.0.2.1\nd A none\n", options)
		require.ErrorContains(t, err, fmt.Sprint("line ", strings.Count(text, "\n")+2))
	}
}
