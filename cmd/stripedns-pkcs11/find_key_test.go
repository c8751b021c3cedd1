//go:build cgo

package main

import (
	"crypto"
	"crypto/elliptic"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/ThalesGroup/crypto11"
	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/internal/dns/signer"
)

// createPrivateObject returns the location and the public key of a key pair whose public object has ended with its session.
func createPrivateObject(t *testing.T, isRSA bool) (*keyLocation, crypto.Signer) {
	program, err := exec.LookPath("softhsm2-util")
	if err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	location := &keyLocation{module: "/usr/lib/softhsm/libsofthsm2.so", token: "registry", label: "ksk", pinPath: filepath.Join(directory, "pin")}
	t.Setenv("SOFTHSM2_CONF", filepath.Join(directory, "softhsm2.conf"))
	require.NoError(t, os.WriteFile(os.Getenv("SOFTHSM2_CONF"), []byte("directories.tokendir = "+t.TempDir()+"\n"), 0o600))
	require.NoError(t, os.WriteFile(location.pinPath, []byte("1234\n"), 0o600))
	require.NoError(t, exec.CommandContext(t.Context(), program, "--init-token", "--free", "--label", "registry", "--pin", "1234", "--so-pin", "5678").Run())
	token, err := location.openToken()
	require.NoError(t, err)
	defer token.Close()
	private, err := crypto11.NewAttributeSetWithIDAndLabel([]byte{10}, []byte(location.label))
	require.NoError(t, err)
	public := private.Copy()
	require.NoError(t, public.Set(crypto11.CkaToken, false))
	var key crypto.Signer
	if isRSA {
		key, err = token.GenerateRSAKeyPairWithAttributes(public, private, rsaBitCount)
	} else {
		key, err = token.GenerateECDSAKeyPairWithAttributes(public, private, elliptic.P256())
	}
	require.NoError(t, err)
	return location, key
}

func TestRSAKeyWithoutAPublicObjectSigns(t *testing.T) {
	location, generated := createPrivateObject(t, true)
	token, err := location.openToken()
	require.NoError(t, err)
	defer token.Close()
	found, err := location.findKey(token)
	require.NoError(t, err)
	expected, err := signer.MakeDNSKEY(generated, dns.ZONE|dns.SEP, dns.RSASHA256)
	require.NoError(t, err)
	_, err = signer.MatchKey(found, []byte("\x07example\x00"), [][]byte{expected})
	require.NoError(t, err)
}

func TestECDSAKeyWithoutAPublicObjectIsNotGeneratedAgain(t *testing.T) {
	location, _ := createPrivateObject(t, false)
	command := newDNSKEYCommand(location)
	command.SetArgs([]string{"--generate", "example."})
	command.SilenceUsage, command.SilenceErrors = true, true
	require.ErrorContains(t, command.Execute(), "without its public key")
}
