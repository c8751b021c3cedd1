package catalog

import (
	"context"
	"crypto/rand"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/stripedns/stripedns/internal/kv"
)

// DatagramSecrets is the state of the secrets that seal peer datagrams. A rotation starts with a
// withdrawal. It then makes every process accept a new secret, send with it, and reject the older ones.
type DatagramSecrets struct {
	// Secrets lists the accepted generations above 0, in ascending order.
	Secrets []DatagramSecret `cbor:",omitempty"`
	// SendGeneration seals requests. Generation 0 is the secret in each process's credentials.
	SendGeneration uint32
	// MinGeneration is the oldest accepted generation. Invariant: at most SendGeneration.
	MinGeneration uint32
	// NeedsSecret says that a peer was withdrawn. The new secret is a step of its own, because that
	// peer can read the catalog from every server that has not yet seen its withdrawal.
	NeedsSecret bool `cbor:",omitempty"`
	// ChangedAt identifies the last step of a rotation. It rises with each step, to at least the time of that step's author.
	ChangedAt UnixMilli
}

// DatagramSecret is one generation of the secret.
type DatagramSecret struct {
	Generation uint32
	Secret     [32]byte
	// Tags is the rest of a realm's secret, in a redacted State.
	Tags []byte `cbor:",omitempty"`
}

// GetNewestGeneration returns the generation that the rotation in progress, if any, ends with.
func (d *DatagramSecrets) GetNewestGeneration() uint32 {
	if len(d.Secrets) == 0 {
		return 0
	}
	return d.Secrets[len(d.Secrets)-1].Generation
}

// IsRotating reports whether a withdrawn peer may know an accepted secret.
func (d *DatagramSecrets) IsRotating() bool {
	return d.NeedsSecret || d.MinGeneration != d.GetNewestGeneration()
}

func (d *DatagramSecrets) startRotation(now UnixMilli) {
	d.NeedsSecret, d.ChangedAt = true, max(now, d.ChangedAt+1)
}

// addSecret supersedes a generation that nobody sends with yet.
func (d *DatagramSecrets) addSecret(secret [32]byte, tags []byte) {
	added := DatagramSecret{Generation: d.GetNewestGeneration() + 1, Secret: secret, Tags: tags}
	d.Secrets = slices.DeleteFunc(slices.Clone(d.Secrets), func(older DatagramSecret) bool { return older.Generation > d.SendGeneration })
	d.Secrets, d.NeedsSecret = append(d.Secrets, added), false
}

// ObserveRotationStep returns for how long this process has known the last step of secrets.
func (o *fleetOperations) ObserveRotationStep(secrets *DatagramSecrets) time.Duration {
	return o.observeAge(0, secrets.ChangedAt)
}

// AdvanceDatagramRotation performs the next step of a rotation, if ObserveRotationStep returns at least
// stepInterval. A server that lacks the last step drops datagrams until it has fetched it.
func (o *fleetOperations) AdvanceDatagramRotation(ctx context.Context, stepInterval time.Duration) error {
	secrets := o.GetState().Datagram
	if !secrets.IsRotating() || o.ObserveRotationStep(&secrets) < stepInterval {
		return nil
	}
	step := &advanceDatagramSecrets{IfChangedAt: secrets.ChangedAt, Now: o.getDeadline(0)}
	_, _ = rand.Read(step.Secret[:]) // crypto/rand.Read never returns an error.
	return o.announce(ctx, step)
}

// GetSettledIndex returns an index of the metadata group up to which its records hold no secret
// newer than the only one that the cached State accepts.
func (o *fleetOperations) GetSettledIndex() kv.Index { return kv.Index(o.settledIndex.Load()) }

type advanceDatagramSecrets struct {
	IfChangedAt, Now UnixMilli
	// Secret and Tags are used by the step that adds a DatagramSecret.
	Secret [32]byte
	Tags   []byte `cbor:",omitempty"`
}

func (c *advanceDatagramSecrets) apply(state *State) error {
	secrets := &state.Datagram
	if secrets.ChangedAt != c.IfChangedAt || !secrets.IsRotating() {
		return errUnchanged
	}
	switch newest := secrets.GetNewestGeneration(); {
	case secrets.NeedsSecret:
		secrets.addSecret(c.Secret, c.Tags)
	case secrets.SendGeneration != newest:
		secrets.SendGeneration = newest
	case len(secrets.Secrets) > 0:
		secrets.MinGeneration, secrets.Secrets = newest, secrets.Secrets[len(secrets.Secrets)-1:]
	}
	secrets.ChangedAt = max(c.Now, secrets.ChangedAt+1)
	return nil
}

// RevokeCertificates makes every process reject the peer certificates with these serial numbers, from kv.Format4 on
// all or none of them. It starts a rotation of the datagram secret, which their subjects know too.
func (o *fleetOperations) RevokeCertificates(ctx context.Context, serialNumbers ...*big.Int) error {
	var texts []string
	for _, serialNumber := range serialNumbers {
		if serialNumber.Sign() <= 0 {
			return fmt.Errorf("certificate serial number %d is not positive: %w", serialNumber, ErrInvalid)
		}
		texts = append(texts, serialNumber.Text(16))
	}
	batchSize := 1
	if o.GetState().GetFormat() >= kv.Format4 {
		batchSize = max(len(texts), 1)
	}
	for batch := range slices.Chunk(texts, batchSize) {
		if err := o.announce(ctx, &revokeCertificate{SerialNumber: batch[0], OtherSerialNumbers: batch[1:], Now: o.getDeadline(0)}); err != nil {
			return err
		}
	}
	return nil
}

type revokeCertificate struct {
	SerialNumber string
	Now          UnixMilli
	// OtherSerialNumbers needs kv.Format4.
	OtherSerialNumbers []string `cbor:",omitempty"`
}

func (c *revokeCertificate) apply(state *State) error {
	revoked := slices.Concat(state.RevokedCertificates, []string{c.SerialNumber}, c.OtherSerialNumbers)
	slices.Sort(revoked)
	if revoked = slices.Compact(revoked); len(revoked) == len(state.RevokedCertificates) {
		return errUnchanged
	}
	state.RevokedCertificates = revoked
	state.Datagram.startRotation(c.Now)
	return nil
}

// RecordAdminCertificate raises State.AdminCertificateExpiry, which the metrics report.
func (o *fleetOperations) RecordAdminCertificate(ctx context.Context, expiry UnixMilli) error {
	_, _, err := o.submit(ctx, &recordAdminCertificate{Expiry: expiry})
	return err
}

type recordAdminCertificate struct{ Expiry UnixMilli }

func (c *recordAdminCertificate) apply(state *State) error {
	if c.Expiry <= state.AdminCertificateExpiry {
		return errUnchanged
	}
	state.AdminCertificateExpiry = c.Expiry
	return nil
}
