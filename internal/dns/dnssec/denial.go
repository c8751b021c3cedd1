package dnssec

import (
	"fmt"

	"github.com/stripedns/stripedns/internal/dns/nsec"
)

// Denial selects how a zone proves that a name or type does not exist. It implements pflag.Value.
type Denial string

// NSEC3 has no salt and no extra iterations (RFC 9276).
const (
	NSEC3       Denial = "nsec3"
	NSEC3OptOut Denial = "nsec3-opt-out"
	NSEC        Denial = "nsec"
)

// GetDenial returns the kind of a chain.
func GetDenial(chain *nsec.Chain, isOptOut bool) Denial {
	switch {
	case !chain.IsHashed:
		return NSEC
	case isOptOut:
		return NSEC3OptOut
	default:
		return NSEC3
	}
}

// NewChain returns the parameters of a chain of this kind.
func (d Denial) NewChain() *nsec.Chain { return &nsec.Chain{IsHashed: d != NSEC} }

func (d Denial) String() string { return string(d) }

// Type names the value in a command's help.
func (Denial) Type() string { return "KIND" }

// Set parses the value of a flag.
func (d *Denial) Set(text string) error {
	if *d = Denial(text); *d != NSEC3 && *d != NSEC3OptOut && *d != NSEC {
		return fmt.Errorf("expected %s, %s or %s", NSEC3, NSEC3OptOut, NSEC)
	}
	return nil
}
