package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/keymanager"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

func newZoneKeysCommand() *cobra.Command {
	return newParentCommand("keys", "Show and roll the DNSSEC keys of a zone",
		newKeysShowCommand(), newKeysPolicyCommand(), newKeysRollCommand(), newKeysConfirmCommand(), newKeysStandbyCommand(),
		newKeysPublishCommand(), newKeysRemoveCommand(), newKeysExportCommand(),
		newKeysRequestCommand(), newKeysSignRequestCommand(), newKeysLoadCommand())
}

// withKeyChange is withZone for a command that changes the key records at once, which an offline KSK must sign first.
func withKeyChange(command *cobra.Command, run func(context.Context, *keymanager.Manager, catalog.Name, []string) error) *cobra.Command {
	path := command.Flags().String("signatures", "", "load the signatures of an offline KSK from `FILE` together with the change")
	return withZone(command, shortTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, args []string) error {
		var err error
		if *path != "" {
			manager.OfflineSignatures, err = signer.ReadSignatures(*path)
		}
		if err == nil {
			err = run(ctx, manager, name, args)
		}
		if unsigned, isUnsigned := errors.AsType[*keymanager.UnsignedChangeError](err); isUnsigned {
			fmt.Printf("%s", unsigned.Request.FormatText())
			return fmt.Errorf("%w: give the standard output to `stripedns zone keys sign-request`, and repeat this command with --signatures", err)
		}
		return err
	})
}

// addOfflineKeyFlag returns a function that reads the key, or returns nil without the flag.
func addOfflineKeyFlag(command *cobra.Command) func(catalog.Name) ([]byte, error) {
	path := command.Flags().String("offline-key", "", "use the KSK whose DNSKEY record is in `FILE`, and whose private key stays offline")
	return func(name catalog.Name) ([]byte, error) {
		if *path == "" {
			return nil, nil
		}
		keys, err := signer.ReadPublicKeys(*path, []byte(name))
		if err != nil {
			return nil, err
		}
		if len(keys) > 1 {
			return nil, fmt.Errorf("%s has %d DNSKEY records, expected 1", *path, len(keys))
		}
		return keys[0], nil
	}
}

func newKeysShowCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use: "show NAME", Short: "Print the keys, the DS record for the parent, and the next step",
		Example: "  stripedns zone keys show --cluster cluster.json example.",
	}
	addJSONFlag(command, &isJSON)
	return withZone(command, shortTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, _ []string) error {
		description, err := manager.DescribeZone(ctx, name)
		if err != nil {
			return err
		}
		if isJSON {
			return printJSON(description)
		}
		table := newTable("TAG\tROLE\tALGORITHM\tSTATE\tOFFLINE")
		for _, key := range description.Keys {
			fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%t\n", key.Tag, key.Role, dns.AlgorithmToString[key.Algorithm], key.State, key.IsOffline)
		}
		if err := table.Flush(); err != nil {
			return err
		}
		denial := string(description.Denial)
		if description.IsColocated {
			denial += ", colocated"
		}
		_, err = fmt.Printf("\ndenial: %s\nCDS records: %s\npropagation delay: %v\nearliest signature expiry: %s\nnext step: %s\nDS for the parent:\n%s\n",
			denial, description.CDS, time.Duration(description.PropagationDelaySeconds)*time.Second,
			description.EarliestExpiry.Format(time.RFC3339), description.NextStep, strings.Join(description.DS, "\n"))
		return err
	})
}

func newKeysPolicyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "policy NAME", Short: "Change the settings that are given as flags",
		Example: "  stripedns zone keys policy --cluster cluster.json --zsk-lifetime 720h example.",
	}
	applyPolicy := addPolicyFlags(command.Flags())
	return withKeyChange(command, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, _ []string) error {
		defer warnOfShortValidity(ctx, manager, name)
		return printOnSuccess(manager.SetPolicy(ctx, name, applyPolicy), "changed the policy of zone %s", name)
	})
}

func newKeysRollCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "roll NAME zsk|ksk|ALGORITHM", Short: "Start the rollover of a key, or of the algorithm", Args: cobra.ExactArgs(2),
		Long: `Start a rollover. That of the ZSK finishes by itself. That of the KSK or the
algorithm publishes CDS and CDNSKEY records, and then waits for "zone keys confirm".

ALGORITHM is ` + algorithmNames + ".",
		Example: `  stripedns zone keys roll --cluster cluster.json example. ksk
  stripedns zone keys roll --cluster cluster.json example. ED25519
  stripedns zone keys roll --cluster cluster.json --offline-key Kexample.+013+04711.key example. ksk`,
	}
	readOfflineKey := addOfflineKeyFlag(command)
	addForceFlag(command)
	needsNewKey := command.Flags().Bool("new-key", false, "use no key that exists already, as after the compromise of a signer")
	return withZone(command, shortTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, args []string) error {
		offlineKey, err := readOfflineKey(name)
		if err != nil {
			return err
		}
		options := keymanager.RollOptions{OfflineKey: offlineKey, NeedsNewKey: *needsNewKey}
		algorithm, algorithmErr := parseAlgorithm(args[0])
		switch role := strings.ToLower(args[0]); {
		case role == "zsk" && offlineKey == nil:
			err = manager.RollZSK(ctx, name, options)
		case role == "ksk":
			err = manager.RollKSK(ctx, name, options)
		case algorithmErr == nil:
			err = manager.RollAlgorithm(ctx, name, algorithm, offlineKey)
		default:
			return fmt.Errorf("the role is %q, expected ksk, or zsk without --offline-key, or %s", args[0], algorithmNames)
		}
		return printOnSuccess(err, "started a rollover; `stripedns zone keys show %s` prints its next step", name)
	})
}

func newKeysStandbyCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "standby NAME", Short: "Publish a further KSK, to which the next KSK rollover moves",
		Example: "  stripedns zone keys standby --cluster cluster.json example.",
	}
	readOfflineKey := addOfflineKeyFlag(command)
	return withKeyChange(command, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, _ []string) error {
		offlineKey, err := readOfflineKey(name)
		if err != nil {
			return err
		}
		return printOnSuccess(manager.AddStandbyKSK(ctx, name, offlineKey), "added a standby KSK to zone %s", name)
	})
}

func newKeysPublishCommand() *cobra.Command {
	return withKeyChange(&cobra.Command{
		Use: "publish NAME FILE", Short: "Publish another operator's DNSKEY records beside the zone's own", Args: cobra.ExactArgs(2),
		Example: "  stripedns zone keys publish --cluster cluster.json example. other-operator.key",
	}, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, arguments []string) error {
		keys, err := signer.ReadPublicKeys(arguments[0], []byte(name))
		if err != nil {
			return err
		}
		return printOnSuccess(manager.PublishForeignKeys(ctx, name, keys), "added the keys to zone %s", name)
	})
}

func newKeysRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "remove NAME TAG", Short: "Remove a foreign key, a standby KSK or a retired ZSK", Args: cobra.ExactArgs(2),
		Example: "  stripedns zone keys remove --cluster cluster.json example. 4711",
	}
	isForced := command.Flags().Bool("force", false, "remove a retired ZSK although caches may hold its signatures, or the only KSK with a DS record")
	return withKeyChange(command, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, arguments []string) error {
		keyTag, err := strconv.ParseUint(arguments[0], 10, 16)
		if err != nil {
			return fmt.Errorf("the key tag is %q, expected 0 to 65535", arguments[0])
		}
		return printOnSuccess(manager.RemoveKey(ctx, name, uint16(keyTag), *isForced), "removed key %d of zone %s", keyTag, name)
	})
}

// addSigningSecretFlag returns a function that gives the path of the cluster's signing secret.
func addSigningSecretFlag(command *cobra.Command) func(*admin.Session) string {
	path := command.Flags().String("signing-secret", "", "`FILE` with the signing secret (default: signing-secret beside the cluster file)")
	return func(session *admin.Session) string {
		return cmp.Or(*path, filepath.Join(filepath.Dir(session.Path), provision.SigningSecretFileName))
	}
}

func newKeysExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "export NAME DIRECTORY", Short: "Write the private keys, unencrypted, as BIND's key files", Args: cobra.ExactArgs(2),
		Example: "  stripedns zone keys export --cluster cluster.json example. keys",
	}
	getSecretPath := addSigningSecretFlag(command)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		name, err := catalog.ParseName(arguments[0])
		if err != nil {
			return err
		}
		secret, err := signer.ReadSecret(getSecretPath(session))
		if err != nil {
			return err
		}
		paths, err := session.Keys.ExportKeys(ctx, name, &secret, arguments[1])
		if err == nil {
			_, err = fmt.Println(strings.Join(paths, "\n"))
		}
		return err
	})
}

func newRotateSigningSecretCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "rotate-signing-secret", Short: "Replace the secret that encrypts the DNSSEC keys", Args: cobra.NoArgs,
		Long: `Replace the secret that encrypts the DNSSEC keys, on every signer and in its file.

The old secret opens no later backup. The file keeps it, so older backups still
restore. Every signer must be reachable. Until the command has succeeded, the old
secret may open new keys, so repeat it before you copy the file or create a signer.

If a signer is lost meanwhile, run "node replace", this command, which then fails
only at that signer, "node remove", and this command again.`,
		Example: "  stripedns cluster rotate-signing-secret --cluster cluster.json",
	}
	getSecretPath := addSigningSecretFlag(command)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, _ []string) error {
		path := getSecretPath(session)
		return printOnSuccess(signer.NewClient(session.Routes, session.Catalog, nil).RotateSecret(ctx, path),
			"rotated the signing secret; replace every copy of %s, since later backups need the new content", path)
	})
}

func newKeysConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "confirm NAME TAG", Short: "Confirm that the parent serves the DS record of the new KSK", Args: cobra.ExactArgs(2),
		Example: "  stripedns zone keys confirm --cluster cluster.json example. 4711",
	}
	addForceFlag(command)
	parentTTL := command.Flags().Duration("ds-ttl", 2*day, "TTL of the parent's old DS record: the old KSK stays for this `DURATION`")
	return withKeyChange(command, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, args []string) error {
		keyTag, err := strconv.ParseUint(args[0], 10, 16)
		if err != nil || *parentTTL < 0 || parentTTL.Seconds() > zone.MaxTTL {
			return fmt.Errorf("the key tag is %q and --ds-ttl is %v, expected 0 to 65535 and a valid TTL", args[0], *parentTTL)
		}
		return printOnSuccess(manager.ConfirmDS(ctx, name, uint16(keyTag), *parentTTL), "KSK %d of zone %s is active", keyTag, name)
	})
}

func newKeysRequestCommand() *cobra.Command {
	return withZone(&cobra.Command{
		Use: "request NAME", Short: "Print the records that an offline KSK must sign",
		Example: "  stripedns zone keys request --cluster cluster.json example. > request.txt",
	}, shortTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, _ []string) error {
		served, err := manager.FindSignedZone(ctx, name)
		if err != nil {
			return err
		}
		_, err = os.Stdout.Write(signer.Request(dnssec.ListFutureRRsets(served.Signing, []byte(name))).FormatText())
		return err
	})
}

func newKeysSignRequestCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "sign-request REQUEST KEY...", Short: "Sign a request with offline KSKs, without a cluster", Args: cobra.MinimumNArgs(2),
		Example: "  stripedns zone keys sign-request request.txt Kexample.+013+04711.private > signatures.txt",
	}
	validity := command.Flags().Duration("validity", signer.DefaultOfflineValidity,
		"`DURATION` of the signatures, which must outlast the time to the next request")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, err := signer.ReadRequest(arguments[0])
		if err != nil {
			return err
		}
		var text []byte
		for _, path := range arguments[1:] {
			key, err := signer.KeyFile{Path: path}.Read(request.GetApex(), request.ListKeys())
			if err != nil {
				return err
			}
			signatures, err := request.SignRRsets(command.Context(), key.PrivateKey, *validity)
			if err != nil {
				return err
			}
			text = append(text, signatures...)
		}
		_, err = os.Stdout.Write(text)
		return err
	}
	return command
}

func newKeysLoadCommand() *cobra.Command {
	return withZone(&cobra.Command{
		Use: "load NAME SIGNATURES", Short: "Store the output of sign-request", Args: cobra.ExactArgs(2),
		Example: "  stripedns zone keys load --cluster cluster.json example. signatures.txt",
	}, shortTimeout, func(ctx context.Context, manager *keymanager.Manager, name catalog.Name, arguments []string) error {
		signatures, err := signer.ReadSignatures(arguments[0])
		if err == nil {
			err = manager.LoadSignatures(ctx, name, signatures)
		}
		return printOnSuccess(err, "loaded the signatures for zone %s", name)
	})
}
