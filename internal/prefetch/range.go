//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange prefetches each 64-byte cache line of the range. An invalid address does not fault.
//
//go:noescape
func loadRange(address unsafe.Pointer, size uintptr)
