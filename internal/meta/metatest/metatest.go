// Package metatest builds metadata for unit tests.
package metatest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/meta"
	"github.com/stripedns/stripedns/internal/model"
)

// NewGenesis returns the first State of a cluster whose servers are assigned to domains in turn.
func NewGenesis(t testing.TB, serverCount int, credentials ...meta.Credential) *meta.State {
	t.Helper()
	genesis := meta.Genesis{FailureDomains: [...]string{"fd0", "fd1", "fd2", "fd3", "fd4"}, Credentials: credentials}
	for index := range serverCount {
		genesis.Servers = append(genesis.Servers, meta.Server{
			ID: model.ServerID(index + 1), Domain: model.Slot(index % model.GroupSize), Peer: fmt.Sprintf("server%d.invalid:5302", index+1),
		})
	}
	state, err := meta.NewGenesis(genesis)
	require.NoError(t, err)
	return state
}

// ParseName is meta.ParseName for a valid name.
func ParseName(t testing.TB, text string) meta.Name {
	t.Helper()
	name, err := meta.ParseName(text)
	require.NoError(t, err)
	return name
}
