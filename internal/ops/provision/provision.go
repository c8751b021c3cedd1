package provision

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/access"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/dns/tsigstore"
	"github.com/stripedns/stripedns/internal/kv"
	"github.com/stripedns/stripedns/internal/kv/storageloop"
	"github.com/stripedns/stripedns/internal/peer/pki"
)

const (
	// ConfigFileName is the name of the configuration file in the directory of a process.
	ConfigFileName = "config.toml"
	// AdminName is the name of the TSIG key and of the API token in cluster.json.
	AdminName = "admin"

	// AuthorityFileName is the name of the file, beside cluster.json, with the key that signs certificates.
	AuthorityFileName = "authority.json"
	// SigningSecretFileName is the name of the file with the signing secret, beside cluster.json and in the directory of each signer.
	SigningSecretFileName = "signing-secret"
	// provisionConcurrency hides the latency of disk syncs.
	provisionConcurrency = 64
)

// FormatDirectoryName returns the name of the directory of a process, such as "node3" or "gateway1".
func FormatDirectoryName(role config.Role, id kv.ServerID) string {
	if role == config.RoleServer {
		return fmt.Sprintf("node%d", id)
	}
	return fmt.Sprintf("%s%d", role, id)
}

// Provision creates a new cluster in directory: a subdirectory for each process, the certificate
// authority, and last the cluster file called clusterFileName. It overwrites nothing, and removes
// what it has created if it fails.
func Provision(ctx context.Context, inventory *Inventory, directory, clusterFileName string) (_ *config.Cluster, err error) {
	processes, domains, err := inventory.planProcesses()
	if err != nil {
		return nil, err
	}
	if err := checkRelocatable(&inventory.Config); err != nil {
		return nil, err
	}
	clusterPath, authorityPath := filepath.Join(directory, clusterFileName), filepath.Join(directory, AuthorityFileName)
	secretPath := filepath.Join(directory, SigningSecretFileName)
	paths := []string{clusterPath, authorityPath, secretPath}
	if checkAbsent(paths...) != nil {
		return nil, fmt.Errorf("%s already exists with the files of a cluster: choose another directory, or rename this one, and keep its %s, "+
			"without which the backups of that cluster cannot be restored", directory, SigningSecretFileName)
	}
	for _, planned := range processes {
		paths = append(paths, planned.getDirectory(directory))
	}
	if err := cmp.Or(checkAbsent(paths...), secretfile.CreateDirectory(directory)); err != nil {
		return nil, err
	}
	defer func() { removeOnError(err, paths...) }()

	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	cluster, genesis, err := createGenesis(processes, domains, inventory)
	if err != nil {
		return nil, err
	}
	if cluster.Settings, err = inventory.Config.EncodeChanges(); err != nil {
		return nil, err
	}
	authority = authority.WithClusterID(genesis.HashSecret.GetClusterID())
	if err := issueAdminCredentials(cluster, authority, genesis); err != nil {
		return nil, err
	}
	secret := signer.NewSecret()
	genesis.Signers = slices.Clone(genesis.Groups[kv.CatalogShard].Servers[:])
	for _, planned := range processes {
		if planned.config.Role == config.RoleServer && slices.Contains(genesis.Signers, planned.node.ID) {
			planned.signingSecret = &secret
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(provisionConcurrency)
	for _, planned := range processes {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return planned.provision(planned.getDirectory(directory), authority, genesis)
		})
	}
	cluster.Authority, cluster.CACertificate = authorityPath, authority.CACertificate()
	if err := cmp.Or(group.Wait(), authority.Save(authorityPath), secret.Save(secretPath)); err != nil {
		return nil, err
	}
	for _, planned := range processes {
		planned.addTo(cluster)
	}
	return cluster, cluster.Save(clusterPath)
}

// createGenesis returns the first catalog, and the cluster file without its processes and certificates.
func createGenesis(processes []*process, domains [kv.GroupSize]string, inventory *Inventory) (*config.Cluster, *catalog.State, error) {
	key := access.NewTSIGKey(AdminName, access.Scope{})
	tokenCredential, token := access.NewAPIToken(AdminName, access.Scope{})
	cluster := &config.Cluster{TSIG: DescribeKey(&key), APIToken: token}
	var withheldSecret []byte
	if !inventory.TrustsGateways {
		withheldSecret, key = key.Secret, tsigstore.Withhold(key)
	}
	genesis := catalog.Genesis{
		TrustsGateways: inventory.TrustsGateways,
		FailureDomains: domains,
		Placement:      placement.Options{ShardCount: placement.ChooseShardCount(inventory.getPlannedServers()), GroupsPerServer: inventory.GroupsPerServer},
		Credentials:    []access.Credential{key, tokenCredential},
	}
	for _, planned := range processes {
		if planned.config.IsCoreServer() {
			planned.tsigSecret = withheldSecret
			genesis.Servers = append(genesis.Servers, planned.describeServer(domains))
		}
	}
	var err error
	if genesis.Cells, err = inventory.describeCells(processes); err != nil {
		return nil, nil, err
	}
	state, err := catalog.NewGenesis(genesis)
	return cluster, state, err
}

