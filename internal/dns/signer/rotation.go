package signer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/fxamacker/cbor/v2"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
	"github.com/stripedns/stripedns/internal/peer/pki"
	"github.com/stripedns/stripedns/internal/peer/transport"
)

// A new signing secret travels over TLS, sealed with the earlier ones. A removed signer has no connection, and a server
// that only claims to be a signer has no secret, so neither learns it. A signer may be unable to write its configuration,
// so it keeps the sealed form beside its keys.
//
// A rotation has two phases. Every signer stages the new secret, which then only opens keys, before any seals with it. After an
// interruption, each signer therefore opens what any other seals.

// rotatedSecretName and stagedSecretName name the files of the two phases. The first is also the associated data of both contents.
const rotatedSecretName, stagedSecretName = "rotated-secret", "staged-secret"

var (
	stageMethod  = transport.Method[sealedSecret, struct{}]{Name: "signer.stage", Roles: []pki.Role{pki.RoleAdmin}}
	rotateMethod = transport.Method[sealedSecret, struct{}]{Name: "signer.rotate", Roles: []pki.Role{pki.RoleAdmin}}
)

var errNewerSecret = errors.New("the signer has a newer signing secret: use the file that the last rotation has written")

// sealedSecret is a Secret, sealed once with each of its versions.
type sealedSecret [][]byte

func (s *Secret) sealSelf() (sealed sealedSecret) {
	for _, version := range s.versions {
		sealed = append(sealed, newCipher(version).Seal(nil, nil, s.formatText(), []byte(rotatedSecretName)))
	}
	return sealed
}

// openRelated returns the sealed secret if that is s, a successor or a predecessor.
func (s *Secret) openRelated(sealed sealedSecret) (*Secret, error) {
	for _, ciphertext := range sealed {
		related, isValid := parseSecret(string(s.decrypt(ciphertext, []byte(rotatedSecretName))))
		switch {
		case !isValid:
		case !s.includes(&related) && !related.includes(s):
			return nil, errNewerSecret
		default:
			return &related, nil
		}
	}
	return nil, fmt.Errorf("the new signing secret %w", ErrOtherSecret)
}

// includes reports whether s is other or one of its successors.
func (s *Secret) includes(other *Secret) bool { return slices.Contains(s.versions, other.versions[0]) }

// makeOwnerTag returns the last element of the stored form of sealed: a checksum, followed by the cluster's ID.
// Earlier builds skip it, because no secret opens it.
func (sealed sealedSecret) makeOwnerTag(owner kv.ClusterID) []byte {
	checksum := sha256.Sum256(append(slices.Concat(sealed...), owner...))
	return append(checksum[:], owner...)
}

// findOwner returns the empty ID if the stored form is damaged, or has no owner tag.
func (sealed sealedSecret) findOwner() kv.ClusterID {
	last := len(sealed) - 1
	if last < 0 || len(sealed[last]) <= sha256.Size {
		return ""
	}
	if owner := kv.ClusterID(sealed[last][sha256.Size:]); bytes.Equal(sealed[last], sealed[:last].makeOwnerTag(owner)) {
		return owner
	}
	return ""
}

// loadSecrets starts from the configured secret, and passes each intact file of another cluster to onOtherOwner.
func (s *Service) loadSecrets(configured *Secret, onOtherOwner func(path string, owner kv.ClusterID) error) error {
	s.secret.Store(configured)
	for _, name := range []string{rotatedSecretName, stagedSecretName} {
		path := filepath.Join(s.directory, name)
		otherOwner, err := s.loadSuccessor(path)
		if otherOwner != "" {
			err = onOtherOwner(path, otherOwner)
		}
		if err != nil {
			return err
		}
		if name == rotatedSecretName {
			s.sealingSecret.Store(s.secret.Load())
		}
	}
	return nil
}

