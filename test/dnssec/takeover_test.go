package dnssec_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/stretchr/testify/require"

	"github.com/stripedns/stripedns/test/harness"
)

// testKey is a pair of BIND's key files.
type testKey struct {
	*dns.DNSKEY
	publicPath, privatePath string
}

func (k testKey) getDS() *dns.DS { return k.ToDS(dns.SHA256) }

func generateKey(t *testing.T, origin string, arguments ...string) testKey {
	t.Helper()
	directory := t.TempDir()
	arguments = slices.Concat([]string{"-K", directory, "-a", "ECDSAP256SHA256"}, arguments, []string{origin})
	stem := filepath.Join(directory, strings.TrimSpace(runProgram(t, "dnssec-keygen", arguments...)))
	key := parseZone(t, fmt.Sprintf("$TTL %d\n", shortTTL)+readFile(t, stem+".key"))[0].(*dns.DNSKEY)
	return testKey{key, stem + ".key", stem + ".private"}
}

func formatSmallZone(origin string, records ...dns.RR) string {
	text := strings.Replace(rolloverZone, "example.", origin, 1)
	for _, record := range records {
		text += record.String() + "\n"
	}
	return text
}

// signText has dnssec-signzone sign text with exactly these keys. Only the KSKs sign the key records, if there is one.
func signText(t *testing.T, origin, text string, keys ...testKey) string {
	t.Helper()
	arguments := []string{"-P", "-d", t.TempDir(), "-o", origin, "-f", "-"}
	if keys[0].Flags&dns.SEP != 0 {
		arguments = append(arguments, "-x")
	}
	arguments = append(arguments, harness.WriteFile(t, "plain.zone", text))
	for _, key := range keys {
		arguments = append(arguments, key.privatePath)
	}
	return runProgram(t, "dnssec-signzone", arguments...)
}

func listServedKeys(t *testing.T, address, origin string) (keys []*dns.DNSKEY, tags []uint16) {
	t.Helper()
	for _, record := range queryOverTCP(t, address, origin, dns.TypeDNSKEY, false).Answer {
		keys, tags = append(keys, record.(*dns.DNSKEY)), append(tags, record.(*dns.DNSKEY).KeyTag())
	}
	return keys, tags
}

// takeoverCase is a zone with a KSK and a ZSK of another signer.
type takeoverCase struct {
	t        *testing.T
	cluster  *harness.Cluster
	origin   string
	ksk, zsk testKey
}

func (c *takeoverCase) formatZone(extra ...dns.RR) string {
	return formatSmallZone(c.origin, append(extra, c.ksk.DNSKEY, c.zsk.DNSKEY)...)
}

func (c *takeoverCase) importSigned(extra ...dns.RR) {
	c.cluster.ImportZone(signText(c.t, c.origin, c.formatZone(extra...), c.ksk, c.zsk))
}

func (c *takeoverCase) signWithKeys(keys ...testKey) harness.Result {
	arguments := []string{"zone", "sign", "--propagation-delay", "0s", "--zsk-lifetime", "0s", c.origin}
	for _, key := range keys {
		arguments = append(arguments, "--key", key.privatePath)
	}
	return c.cluster.Execute(arguments...)
}

// requireTakeover requires the zone to validate from the DS record of c.ksk, once the cluster has no further step to take.
func (c *takeoverCase) requireTakeover(result harness.Result, furtherKeys ...testKey) {
	c.t.Helper()
	require.Zero(c.t, result.ExitCode, result.Stderr)
	require.Equal(c.t, formatRecords([]dns.RR{c.ksk.getDS()}), formatRecords(parseZone(c.t, result.Stdout)))
	waitUntilNextStep(c.t, c.cluster, c.origin, "none")
	expected := []uint16{c.ksk.KeyTag(), c.zsk.KeyTag()}
	for _, key := range furtherKeys {
		require.Contains(c.t, result.Stderr, fmt.Sprintf("key %d stays", key.KeyTag()))
		expected = append(expected, key.KeyTag())
	}
	_, actual := listServedKeys(c.t, c.cluster.Gateways[0].DNS, c.origin)
	require.ElementsMatch(c.t, expected, actual)
	requireUpdatable(c.t, c.cluster, c.ksk.getDS(), "new")
}

