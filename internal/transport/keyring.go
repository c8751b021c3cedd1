package transport

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// maxGenerationCount bounds the keyring. A process that is further behind gets no notice that its
// secret is stale, and refreshes its metadata when its reads fail.
const maxGenerationCount = 4

// Secret is one generation of the cluster's datagram secret.
type Secret struct {
	Generation uint32
	Value      []byte
}

// filterTag is a constant derived from a secret. It lets the kernel discard junk and selects the
// generation; it authenticates nothing, because anyone on the path can copy it.
type filterTag [8]byte

type generation struct {
	Secret
	tag filterTag
	// sendFrom is when requests start to use this generation.
	sendFrom time.Time
	// acceptUntil is zero for the newest generation.
	acceptUntil time.Time
}

// keyring is an immutable, non-empty list of generations, newest first.
type keyring []generation

func newGeneration(secret Secret) generation {
	return generation{Secret: secret, tag: deriveTag(secret.Value, "stripedns datagram filter 1")}
}

// deriveBytes expands secret, which is uniformly random and needs no extraction step.
func deriveBytes(secret []byte, label string, size int) []byte {
	return mustSucceed(hkdf.Expand(sha256.New, secret, label, size))
}

func deriveTag(secret []byte, label string) filterTag {
	return filterTag(deriveBytes(secret, label, len(filterTag{})))
}

// deriveCipher returns the AES-128-GCM cipher of both directions of a session.
func (g *generation) deriveCipher(id sessionID) cipher.AEAD {
	key := deriveBytes(g.Value, "stripedns datagram key 1"+string(id[:]), 16)
	return mustSucceed(cipher.NewGCM(mustSucceed(aes.NewCipher(key))))
}

// mustSucceed unwraps the result of a call that fails only for invalid constants.
func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (g *generation) isRetired(now time.Time) bool {
	return !g.acceptUntil.IsZero() && !now.Before(g.acceptUntil)
}

// addSecrets returns a keyring that also has the secrets newer than k's newest.
func (k keyring) addSecrets(secrets []Secret, sendDelay, grace time.Duration) (updated keyring, changed bool) {
	now := time.Now()
	updated = slices.Clone(k)
	byGeneration := func(a, b Secret) int { return cmp.Compare(a.Generation, b.Generation) }
	for _, secret := range slices.SortedFunc(slices.Values(secrets), byGeneration) {
		if secret.Generation <= updated[0].Generation {
			continue
		}
		added := newGeneration(secret)
		added.sendFrom, updated[0].acceptUntil = now.Add(sendDelay), now.Add(grace)
		updated, changed = slices.Insert(updated, 0, added), true
	}
	return updated[:min(len(updated), maxGenerationCount)], changed
}

// findGeneration returns nil for an unknown tag.
func (k keyring) findGeneration(tag filterTag) *generation {
	for i := range k {
		if k[i].tag == tag {
			return &k[i]
		}
	}
	return nil
}

// selectSendGeneration returns the newest generation whose delay has passed or that a server demanded.
func (k keyring) selectSendGeneration(minGeneration uint32) *generation {
	for i := range len(k) - 1 {
		if k[i+1].Generation < minGeneration || time.Until(k[i].sendFrom) <= 0 {
			return &k[i]
		}
	}
	return &k[len(k)-1]
}

// buildFilter returns a socket filter that passes only datagrams with one of the keyring's tags.
// The kernel also drops a datagram that is too short for a load.
func (k keyring) buildFilter() []unix.SockFilter {
	const (
		udpHeaderSize = 8
		load          = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
		jumpIfEqual   = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
		acceptLength  = unix.BPF_RET | unix.BPF_K
	)
	var program []unix.SockFilter
	for _, g := range k {
		program = append(program,
			unix.SockFilter{Code: load, K: udpHeaderSize + tagOffset},
			unix.SockFilter{Code: jumpIfEqual, K: binary.BigEndian.Uint32(g.tag[:]), Jf: 3},
			unix.SockFilter{Code: load, K: udpHeaderSize + tagOffset + 4},
			unix.SockFilter{Code: jumpIfEqual, K: binary.BigEndian.Uint32(g.tag[4:]), Jf: 1},
			unix.SockFilter{Code: acceptLength, K: 1 << 16})
	}
	return append(program, unix.SockFilter{Code: acceptLength, K: 0})
}
