package signer

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/zonekeys"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/kvclient"
)

// MinCount is the number of copies with which a private key survives as many lost disks as a record does.
const MinCount = kv.ParityFragments + 1

const (
	// replicationInterval is how often a signer looks for keys that it lacks.
	replicationInterval = 2 * time.Second
	// concurrentCopyCount limits the zones whose keys CopyAllKeys copies at a time.
	concurrentCopyCount = 16
)

// StoreKey returns once MinCount signers have synced the key.
func (c *Client) StoreKey(ctx context.Context, key SealedKey) error {
	return c.storeKeyAt(ctx, c.catalog.GetState().ListSigners(), key)
}

func (c *Client) storeKeyAt(ctx context.Context, signers []kv.ServerID, key SealedKey) (err error) {
	if len(signers) < MinCount {
		return fmt.Errorf("%s needs %d signers, so that two lost disks do not lose it, but there are %d: %s",
			key.KeyName, MinCount, len(signers), addSignersHint)
	}
	results := make(chan error, len(signers))
	for _, id := range signers {
		go func() {
			// The slower signers finish after the return.
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeoutInDelays*keyDelay)
			defer cancel()
			_, err := kvclient.Call(ctx, c.routes, id, storeMethod, key)
			if err != nil {
				err = fmt.Errorf("signer %d: %w", id, err)
			}
			results <- err
		}()
	}
	storedCount := 0
	for range signers {
		if result := <-results; result != nil {
			err = result
		} else if storedCount++; storedCount == MinCount {
			return nil
		}
	}
	return fmt.Errorf("%d of %d signers stored %s, expected at least %d: %w", storedCount, len(signers), key.KeyName, MinCount, err)
}

// FetchKey returns a sealed key.
func (c *Client) FetchKey(ctx context.Context, name KeyName) (SealedKey, error) {
	return callAny(ctx, c, fetchMethod, name, keyDelay)
}

// ListKeyNames returns the keys of a zone that the signers hold. signing may be nil.
func ListKeyNames(apex []byte, signing *zonekeys.Signing) (names []KeyName) {
	if signing == nil {
		return nil
	}
	for _, key := range signing.Keys {
		if key.NeedsPrivateKey() {
			names = append(names, KeyName{apex, key.Data})
		}
	}
	return names
}

// CopyKeys returns once MinCount of signers have synced each of the keys, which any signer may supply.
func (c *Client) CopyKeys(ctx context.Context, signers []kv.ServerID, names []KeyName) error {
	for _, name := range names {
		key, err := c.FetchKey(ctx, name)
		if err != nil {
			return fmt.Errorf("fetch %s: %w", name, err)
		}
		if err := c.storeKeyAt(ctx, signers, key); err != nil {
			return err
		}
	}
	return nil
}

// CopyAllKeys is CopyKeys for every zone of state. Nothing depends on the keys of a deleted zone, so their failure is no error.
func (c *Client) CopyAllKeys(ctx context.Context, signers []kv.ServerID, state *catalog.State) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(concurrentCopyCount)
	for _, entry := range state.ListSignedZones() {
		copies.Go(func() error { return c.CopyKeys(ctx, signers, ListKeyNames(entry.Layout.Apex, entry.Signing)) })
	}
	for _, entry := range state.DeletedEntries {
		copies.Go(func() error {
			_ = c.CopyKeys(ctx, signers, ListKeyNames(entry.Layout.Apex, entry.Signing))
			return nil
		})
	}
	return copies.Wait()
}

// Run keeps the catalog's list of signers right about server id. If that is a signer, it also copies the
// keys that it lacks from the others. It returns when ctx is done.
func (c *Client) Run(ctx context.Context, id kv.ServerID, logger *slog.Logger) {
	var replicated *catalog.State
	for ticker := time.Tick(replicationInterval); ctx.Err() == nil; {
		if state := c.catalog.GetState(); state != replicated {
			if err := c.replicate(ctx, id, state); err == nil {
				replicated = state
			} else if ctx.Err() == nil {
				logger.Warn("cannot update this server's signer role or keys", "error", err)
			}
		}
		select {
		case <-ticker:
		case <-ctx.Done():
		}
	}
}

// replicate registers a signer before it has any key, because a restore needs signers after every key is lost. The list of
// signers is therefore no count of copies.
func (c *Client) replicate(ctx context.Context, id kv.ServerID, state *catalog.State) (err error) {
	if isSigner := c.local != nil; isSigner != slices.Contains(state.Signers, id) || state.IsPlannedSigner(id) {
		if err := c.catalog.SetSigner(ctx, id, isSigner); err != nil {
			return err
		}
	}
	if c.local == nil {
		return nil
	}
	for served := range state.VisitZones {
		if copyErr := c.fetchMissingKeys(ctx, served); copyErr != nil {
			err = copyErr
		}
	}
	for index := range state.DeletedEntries {
		_ = c.fetchMissingKeys(ctx, &state.DeletedEntries[index]) // Only a restore uses them, and it reports a missing one.
	}
	return err
}

func (c *Client) fetchMissingKeys(ctx context.Context, entry *catalog.Zone) (err error) {
	for _, name := range ListKeyNames(entry.Layout.Apex, entry.Signing) {
		if _, loadErr := c.local.loadKey(name); loadErr == nil {
			continue
		}
		key, copyErr := c.FetchKey(ctx, name)
		if copyErr == nil {
			_, copyErr = c.local.storeKey(ctx, key)
		}
		if copyErr != nil {
			err = copyErr
		}
	}
	return err
}
