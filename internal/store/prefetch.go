//go:build amd64 || arm64

package store

// prefetch starts loading the cache line of address, without waiting for it.
//
//go:noescape
func prefetch(address *byte)
