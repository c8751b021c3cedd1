package zonefile

import (
	"bytes"
	"fmt"
	"testing"
)

func TestCompressedSpoolReturnsItsDataFromSmallerFiles(t *testing.T) {
	var fileSizes []int64
	for _, setting := range []string{"", "1"} {
		t.Setenv(compressionVariable, setting)
		s := newSpool(t.TempDir(), 1024)
		defer s.close()
		expected := []byte("prefix")
		for index := range 2000 {
			// Some appends exceed a block.
			data := bytes.Repeat(fmt.Appendf(nil, "name%d.example.", index), 1+index%100)
			if err := s.append(0, data); err != nil {
				t.Fatal(err)
			}
			expected = append(expected, data...)
		}
		if actual, err := s.readBucket([]byte("prefix"), 0); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("setting %q: readBucket returned %d bytes and error %v, expected the %d bytes that were appended", setting, len(actual), err, len(expected))
		}
		fileSizes = append(fileSizes, s.files[0].size.Load())
	}
	if fileSizes[1] > fileSizes[0]/2 {
		t.Errorf("the compressed file has %d bytes, expected at most half of %d", fileSizes[1], fileSizes[0])
	}
}
