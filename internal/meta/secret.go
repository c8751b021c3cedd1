package meta

import (
	"context"
	"crypto/rand"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/model"
)

// DatagramSecrets is the state of the secrets that seal peer datagrams. A rotation first makes every
// process accept a new secret, then send with it, and finally reject the older ones.
type DatagramSecrets struct {
	// Secrets lists the accepted generations above 0, in ascending order.
	Secrets []DatagramSecret `cbor:",omitempty"`
	// SendGeneration seals requests. Generation 0 is the secret in each process's credentials.
	SendGeneration uint32
	// MinGeneration is the oldest accepted generation. Invariant: at most SendGeneration.
	MinGeneration uint32
	// ChangedAt is the time of the last step of a rotation.
	ChangedAt UnixMilli
}

// DatagramSecret is one generation of the secret.
type DatagramSecret struct {
	Generation uint32
	Secret     [32]byte
}

// GetNewestGeneration returns the generation that the rotation in progress, if any, ends with.
func (d *DatagramSecrets) GetNewestGeneration() uint32 {
	if len(d.Secrets) == 0 {
		return 0
	}
	return d.Secrets[len(d.Secrets)-1].Generation
}

// IsRotating reports whether more than one generation is accepted.
func (d *DatagramSecrets) IsRotating() bool { return d.MinGeneration != d.GetNewestGeneration() }

// AdvanceDatagramRotation performs the next step of a rotation, if the last step is older than
// stepInterval. A server that lacks the last step drops datagrams until it has fetched it.
func (c *Catalog) AdvanceDatagramRotation(ctx context.Context, stepInterval time.Duration) error {
	secrets := c.GetState().Datagram
	if !secrets.IsRotating() || secrets.ChangedAt > c.getDeadline(-stepInterval) {
		return nil
	}
	return c.announce(ctx, &advanceDatagramSecrets{IfChangedAt: secrets.ChangedAt, Now: c.getDeadline(0)})
}

// GetSettledIndex returns an index of the metadata group up to which its records hold no secret
// newer than the only one that the cached State accepts.
func (c *Catalog) GetSettledIndex() model.Index { return model.Index(c.settledIndex.Load()) }

func (c *Catalog) newRotation() addDatagramSecret {
	rotation := addDatagramSecret{Now: c.getDeadline(0)}
	_, _ = rand.Read(rotation.Secret[:]) // crypto/rand.Read never returns an error.
	return rotation
}

type addDatagramSecret struct {
	Secret [32]byte
	Now    UnixMilli
}

func (c *addDatagramSecret) apply(state *State) error {
	secrets := &state.Datagram
	added := DatagramSecret{Generation: secrets.GetNewestGeneration() + 1, Secret: c.Secret}
	// A generation that nobody sends with yet is superseded.
	secrets.Secrets = slices.DeleteFunc(slices.Clone(secrets.Secrets), func(secret DatagramSecret) bool {
		return secret.Generation > secrets.SendGeneration
	})
	secrets.Secrets = append(secrets.Secrets, added)
	secrets.ChangedAt = max(c.Now, secrets.ChangedAt+1)
	return nil
}

type advanceDatagramSecrets struct{ IfChangedAt, Now UnixMilli }

func (c *advanceDatagramSecrets) apply(state *State) error {
	secrets := &state.Datagram
	if secrets.ChangedAt != c.IfChangedAt || !secrets.IsRotating() {
		return errUnchanged
	}
	if newest := secrets.GetNewestGeneration(); secrets.SendGeneration != newest {
		secrets.SendGeneration = newest
	} else if len(secrets.Secrets) > 0 {
		secrets.MinGeneration, secrets.Secrets = newest, secrets.Secrets[len(secrets.Secrets)-1:]
	}
	secrets.ChangedAt = max(c.Now, secrets.ChangedAt+1)
	return nil
}

// RevokeCertificate makes every process reject the peer certificate with this serial number. It
// starts a rotation of the datagram secret, which the holder of the certificate knows too.
func (c *Catalog) RevokeCertificate(ctx context.Context, serialNumber *big.Int) error {
	if serialNumber.Sign() <= 0 {
		return fmt.Errorf("certificate serial number %d is not positive: %w", serialNumber, ErrInvalid)
	}
	return c.announce(ctx, &revokeCertificate{SerialNumber: serialNumber.Text(16), Rotation: c.newRotation()})
}

type revokeCertificate struct {
	SerialNumber string
	Rotation     addDatagramSecret
}

func (c *revokeCertificate) apply(state *State) error {
	index, isRevoked := slices.BinarySearch(state.RevokedCertificates, c.SerialNumber)
	if isRevoked {
		return errUnchanged
	}
	state.RevokedCertificates = slices.Insert(slices.Clone(state.RevokedCertificates), index, c.SerialNumber)
	return c.Rotation.apply(state)
}
