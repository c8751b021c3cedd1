package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/backup"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup ARCHIVE",
		Short: "Save every zone, TSIG key and API token to one archive",
		Long: `Save every zone, TSIG key and API token to one archive, with mode 0600.

The archive is a ZIP file that is encrypted with age, by default with the
signing secret. Keep a copy of that file apart from the backups.

Each zone is a consistent snapshot, and updates continue meanwhile. ARCHIVE
appears only when the backup is complete. If a shard, a zone or a key cannot be
read, the rest goes to ARCHIVE.incomplete, and the exit code is 1.

--replace keeps the earlier archive as ARCHIVE.TIME if that has a zone which was
deleted since, or if its zones are unknown.

ARCHIVE "-" is standard output, which is complete only if the exit code is 0.`,
		Example: "  stripedns backup --cluster cluster.json backup.age",
		Args:    cobra.ExactArgs(1),
	}
	mayReplace := command.Flags().Bool("replace", false, "overwrite ARCHIVE if it exists")
	getEncryption := addEncryptionFlags(command)
	return withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		encryption, err := getEncryption(session)
		if err != nil {
			return err
		}
		defer startScanProgress(session.Zones)()
		gaps, err := backup.FindGaps(ctx, session.Zones)
		if err != nil {
			return err
		}
		if slices.Contains(gaps.ListShards(), kv.CatalogShard) {
			if err := session.FetchNewestCatalog(ctx); err != nil {
				return err
			}
		}
		var summary backup.Summary
		keepEarlier := func(path string) error {
			keptPath, reason, err := summary.KeepEarlierArchive(path, encryption.listIdentities())
			if keptPath != "" {
				printMessage("kept the earlier archive as %s, because %s", keptPath, reason)
			}
			return err
		}
		isIncomplete := func() bool { return len(describeOmissions(gaps, summary)) > 0 }
		destination, err := writeArchive(arguments[0], *mayReplace, isIncomplete, keepEarlier, func(file io.Writer) error {
			return backup.Encrypt(file, encryption.recipients, func(output io.Writer) (err error) {
				summary, err = backup.Write(ctx, session.Zones, session.Keys, session.TSIGSecrets, gaps, output)
				return err
			})
		})
		if err != nil {
			return suggestReplace(err)
		}
		if omissions := describeOmissions(gaps, summary); len(omissions) > 0 {
			return fmt.Errorf("%s, so %w: saved the rest of %s to %s", backup.FormatOmissions(omissions), backup.ErrIncomplete, summary, destination)
		}
		messages := os.Stdout
		if arguments[0] == backup.StandardStream {
			messages = os.Stderr
		}
		fmt.Fprintf(messages, "saved %s to %s, %s\n", summary, destination, encryption.description)
		if encryption.secret != nil {
			if err := summary.CheckSecret(encryption.secret); err != nil {
				return fmt.Errorf("that file does not restore the DNSSEC keys, so replace it by the one that the last rotation has written: %w", err)
			}
		}
		return session.Catalog.RecordKeyBackups(ctx, summary.KeyBackups)
	})
}

// writeArchive calls write with standard output or a file, and returns its name. isIncomplete may change during write.
// keepEarlier precedes the replacement of a file.
func writeArchive(
	path string, mayReplace bool, isIncomplete func() bool, keepEarlier func(path string) error, write func(io.Writer) error,
) (destination string, err error) {
	if path == backup.StandardStream {
		if term.IsTerminal(int(os.Stdout.Fd())) {
			return "", errors.New("standard output is a terminal, expected a file or a pipe for the archive")
		}
		return "standard output", write(os.Stdout)
	}
	if mayReplace {
		if path, err = secretfile.ResolveLink(path); err != nil {
			return "", err
		}
	}
	getPath := func() string {
		if isIncomplete() {
			return path + ".incomplete"
		}
		return path
	}
	err = secretfile.Create(getPath(), mayReplace, func(file io.Writer) (string, error) {
		err := write(file)
		if err == nil && mayReplace {
			err = keepEarlier(getPath())
		}
		return getPath(), err
	})
	return getPath(), err
}

// describeOmissions returns what an archive lacks.
func describeOmissions(gaps backup.Gaps, summary backup.Summary) (omissions []string) {
	if shards := gaps.ListShards(); len(gaps.Damaged) > 0 {
		omissions = []string{fmt.Sprintf("shards %v are damaged or unavailable", shards)}
	} else if len(shards) > 0 {
		omissions = []string{fmt.Sprintf("shards %v are unavailable", shards)}
	}
	return append(omissions, summary.Omissions...)
}

