package prefetch

import "testing"

func TestPrefetchNeitherFaultsNorAllocates(t *testing.T) {
	allocationCount := testing.AllocsPerRun(10, func() {
		var buffer [1000]byte
		Value(&buffer)
		Value((*[1000]byte)(nil))
		Bytes(buffer[3:])
		Bytes(nil)
	})
	if allocationCount != 0 {
		t.Errorf("allocation count = %v, expected 0", allocationCount)
	}
}
