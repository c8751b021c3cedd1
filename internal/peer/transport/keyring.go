package transport

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// maxRetiredCount bounds the retired generations that a keyring keeps, to tell their users that they
// are stale. A process that is further behind refreshes its catalog when its reads fail.
const maxRetiredCount = 3

// Secret is one generation of the cluster's datagram secret.
type Secret struct {
	Generation uint32
	Value      pki.DatagramSecret
}

// filterTag lets the kernel discard junk, and selects the generation.
type filterTag = pki.Tag

type generation struct {
	Secret
	tag filterTag
}

// keyring is an immutable set of generations.
type keyring struct {
	// generations is in descending order.
	generations []generation
	// send seals requests.
	send generation
	// minGeneration is the oldest generation that is not retired.
	minGeneration uint32
	// realms is Access.Realms.
	realms map[kv.ServerID]string
}

func newGeneration(secret Secret) generation {
	return generation{Secret: secret, tag: secret.Value.GetFilterTag()}
}

// deriveForRealm returns the generation of the cells in realm, or g if that is empty.
func (g *generation) deriveForRealm(realm string) *generation {
	if realm == "" {
		return g
	}
	return &generation{Secret: Secret{Generation: g.Generation, Value: g.Value.DeriveForRealm(realm)}, tag: g.tag}
}

// deriveCipher returns the AES-128-GCM cipher of both directions of a session.
func (g *generation) deriveCipher(id sessionID) cipher.AEAD {
	key := g.Value.Derive("stripedns datagram key 1"+string(id[:]), 16)
	return mustSucceed(cipher.NewGCM(mustSucceed(aes.NewCipher(key))))
}

// mustSucceed unwraps the result of a call that fails only for invalid constants.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// applyAccess returns the keyring that follows k.
func (k *keyring) applyAccess(access *Access) *keyring {
	updated := &keyring{send: k.send, minGeneration: access.MinGeneration, realms: access.Realms}
	for _, secret := range access.Secrets {
		updated.generations = append(updated.generations, newGeneration(secret))
	}
	retiredCount := 0
	for _, g := range k.generations {
		isRetired := g.Generation < access.MinGeneration
		if isRetired {
			retiredCount++
		}
		if isRetired && retiredCount <= maxRetiredCount || !isRetired && g.Generation == 0 {
			updated.generations = append(updated.generations, g)
		}
	}
	slices.SortFunc(updated.generations, func(a, b generation) int { return cmp.Compare(b.Generation, a.Generation) })
	for _, g := range updated.generations {
		if g.Generation == access.SendGeneration {
			updated.send = g
		}
	}
	return updated
}

// findGeneration returns nil for an unknown tag.
func (k *keyring) findGeneration(tag filterTag) *generation {
	for i := range k.generations {
		if k.generations[i].tag == tag {
			return &k.generations[i]
		}
	}
	return nil
}

// buildFilter returns a socket filter that passes only datagrams with one of the keyring's tags.
// The kernel also drops a datagram that is too short for a load.
func (k *keyring) buildFilter() []unix.SockFilter {
	const (
		udpHeaderSize = 8
		load          = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		jumpIfEqual   = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		acceptLength  = unix.BPF_RET | unix.BPF_K
	)
	var program []unix.SockFilter
	for _, g := range k.generations {
		program = append(program,
			unix.SockFilter{Code: load, K: udpHeaderSize + tagOffset},
			unix.SockFilter{Code: jumpIfEqual, K: binary.BigEndian.Uint32(g.tag[:]), Jf: 3},
			unix.SockFilter{Code: load, K: udpHeaderSize + tagOffset + 4},
			unix.SockFilter{Code: jumpIfEqual, K: binary.BigEndian.Uint32(g.tag[4:]), Jf: 1},
			unix.SockFilter{Code: acceptLength, K: 1 << 16})
	}
	return append(program, unix.SockFilter{Code: acceptLength, K: 0})
}
