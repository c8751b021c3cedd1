package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"filippo.io/age"
	"github.com/klauspost/compress/zip"

	"github.com/stripedns/stripedns/internal/dns/signer"
)

const (
	// agePrefix starts every encrypted archive (https://age-encryption.org/v1).
	agePrefix = "age-encryption.org/"
	// scryptWorkFactor is low because a signing secret has 256 random bits.
	scryptWorkFactor = 10
)

// ErrNoIdentity means that none of RestoreOptions.Identities decrypts an archive.
var ErrNoIdentity = errors.New("the backup is encrypted with another secret")

// MakeRecipient returns the recipient whose passphrase is the first line of the file of secret.
func MakeRecipient(secret *signer.Secret) (age.Recipient, error) {
	recipient, err := age.NewScryptRecipient(secret.ListLines()[0])
	if err != nil {
		return nil, err
	}
	recipient.SetWorkFactor(scryptWorkFactor)
	return recipient, nil
}

// MakeIdentities returns the identities for MakeRecipient of secret and of its predecessors.
func MakeIdentities(secret *signer.Secret) (identities []age.Identity) {
	for _, line := range secret.ListLines() {
		identity, _ := age.NewScryptIdentity(line) // Only an empty passphrase is an error.
		identities = append(identities, identity)
	}
	return identities
}

// Encrypt calls write with a writer that encrypts to output. Without recipients, it passes output itself.
func Encrypt(output io.Writer, recipients []age.Recipient, write func(io.Writer) error) error {
	if len(recipients) == 0 {
		return write(output)
	}
	encrypter, err := age.Encrypt(output, recipients...)
	if err != nil {
		return err
	}
	if err := write(encrypter); err != nil {
		return err
	}
	return encrypter.Close()
}

// OpenArchive returns the content of an encrypted or unencrypted archive. It writes no plaintext to disk.
func OpenArchive(file *os.File, identities []age.Identity) (*zip.Reader, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, err
	}
	prefix := make([]byte, len(agePrefix))
	if _, err := file.ReadAt(prefix, 0); err != nil || !bytes.Equal(prefix, []byte(agePrefix)) {
		return readZIP(file, size)
	}
	if len(identities) == 0 {
		return nil, ErrNoIdentity
	}
	plaintext, size, err := age.DecryptReaderAt(file, size, identities...)
	if errors.As(err, new(*age.NoIdentityMatchError)) {
		return nil, ErrNoIdentity
	} else if err != nil {
		return nil, fmt.Errorf("decrypt the archive, which may be damaged or truncated: %w", err)
	}
	return readZIP(plaintext, size)
}

// CheckSecret returns an error unless secret opens the private keys that Write has saved.
func (s Summary) CheckSecret(secret *signer.Secret) error {
	for _, sealed := range s.sealedKeys {
		if _, err := secret.Open(sealed); err != nil {
			return err
		}
	}
	return nil
}
