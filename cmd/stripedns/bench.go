package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stripedns/stripedns/internal/bench/plot"
	"github.com/stripedns/stripedns/internal/bench/registry"
	"github.com/stripedns/stripedns/internal/bench/report"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
)

const defaultBenchNameCount = 200_000

func newBenchCommand() *cobra.Command {
	return newParentCommand("bench", "Generate zones, run verified load and apply attacks", newBenchGenerateCommand(),
		newBenchRunCommand(), newBenchAttackCommand(), newBenchFloodCommand(), newBenchMergeCommand(), newBenchPlotCommand())
}

// benchZoneFlags selects a generated zone by its parameters, or by the file that records them.
type benchZoneFlags struct {
	spec registry.Spec
	path string
	// composition holds the flags that override the shares of the workload.
	composition *pflag.FlagSet
}

func (z *benchZoneFlags) registerSpec(flags *pflag.FlagSet) {
	z.spec = registry.NewSpec(defaultBenchNameCount)
	flags.StringVar(&z.spec.Origin, "origin", z.spec.Origin, "name of the zone")
	flags.Uint64Var(&z.spec.Seed, "seed", z.spec.Seed, "seed of all names and records")
	flags.IntVar(&z.spec.NameCount, "names", z.spec.NameCount, "number of names")
	flags.StringVar((*string)(&z.spec.Workload), "workload", "", "registry or plain; the default is registry, or plain with a flag that sets a share")
	z.composition = pflag.NewFlagSet("composition", pflag.ContinueOnError)
	z.registerComposition(z.composition)
	flags.AddFlagSet(z.composition)
}

func (z *benchZoneFlags) registerComposition(flags *pflag.FlagSet) {
	flags.IntVar(&z.spec.ProviderCount, "providers", 0, "number of popular providers, which have a fifth of the sibling glue")
	flags.IntVar(&z.spec.ProviderHostCount, "provider-hosts", 0, "number of name servers below each popular provider")
	flags.IntVar(&z.spec.SecondLevelPercent, "second-level", 0, "percentage of names below co.ORIGIN")
	flags.IntVar(&z.spec.ChangingDSPercent, "changing-ds", 0, "percentage of delegations whose updates add and remove a DS record")
	flags.IntVar(&z.spec.DelegationPercent, "delegations", z.spec.DelegationPercent, "percentage of names that are delegations; the others have A and AAAA")
	flags.IntVar(&z.spec.GluePercent, "glue", 0, "percentage of delegations with in-domain glue")
	flags.IntVar(&z.spec.SiblingGluePercent, "sibling-glue", 0, "percentage of delegations with sibling glue")
	flags.IntVar(&z.spec.DSPercent, "ds", 0, "percentage of delegations with a DS record")
	flags.IntVar(&z.spec.LargePercent, "large", 0, "percentage of the other names that have --large-records subdomains")
	flags.IntVar(&z.spec.LargeRecordCount, "large-records", z.spec.LargeRecordCount, "number of address records below a large name")
}

func (z *benchZoneFlags) register(command *cobra.Command) {
	specFlags := pflag.NewFlagSet("zone", pflag.ContinueOnError)
	z.registerSpec(specFlags)
	command.Flags().AddFlagSet(specFlags)
	command.Flags().StringVar(&z.path, "zone", "", "take the zone's parameters from the first line of this generated `FILE`")
	specFlags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("zone", flag.Name) })
}

func (z *benchZoneFlags) loadZone() (*registry.Zone, error) {
	if z.path != "" {
		return registry.LoadZone(z.path)
	}
	overrides := map[pflag.Value]string{}
	z.composition.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			overrides[flag.Value] = flag.Value.String()
		}
	})
	switch {
	case z.spec.Workload == registry.Registry, z.spec.Workload == "" && len(overrides) == 0:
		origin, seed := z.spec.Origin, z.spec.Seed
		z.spec = registry.NewRegistrySpec(z.spec.NameCount)
		z.spec.Origin, z.spec.Seed = origin, seed
		for value, text := range overrides {
			_ = value.Set(text) // The same Value has produced text.
		}
	case z.spec.Workload != registry.Plain && z.spec.Workload != "":
		return nil, fmt.Errorf("--workload is %q, expected %s or %s", z.spec.Workload, registry.Registry, registry.Plain)
	}
	return registry.NewZone(z.spec)
}

