package main

import (
	"fmt"
	"time"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"
)

const serialPollInterval = 500 * time.Millisecond

func newWaitSerialCommand() *cobra.Command {
	var timeout time.Duration
	command := &cobra.Command{
		Use:   "wait-serial HOST:PORT ZONE",
		Short: "Wait until a server answers for a zone, and print the zone's serial",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(serialPollInterval) {
				response, err := dns.Exchange(new(dns.Msg).SetQuestion(dns.Fqdn(arguments[1]), dns.TypeSOA), arguments[0])
				if err != nil || len(response.Answer) == 0 {
					continue
				}
				if soa, isSOA := response.Answer[0].(*dns.SOA); isSOA {
					_, err = fmt.Fprintln(command.OutOrStdout(), soa.Serial)
					return err
				}
			}
			return fmt.Errorf("server %s gave no SOA record of zone %s within %v", arguments[0], arguments[1], timeout)
		},
	}
	command.Flags().DurationVar(&timeout, "timeout", 30*time.Minute, "time after which the command fails")
	return command
}
