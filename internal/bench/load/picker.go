package load

import (
	"math/rand/v2"

	"github.com/stripedns/stripedns/internal/bench/registry"
)

// minZipfExponent stands in for 1.0, because rand.Zipf needs an exponent above 1. The two
// distributions differ by less than 0.003% at any rank.
const minZipfExponent = 1 + 1e-6

// picker draws name indexes. The index is the rank: 0 is the most popular name.
type picker struct {
	random    *rand.Rand
	zipf      *rand.Zipf // nil for a uniform distribution
	nameCount uint32
}

func newPicker(config *Config, seed uint64) *picker {
	p := &picker{random: rand.New(rand.NewPCG(seed, seed)), nameCount: uint32(config.Zone.Spec().NameCount)}
	if config.ZipfExponent > 0 {
		p.zipf = rand.NewZipf(p.random, max(config.ZipfExponent, minZipfExponent), 1, uint64(p.nameCount-1))
	}
	return p
}

func (p *picker) drawPercent() float64 { return 100 * p.random.Float64() }

func (p *picker) drawUniform() uint32 { return p.random.Uint32N(p.nameCount) }

func (p *picker) drawPopular() uint32 {
	if p.zipf == nil {
		return p.drawUniform()
	}
	return uint32(p.zipf.Uint64())
}

// drawNonexistent draws from nameCount up to the names that updates create.
func (p *picker) drawNonexistent() uint32 {
	return p.nameCount + p.random.Uint32N(registry.FirstCreatedIndex-p.nameCount)
}
