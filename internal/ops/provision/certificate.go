package provision

import (
	"errors"
	"fmt"
	"os"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

// adminID is the ID in the certificate of cluster.json.
const adminID = 1

// Rotation reports the replacement of one certificate.
type Rotation struct{ Old, New pki.Identity }

// loadAuthority returns the certificate authority that cluster refers to.
func loadAuthority(cluster *config.Cluster) (*pki.Authority, error) {
	if cluster.Authority == "" {
		return nil, errors.New(`the cluster file has no "authority", the file with the key that signs certificates`)
	}
	authority, err := pki.LoadAuthority(cluster.Authority)
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	if authority.CACertificate() != cluster.CACertificate {
		return nil, fmt.Errorf("%s is the certificate authority of another cluster", cluster.Authority)
	}
	return authority, nil
}

func issueAdminCredentials(cluster *config.Cluster, authority *pki.Authority, genesis *catalog.State) error {
	credentials, err := authority.Issue(pki.RoleAdmin, adminID)
	if err != nil {
		return err
	}
	genesis.AdminCertificateExpiry = catalog.UnixMilli(credentials.ExpiresAt().UnixMilli())
	cluster.Credentials, err = credentials.MarshalJSON()
	return err
}

// RotateCertificates replaces the key and certificate in each file of credentialsPaths, with the authority of the cluster file at
// clusterPath, and then those in that file if includesAdmin is set. The old ones stay valid. An invalid file changes no other.
// After a failed write, the result lists the replacements that were saved.
func RotateCertificates(clusterPath string, credentialsPaths []string, includesAdmin bool) (saved []Rotation, _ error) {
	var adminRotations []Rotation
	rotated, old := make([]*pki.Credentials, len(credentialsPaths)), make([]pki.Identity, len(credentialsPaths))
	err := config.EditCluster(clusterPath, func(cluster *config.Cluster) error {
		for index, path := range credentialsPaths {
			content, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			if rotated[index], old[index], err = reissue(cluster, content); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			identity := rotated[index].Identity()
			if gateway := cluster.FindNode(config.RoleGateway, kv.ServerID(identity.ID)); gateway != nil && identity.Role == pki.RoleGateway {
				gateway.Serials = append(gateway.Serials, identity.Serial)
			}
		}
		if !includesAdmin {
			return nil
		}
		credentials, identity, err := reissue(cluster, cluster.Credentials)
		if err == nil {
			adminRotations = []Rotation{{Old: identity, New: credentials.Identity()}}
			cluster.Credentials, err = credentials.MarshalJSON()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, path := range credentialsPaths {
		if err = rotated[index].Save(path); err != nil {
			break
		}
		saved = append(saved, Rotation{Old: old[index], New: rotated[index].Identity()})
	}
	return append(saved, adminRotations...), err
}

// reissue is pki.Authority.Reissue with the authority of cluster.
func reissue(cluster *config.Cluster, content []byte) (*pki.Credentials, pki.Identity, error) {
	authority, err := loadAuthority(cluster)
	if err != nil {
		return nil, pki.Identity{}, err
	}
	return authority.Reissue(content)
}
