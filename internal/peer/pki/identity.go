// Package pki creates a cluster's certificate authority, issues the credentials of its servers,
// gateways and administrators, and builds the TLS configurations that verify them.
package pki

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Role says what the subject of a certificate is.
type Role string

// The roles. RoleServer is that of the core.
const (
	RoleServer  Role = "server"
	RoleGateway Role = "gateway"
	RoleAdmin   Role = "admin"
	RoleCell    Role = "cell"
)

var (
	// WriterRoles may change records.
	WriterRoles = []Role{RoleServer, RoleGateway, RoleAdmin}
	// AllRoles adds the servers of cells, which may only read.
	AllRoles = []Role{RoleServer, RoleGateway, RoleAdmin, RoleCell}
)

// IsServer reports whether the subject has a kv.ServerID, and accepts peer connections.
func (r Role) IsServer() bool { return r == RoleServer || r == RoleCell }

func (r Role) validate() error {
	if !slices.Contains(AllRoles, r) {
		return fmt.Errorf("role %q, expected one of %q", r, AllRoles)
	}
	return nil
}

// Identity is what a certificate says about its subject.
type Identity struct {
	Role Role
	// ID is the kv.ServerID of a server. Gateways and administrators are numbered separately.
	ID uint32
	// Realm names the cells that share a datagram secret. It is set only for RoleCell.
	Realm string
	// Serial identifies this one certificate, in lower-case hexadecimal.
	Serial string
}

// String returns a name such as "server-3".
func (i Identity) String() string { return fmt.Sprintf("%s-%d", i.Role, i.ID) }

// GetIdentity returns the identity in certificate. It does not verify the certificate.
func GetIdentity(certificate *x509.Certificate) (Identity, error) {
	subject := certificate.Subject
	id, err := strconv.ParseUint(subject.SerialNumber, 10, 32)
	if err != nil || len(subject.OrganizationalUnit) != 1 {
		return Identity{}, fmt.Errorf("certificate subject %q has no role and ID", subject)
	}
	identity := Identity{Role: Role(subject.OrganizationalUnit[0]), ID: uint32(id), Serial: certificate.SerialNumber.Text(16)}
	if identity.Realm = strings.Join(subject.Locality, ""); (identity.Realm != "") != (identity.Role == RoleCell) {
		return Identity{}, fmt.Errorf("certificate subject %q has role %s and realm %q", subject, identity.Role, identity.Realm)
	}
	return identity, identity.Role.validate()
}
