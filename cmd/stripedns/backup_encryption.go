package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"filippo.io/age"
	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/ops/admin"
	"github.com/stripedns/stripedns/internal/ops/backup"
)

// backupEncryption says who can read a backup.
type backupEncryption struct {
	recipients  []age.Recipient
	description string
	// secret is nil unless it is the recipient.
	secret *signer.Secret
}

// addEncryptionFlags returns a function that reads the flags.
func addEncryptionFlags(command *cobra.Command) func(*admin.Session) (backupEncryption, error) {
	getSecretPath := addSigningSecretFlag(command)
	publicKeys := command.Flags().StringArray("recipient", nil, "encrypt to the age public `KEY` instead; repeatable")
	isUnencrypted := command.Flags().Bool("unencrypted", false, "write a plain ZIP file, which shows the TSIG keys")
	command.MarkFlagsMutuallyExclusive("signing-secret", "recipient", "unencrypted")
	return func(session *admin.Session) (backupEncryption, error) {
		if *isUnencrypted {
			return backupEncryption{description: "unencrypted"}, nil
		}
		if len(*publicKeys) > 0 {
			//nolint:staticcheck // The replacement refuses X25519 keys, the only kind that age-keygen made before version 1.3.
			recipients, err := age.ParseRecipients(strings.NewReader(strings.Join(*publicKeys, "\n")))
			if err != nil {
				return backupEncryption{}, fmt.Errorf("--recipient: %w", err)
			}
			recipients[0] = backup.ListZonesInHeader(recipients[0], session.Catalog.GetState())
			return backupEncryption{recipients: recipients, description: "encrypted to " + admin.FormatCount(len(recipients), "recipient")}, nil
		}
		path := getSecretPath(session)
		secret, err := signer.ReadSecret(path)
		if err != nil {
			return backupEncryption{}, fmt.Errorf("%w: a backup needs --signing-secret, --recipient or --unencrypted", err)
		}
		recipient, err := backup.MakeRecipient(&secret)
		return backupEncryption{[]age.Recipient{recipient}, "encrypted with " + path + ", without which it cannot be restored", &secret}, err
	}
}

// listIdentities returns those that open the earlier archives which were made in the same way.
func (e backupEncryption) listIdentities() []age.Identity {
	if e.secret == nil {
		return nil
	}
	return backup.MakeIdentities(e.secret)
}

// addDecryptionFlags returns a function that sets the Identities and the SigningSecret of options.
func addDecryptionFlags(command *cobra.Command, options *backup.RestoreOptions) func(*admin.Session) error {
	getSecretPath := addSigningSecretFlag(command)
	identityPath := command.Flags().String("identity", "", "decrypt with the age private keys in `FILE`")
	return func(session *admin.Session) error {
		secret, err := signer.ReadSecret(getSecretPath(session))
		if command.Flags().Changed("signing-secret") {
			options.SigningSecret = &secret
		}
		if err != nil && (options.SigningSecret != nil || !errors.Is(err, fs.ErrNotExist)) {
			return err
		}
		if options.Identities = backup.MakeIdentities(&secret); *identityPath == "" {
			return nil
		}
		file, err := os.Open(*identityPath)
		if err != nil {
			return err
		}
		defer file.Close()
		identities, err := age.ParseIdentities(file)
		if err != nil {
			return fmt.Errorf("%s: %w", *identityPath, err)
		}
		options.Identities = append(options.Identities, identities...)
		return nil
	}
}
