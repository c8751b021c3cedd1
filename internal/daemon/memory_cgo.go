//go:build cgo

package daemon

// #include <stdlib.h>
// #ifdef __GLIBC__
// #include <malloc.h>
// #endif
// // With the default, adaptive threshold, write buffers come from per-thread arenas and their
// // pages stay there, out of the reach of malloc_trim.
// __attribute__((constructor)) static void fix_mmap_threshold(void) {
// #ifdef __GLIBC__
//   mallopt(M_MMAP_THRESHOLD, 128 << 10);
// #endif
// }
// static void trim_heap(void) {
// #ifdef __GLIBC__
//   malloc_trim(0);
// #endif
// }
import "C"

// trimNativeHeap releases the freed blocks of Pebble, which allocates with malloc under cgo.
func trimNativeHeap() { C.trim_heap() }
