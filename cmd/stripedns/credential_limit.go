package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/dns/deletionlimit"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

// addDeletionLimitFlags makes the flags set scope.DeletionLimit before the command runs.
func addDeletionLimitFlags(command *cobra.Command, scope *admin.Scope) {
	count := command.Flags().Uint32("max-deletions", 0, "allow deletions from at most `N` registered names in any period --per (default: no limit)")
	period := command.Flags().Duration("per", time.Hour, "the `DURATION` of that period")
	command.PreRunE = func(*cobra.Command, []string) error {
		switch isLimited := command.Flags().Changed("max-deletions"); {
		case !isLimited && command.Flags().Changed("per"):
			return errors.New("--per needs --max-deletions")
		case *period < time.Second || *period%time.Second != 0:
			return fmt.Errorf("--per is %v, expected a positive number of whole seconds", *period)
		case isLimited:
			scope.DeletionLimit = &admin.DeletionLimit{Count: *count, PeriodSeconds: int64(*period / time.Second)}
		}
		return nil
	}
}

func (c credentialCommands) newLimit() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "limit NAME",
		Short:   fmt.Sprintf("Print or change the limit on the deletions of a %s, and how much of it is used", c.name),
		Example: c.formatExample("limit registrar --max-deletions 5000 --per 1h"),
		Args:    cobra.ExactArgs(1),
	}
	var scopeFlags admin.Scope
	addDeletionLimitFlags(command, &scopeFlags)
	isUnlimited := command.Flags().Bool("none", false, "remove the limit")
	command.MarkFlagsMutuallyExclusive("none", "max-deletions")
	addJSONFlag(command, &isJSON)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		if *isUnlimited || scopeFlags.DeletionLimit != nil {
			if err := session.Catalog.SetDeletionLimit(ctx, c.kind, arguments[0], scopeFlags.DeletionLimit.Parse()); err != nil {
				return err
			}
		}
		credential, err := session.FindCredential(ctx, c.kind, arguments[0])
		if err != nil {
			return err
		}
		usage, err := deletionlimit.ReadUsage(ctx, session, session.Catalog.GetState(), credential, time.Now())
		switch {
		case err != nil:
			return err
		case isJSON:
			return printJSON(usage)
		case usage == nil:
			return printOnSuccess(nil, "%s %s has no limit on deletions", c.name, credential.Name)
		default:
			return printOnSuccess(nil, "deletions of %s %s: %d of %v are used", c.name, credential.Name, usage.UsedCount, credential.Scope.DeletionLimit)
		}
	})
}