// loadSuccessor replaces s.secret by its successor in the file at path, if there is one. It ignores an
// intact file of another cluster, whose ID it returns.
func (s *Service) loadSuccessor(path string) (otherOwner kv.ClusterID, _ error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	var sealed sealedSecret
	var successor *Secret
	if err == nil {
		err = cbor.Unmarshal(content, &sealed)
	}
	if owner := sealed.findOwner(); err == nil && owner != "" && owner != s.clusterID {
		return owner, nil
	}
	if err == nil {
		successor, err = s.secret.Load().openRelated(sealed)
	}
	if err != nil {
		return "", fmt.Errorf("%s: %w: make sure that this server has the cluster's present signing secret, and delete that file", path, err)
	}
	if !s.secret.Load().includes(successor) {
		s.secret.Store(successor)
	}
	return "", nil
}

func (s *Service) stageSecret(_ context.Context, sealed sealedSecret) (struct{}, error) {
	return struct{}{}, s.installSecret(sealed, stagedSecretName, &s.secret)
}

func (s *Service) rotateSecret(_ context.Context, sealed sealedSecret) (struct{}, error) {
	return struct{}{}, s.installSecret(sealed, rotatedSecretName, &s.sealingSecret)
}

// installSecret writes sealed to the file fileName and stores it in s.secret and target, unless target has it already.
func (s *Service) installSecret(sealed sealedSecret, fileName string, target *atomic.Pointer[Secret]) error {
	s.rotationMutex.Lock()
	defer s.rotationMutex.Unlock()
	present := s.secret.Load()
	successor, err := present.openRelated(sealed)
	switch {
	case err != nil:
		return err
	case !successor.includes(present):
		return errNewerSecret
	case target.Load().includes(successor):
		return nil
	}
	content, err := cbor.Marshal(append(slices.Clip(sealed), sealed.makeOwnerTag(s.clusterID)))
	if err == nil {
		err = secretfile.Write(filepath.Join(s.directory, fileName), content)
	}
	if err != nil {
		return err
	}
	s.secret.Store(successor)
	target.Store(successor)
	if fileName == rotatedSecretName {
		_ = os.Remove(filepath.Join(s.directory, stagedSecretName)) // A remaining file holds no newer secret, so it has no effect.
	}
	return nil
}

// RotateSecret puts a new secret at the start of the file at path, and has every signer seal with it.
func (c *Client) RotateSecret(ctx context.Context, path string) error {
	lock, err := secretfile.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	state, err := c.catalog.Refresh(ctx)
	if err != nil {
		return err
	}
	if err := state.CheckConverted(); err != nil {
		return err
	}
	secret, err := ReadSecret(path)
	if err != nil {
		return err
	}
	// This completes an interrupted rotation, and finds an unreachable signer or an outdated file before anything changes.
	if err := c.sendSecret(ctx, state, &secret); err != nil {
		return fmt.Errorf("the secret has not changed: %w", err)
	}
	successor := secret.MakeSuccessor()
	if err := successor.Save(path); err != nil {
		return err
	}
	if err := c.sendSecret(ctx, state, &successor); err != nil {
		return fmt.Errorf("not every signer has the new secret, so repeat the command: %w", err)
	}
	return nil
}

// sendSecret asks one signer at a time, by ascending ID, and the draining ones last. Of two rotations from different copies of the file,
// the first signer accepts only one, and the other then reaches no signer. The failure of a later signer does not keep the
// secret from the rest, which need it to open the keys of that signer's replacement.
func (c *Client) sendSecret(ctx context.Context, state *catalog.State, secret *Secret) error {
	var staying, draining []kv.ServerID
	for _, id := range slices.Sorted(slices.Values(state.ListSigners())) {
		if state.FindServer(id).IsDraining {
			draining = append(draining, id)
		} else {
			staying = append(staying, id)
		}
	}
	signers := slices.Concat(staying, draining)
	if len(signers) == 0 {
		return errNoSigners
	}
	sealed := secret.sealSelf()
	for _, method := range []transport.Method[sealedSecret, struct{}]{stageMethod, rotateMethod} {
		var errs error
		for index, id := range signers {
			ctx, cancel := context.WithTimeout(ctx, timeoutInDelays*keyDelay)
			_, err := kvclient.Call(ctx, c.routes, id, method, sealed)
			cancel()
			if err != nil {
				if errs = errors.Join(errs, fmt.Errorf("signer %d: %w", id, err)); index == 0 {
					break
				}
			}
		}
		if errs != nil {
			return errs
		}
	}
	return nil
}
