//go:build cgo

package server

// #include <stdlib.h>
// #ifdef __GLIBC__
// #include <malloc.h>
// #endif
// static void trim_heap(void) {
// #ifdef __GLIBC__
//   malloc_trim(0);
// #endif
// }
import "C"

// trimNativeHeap releases the freed write buffers of Pebble, which allocates with malloc under cgo.
func trimNativeHeap() { C.trim_heap() }
