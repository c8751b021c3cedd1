package load

import (
	"math/rand/v2"
	"net/netip"
)

// Simulated clients have addresses in 127.0.0.0/8, so a response to one never leaves the machine.
// Resolvers are in 127.16.0.0/13, one in each /24, and other clients in 127.128.0.0/9.
const resolverCount = 2048

// CanSimulateClients reports whether server is reachable from simulated addresses.
func CanSimulateClients(server netip.AddrPort) bool {
	return server.Addr().Is4() && server.Addr().IsLoopback()
}

// NewResolverSampler returns a function that draws a resolver's address. Their popularity follows a
// Zipf distribution, so most resolvers send few queries. It is not safe for concurrent use.
func NewResolverSampler() func() netip.Addr {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), minZipfExponent, 1, resolverCount-1)
	return func() netip.Addr { return GetResolverAddress(zipf.Uint64()) }
}

// newResolverRotation returns a function that returns each resolver's address in turn.
func newResolverRotation() func() netip.Addr {
	index := rand.Uint64N(resolverCount)
	return func() netip.Addr {
		index = (index + 1) % resolverCount
		return GetResolverAddress(index)
	}
}

// GetResolverAddress returns that of a simulated resolver. Index 0 is the most popular.
func GetResolverAddress(index uint64) netip.Addr {
	return netip.AddrFrom4([4]byte{127, 16 + byte(index>>8), byte(index), 53})
}

// DrawForgedAddress returns a random address from 32,768 networks that hold no resolver.
func DrawForgedAddress() netip.Addr {
	random := rand.Uint32()
	return netip.AddrFrom4([4]byte{127, 128 | byte(random>>16), byte(random >> 8), 1 | byte(random)&127})
}
