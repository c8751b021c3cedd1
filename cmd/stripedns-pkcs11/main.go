//go:build cgo

// Command stripedns-pkcs11 performs the offline steps of a KSK that a PKCS #11 module holds. Loading a module needs the
// C library, so this is apart from the static stripedns binary.
package main

import (
	"crypto/elliptic"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ThalesGroup/crypto11"
	"github.com/miekg/dns"
	"github.com/spf13/cobra"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/dns/dnssec"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/zone"
	"github.com/stripedns/stripedns/internal/dns/zonefile"
)

const rsaBitCount = 2048

// keyLocation holds the flags that select a key pair.
type keyLocation struct{ module, token, label, pinPath string }

func main() {
	root := &cobra.Command{Use: "stripedns-pkcs11", Short: "Use a KSK in a PKCS #11 module as a zone's offline KSK", SilenceUsage: true}
	var location keyLocation
	addFlag := func(value *string, name, usage string) {
		root.PersistentFlags().StringVar(value, name, "", usage)
		cobra.CheckErr(root.MarkPersistentFlagRequired(name))
	}
	addFlag(&location.module, "module", "`FILE` of the module's shared library")
	addFlag(&location.token, "token", "`LABEL` of the token")
	addFlag(&location.label, "key", "`LABEL` of the key pair")
	addFlag(&location.pinPath, "pin-file", "`FILE` with the user's PIN")
	root.AddCommand(newDNSKEYCommand(&location), newSignRequestCommand(&location))
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func (l *keyLocation) openToken() (*crypto11.Context, error) {
	pin, err := os.ReadFile(l.pinPath)
	if err != nil {
		return nil, err
	}
	token, err := crypto11.Configure(&crypto11.Config{Path: l.module, TokenLabel: l.token, Pin: strings.Trim(string(pin), "\ufeff\r\n")})
	if err != nil {
		return nil, fmt.Errorf("open token %q of module %s: %w", l.token, l.module, err)
	}
	return token, nil
}

func (l *keyLocation) generateKey(token *crypto11.Context, algorithm uint8) (crypto11.Signer, error) {
	switch label := []byte(l.label); algorithm {
	case dns.ECDSAP256SHA256:
		return token.GenerateECDSAKeyPairWithLabel(label, label, elliptic.P256())
	case dns.ECDSAP384SHA384:
		return token.GenerateECDSAKeyPairWithLabel(label, label, elliptic.P384())
	default:
		return token.GenerateRSAKeyPairWithLabel(label, label, rsaBitCount)
	}
}

func newDNSKEYCommand(location *keyLocation) *cobra.Command {
	const algorithmNames = "ECDSAP256SHA256, ECDSAP384SHA384, RSASHA256 or RSASHA512"
	command := &cobra.Command{Use: "dnskey ZONE", Short: "Print the key's DNSKEY record, for --offline-key", Args: cobra.ExactArgs(1)}
	algorithmName := command.Flags().String("algorithm", "ECDSAP256SHA256", algorithmNames)
	mayGenerate := command.Flags().Bool("generate", false, "create the key pair in the token if it does not exist")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		algorithm := dns.StringToAlgorithm[strings.ToUpper(*algorithmName)]
		if signer.CheckAlgorithm(algorithm) != nil || algorithm == dns.ED25519 {
			return fmt.Errorf("--algorithm is %q, expected %s", *algorithmName, algorithmNames)
		}
		apex, err := catalog.ParseName(arguments[0])
		if err != nil {
			return err
		}
		token, err := location.openToken()
		if err != nil {
			return err
		}
		defer token.Close()
		key, err := location.findKey(token)
		if errors.Is(err, errNoKey) && *mayGenerate {
			key, err = location.generateKey(token, algorithm)
		}
		if err != nil {
			return err
		}
		data, err := signer.MakeDNSKEY(key, dns.ZONE|dns.SEP, min(algorithm, dns.RSASHA512))
		if err != nil {
			return err
		}
		if dnssec.GetAlgorithm(data) != algorithm {
			return fmt.Errorf("key %q is not a key for %s: give its algorithm with --algorithm", location.label, *algorithmName)
		}
		_, err = os.Stdout.Write(zonefile.AppendRecord(nil, &zone.Record{Name: []byte(apex), Type: dns.TypeDNSKEY, Data: data}))
		return err
	}
	return command
}

func newSignRequestCommand(location *keyLocation) *cobra.Command {
	command := &cobra.Command{Use: "sign-request REQUEST", Short: `Sign the output of "stripedns zone keys request"`, Args: cobra.ExactArgs(1)}
	validity := command.Flags().Duration("validity", signer.DefaultOfflineValidity, "`DURATION` of the signatures")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request, err := signer.ReadRequest(arguments[0])
		if err != nil {
			return err
		}
		token, err := location.openToken()
		if err != nil {
			return err
		}
		defer token.Close()
		private, err := location.findKey(token)
		if err != nil {
			return err
		}
		key, err := signer.MatchKey(private, request.GetApex(), request.ListKeys())
		if err != nil {
			return fmt.Errorf("key %q: %w", location.label, err)
		}
		text, err := request.SignRRsets(command.Context(), key, *validity)
		if err == nil {
			_, err = os.Stdout.Write(text)
		}
		return err
	}
	return command
}
