package catalog

import (
	"context"
	"fmt"

	"github.com/stripedns/stripedns/internal/catalog/access"
)

type authorKey struct{}

// WithAuthor makes every command that is submitted under the returned context conditional on
// credential. The log decides the condition, so a front end that is paused between its own check and
// the command cannot act for a credential that was revoked meanwhile. Such a command fails with ErrRevoked.
func WithAuthor(ctx context.Context, credential *access.Credential) context.Context {
	return context.WithValue(ctx, authorKey{}, credential.GetAuthor())
}

func withoutAuthor(ctx context.Context) context.Context {
	return context.WithValue(ctx, authorKey{}, access.Author{})
}

func (s *State) checkAuthor(author access.Author) error {
	if current := s.credentials.get(author.Key); current == nil || current.Version != author.Version {
		return ErrRevoked
	}
	return nil
}

// bindAuthor returns the command to append for entry under ctx.
func (s *State) bindAuthor(ctx context.Context, entry command) (command, error) {
	author, _ := ctx.Value(authorKey{}).(access.Author)
	if author == (access.Author{}) {
		return entry, nil
	}
	if err := s.checkAuthor(author); err != nil {
		return entry, err
	}
	encoded, err := encodeCommand(entry)
	return &authoredCommand{Author: author, Command: encoded}, err
}

// authoredCommand applies Command only while the credential of Author is current.
type authoredCommand struct {
	Author  access.Author
	Command []byte
}

func (c *authoredCommand) apply(state *State) error {
	if err := state.checkAuthor(c.Author); err != nil {
		return err
	}
	entry, err := decodeCommand(c.Command)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := state.applyCommand(entry); err != nil {
		return err
	}
	// Any process may commit a pending change, so the change itself names its author.
	for _, change := range state.changes.listValuesWhere(func(change *PendingChange) bool { return change.Version == state.Version }) {
		change.Author = c.Author // entry has just created change, so no other State refers to it.
	}
	return nil
}

// abortChangesOf aborts the pending changes that author proposed.
func (s *State) abortChangesOf(author access.Author) error {
	for _, change := range s.changes.listValuesWhere(func(change *PendingChange) bool { return change.Author == author }) {
		if err := (&abortChange{Name: change.Name, Version: change.Version}).apply(s); err != nil {
			return err
		}
	}
	return nil
}
