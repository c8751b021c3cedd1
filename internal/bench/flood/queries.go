package flood

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"

	"github.com/miekg/dns"

	"github.com/stripedns/stripedns/internal/bench/load"
	"github.com/stripedns/stripedns/internal/dns/dnswire"
)

const (
	// subdomainLength makes a collision with an existing name impossible: those have at most 16 letters.
	subdomainLength = 17
	maxSuffixSize   = dnswire.MaxNameLength - 1 - subdomainLength
	minJunkSize     = 32
	maxJunkSize     = 256
	// maxPoolSize bounds the existing names of a flood, and maxPoolScan the names that are examined for them.
	maxPoolSize, maxPoolScan = 1 << 20, 1 << 24
)

// namePool holds queries for existing names, by size, because one packet carries segments of one size.
type namePool [][][]byte

func buildQuery(name []byte) []byte {
	return dnswire.AppendOPT(dnswire.AppendStart(nil, 0, 0, name, dns.TypeA, dns.ClassINET), &dnswire.OPT{UDPSize: dnswire.MinUDPSize})
}

// buildNamePool returns the existing names that the flood asks for.
func buildNamePool(options *Options) (pool namePool, err error) {
	scanCount := min(options.Zone.Spec().NameCount, maxPoolScan)
	if !slices.Contains([]Kind{Forged, Mixed, Group, Below, Existing}, options.Kind) {
		scanCount = 1
	}
	bySize, poolSize := map[int][][]byte{}, 0
	for index := 0; index < scanCount && poolSize < maxPoolSize; index++ {
		if name := options.Zone.AppendName(nil, uint32(index)); options.Kind != Group || options.IsInGroup(name) {
			if options.Kind == Below {
				name = slices.Concat([]byte{subdomainLength}, make([]byte, subdomainLength), name)
			}
			bySize[len(name)] = append(bySize[len(name)], buildQuery(name))
			poolSize++
		}
	}
	for _, queries := range bySize {
		pool = append(pool, queries)
	}
	if poolSize == 0 {
		return nil, errors.New("the flood's group holds no name of the zone")
	}
	return pool, nil
}

// datagramSource builds the datagrams of one thread, in runs that have one size and one sender.
type datagramSource struct {
	random       *rand.ChaCha8
	pool         namePool
	drawResolver func() netip.Addr

	// The kind, the candidates and the size of the current run.
	kind     Kind
	queries  [][]byte
	junkSize int

	subdomainQuery, buffer []byte
}

func newDatagramSource(options *Options, pool namePool) *datagramSource {
	popularName := options.Zone.AppendName(nil, 0)
	subdomain := append(make([]byte, 1+subdomainLength), popularName[1+popularName[0]:]...)
	if options.Suffix != nil {
		subdomain = append(subdomain[:1+subdomainLength], options.Suffix...)
	}
	subdomain[0] = subdomainLength
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], rand.Uint64())
	drawResolver := load.NewResolverSampler()
	if options.NetworkCount > 0 && options.SharesNetworks {
		drawResolver = func() netip.Addr { return load.GetResolverAddress(rand.Uint64N(uint64(options.NetworkCount))) }
	} else if options.NetworkCount > 0 {
		drawResolver = func() netip.Addr { return getNetworkAddress(rand.IntN(options.NetworkCount)) }
	}
	return &datagramSource{
		random: rand.NewChaCha8(seed), pool: pool, drawResolver: drawResolver,
		subdomainQuery: buildQuery(subdomain), buffer: make([]byte, dnswire.MinUDPSize),
	}
}

// startRun returns the source address of the next run to target; zero selects the machine's own.
func (s *datagramSource) startRun(target *port) netip.Addr {
	if s.kind = target.kind; s.kind == Mixed {
		s.kind = []Kind{Subdomains, Forged}[rand.IntN(2)]
	}
	s.queries, s.junkSize = s.pool[rand.IntN(len(s.pool))], minJunkSize+rand.IntN(maxJunkSize-minJunkSize+1)
	switch {
	case s.kind == Junk || !load.CanSimulateClients(target.address):
		return netip.Addr{}
	case s.kind == Forged:
		return load.DrawForgedAddress()
	default:
		return s.drawResolver()
	}
}

// buildDatagram returns a datagram that is valid until the next call.
func (s *datagramSource) buildDatagram() []byte {
	query := s.subdomainQuery
	switch s.kind {
	case Junk:
		_, _ = s.random.Read(s.buffer[:s.junkSize]) // It never fails.
		return s.buffer[:s.junkSize]
	case Below:
		query = s.buffer[:copy(s.buffer, s.queries[rand.IntN(len(s.queries))])]
		fallthrough
	case Subdomains, Pipelined:
		label := query[dnswire.HeaderSize+1:][:subdomainLength]
		_, _ = s.random.Read(label)
		for i := range label {
			label[i] = 'a' + label[i]%26
		}
	case Invalid:
		// A query has a byte less than its OPT record needs. The other opcodes share that size.
		query = s.buffer[:copy(s.buffer, query)-1]
		query[2] = []byte{dns.OpcodeQuery, dns.OpcodeIQuery, dns.OpcodeStatus, dns.OpcodeUpdate}[rand.IntN(4)] << 3
	default:
		query = s.buffer[:copy(s.buffer, s.queries[rand.IntN(len(s.queries))])]
	}
	dnswire.SetID(query, uint16(s.random.Uint64()))
	return query
}
