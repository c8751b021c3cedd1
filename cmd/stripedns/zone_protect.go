package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func newZoneProtectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "protect NAME",
		Short: "Protect a zone from deletion",
		Long: `Protect a zone from deletion.

The HTTP API cannot delete a protected zone, and "zone delete" needs --force.
A signed primary zone is protected by default.`,
		Example: "  stripedns zone protect --cluster cluster.json example.",
		Args:    cobra.ExactArgs(1),
	}
	isOff := command.Flags().Bool("off", false, "remove the protection, even from a signed zone")
	return withServedZone(command, shortTimeout, func(ctx context.Context, session *admin.Session, served *catalog.Zone, _ []string) error {
		err := session.Catalog.SetProtection(ctx, served.Name, !*isOff)
		if *isOff {
			return printOnSuccess(err, "zone %s is not protected from deletion", served.Name)
		}
		return printOnSuccess(err, "zone %s is protected from deletion", served.Name)
	})
}
