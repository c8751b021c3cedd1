package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/rdata"
	"github.com/stripedns/stripedns/internal/dns/update"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
	"github.com/stripedns/stripedns/internal/httpapi/rrset"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
)

func newRecordCommand() *cobra.Command {
	return newParentCommand("record", "Read and change the records of one name", newRecordGetCommand(), newRecordSetCommand(),
		newRecordDeleteCommand())
}

// recordOptions holds the flags of the record commands.
type recordOptions struct {
	zone, ifVersion  string
	ifAbsent, isJSON bool
	ttl              uint32
}

// recordOutput is the JSON output. A change prints no RRsets.
type recordOutput struct {
	Zone    string            `json:"zone"`
	Version string            `json:"version"`
	RRsets  []json.RawMessage `json:"rrsets,omitzero"`
}

func (o *recordOptions) register(command *cobra.Command) {
	command.Flags().StringVar(&o.zone, "zone", "", "the zone's `NAME` (default the closest served zone; for DS, the closest above the name)")
	addJSONFlag(command, &o.isJSON)
}

func newRecordGetCommand() *cobra.Command {
	var options recordOptions
	command := &cobra.Command{
		Use: "get NAME [TYPE]", Short: "Print the stored records of a name, and its version", Args: cobra.RangeArgs(1, 2),
		Example: "  stripedns record get www.example A",
	}
	options.register(command)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		target, err := options.findTarget(ctx, session, arguments[0], append(arguments, "ANY")[1])
		if err != nil {
			return err
		}
		stripe, err := rrset.Reader{Store: session, Catalog: session.Catalog}.ReadName(ctx, target.apex, target.name)
		if err != nil {
			return err
		}
		records := stripe.Select(target.name, target.recordType)
		if options.isJSON {
			output := recordOutput{target.apex.String(), stripe.Version.String(), []json.RawMessage{}}
			for set := range rrset.Split(records) {
				output.RRsets = append(output.RRsets, new(rrset.Encoder).Encode(set))
			}
			return printJSON(output)
		}
		var text []byte
		for index := range records {
			text = zonefile.AppendRecord(text, &records[index])
		}
		fmt.Printf("; zone %s version %s\n%s", target.apex, stripe.Version, text)
		return nil
	})
}

func newRecordSetCommand() *cobra.Command {
	var options recordOptions
	command := &cobra.Command{
		Use: "set NAME TYPE DATA...", Short: "Replace an RRset; each DATA is one record in master file syntax", Args: cobra.MinimumNArgs(3),
		Example: `  stripedns record set www.example A 192.0.2.1 192.0.2.2 --ttl 60
  stripedns record set example MX '10 mail.example.' --if-absent
  stripedns record set www.example TXT '"two words"' --if-version 3.17`,
	}
	command.Flags().Uint32Var(&options.ttl, "ttl", 0, "time to live in `SECONDS` (default that of the existing RRset, or else 3600)")
	command.Flags().BoolVar(&options.ifAbsent, "if-absent", false, "fail if the RRset exists")
	return options.withEdit(command, func([]string) rrset.Edit { return rrset.Edit{ChangeType: rrset.Replace, TTL: &options.ttl} })
}

func newRecordDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete NAME TYPE [DATA...]", Short: "Delete the given records, or else the RRset; type ANY deletes every record of the name", Args: cobra.MinimumNArgs(2),
		Example: "  stripedns record delete www.example A 192.0.2.2\n  stripedns record delete www.example ANY --if-version 3.17",
	}
	return new(recordOptions).withEdit(command, func(contents []string) rrset.Edit {
		if len(contents) > 0 {
			return rrset.Edit{ChangeType: rrset.Prune}
		}
		return rrset.Edit{ChangeType: rrset.Delete}
	})
}

