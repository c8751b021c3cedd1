package catalog

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/schema"
	"github.com/stripedns/stripedns/internal/kv"
)

const testRealm = "cell tokyo"

// collectSecretFields adds the names of the fields in root that are called like a secret.
func collectSecretFields(root reflect.Type, visited map[reflect.Type]bool, fields map[string]bool) {
	if visited[root] {
		return
	}
	switch visited[root] = true; root.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		collectSecretFields(root.Elem(), visited, fields)
	case reflect.Struct:
		for index := range root.NumField() {
			field := root.Field(index)
			if strings.HasSuffix(field.Name, "Secret") && field.Type.Kind() != reflect.Bool {
				fields[root.Name()+"."+field.Name] = true
			}
			collectSecretFields(field.Type, visited, fields)
		}
	default:
	}
}

func listSecretFields(root reflect.Type) []string {
	fields := map[string]bool{}
	collectSecretFields(root, map[reflect.Type]bool{}, fields)
	return slices.Sorted(maps.Keys(fields))
}

// A new field or command with a secret needs a case in redaction.go.
func TestRedactionKnowsEverySecret(t *testing.T) {
	require.Equal(t, []string{"Credential.Secret", "DatagramSecret.Secret", "Primary.Secret", "State.HashSecret"}, listSecretFields(reflect.TypeFor[snapshot]()))
	var names []string
	for _, commandType := range commandTypes {
		if len(listSecretFields(commandType)) > 0 {
			names = append(names, commandType.Name())
		}
	}
	require.Equal(t, []string{"proposeChange", "putCredential", "advanceDatagramSecrets"}, names)
}

// newSecretHistory returns the State after each of some commands with secrets, and those secrets.
func newSecretHistory(t *testing.T) (states []*State, secrets [][]byte) {
	genesis := Genesis{}
	genesis.Placement.ShardCount = 10
	for slot := range kv.Slot(kv.GroupSize) {
		genesis.Servers = append(genesis.Servers, Server{ID: kv.ServerID(slot + 1), Domain: slot, Peer: "192.0.2.1:7053"})
	}
	state, err := NewGenesis(genesis)
	require.NoError(t, err)
	states = []*State{state}
	apply := func(entry command) {
		encoded, err := encodeCommand(entry)
		require.NoError(t, err)
		state, err = state.applyCommands(state.Version+1, [][]byte{encoded})
		require.NoError(t, err)
		require.NoError(t, state.getCommandResult(state.Version), "%T", entry)
		states = append(states, state)
	}
	key, rotated, datagram := access.NewTSIGKey("client", access.Scope{}), access.NewTSIGKey("client", access.Scope{}), access.NewTSIGKey("datagram", access.Scope{}).Secret
	apply(&putCredential{Credential: key})
	inner, err := encodeCommand(&putCredential{Credential: rotated, IsReplacement: true})
	require.NoError(t, err)
	apply(&authoredCommand{Author: state.FindCredential(access.TSIGKey, "client").GetAuthor(), Command: inner})
	apply(&revokeCertificate{SerialNumber: "1"})
	apply(&advanceDatagramSecrets{IfChangedAt: state.Datagram.ChangedAt, Secret: [32]byte(datagram)})

	name, primary := Name("\x07example\x00"), &Primary{KeyName: "primary.", Secret: []byte("the secret of the primary")}
	apply(&stageZone{Name: name})
	entry := &Zone{ID: kv.ZoneID(state.Version), Name: name, Settings: &ZoneSettings{Primary: primary}}
	entry.Layout.Apex = []byte(name)
	apply(&proposeChange{Name: name, Zone: entry})
	apply(&commitChange{Name: name, Version: state.Version})
	apply(&proposeChange{Name: name, IgnoresProtection: true})
	apply(&commitChange{Name: name, Version: state.Version})
	return states, [][]byte{key.Secret, rotated.Secret, datagram, primary.Secret}
}

func countSecrets(encoded []byte, secrets [][]byte) (count int) {
	for _, secret := range secrets {
		if bytes.Contains(encoded, secret) {
			count++
		}
	}
	return count
}

func TestRedactedCommandsLeadToTheRedactedState(t *testing.T) {
	states, secrets := newSecretHistory(t)
	require.Equal(t, len(secrets), countSecrets(states[len(states)-1].Encode(), secrets))
	for index, known := range states {
		for _, newest := range states[index:] {
			encoded, expected := newest.EncodeRedactedSince(known.Version, testRealm), newest.Redact(testRealm).Encode()
			require.Zero(t, countSecrets(slices.Concat(encoded, expected, newest.EncodeRedactedSince(0, testRealm)), secrets))
			actual, err := NewCache(known.Redact(testRealm)).InstallEncoded(encoded)
			require.NoError(t, err)
			require.Equal(t, expected, actual.Encode(), "from version %d to %d", known.Version, newest.Version)
		}
	}
	_, err := NewCache(states[0]).InstallEncoded(states[1].EncodeRedactedSince(0, testRealm))
	require.ErrorContains(t, err, "is redacted for cell tokyo")
}

// lengthSigner takes the length of the commands for their proof.
type lengthSigner struct{}

func (lengthSigner) Sign(commands []byte) ([]byte, error) {
	return schema.EncodeTagged(0, len(commands)), nil
}

func (lengthSigner) Verify(commands, proof []byte) error {
	if !bytes.Equal(proof, schema.EncodeTagged(0, len(commands))) {
		return errUnsignedAttachment
	}
	return nil
}

func (lengthSigner) FetchAttachment(context.Context, VersionRange) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func TestRedactedAttachmentHoldsTheCommandsAfterTheLastDatagramSecret(t *testing.T) {
	states, secrets := newSecretHistory(t)
	options := Options{Attachments: lengthSigner{}}
	leader := NewCatalog(nil, NewCache(states[0]), options)
	for newest, known := range map[int]int{2: 0, 4: 4, 7: 4} {
		attachment, err := leader.signAttachment(states[newest].listCommandsSince(GenesisVersion))
		require.NoError(t, err)
		require.Positive(t, countSecrets(attachment, secrets))
		redacted := leader.RedactAttachment(attachment)
		require.Zero(t, countSecrets(redacted, secrets))

		cell := NewCatalog(nil, NewCache(states[known].Redact(testRealm)), options)
		commands, _ := cell.verifyAttachment(redacted)
		actual, err := cell.cache.InstallEncoded(commands)
		require.NoError(t, err)
		require.Equal(t, states[newest].Redact(testRealm).Encode(), actual.Encode())
	}
	forged := signedAttachment{Commands: schema.EncodeTagged(commandsFormat, states[1].listCommandsSince(GenesisVersion))}
	require.Nil(t, leader.RedactAttachment(schema.EncodeTagged(signedAttachmentFormat, &forged)), "the leader must not sign it")
}
