package main

import (
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// decimalValue is an integer flag without leading zeros, which pflag would take for the prefix of an octal number.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	for len(text) > 1 && text[0] == '0' && '0' <= text[1] && text[1] <= '9' {
		text = text[1:]
	}
	return v.Value.Set(text)
}

// makeFlagsDecimal wraps the integer flags of command and of its subcommands.
func makeFlagsDecimal(command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if name := strings.TrimRight(flag.Value.Type(), "0123456789"); name == "int" || name == "uint" {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, subcommand := range command.Commands() {
		makeFlagsDecimal(subcommand)
	}
}
