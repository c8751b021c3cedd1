package config

import (
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"path/filepath"

	"github.com/stripedns/stripedns/internal/base/secretfile"
	"github.com/stripedns/stripedns/internal/kv"
)

// ClusterFileName is the name of the file that `dev` and `init` write for administrators.
const ClusterFileName = "cluster.json"

// Cluster is the content of cluster.json: addresses and secrets that give full access to a cluster.
type Cluster struct {
	// TSIG may change any name.
	TSIG     TSIG   `json:"tsig"`
	APIToken string `json:"api_token"`
	// Nodes lists only the servers of the core.
	Nodes    []Node `json:"nodes"`
	Gateways []Node `json:"gateways"`
	Cells    []Cell `json:"cells,omitempty"`
	// Settings is the [config] table of the inventory, as TOML. A process that is added later starts from it.
	Settings string `json:"settings,omitempty"`
	// CACertificate is the PEM certificate that signs those of the HTTP and peer listeners.
	CACertificate string `json:"ca_certificate,omitempty"`
	// Credentials is the content of a credentials file with the admin role.
	Credentials json.RawMessage `json:"credentials,omitempty"`
	// Authority is the file with the key that signs certificates. Only commands that issue a
	// certificate read it. LoadCluster resolves it relative to cluster.json.
	Authority string `json:"authority,omitempty"`
}

// Cell lists the servers of one cell.
type Cell struct {
	Name    string `json:"name"`
	Servers []Node `json:"servers"`
}

// Node is a server or a gateway. Only `dev` fills in PID, DataDir, Command and Log.
type Node struct {
	ID            kv.ServerID `json:"id"`
	PID           int         `json:"pid,omitempty"`
	FailureDomain string      `json:"failure_domain,omitempty"`
	DNS           string      `json:"dns"`
	HTTP          string      `json:"http"`
	Peer          string      `json:"peer,omitempty"`
	DataDir       string      `json:"data_dir,omitempty"`
	// Command restarts the process, from any working directory and with any environment.
	Command []string `json:"command,omitempty"`
	// Log is the file that receives the output of the process that `dev` started.
	Log string `json:"log,omitempty"`
	// Serials lists the certificates issued to a gateway, so that they can be revoked when it is
	// lost. A server's are revoked by its ID.
	Serials []string `json:"certificate_serials,omitempty"`
}

// LoadCluster reads the cluster.json at path. It ignores fields that it does not know.
func LoadCluster(path string) (*Cluster, error) {
	content, err := readText(path)
	if err != nil {
		return nil, err
	}
	var cluster Cluster
	if err := json.Unmarshal(content, &cluster); err != nil {
		return nil, &FileError{Path: path, Err: fmt.Errorf("not a cluster file: %w", err)}
	}
	if len(cluster.Nodes) == 0 {
		return nil, &FileError{Path: path, Err: errors.New(`not a cluster file: "nodes" is missing or empty`)}
	}
	cluster.Authority = resolvePath(filepath.Dir(path), cluster.Authority)
	return &cluster, nil
}

// Save replaces the file at path atomically, with mode 0600.
func (c *Cluster) Save(path string) error {
	saved := *c
	if relative, err := filepath.Rel(filepath.Dir(path), c.Authority); err == nil && filepath.IsLocal(relative) {
		saved.Authority = relative
	}
	if saved.Gateways == nil {
		saved.Gateways = []Node{}
	}
	content, err := json.MarshalIndent(saved, "", "  ")
	if err != nil {
		return err
	}
	return secretfile.Write(path, append(content, '\n'))
}

// AllNodes iterates over the servers of the core, the gateways, and then the servers of the cells.
func (c *Cluster) AllNodes() iter.Seq2[Role, *Node] {
	return func(yield func(Role, *Node) bool) {
		yieldAll := func(role Role, nodes []Node) bool {
			for i := range nodes {
				if !yield(role, &nodes[i]) {
					return false
				}
			}
			return true
		}
		continues := yieldAll(RoleServer, c.Nodes) && yieldAll(RoleGateway, c.Gateways)
		for _, cell := range c.Cells {
			continues = continues && yieldAll(RoleServer, cell.Servers)
		}
	}
}

// FindNode returns the server or gateway with this ID, or nil.
func (c *Cluster) FindNode(role Role, id kv.ServerID) *Node {
	for candidateRole, node := range c.AllNodes() {
		if candidateRole == role && node.ID == id {
			return node
		}
	}
	return nil
}

// EditCluster applies edit to the cluster file at path and saves the result. Concurrent edits are
// serialized.
func EditCluster(path string, edit func(*Cluster) error) error {
	lock, err := secretfile.Lock(path)
	if err != nil {
		return err
	}
	defer lock.Close()
	cluster, err := LoadCluster(path)
	if err != nil {
		return err
	}
	if err := edit(cluster); err != nil {
		return err
	}
	return cluster.Save(path)
}
