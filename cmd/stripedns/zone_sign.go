package main

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
)

const day = 24 * time.Hour

const algorithmNames = "ECDSAP256SHA256, ECDSAP384SHA384, ED25519, RSASHA256 or RSASHA512"

func parseAlgorithm(name string) (uint8, error) {
	algorithm := dns.StringToAlgorithm[strings.ToUpper(name)]
	if signer.CheckAlgorithm(algorithm) != nil {
		return 0, fmt.Errorf("the algorithm is %q, expected %s", name, algorithmNames)
	}
	return algorithm, nil
}

func warnOfShortValidity(ctx context.Context, manager *keymanager.Manager, name catalog.Name) {
	for _, warning := range manager.CheckValidity(ctx, name) {
		printMessage("warning: %s", warning)
	}
}

// addPolicyFlags returns a function that applies the flags that were given to a policy.
func addPolicyFlags(flags *pflag.FlagSet) func(*zonekeys.SigningPolicy) error {
	defaultPolicy := keymanager.GetDefaultPolicy()
	addFlag := func(name string, seconds int64, usage string) func(*int64) {
		value := flags.Duration(name, time.Duration(seconds)*time.Second, usage)
		return func(field *int64) {
			if flags.Changed(name) {
				*field = int64(value.Seconds())
			}
		}
	}
	setValidity := addFlag("signature-validity", defaultPolicy.ValiditySeconds,
		"`DURATION` of a signature, which is renewed before half of it has passed")
	setLifetime := addFlag("zsk-lifetime", defaultPolicy.ZSKLifetimeSeconds, "`DURATION` after which the ZSK rolls; 0 means never")
	setDelay := addFlag("propagation-delay", defaultPolicy.PropagationSeconds,
		"`DURATION` within which every secondary has a change; from 1h on, it is at least the SOA's REFRESH plus RETRY")
	cds := flags.String("cds", defaultPolicy.CDS.String(), "`MODE` of the CDS and CDNSKEY records: rollover, always or delete")
	return func(policy *zonekeys.SigningPolicy) error {
		cdsMode, err := zonekeys.ParseCDSMode(*cds)
		if err != nil {
			return err
		}
		if flags.Changed("cds") {
			policy.CDS = cdsMode
		}
		setValidity(&policy.ValiditySeconds)
		setLifetime(&policy.ZSKLifetimeSeconds)
		setDelay(&policy.PropagationSeconds)
		if validity := time.Duration(policy.ValiditySeconds) * time.Second; validity < signer.MinValidity || validity > signer.MaxValidity {
			return fmt.Errorf("--signature-validity is %v, expected %v to %v", validity, signer.MinValidity, signer.MaxValidity)
		}
		if policy.ZSKLifetimeSeconds < 0 || policy.PropagationSeconds < 0 {
			return fmt.Errorf("--zsk-lifetime is %d s and --propagation-delay %d s, expected neither to be negative",
				policy.ZSKLifetimeSeconds, policy.PropagationSeconds)
		}
		return nil
	}
}

// withZone is withSession for a command whose first argument names a zone.
func withZone(
	command *cobra.Command, timeout time.Duration, run func(context.Context, *keymanager.Manager, catalog.Name, []string) error,
) *cobra.Command {
	if command.Args == nil {
		command.Args = cobra.ExactArgs(1)
	}
	return withSession(command, timeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		name, err := catalog.ParseName(arguments[0])
		if err != nil {
			return err
		}
		session.Keys.IgnoresParentDS, _ = command.Flags().GetBool("force") // It is false for a command without the flag.
		return run(ctx, session.Keys, name, arguments[1:])
	})
}

// addForceFlag adds --force to a command of withZone that can remove a KSK.
func addForceFlag(command *cobra.Command) {
	command.Flags().Bool("force", false, "go on even if the DS records of a parent zone in this cluster then match no key")
}

// addColocateFlag leaves *choice unchanged unless the flag is given.
func addColocateFlag(flags *pflag.FlagSet, choice *zonekeys.Colocation, defaultText string) {
	flags.BoolFunc("colocate", "store each name in the shard of its NSEC3 proof, or with =false do not (default: "+defaultText+")", func(text string) error {
		isColocated, err := strconv.ParseBool(text)
		if *choice = zonekeys.ColocationNever; isColocated {
			*choice = zonekeys.ColocationAlways
		}
		return err
	})
}

func newZoneSignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "sign NAME",
		Short: "Sign a zone with DNSSEC and keep it signed",
		Long: `Sign a served zone, and print the DS record for its parent.

Exit code 0 means that signed answers are served. From then on the cluster signs
every update, renews the signatures and rolls the ZSK. Lookups and updates continue
while the command runs, except that updates wait briefly at its end.

To take over a zone that was signed elsewhere, give its private keys with --key.
Each KSK that signs now must be able to go on signing. The command names each further
DNSKEY record, which becomes a standby, foreign or retired key. If you give only a KSK,
or a key with both roles, it signs everything until a new ZSK has taken over.`,
		Example: `  stripedns zone sign --cluster cluster.json example.
  stripedns zone sign --cluster cluster.json --denial nsec3-opt-out tld.
  stripedns zone sign --cluster cluster.json --key Kexample.+013+04711.private --key Kexample.+013+31589.private example.`,
	}
	options := keymanager.SignOptions{Policy: keymanager.GetDefaultPolicy(), Progress: printProgress, Notify: printMessage}
	flags := command.Flags()
	flags.Var(&options.Denial, "denial", "nsec3, nsec3-opt-out for a zone of delegations, or nsec (default: that of a signed zone, or nsec3)")
	addColocateFlag(flags, &options.Policy.Colocation, "for a large zone")
	algorithm := flags.String("algorithm", dns.AlgorithmToString[dns.ECDSAP256SHA256], algorithmNames)
	addKeyFlag := func(name string, keyFlags uint16, usage string) {
		flags.Func(name, usage, func(path string) error {
			options.KeyFiles = append(options.KeyFiles, signer.KeyFile{Path: path, Flags: keyFlags})
			return nil
		})
		command.MarkFlagsMutuallyExclusive(name, "new-keys")
		command.MarkFlagsMutuallyExclusive(name, "algorithm")
	}
	flags.BoolVar(&options.DiscardsKeys, "new-keys", false,
		"replace the keys of a zone that was signed elsewhere, which breaks its chain of trust")
	addKeyFlag("key", 0, "use the private key in `FILE`, in BIND's format or in PEM; may be repeated")
	addKeyFlag("ksk", dns.ZONE|dns.SEP, "as --key, for a KSK in `FILE` that has no DNSKEY record yet")
	addKeyFlag("zsk", dns.ZONE, "as --key, for a ZSK in `FILE` that has no DNSKEY record yet")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		if !options.DiscardsKeys {
			return nil
		}
		return confirm("Validation of %s fails while its parent has only the DS record of an old key. Replace the keys?", arguments[0])
	}
	addForceFlag(command)
	applyPolicy := addPolicyFlags(flags)
	return withZone(command, noTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, _ []string) error {
		var err error
		options.Algorithm, err = parseAlgorithm(*algorithm)
		if err != nil {
			return err
		}
		if err := applyPolicy(&options.Policy); err != nil {
			return err
		}
		signing, err := manager.SignZone(ctx, name, options)
		if err != nil {
			return err
		}
		warnOfShortValidity(ctx, manager, name)
		printMessage("signed zone %s; its parent needs this DS record:", name)
		_, err = fmt.Println(strings.Join(keymanager.FormatDS(signing, name), "\n"))
		return err
	})
}

func newZoneUnsignCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "unsign NAME",
		Short:   "Remove a zone's keys and signatures",
		Long:    "Remove a zone's keys and signatures. First remove its DS records at the parent, and wait for their TTL.",
		Example: "  stripedns zone unsign --cluster cluster.json example.",
	}
	addForceFlag(command)
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return confirm("Validation of %s fails if its parent still has a DS record. Remove the signatures?", arguments[0])
	}
	return withZone(command, noTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, _ []string) error {
		return printOnSuccess(manager.UnsignZone(ctx, name, printProgress), "zone %s is unsigned", name)
	})
}

func newZoneRebuildCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rebuild NAME",
		Short: "Write a zone again, with a new chain and new signatures if the cluster signs it",
		Long: `Write a zone again from its own content, and switch to the result all at once.

This changes the kind of a signed zone's chain, repairs the chain after a data
loss, and sizes its index for a zone that has grown. Lookups and updates continue
while the command runs, except that updates wait briefly at its end.`,
		Example: "  stripedns zone rebuild --cluster cluster.json --denial nsec3-opt-out example.",
	}
	var denial dnssec.Denial
	command.Flags().Var(&denial, "denial", "change the chain to nsec3, nsec3-opt-out or nsec")
	var colocation zonekeys.Colocation
	addColocateFlag(command.Flags(), &colocation, "the earlier choice")
	return withZone(command, noTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, _ []string) error {
		summary, err := manager.Rebuild(ctx, name, denial, colocation, printProgress)
		return printOnSuccess(err, "rebuilt zone %s: %d records", name, summary.RecordCount)
	})
}