// withEdit makes command complete the result of newEdit from NAME TYPE DATA... and the flags, and apply it.
func (o *recordOptions) withEdit(command *cobra.Command, newEdit func(contents []string) rrset.Edit) *cobra.Command {
	o.register(command)
	command.Flags().StringVar(&o.ifVersion, "if-version", "", "fail unless the name has this `VERSION`, as record get prints it")
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		target, err := o.findTarget(ctx, session, arguments[0], arguments[1])
		if err != nil {
			return err
		}
		edit := newEdit(arguments[2:])
		edit.Name, edit.Type, edit.IfAbsent = target.name.String(), arguments[1], o.ifAbsent
		for _, content := range arguments[2:] {
			edit.Records = append(edit.Records, rrset.Record{Content: content})
		}
		if command.Flags().Changed("if-version") {
			edit.IfVersion = &o.ifVersion
		}
		var version string
		if edit.ChangeType == rrset.Replace && !command.Flags().Changed("ttl") {
			version, err = applyWithStoredTTL(ctx, session, target, edit)
		} else {
			version, err = applyEdit(ctx, session, target, edit)
		}
		if err = logChange(command, session, target.apex, target.name, err); err == nil && o.isJSON {
			return printJSON(recordOutput{Zone: target.apex.String(), Version: version})
		}
		return printOnSuccess(err, "%s has version %s", target.name, version)
	})
}

// applyWithStoredTTL gives edit the TTL of the RRset that it replaces. The edit is conditional on the version
// that was read, so that it cannot undo a concurrent change of the TTL.
func applyWithStoredTTL(ctx context.Context, session *admin.Session, target recordTarget, edit rrset.Edit) (version string, err error) {
	for {
		stripe, err := rrset.Reader{Store: session, Catalog: session.Catalog}.ReadStripe(ctx, target.apex, target.name)
		if err != nil {
			return "", err
		}
		edit.TTL = new(uint32(rrset.DefaultTTL))
		if records := stripe.Select(target.name, target.recordType); len(records) > 0 {
			edit.TTL = &records[0].TTL
		}
		if edit.IfVersion != nil {
			return applyEdit(ctx, session, target, edit)
		}
		version, err = applyEdit(ctx, session, target, edit, update.Condition{Name: []byte(target.name), Version: stripe.Version, IgnoresUseCount: true})
		rejected, isRejected := errors.AsType[*update.VerdictError](err)
		if !isRejected || rejected.Reason != zone.ReasonVersionDiffers {
			return version, err
		}
	}
}

func applyEdit(
	ctx context.Context, session *admin.Session, target recordTarget, edit rrset.Edit, conditions ...update.Condition,
) (version string, err error) {
	request, err := rrset.BuildRequest(target.apex, []rrset.Edit{edit})
	if err != nil {
		return "", err
	}
	coordinator, credential, err := session.NewCoordinator()
	if err != nil {
		return "", err
	}
	request.Credential, request.Conditions, request.NeedsStableVersions = credential, append(request.Conditions, conditions...), true
	defer coordinator.WaitForCleanups()
	result := coordinator.Apply(ctx, request)
	if result.RCode == dns.RcodeServerFailure && !errors.Is(result.Err, kv.ErrUnknownOutcome) {
		return "", fmt.Errorf("%w: %w", kv.ErrUnknownOutcome, result.Err)
	}
	if result.Err != nil {
		return "", result.Err
	}
	versions, err := coordinator.ReadVersions(ctx, &result, []byte(target.name))
	if err != nil {
		return "", fmt.Errorf("%w: the change is applied, but its version is unknown: %w", kv.ErrUnknownOutcome, err)
	}
	return versions[0].String(), nil
}

type recordTarget struct {
	apex, name catalog.Name
	recordType uint16
}

func (o *recordOptions) findTarget(
	ctx context.Context, session *admin.Session, nameText, typeText string,
) (target recordTarget, err error) {
	if target.name, err = catalog.ParseName(nameText); err != nil {
		return target, err
	}
	if target.recordType, err = rdata.ParseType(typeText); err != nil {
		return target, err
	}
	state, err := session.Catalog.Refresh(ctx)
	if err != nil {
		return target, err
	}
	if o.zone != "" {
		if target.apex, err = catalog.ParseName(o.zone); err == nil && !target.name.IsWithin(target.apex) {
			err = fmt.Errorf("name %s is out of zone %s", target.name, target.apex)
		}
		return target, err
	}
	served := state.Route([]byte(target.name)).Zone
	if parent := state.RouteToParent([]byte(target.name), nil).Zone; parent != nil && target.recordType == dns.TypeDS {
		served = parent
	}
	if served == nil {
		return target, fmt.Errorf("zone that contains %s %w", target.name, catalog.ErrNotFound)
	}
	target.apex = served.Name
	return target, nil
}
