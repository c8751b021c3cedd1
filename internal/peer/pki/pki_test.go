package pki

import (
	"crypto/x509"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestAuthority(t testing.TB) *Authority {
	t.Helper()
	authority, err := NewAuthority()
	require.NoError(t, err)
	return authority
}

func issueToFile(t *testing.T, authority *Authority, role Role, id uint32, path string) Identity {
	t.Helper()
	credentials, err := authority.Issue(role, id)
	require.NoError(t, err)
	require.NoError(t, credentials.Save(path))
	return credentials.Identity()
}

func TestFilesRoundTripAndArePrivate(t *testing.T) {
	authorityPath, credentialsPath := filepath.Join(t.TempDir(), "authority"), filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, newTestAuthority(t).Save(authorityPath))
	authority, err := LoadAuthority(authorityPath)
	require.NoError(t, err)
	expected := issueToFile(t, authority, RoleGateway, 7, credentialsPath)
	credentials, err := LoadCredentials(credentialsPath)
	require.NoError(t, err)
	if actual := credentials.Identity(); actual != expected || actual.String() != "gateway-7" {
		t.Errorf("identity = %+v, expected %+v", actual, expected)
	}
	for _, path := range []string{authorityPath, credentialsPath} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if info.Mode().Perm() != 0o600 {
			t.Errorf("mode of %s = %v, expected 0600", path, info.Mode())
		}
	}
	if _, err := LoadAuthority(credentialsPath); err == nil {
		t.Error("LoadAuthority accepted a credentials file")
	}
	if _, err := LoadCredentials(authorityPath); err == nil {
		t.Error("LoadCredentials accepted the authority file")
	}
}

func TestReloadAdoptsOnlyTheSameSubject(t *testing.T) {
	authority, path := newTestAuthority(t), filepath.Join(t.TempDir(), "credentials")
	issueToFile(t, authority, RoleServer, 1, path)
	credentials, err := LoadCredentials(path)
	require.NoError(t, err)
	expected := issueToFile(t, authority, RoleServer, 1, path)
	for _, step := range []struct {
		name        string
		replaceFile func()
	}{
		{"rotation", func() {}},
		{"other ID", func() { issueToFile(t, authority, RoleServer, 2, path) }},
		{"other role", func() { issueToFile(t, authority, RoleAdmin, 1, path) }},
		{"other cluster", func() { issueToFile(t, newTestAuthority(t), RoleServer, 1, path) }},
		{"truncation", func() { require.NoError(t, os.Truncate(path, 10)) }},
		{"removal", func() { require.NoError(t, os.Remove(path)) }},
	} {
		step.replaceFile()
		if actual := credentials.Identity(); actual != expected {
			t.Errorf("identity after %s = %+v, expected %+v", step.name, actual, expected)
		}
	}
}

// A read that is denied looks the same to the process as a file that is invalid, and later valid with the same size and time.
func TestReloadRetriesAFileThatWasUnusable(t *testing.T) {
	authority, path := newTestAuthority(t), filepath.Join(t.TempDir(), "credentials")
	issueToFile(t, authority, RoleServer, 1, path)
	credentials, err := LoadCredentials(path)
	require.NoError(t, err)
	expected := issueToFile(t, authority, RoleServer, 1, path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for isValid, data := range [][]byte{make([]byte, len(content)), content} {
		require.NoError(t, os.WriteFile(path, data, 0o600))
		require.NoError(t, os.Chtimes(path, time.Time{}, time.Unix(1, 0)))
		require.Equal(t, isValid == 1, credentials.Identity() == expected)
	}
}

func TestCertificateIsValidForItsHosts(t *testing.T) {
	authority := newTestAuthority(t)
	credentials, err := authority.Issue(RoleServer, 1, "192.0.2.1", "ns1.example")
	require.NoError(t, err)
	certificate, err := credentials.GetCertificate(nil)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(authority.CACertificate()))
	for host, expected := range map[string]bool{"192.0.2.1": true, "ns1.example": true, "ns2.example": false} {
		if _, err := certificate.Leaf.Verify(x509.VerifyOptions{Roots: roots, DNSName: host}); (err == nil) != expected {
			t.Errorf("verify host %s: error = %v, expected valid = %v", host, err, expected)
		}
	}
}

func TestIssueRejectsUnknownRole(t *testing.T) {
	if _, err := newTestAuthority(t).Issue("owner", 1); err == nil || !strings.Contains(err.Error(), `"owner"`) {
		t.Errorf("error = %v, expected one that names the role", err)
	}
}

func FuzzParseCredentials(f *testing.F) {
	credentials, err := newTestAuthority(f).Issue(RoleAdmin, 1)
	require.NoError(f, err)
	encoded, err := json.Marshal(credentials)
	require.NoError(f, err)
	f.Add(encoded)
	f.Add([]byte(`{"format":1}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		if parsed, err := ParseCredentials(data); err == nil && len(parsed.DatagramSecret()) != DatagramSecretSize {
			t.Errorf("accepted a secret of %d bytes", len(parsed.DatagramSecret()))
		}
	})
}

// A machine can boot with a clock that is years behind.
func TestClockThatIsBehindAcceptsCertificates(t *testing.T) {
	authority := newTestAuthority(t)
	credentials, err := authority.Issue(RoleServer, 1)
	require.NoError(t, err)
	certificate := credentials.bundle.keyPair.Leaf
	_, err = authority.bundle.verify(certificate, time.Unix(0, 0))
	require.NoError(t, err)
	_, err = authority.bundle.verify(certificate, certificate.NotAfter.Add(time.Second))
	require.ErrorContains(t, err, "expired")
	_, err = newTestAuthority(t).bundle.verify(certificate, time.Unix(0, 0))
	require.ErrorContains(t, err, "unknown authority")
}
