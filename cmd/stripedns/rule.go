package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/dns/rule"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/defense"
)

func newTopCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "top",
		Short: "Print the busiest name suffixes, source networks and types of the last minute",
		Long: `Print the busiest name suffixes, source networks and types of the last minute.

The figures are estimated from a sample, and include dropped queries. A query counts
for the longest of the listed suffixes. Each row is valid in "stripedns rule add".`,
		Example: "  stripedns top --cluster cluster.json --cell cell1",
		Args:    cobra.NoArgs,
	}
	addJSONFlag(command, &isJSON)
	cell := command.Flags().String("cell", "", "count only the queries of the cell `NAME`")
	rowCount := command.Flags().Int("rows", defense.DefaultRowCount, fmt.Sprintf("rows in each list, at most %d", defense.MaxRowCount))
	command.PreRunE = func(*cobra.Command, []string) error {
		if *rowCount < 1 || *rowCount > defense.MaxRowCount {
			return fmt.Errorf("--rows is %d, expected 1 to %d", *rowCount, defense.MaxRowCount)
		}
		return nil
	}
	return withDefense(command, func(ctx context.Context, session *admin.Session, _ []string) error {
		top, err := session.NewDefenseClient().GetTop(ctx, *cell, *rowCount)
		switch {
		case err != nil:
			return err
		case isJSON:
			return printJSON(top)
		}
		return admin.WriteTop(os.Stdout, top)
	})
}

// withDefense connects without the core if that is down.
func withDefense(command *cobra.Command, run sessionFunc) *cobra.Command {
	return withConnection(command, shortTimeout, admin.ConnectForDefense, run)
}

func newRuleCommand() *cobra.Command {
	return newParentCommand("rule", "Block queries or change limits for a limited time",
		newRuleAddCommand(), newRuleSetCommand(), newRuleListCommand(), newRuleRemoveCommand())
}

func newRuleAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add",
		Short: "Drop or truncate queries by network, suffix or type",
		Long: `Drop or truncate queries by network, suffix or type.

A query must meet each kind of condition that is given, and one value of each. The rule
replaces one with the same conditions and cell, so repeat the command to extend a rule or
to end its trial. No rule applies to updates, NOTIFY, transfers, signed queries or HTTP.
A zone's SOA query is matched only with --network or --type SOA.`,
		Example: `  stripedns rule add --cluster cluster.json --suffix victim.example
  stripedns rule add --cluster cluster.json --type ANY --action truncate --cell cell1 --for 10m
  stripedns rule add --cluster cluster.json --network 192.0.2.0/24,2001:db8::/32 --trial`,
		Args: cobra.NoArgs,
	}
	addition, flags := &defense.Addition{}, command.Flags()
	flags.StringSliceVar(&addition.Networks, "network", nil, "match clients in these `PREFIXES`")
	flags.StringSliceVar(&addition.Suffixes, "suffix", nil, "match these `NAMES`, and the names below them")
	flags.StringSliceVar(&addition.Types, "type", nil, "match queries of these `TYPES`")
	flags.StringVar((*string)(&addition.Action), "action", string(rule.Drop), "drop, or truncate to make UDP clients retry over TCP")
	flags.BoolVar(&addition.IsTrial, "trial", false, "only count the matches")
	return withAddition(command, addition, func([]string) error {
		// An unset shell variable would otherwise widen the rule.
		for name, values := range map[string][]string{"network": addition.Networks, "suffix": addition.Suffixes, "type": addition.Types} {
			if flags.Changed(name) && len(values) == 0 {
				return fmt.Errorf("--%s is empty", name)
			}
		}
		return nil
	})
}

func newRuleSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "set KEY=VALUE",
		Short:   "Override a limit or the dnstap sample of the configuration files",
		Long:    "Override a key of the configuration files until the rule ends. KEY is one of:\n\n  " + strings.Join(rule.SettingKeys, "\n  "),
		Example: "  stripedns rule set --cluster cluster.json limits.responses_per_second=100 --for 2h",
		Args:    cobra.ExactArgs(1),
	}
	addition := &defense.Addition{Rule: rule.Rule{Action: rule.Override}}
	return withAddition(command, addition, func(arguments []string) (err error) {
		key, value, _ := strings.Cut(arguments[0], "=")
		addition.Setting = key
		if addition.Value, err = strconv.Atoi(value); err != nil {
			return fmt.Errorf("the argument is %q, expected KEY=NUMBER", arguments[0])
		}
		return nil
	})
}

// withAddition makes command add a rule, which prepare completes from the arguments.
func withAddition(command *cobra.Command, addition *defense.Addition, prepare func(arguments []string) error) *cobra.Command {
	var isJSON bool
	flags := command.Flags()
	addJSONFlag(command, &isJSON)
	flags.StringVar(&addition.Cell, "cell", "", "apply the rule only in the cell `NAME`")
	flags.DurationVar(&addition.Duration, "for", defense.DefaultDuration, "end the rule after this `DURATION`, at most 720h")
	flags.StringVar(&addition.Comment, "comment", "", "`TEXT` that the list shows")
	flags.BoolVarP(&addition.IsConfirmed, "yes", "y", false, "allow a rule that affects most ordinary queries")
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		if flags.Changed("cell") && addition.Cell == "" {
			return errors.New("--cell is empty")
		}
		if err := prepare(arguments); err != nil {
			return err
		}
		_, err := addition.Normalize()
		return err
	}
	return withDefense(command, func(ctx context.Context, session *admin.Session, _ []string) error {
		client := session.NewDefenseClient()
		addition.Author = session.GetRuleAuthor()
		change, err := client.AddRule(ctx, *addition)
		if errors.Is(err, defense.ErrNeedsConfirmation) {
			if !isInteractive() {
				return fmt.Errorf("%w; nothing has changed, and --yes allows it", err)
			}
			if err := askForConfirmation(ctx, fmt.Sprintf("%v. Add it?", err)); err != nil {
				return err
			}
			addition.IsConfirmed = true
			change, err = client.AddRule(ctx, *addition)
		}
		return printRuleChange(change, isJSON, err)
	})
}

func printRuleChange(change *defense.Change, isJSON bool, err error) error {
	if err == nil && isJSON {
		return printJSON(change)
	} else if err == nil {
		admin.WriteRuleChange(os.Stdout, change)
	}
	return err
}

func newRuleListCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "list", Short: "List the rules, with their matches and the front ends that apply them", Args: cobra.NoArgs,
		Example: "  stripedns rule list --cluster cluster.json",
	}
	addJSONFlag(command, &isJSON)
	return withDefense(command, func(ctx context.Context, session *admin.Session, _ []string) error {
		list, err := session.NewDefenseClient().ListRules(ctx)
		switch {
		case err != nil:
			return err
		case isJSON:
			return printJSON(list)
		}
		return admin.WriteRules(os.Stdout, list)
	})
}

func newRuleRemoveCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "remove ID", Short: "End a rule before it expires", Args: cobra.ExactArgs(1),
		Example: "  stripedns rule remove --cluster cluster.json 3fa85f6457",
	}
	addJSONFlag(command, &isJSON)
	return withDefense(command, func(ctx context.Context, session *admin.Session, arguments []string) error {
		change, err := session.NewDefenseClient().RemoveRule(ctx, arguments[0], session.GetRuleAuthor())
		return printRuleChange(change, isJSON, err)
	})
}