func requireRefusal(t *testing.T, result harness.Result, expectedMessage string) {
	t.Helper()
	require.Equal(t, 1, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stderr, expectedMessage)
}

func TestTakeoverKeepsTheChainOfTrustOrRefuses(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	gateway := cluster.Gateways[0]
	run := func(name string, test func(t *testing.T, c *takeoverCase)) {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			origin := name + ".example."
			test(t, &takeoverCase{t, cluster, origin, generateKey(t, origin, "-f", "KSK"), generateKey(t, origin)})
		})
	}

	run("wide-exponent", func(t *testing.T, c *takeoverCase) {
		zsk := generateKey(t, c.origin, "-a", "RSASHA256")
		public, err := base64.StdEncoding.DecodeString(zsk.PublicKey)
		require.NoError(t, err)
		ksk := *zsk.DNSKEY
		ksk.Flags, ksk.PublicKey = dns.ZONE|dns.SEP, base64.StdEncoding.EncodeToString(append([]byte{5, 1, 0, 0, 0, 1}, public[4:]...))
		signature := fmt.Sprintf("%[1]s 2 RRSIG DNSKEY 8 2 2 %d 1700000000 %d %[1]s AAAA\n", c.origin, time.Now().Unix()+3600, ksk.KeyTag())
		cluster.ImportZone(signText(t, c.origin, formatSmallZone(c.origin, &ksk, zsk.DNSKEY), zsk) + signature)
		requireRefusal(t, c.signWithKeys(zsk), "exponent 4294967297")
	})
	run("unsigned-without-ksk", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(c.formatZone())
		requireRefusal(t, c.signWithKeys(c.zsk), fmt.Sprintf("KSK %d has not signed", c.ksk.KeyTag()))
		c.requireTakeover(c.signWithKeys(c.ksk, c.zsk))
	})
	run("missing-ksk-signature", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(signText(t, c.origin, c.formatZone(), c.zsk))
		c.requireTakeover(c.signWithKeys(c.ksk, c.zsk))
		requireUpdatable(t, cluster, c.zsk.getDS(), "other")
	})
	run("equal-tags", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(formatSmallZone(c.origin))
		requireRefusal(t, c.signWithKeys(append(generateCollidingKeys(t, c.ksk.DNSKEY), c.zsk)...), "two keys have the tag")
	})
	run("standby", func(t *testing.T, c *takeoverCase) {
		standby := generateKey(t, c.origin, "-f", "KSK")
		c.importSigned(standby.DNSKEY)
		c.requireTakeover(c.signWithKeys(c.ksk, c.zsk, standby), standby)
		cluster.Run("zone", "keys", "roll", c.origin, "ksk")
		require.Equal(t, standby.KeyTag(), waitUntilReady(t, gateway, c.origin).KeyTag)
		requireUpdatable(t, cluster, standby.getDS(), "rolled")
	})
	run("second-provider", func(t *testing.T, c *takeoverCase) {
		otherZSK, otherKSK := generateKey(t, c.origin), generateKey(t, c.origin, "-f", "KSK")
		c.importSigned(otherZSK.DNSKEY, otherKSK.DNSKEY)
		c.requireTakeover(c.signWithKeys(c.ksk, c.zsk), otherZSK, otherKSK)
	})
	run("second-provider-unsigned", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(formatSmallZone(c.origin, c.zsk.DNSKEY))
		requireUpdatable(t, cluster, signZone(t, cluster, c.origin), "new")
		_, tags := listServedKeys(t, gateway.DNS, c.origin)
		require.Contains(t, tags, c.zsk.KeyTag())
	})
	run("cds", func(t *testing.T, c *takeoverCase) {
		c.importSigned(c.ksk.getDS().ToCDS())
		c.requireTakeover(c.signWithKeys(c.ksk, c.zsk))
		require.Equal(t, formatRecords([]dns.RR{c.ksk.getDS().ToCDS()}), formatRecords(gateway.Query(c.origin, dns.TypeCDS).Answer))
	})
	run("deleted-zsk", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(formatSmallZone(c.origin))
		deleted := generateKey(t, c.origin, "-P", "20240101", "-A", "20240101", "-I", "20250101", "-D", "20250201")
		c.requireTakeover(c.signWithKeys(deleted, c.ksk, c.zsk))
	})
	run("revoked", func(t *testing.T, c *takeoverCase) {
		revoked := generateKey(t, c.origin, "-f", "KSK", "-f", "REVOKE")
		cluster.ImportZone(signText(t, c.origin, c.formatZone(revoked.DNSKEY), c.ksk, c.zsk, revoked))
		c.requireTakeover(c.signWithKeys(c.ksk, c.zsk, revoked), revoked)
	})
	run("rsa-size", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(formatSmallZone(c.origin))
		combined := generateKey(t, c.origin, "-a", "RSASHA256", "-b", "2304", "-f", "KSK")
		require.Zero(t, c.signWithKeys(combined).ExitCode)
		cluster.Run("zone", "keys", "roll", c.origin, "ksk")
		waitUntilReady(t, gateway, c.origin)
		keys, _ := listServedKeys(t, gateway.DNS, c.origin)
		require.Len(t, keys, 3)
		for _, key := range keys {
			require.Len(t, key.PublicKey, len(combined.PublicKey))
		}
		require.Contains(t, callAPI(t, cluster, 200, "GET", c.origin+"/cryptokeys", ""), `"bits":2304`)
	})
	run("replace", func(t *testing.T, c *takeoverCase) {
		c.importSigned()
		c.requireTakeover(c.signWithKeys(c.ksk, c.zsk))
		path := harness.WriteFile(t, "further.zone", c.formatZone(generateKey(t, c.origin).DNSKEY))
		requireRefusal(t, cluster.Execute("zone", "import", "--replace", "--force", path), "zone keys publish")
	})
	run("white-space", func(t *testing.T, c *takeoverCase) {
		c.importSigned()
		text := "\ufeff" + strings.ReplaceAll(readFile(t, c.ksk.privatePath), "\n", " \t\r\n") + "  \n"
		c.requireTakeover(c.signWithKeys(testKey{privatePath: harness.WriteFile(t, "ksk.private", text)}, c.zsk))
	})
	run("without-public", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(formatSmallZone(c.origin))
		zsk, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		sec1, err := x509.MarshalECPrivateKey(zsk)
		require.NoError(t, err)
		zskPath := harness.WriteFile(t, "zsk.pem", string(pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: sec1})))
		kskPath := harness.WriteFile(t, "ksk.private", readFile(t, c.ksk.privatePath))
		requireRefusal(t, c.signWithKeys(testKey{privatePath: kskPath}), "--ksk or --zsk")
		require.Equal(t, c.ksk.KeyTag(), signZone(t, cluster, "--ksk", kskPath, "--zsk", zskPath, c.origin).KeyTag)
		requireUpdatable(t, cluster, c.ksk.getDS(), "new")
	})
	run("ed448", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(formatSmallZone(c.origin))
		requireRefusal(t, c.signWithKeys(generateKey(t, c.origin, "-a", "ED448")), "algorithm 16 is not supported")
	})
	run("long-ttl", func(t *testing.T, c *takeoverCase) {
		cluster.ImportZone(formatSmallZone(c.origin) + "long 172800 A 192.0.2.1\n")
		require.Contains(t, cluster.Execute("zone", "sign", "--signature-validity", "24h", c.origin).Stderr, "raise --signature-validity")
		require.NotContains(t, cluster.Execute("zone", "keys", "policy", "--signature-validity", "336h", c.origin).Stderr, "warning")
	})
}

// generateCollidingKeys returns two keys like template that have the same tag.
func generateCollidingKeys(t *testing.T, template *dns.DNSKEY) []testKey {
	t.Helper()
	writersByTag := map[uint16]func() testKey{}
	for {
		public := *template
		private, err := public.Generate(256)
		require.NoError(t, err)
		writeFiles := func() testKey {
			key := testKey{DNSKEY: &public, privatePath: harness.WriteFile(t, "ksk.private", public.PrivateKeyString(private))}
			require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(key.privatePath), "ksk.key"), []byte(public.String()), 0o600))
			return key
		}
		if writeEarlier := writersByTag[public.KeyTag()]; writeEarlier != nil {
			return []testKey{writeEarlier(), writeFiles()}
		}
		writersByTag[public.KeyTag()] = writeFiles
	}
}
