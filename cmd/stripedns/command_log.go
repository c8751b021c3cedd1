package main

import (
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/commandlog"
)

// logChange has a server log that command has changed name in zone, with the result err. Either may be empty. It returns err.
func logChange(command *cobra.Command, session *admin.Session, zone, name catalog.Name, err error) error {
	change := commandlog.Change{Command: strings.TrimPrefix(command.CommandPath(), command.Root().Name()+" "), Result: "success"}
	change.Client, _ = os.Hostname() // The line is useful without it.
	if zone != "" {
		change.Zone = zone.String()
	}
	if name != "" {
		change.Name = name.String()
	}
	if err != nil {
		if change.Result, change.Reason = "failure", err.Error(); hasUnknownOutcome(err) {
			change.Result = "unknown"
		}
	}
	// The outcome of the change does not depend on this, and a server of an earlier release refuses it.
	_ = commandlog.Send(command.Context(), session.Routes, change)
	return err
}