// benchOutputFlags selects where a result goes.
type benchOutputFlags struct {
	title, jsonPath, plotPath string
}

func (o *benchOutputFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&o.title, "title", "", "title of the result")
	flags.StringVar(&o.jsonPath, "json", "", "write the result as JSON to `FILE`; - prints it in place of the text")
	flags.StringVar(&o.plotPath, "plot", "", "draw the latency timeline in the PNG `FILE`")
}

// writeResult writes the result, and returns an error if it has a wrong answer.
func (o *benchOutputFlags) writeResult(command *cobra.Command, result *report.Result) error {
	result.Title = cmp.Or(o.title, result.Title)
	content, err := result.EncodeJSON()
	if err != nil {
		return err
	}
	if o.jsonPath != "-" {
		if o.jsonPath != "" {
			err = os.WriteFile(o.jsonPath, content, 0o644)
		}
		content = []byte(result.FormatText())
	}
	_, printErr := command.OutOrStdout().Write(content)
	if o.plotPath != "" {
		err = errors.Join(err, plot.SaveTimeline(o.plotPath, result))
	}
	return errors.Join(err, printErr, result.CheckAnswers())
}

func newBenchGenerateCommand() *cobra.Command {
	var zoneFlags benchZoneFlags
	var outputPath string
	var denial dnssec.Denial
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Write a registry-like zone as a master file",
		Long:    "Write a registry-like zone as a master file. Equal flags give equal names and records, and its first line records them.",
		Example: "  stripedns bench generate --names 2000000 --output bench.zone",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			zone, err := zoneFlags.loadZone()
			if err != nil {
				return err
			}
			write := zone.WriteMasterFile
			if denial != "" {
				write = func(w io.Writer) error { return zone.WriteSignedMasterFile(command.Context(), w, denial) }
			}
			if outputPath == "" {
				return write(command.OutOrStdout())
			}
			file, err := os.Create(outputPath)
			if err != nil {
				return err
			}
			return errors.Join(write(file), file.Close())
		},
	}
	zoneFlags.registerSpec(command.Flags())
	command.Flags().Var(&denial, "sign", "sign the zone with a throwaway key, using nsec3, nsec3-opt-out or nsec")
	command.Flags().StringVarP(&outputPath, "output", "o", "", "write to `FILE` instead of standard output")
	return command
}

func loadBenchResults(paths []string) (results []*report.Result, err error) {
	for _, path := range paths {
		result, err := report.Load(path)
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

func newBenchMergeCommand() *cobra.Command {
	var output benchOutputFlags
	command := &cobra.Command{
		Use:   "merge RESULT...",
		Short: "Combine the JSON results of the generator processes of one run",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			results, err := loadBenchResults(paths)
			if err != nil {
				return err
			}
			for i, result := range results[1:] {
				if err := results[0].Merge(result); err != nil {
					return fmt.Errorf("%s: %w", paths[i+1], err)
				}
			}
			return output.writeResult(command, results[0])
		},
	}
	output.register(command.Flags())
	return command
}

func newBenchPlotCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "plot RESULT...",
		Short: "Draw the latency timelines of JSON results, one above the other",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			results, err := loadBenchResults(paths)
			if err != nil {
				return err
			}
			return plot.SaveTimeline(outputPath, results...)
		},
	}
	command.Flags().StringVarP(&outputPath, "output", "o", "timeline.png", "the PNG `FILE` to write")
	return command
}