func newRestoreCommand() *cobra.Command {
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore ARCHIVE",
		Short: "Load a backup into a running cluster of any size",
		Long: `Load a backup into a running cluster of any size.

ARCHIVE "-" is standard input.

The archive is verified before anything changes. Zones, keys and tokens that it
does not hold stay, and so do the key and the token in cluster.json.

A zone that the cluster serves, or has deleted recently, keeps its latest DNSSEC
keys and settings. The command prints the DS records of each zone that it signs:
the parent must have one of them.

After "shard recover", use --repair. It takes only the names of the recovered
shards from the archive, keeps the later updates of all others, and changes no zone
that is not damaged. If a selected zone is damaged, --replace does the same for the
zones that exist, and so does its repetition until it has succeeded, or until
"shard accept-loss" or an import has replaced one of the damaged zones.

A key or token that the cluster lacks, or has with another secret, may have been
revoked or rotated since the backup. Unless the cluster is new, restore then
requires --with-credentials or --without-credentials.

Nothing is restored if a saved primary zone is served as a secondary. Without
--with-keys, the same holds if a zone that is signed elsewhere would lose its
signatures or its KSK, or get a lower serial; if that zone is damaged, only it is
left out. A served secondary zone with a later serial stays as it is, and the EXPIRE
time of a restored one counts from its last refresh.

An archive of storage format 1 or of an early release has no record of the applied
DNS updates. Only then do they get SERVFAIL, until its age exceeds --max-clock-lead.

An incomplete archive may hold part of an update. A zone without its private keys
is restored with its last signatures, and accepts no update.

Without --with-keys, a standby cluster takes the keys of later backups only until
it changes a zone's keys, policy or chain itself, or starts a scheduled rollover.`,
		Example: "  stripedns restore --cluster cluster.json backup.age",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&options.Replace, "replace", false, "replace the zones, keys and tokens that exist")
	command.Flags().BoolVar(&options.Repair, "repair", false, "restore only the names that damaged zones may have lost, and no credential")
	command.Flags().BoolVar(&options.WithCredentials, "with-credentials", false, "restore keys and tokens even if they were revoked or rotated since")
	command.Flags().BoolVar(&options.WithoutCredentials, "without-credentials", false, "restore only the zones")
	command.Flags().BoolVar(&options.AcceptsIncomplete, "accept-incomplete", false, "restore an archive that lacks some names, zones or keys")
	command.Flags().BoolVar(&options.WithSettings, "with-settings", false, "also revert the NOTIFY and access lists of the zones")
	command.Flags().BoolVar(&options.WithKeys, "with-keys", false, "also revert the DNSSEC keys, which may need an older DS record")
	zoneNames := command.Flags().StringArray("zone", nil, "restore only the zone `NAME`, and no credential unless --with-credentials; repeatable")
	options.MaxClockLead = addMaxClockLeadFlag(command)
	loadSecrets := addDecryptionFlags(command, &options)
	command.MarkFlagsMutuallyExclusive("with-credentials", "without-credentials")
	command.MarkFlagsMutuallyExclusive("repair", "replace")
	command.MarkFlagsMutuallyExclusive("repair", "with-credentials")
	confirm := addConfirmation(command)
	return withSession(command, noTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		for _, text := range *zoneNames {
			name, err := catalog.ParseName(text)
			if err != nil {
				return err
			}
			options.Zones, options.WithoutCredentials = append(options.Zones, name), !options.WithCredentials
		}
		if options.Replace {
			if err := confirm("Replace the served zones by those in %s, and discard their later changes?", arguments[0]); err != nil {
				return err
			}
		}
		options.IsKept, options.Keys, options.TSIGSecrets = session.IsOwnCredential, session.Keys, session.TSIGSecrets
		if err := loadSecrets(session); err != nil {
			return err
		}
		options.Progress = getRestoreProgress()
		return logChange(command, session, "", "", reportRestore(backup.Restore(ctx, session.Zones, arguments[0], options)))
	})
}

// reportRestore prints what was restored, and adds the remedy to err.
func reportRestore(summary backup.Summary, err error) error {
	if err == nil || summary.ZoneCount+summary.CredentialCount > 0 {
		fmt.Printf("restored %s\n", summary)
	}
	for _, zone := range summary.Zones {
		if len(zone.DS) > 0 {
			fmt.Printf("zone %s validates only if its parent has one of these DS records:\n%s\n", zone.Name, strings.Join(zone.DS, "\n"))
		}
		for _, note := range zone.Notes {
			printMessage("zone %s: %s", zone.Name, note)
		}
	}
	switch {
	case errors.Is(err, backup.ErrNoIdentity):
		return fmt.Errorf("%w: use --signing-secret with the file of the cluster that made it, or --identity", err)
	case errors.Is(err, backup.ErrIncomplete):
		return fmt.Errorf("%w: use --accept-incomplete to restore it anyway", err)
	case errors.Is(err, backup.ErrCredentialsDiffer):
		return fmt.Errorf("%w: use --with-credentials or --without-credentials", err)
	case errors.Is(err, backup.ErrZoneConflict):
		return fmt.Errorf("%w\nnothing was restored: use --zone to restore the other zones", err)
	case errors.Is(err, backup.ErrDamaged):
		return fmt.Errorf("%w: use --zone to restore the other zones", err)
	default:
		return suggestReplace(err)
	}
}
