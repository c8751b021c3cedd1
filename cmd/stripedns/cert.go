package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/big"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/provision"
)

func newCertCommand() *cobra.Command {
	return newParentCommand("cert", "List, rotate and revoke the certificates of servers, gateways and administrators",
		newCertListCommand(), newCertRotateCommand(), newCertRevokeCommand())
}

func newCertListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "Print the certificate that each process presents, and the revoked ones",
		Example: "  stripedns cert list --cluster cluster.json",
		Args:    cobra.NoArgs,
	}
	var isJSON bool
	addJSONFlag(command, &isJSON)
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, _ []string) error {
		listed, err := session.ListCertificates(ctx)
		if err != nil {
			return err
		}
		if isJSON {
			return printJSON(listed)
		}
		table := newTable("PROCESS\tNAME\tSITE\tSTATE\tEXPIRES\tSERIAL")
		for _, entry := range listed {
			process, expiry := "-", "-"
			if entry.Role != "" {
				process = entry.FormatProcess()
			}
			if !entry.ExpiresAt.IsZero() {
				expiry = entry.ExpiresAt.UTC().Format(time.DateOnly)
			}
			fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", process, cmp.Or(entry.Name, "-"), cmp.Or(entry.Site, "-"), entry.State, expiry, cmp.Or(entry.Serial, "-"))
		}
		return table.Flush()
	})
}

func newCertRotateCommand() *cobra.Command {
	var isAdmin bool
	command := &cobra.Command{
		Use:   "rotate [--admin] [CREDENTIALS_FILE...]",
		Short: "Replace the key and certificate in credentials files",
		Long: `Replace the key and certificate in each credentials file.

A running process adopts its new file without a restart. The old certificate
stays valid until "cert revoke" is given the serial number that this prints.`,
		Example: "  stripedns cert rotate --cluster cluster.json node3/credentials.json",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 && !isAdmin {
				return errors.New("expected a credentials file or --admin")
			}
			return nil
		},
	}
	path := addClusterFlag(command)
	command.Flags().BoolVar(&isAdmin, "admin", false, "rotate the certificate in cluster.json")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		rotations, err := provision.RotateCertificates(*path, arguments, isAdmin)
		for _, rotation := range rotations {
			fmt.Printf("rotated %s: old serial %s, new serial %s\n", rotation.New, rotation.Old.Serial, rotation.New.Serial)
		}
		return err
	}
	return command
}

func newCertRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke SERIAL...",
		Short: "Make every process reject certificates, permanently",
		Long: `Make every process reject certificates, permanently.

The command first asks the running servers and gateways for their certificates.
If one of them uses a given SERIAL, it revokes nothing.`,
		Example: "  stripedns cert revoke --cluster cluster.json 5f3a09c2e1d47b86",
		Args:    cobra.MinimumNArgs(1),
	}
	isForced := command.Flags().Bool("force", false, "revoke a certificate even if a running process uses it")
	confirm := addConfirmation(command)
	command.PreRunE = func(_ *cobra.Command, arguments []string) error {
		return confirm("Make every process reject the certificates %s permanently?", strings.Join(arguments, ", "))
	}
	return withSession(command, shortTimeout, func(ctx context.Context, session *admin.Session, arguments []string) error {
		serials, err := session.ParseSerials(arguments)
		if err == nil && !*isForced {
			err = checkCertificatesUnused(ctx, session, serials)
		}
		if err == nil {
			err = session.Catalog.RevokeCertificates(ctx, serials...)
		}
		return printOnSuccess(err, "revoked certificate %s", strings.Join(arguments, "\nrevoked certificate "))
	})
}

func checkCertificatesUnused(ctx context.Context, session *admin.Session, serials []*big.Int) error {
	unchecked, err := session.CheckCertificatesUnused(ctx, serials)
	if errors.Is(err, admin.ErrCertificateInUse) {
		return fmt.Errorf("nothing was revoked, because %w: first install their new credentials files, or use `stripedns node remove` or --force", err)
	}
	if len(unchecked) > 0 {
		printMessage("warning: no answer from %s; a process with a revoked certificate needs a new credentials file", strings.Join(unchecked, ", "))
	}
	return err
}