// DescribeKey returns a TSIG key in the form that clients use.
func DescribeKey(key *access.Credential) config.TSIG {
	return config.TSIG{
		Name:      key.Name,
		Algorithm: strings.TrimSuffix(key.Algorithm, "."),
		Secret:    base64.StdEncoding.EncodeToString(key.Secret),
	}
}

func (p *process) getDirectory(parent string) string {
	return filepath.Join(parent, FormatDirectoryName(p.config.Role, p.node.ID))
}

func (p *process) addTo(cluster *config.Cluster) {
	switch {
	case p.config.Role == config.RoleGateway:
		cluster.Gateways = append(cluster.Gateways, p.node)
	case p.config.IsCoreServer():
		cluster.Nodes = append(cluster.Nodes, p.node)
	default:
		index := slices.IndexFunc(cluster.Cells, func(cell config.Cell) bool { return cell.Name == p.config.Cell })
		if index < 0 {
			index, cluster.Cells = len(cluster.Cells), append(cluster.Cells, config.Cell{Name: p.config.Cell})
		}
		cluster.Cells[index].Servers = append(cluster.Cells[index].Servers, p.node)
	}
}

func (p *process) describeServer(domains [kv.GroupSize]string) catalog.Server {
	return catalog.Server{
		ID: p.node.ID, Domain: kv.Slot(slices.Index(domains[:], p.node.FailureDomain)),
		Peer: p.node.Peer, DNS: p.node.DNS, HTTP: p.node.HTTP, Label: p.label,
	}
}

// provision writes the directory of a founding member of a cluster.
func (p *process) provision(directory string, authority *pki.Authority, genesis *catalog.State) error {
	loaded, err := p.write(directory, authority, genesis)
	if err != nil || !loaded.IsCoreServer() {
		return err
	}
	if p.tsigSecret != nil {
		if err := tsigstore.WriteSecret(loaded.TSIGDirectory(), p.tsigSecret); err != nil {
			return err
		}
	}
	return storageloop.Bootstrap(loaded.DataDir, loaded.MarkerPath(), genesis.HashSecret.GetClusterID(), p.node.ID, genesis.Groups)
}

// write creates directory with the configuration, the credentials and state, but no Raft state.
func (p *process) write(directory string, authority *pki.Authority, state *catalog.State) (*config.Config, error) {
	if len(p.config.Seeds) == 0 {
		p.config.Seeds = listSeeds(state)
	}
	path := filepath.Join(directory, ConfigFileName)
	if err := cmp.Or(secretfile.CreateDirectory(directory), p.writeSigningSecret(directory), p.config.Save(path)); err != nil {
		return nil, err
	}
	loaded, err := config.Load(path)
	if err != nil {
		return nil, err
	}
	subject := pki.Identity{Role: getCertificateRole(&loaded), ID: loaded.ID}
	if cell := state.FindCell(loaded.Cell); cell != nil {
		subject.Realm = cell.GetRealm()
	}
	credentials, err := authority.IssueFor(subject, p.hosts...)
	if err != nil {
		return nil, err
	}
	if loaded.Role == config.RoleGateway {
		p.node.Serials = []string{credentials.Identity().Serial}
	}
	return &loaded, cmp.Or(
		credentials.Save(loaded.Credentials),
		secretfile.CreateDirectory(loaded.StateDir),
		catalog.WriteStateFile(loaded.GenesisPath(), state.Redact(subject.Realm)),
	)
}

// writeSigningSecret makes the process a signer if it is to be one, and otherwise none.
func (p *process) writeSigningSecret(directory string) error {
	if p.config.SigningSecret = ""; p.signingSecret == nil {
		return os.RemoveAll(filepath.Join(directory, SigningSecretFileName)) // An incomplete addition can have left one.
	}
	p.config.SigningSecret = SigningSecretFileName
	return p.signingSecret.Save(filepath.Join(directory, SigningSecretFileName))
}

// listSeeds returns the peer addresses of the metadata group: one server in each failure domain.
func listSeeds(state *catalog.State) []netip.AddrPort {
	var seeds []netip.AddrPort
	for _, id := range state.Groups[kv.CatalogShard].Servers {
		if address, err := netip.ParseAddrPort(state.FindServer(id).Peer); err == nil {
			seeds = append(seeds, address)
		}
	}
	return seeds
}

// checkRelocatable rejects a template that would make provisioning write outside the directory of a process.
func checkRelocatable(template *config.Config) error {
	for _, path := range []string{cmp.Or(template.DataDir, "data"), template.StateDir, template.Credentials} {
		if !filepath.IsLocal(path) {
			return fmt.Errorf("path %q is outside the directory of the process: move the files and edit %s after provisioning", path, ConfigFileName)
		}
	}
	return nil
}

func checkAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return fmt.Errorf("%s already exists: choose another directory, or remove it", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func removeOnError(err error, paths ...string) {
	if err == nil {
		return
	}
	for _, path := range paths {
		_ = os.RemoveAll(path) // err is the one to report.
	}
}
