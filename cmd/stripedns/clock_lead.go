package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/dns/tsig"
)

// clockLeadValue is a flag with a duration from 0 to tsig.MaxClockLead.
type clockLeadValue time.Duration

func (v *clockLeadValue) String() string { return time.Duration(*v).String() }

func (*clockLeadValue) Type() string { return "duration" }

func (v *clockLeadValue) Set(text string) error {
	lead, err := time.ParseDuration(text)
	if err != nil || lead < 0 || lead > tsig.MaxClockLead {
		return fmt.Errorf("expected a duration from 0s to %s", tsig.MaxClockLead)
	}
	*v = clockLeadValue(lead)
	return nil
}

func addMaxClockLeadFlag(command *cobra.Command) *time.Duration {
	lead := new(tsig.MaxClockLead)
	command.Flags().Var((*clockLeadValue)(lead), "max-clock-lead",
		"`DURATION` by which a DNS client's clock may be ahead; too low a value lets an update apply twice")
	return lead
}
