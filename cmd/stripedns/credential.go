package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

// credentialCommands builds the subcommands that `key` and `token` share.
type credentialCommands struct {
	kind access.Kind
	// name is that of the parent command.
	name string
}

func newKeyCommand() *cobra.Command {
	commands := credentialCommands{access.TSIGKey, "key"}
	parent := commands.newParent("Manage the TSIG keys that sign updates and zone transfers")
	parent.AddCommand(newKeyImportCommand())
	return parent
}

func newTokenCommand() *cobra.Command {
	return credentialCommands{access.APIToken, "token"}.newParent("Manage the tokens of the HTTP API")
}

func (c credentialCommands) newParent(description string) *cobra.Command {
	return newParentCommand(c.name, description, c.newCreate(), c.newRotate(), c.newRevoke(), c.newLimit(), c.newList())
}

func (c credentialCommands) formatExample(arguments string) string {
	return fmt.Sprintf("  stripedns %s %s --cluster cluster.json", c.name, arguments)
}

func addScopeFlags(command *cobra.Command) *admin.Scope {
	scope, flags := &admin.Scope{}, command.Flags()
	flags.StringArrayVar(&scope.Zones, "zone", nil, "allow only the zone `NAME`; repeatable")
	flags.StringArrayVar(&scope.Subtrees, "subtree", nil, "allow only `NAME` and the names below it; repeatable")
	// Not a string slice flag: that would read an empty value as no limit.
	flags.StringArrayVar(&scope.Types, "type", nil, "allow only this record `TYPE`; repeatable")
	flags.BoolVar(&scope.IsReadOnly, "read-only", false, "allow no change")
	addOptionalBool(command, &scope.AllowsApex, "apex", "allow changes at the apex of a zone (default true, unless --type includes NS)")
	addDeletionLimitFlags(command, scope)
	return scope
}

// addOptionalBool adds a flag that leaves *value nil unless it is given.
func addOptionalBool(command *cobra.Command, value **bool, name, usage string) {
	command.Flags().BoolFunc(name, usage, func(text string) error {
		parsed, err := strconv.ParseBool(text)
		*value = &parsed
		return err
	})
}

func addGatewaysFlag(command *cobra.Command, value **bool) {
	addOptionalBool(command, value, "gateways", "give the secret to the gateways (default true, unless the key may change every zone)")
}

func (c credentialCommands) newCreate() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   fmt.Sprintf("Create a %s and print its secret; without limits it may change any name", c.name),
		Example: c.formatExample("create acme --zone example. --subtree _acme-challenge.example. --type TXT"),
		Args:    cobra.ExactArgs(1),
	}
	scopeFlags := addScopeFlags(command)
	addJSONFlag(command, &isJSON)
	// A token may name a zone that it is going to create. A key cannot create zones.
	allowsUnknownZone := c.kind == access.APIToken
	if c.kind == access.APIToken {
		command.Flags().BoolVar(&scopeFlags.IsMonitoring, "monitoring", false, "allow only the metrics, the status and the dashboard")
		command.Flags().BoolVar(&scopeFlags.IsOperator, "operator", false, "allow only what --monitoring does, and the operations on the fleet")
		for _, limit := range []string{"zone", "subtree", "type", "apex"} {
			command.MarkFlagsMutuallyExclusive("monitoring", "operator", limit)
		}
		command.MarkFlagsMutuallyExclusive("operator", "read-only")
	} else {
		addGatewaysFlag(command, &scopeFlags.AllowsGateways)
		command.Flags().BoolVar(&allowsUnknownZone, "allow-unknown-zone", false, "accept a --zone that is not served yet")
	}
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		scope, err := scopeFlags.Parse()
		if err != nil {
			return err
		}
		if !allowsUnknownZone {
			if err := session.CheckZonesExist(ctx, scope.Zones); errors.Is(err, catalog.ErrNotFound) {
				return fmt.Errorf("%w: import it first, or use --allow-unknown-zone", err)
			} else if err != nil {
				return err
			}
		}
		secret, err := session.CreateCredential(ctx, c.kind, arguments[0], scope)
		return printSecret(secret, err, isJSON)
	})
}

func newKeyImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "import KEYFILE",
		Short:   "Store an existing key from a file with a BIND key statement",
		Example: "  stripedns key import secondary.key --read-only --cluster cluster.json",
		Args:    cobra.ExactArgs(1),
	}
	scopeFlags := addScopeFlags(command)
	addGatewaysFlag(command, &scopeFlags.AllowsGateways)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		scope, scopeErr := scopeFlags.Parse()
		key, err := config.LoadKeyFile(arguments[0])
		if err := cmp.Or(scopeErr, err); err != nil {
			return err
		}
		return printOnSuccess(session.ImportKey(ctx, key, scope), "imported key %s", key.Name)
	})
}

func (c credentialCommands) newRotate() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:     "rotate NAME",
		Short:   fmt.Sprintf("Replace the secret of a %s and print it; the old one stops working at once", c.name),
		Example: c.formatExample("rotate acme"),
		Args:    cobra.ExactArgs(1),
	}
	addJSONFlag(command, &isJSON)
	var allowsGateways *bool
	if c.kind == access.TSIGKey {
		addGatewaysFlag(command, &allowsGateways)
	}
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return confirm("Replace the secret of %s %s? Its clients lose their access until they have the new one.", c.name, arguments[0])
	}
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		secret, err := session.RotateCredential(ctx, c.kind, arguments[0], allowsGateways)
		return printSecret(secret, err, isJSON)
	})
}

// printSecret prints secret if it may be valid after storeErr, and returns storeErr.
func printSecret(secret admin.Secret, storeErr error, isJSON bool) (err error) {
	switch {
	case !admin.MayBeStored(storeErr):
	case isJSON:
		err = printJSON(secret)
	case secret.Token != "":
		_, err = fmt.Println(secret.Token)
	default:
		_, err = fmt.Print(secret.FormatKeyFile())
	}
	return cmp.Or(storeErr, err)
}

func (c credentialCommands) newRevoke() *cobra.Command {
	command := &cobra.Command{
		Use:     "revoke NAME",
		Short:   fmt.Sprintf("Delete a %s; it stops working at once", c.name),
		Example: c.formatExample("revoke acme"),
		Args:    cobra.ExactArgs(1),
	}
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return confirm("Revoke %s %s? Its clients lose their access at once.", c.name, arguments[0])
	}
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		return printOnSuccess(session.Catalog.RevokeCredential(ctx, c.kind, arguments[0]), "revoked %s %s", c.name, arguments[0])
	})
}

// listedCredential is a credential without its secret.
type listedCredential struct {
	Name string `json:"name"`
	admin.Scope
}

func (c credentialCommands) newList() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "list", Short: fmt.Sprintf("Print the %ss and their limits, without secrets", c.name),
		Example: c.formatExample("list"), Args: cobra.NoArgs,
	}
	addJSONFlag(command, &isJSON)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, _ []string) error {
		state, err := session.Catalog.Refresh(ctx)
		if err != nil {
			return err
		}
		listed := []listedCredential{}
		for _, credential := range state.ListCredentials() {
			if credential.Kind == c.kind {
				entry := listedCredential{credential.Name, admin.FormatScope(credential.Scope)}
				entry.AllowsApex, entry.AllowsGateways = new(credential.Scope.AllowsApex()), new(!credential.IsWithheld)
				listed = append(listed, entry)
			}
		}
		if isJSON {
			return printJSON(listed)
		}
		formatLimit := func(values []string) string { return cmp.Or(strings.Join(values, ","), "all") }
		table := newTable("NAME\tZONES\tSUBTREES\tTYPES\tREAD-ONLY\tAPEX\tGATEWAYS\tDELETIONS")
		for _, entry := range listed {
			zones := formatLimit(entry.Zones)
			if entry.IsOperator {
				zones = "none (operator)"
			} else if entry.IsMonitoring {
				zones = "none (monitoring)"
			}
			deletions := "all"
			if entry.DeletionLimit != nil {
				deletions = entry.DeletionLimit.Parse().String()
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%t\t%t\t%t\t%s\n",
				entry.Name, zones, formatLimit(entry.Subtrees), formatLimit(entry.Types), entry.IsReadOnly, *entry.AllowsApex, *entry.AllowsGateways, deletions)
		}
		return table.Flush()
	})
}
