// Package provision provisions the files of a cluster: for each server and gateway one directory that
// can be copied to its machine, and cluster.json and the certificate authority for administrators.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"github.com/stripedns/stripedns/internal/catalog"
	"github.com/stripedns/stripedns/internal/catalog/placement"
	"github.com/stripedns/stripedns/internal/config"
	"github.com/stripedns/stripedns/internal/dns/signer"
	"github.com/stripedns/stripedns/internal/kv"
)

// The ports of a Member that has only an Address.
const (
	DefaultDNSPort  = 53
	DefaultHTTPPort = 8053
	DefaultPeerPort = 7053
)

// maxPlannedServers is the largest fleet that gets its full number of shards.
const maxPlannedServers = placement.MaxShardCount * kv.GroupSize / placement.ShardsPerServer

// minDefaultPlannedServers gives 120 shards. Each needs 5 servers, so a cluster that starts small can
// grow to 600. More shards would batch the updates of a small cluster worse; see journal/fleet-changes.md.
const minDefaultPlannedServers = 60

// Inventory describes a new cluster.
type Inventory struct {
	// PlannedServers is the size that the fleet will grow to. It fixes the number of shards.
	// The default is ChoosePlannedServers(minDefaultPlannedServers), so that the shards divide evenly.
	PlannedServers int `toml:"planned_servers"`
	// GroupsPerServer sets placement.Options.GroupsPerServer; 0 selects its default. More groups
	// spread a failed server's load wider, but random failures take a quorum more often. Raise it
	// only if a server's partners lack the capacity for that load; see journal/partners-per-server.md.
	GroupsPerServer int `toml:"groups_per_server"`
	// TrustsGateways sets catalog.State.TrustsGateways.
	TrustsGateways bool `toml:"trust_gateways"`
	// Servers receive the IDs 1, 2, ... in this order. So do Gateways.
	Servers  []Member `toml:"server"`
	Gateways []Member `toml:"gateway"`
	// Cells make Servers the core. Their servers receive the IDs after those of Servers.
	Cells []Cell `toml:"cell"`
	// Config holds the settings that every process shares.
	Config config.Config `toml:"config"`
}

func (i *Inventory) getPlannedServers() int {
	return cmp.Or(i.PlannedServers, i.ChoosePlannedServers(minDefaultPlannedServers))
}

// Member describes the addresses of one server or gateway.
type Member struct {
	catalog.Label
	// FailureDomain names the site, rack or provider of a server. A cluster has exactly 5.
	// It is optional for a gateway, whose reads are then relayed by the servers of that domain.
	FailureDomain string `toml:"failure_domain"`
	// Address is the IP address of the machine. It supplies each address below that is unset.
	Address netip.Addr       `toml:"address"`
	DNS     []netip.AddrPort `toml:"dns"`
	HTTP    netip.AddrPort   `toml:"http"`
	Peer    netip.AddrPort   `toml:"peer"`
}

// LoadInventory reads the TOML file at path.
func LoadInventory(path string) (*Inventory, error) {
	inventory := &Inventory{Config: config.Default()}
	if err := config.DecodeTOMLFile(path, inventory); err != nil {
		return nil, err
	}
	if _, _, err := inventory.planProcesses(); err != nil {
		return nil, &config.FileError{Path: path, Err: err}
	}
	return inventory, nil
}

// planProcesses validates the inventory and returns its servers, its gateways, and then the servers of its cells.
func (i *Inventory) planProcesses() (processes []*process, domains [kv.GroupSize]string, err error) {
	if err := checkTemplate(&i.Config); err != nil {
		return nil, domains, err
	}
	if i.PlannedServers != 0 && (i.PlannedServers < len(i.Servers) || i.PlannedServers > maxPlannedServers) {
		return nil, domains, fmt.Errorf("planned_servers is %d, expected %d to %d", i.PlannedServers, len(i.Servers), maxPlannedServers)
	}
	if i.GroupsPerServer < 0 || i.GroupsPerServer > placement.ShardsPerServer {
		return nil, domains, fmt.Errorf("groups_per_server is %d, expected 1 to %d", i.GroupsPerServer, placement.ShardsPerServer)
	}
	owners := addressOwners{}
	for index, member := range slices.Concat(i.Servers, i.Gateways) {
		role, id := config.RoleServer, index+1
		if index >= len(i.Servers) {
			role, id = config.RoleGateway, id-len(i.Servers)
		}
		planned, err := planProcess(i.Config, role, uint32(id), member)
		if err == nil {
			err = owners.add(role, &planned.node)
		}
		if err != nil {
			return nil, domains, fmt.Errorf("%s %d: %w", role, id, err)
		}
		processes = append(processes, planned)
	}
	if domains, err = listFailureDomains("server", i.Servers); err != nil {
		return nil, domains, err
	}
	for _, planned := range processes {
		if index := findDomain(domains[:], planned.node.FailureDomain); index >= 0 {
			planned.node.FailureDomain = domains[index]
		}
		if err := planned.setGatewayDomain(domains); err != nil {
			return nil, domains, fmt.Errorf("gateway %d: %w", planned.config.ID, err)
		}
	}
	cellServers, err := i.planCells(owners)
	return append(processes, cellServers...), domains, err
}

func checkTemplate(template *config.Config) error {
	if template.ID != 0 || template.Cell != "" || len(template.DNS) > 0 || template.HTTP.IsValid() || template.Peer.IsValid() {
		return errors.New("[config] applies to every process, so it takes no id, cell, dns, http or peer")
	}
	return nil
}

// setGatewayDomain copies the failure domain of a gateway, if it has one, into its configuration.
func (p *process) setGatewayDomain(domains [kv.GroupSize]string) error {
	if p.config.Role != config.RoleGateway || p.node.FailureDomain == "" {
		return nil
	}
	index := findDomain(domains[:], p.node.FailureDomain)
	if index < 0 {
		return fmt.Errorf("failure domain is %q, expected one of %q", p.node.FailureDomain, domains)
	}
	p.config.FailureDomain = domains[index]
	return nil
}

// listFailureDomains returns the domains of servers, the entries of the TOML array key, in the order of their first appearance.
func listFailureDomains(key string, servers []Member) (domains [kv.GroupSize]string, err error) {
	var names []string
	for _, server := range servers {
		if findDomain(names, server.FailureDomain) < 0 {
			names = append(names, strings.TrimSpace(server.FailureDomain))
		}
	}
	if len(names) != kv.GroupSize {
		return domains, fmt.Errorf("the [[%s]] entries name %d failure domains %q, expected exactly %d", key, len(names), names, kv.GroupSize)
	}
	return [kv.GroupSize]string(names), nil
}

// findDomain returns the index of name in domains, or -1. Letter case and spaces do not
// make another domain: otherwise one rack could hold two members of a group.
func findDomain(domains []string, name string) int {
	if index := slices.Index(domains, name); index >= 0 {
		return index // A cluster of format 1 can have domains that differ in nothing else.
	}
	return slices.IndexFunc(domains, func(domain string) bool { return strings.EqualFold(removeSpaces(domain), removeSpaces(name)) })
}

func removeSpaces(text string) string { return strings.Join(strings.Fields(text), "") }

// addressOwners maps each HTTP and peer address to its process. DNS addresses are left out,
// because processes may share an anycast address.
type addressOwners map[string]string

func (o addressOwners) add(role config.Role, node *config.Node) error {
	for _, address := range []string{node.HTTP, node.Peer} {
		if owner, exists := o[address]; exists && address != "" {
			return fmt.Errorf("address %s belongs to %s", address, owner)
		}
		o[address] = fmt.Sprintf("%s %d", role, node.ID)
	}
	return nil
}

// process is a server or gateway that is ready to be written. The paths of config are relative.
type process struct {
	// signingSecret is nil unless the process is a signer.
	signingSecret *signer.Secret
	// tsigSecret is the secret of the admin key for a founding server, if the catalog lacks it.
	tsigSecret []byte
	// label is that of a server.
	label  catalog.Label
	config config.Config
	node   config.Node
	// hosts are the addresses under which HTTPS clients reach the process.
	hosts []string
}

func planProcess(template config.Config, role config.Role, id uint32, member Member) (*process, error) {
	if err := member.applyDefaults(role); err != nil {
		return nil, err
	}
	planned := &process{config: template, hosts: []string{member.advertise(member.HTTP).Addr().String()}}
	planned.config.Role, planned.config.ID = role, id
	planned.config.DNS, planned.config.HTTP, planned.config.Peer = member.DNS, member.HTTP, member.Peer
	planned.config.DataDir = ""
	planned.node = config.Node{
		ID: kv.ServerID(id), FailureDomain: member.FailureDomain,
		DNS: member.advertise(member.DNS[0]).String(), HTTP: member.advertise(member.HTTP).String(),
	}
	if planned.config.IsCoreServer() {
		planned.config.DataDir = cmp.Or(template.DataDir, "data")
	}
	if role == config.RoleServer {
		planned.node.Peer, planned.label = member.advertise(member.Peer).String(), member.Label
	} else {
		planned.config.Name, planned.config.Site = cmp.Or(member.Name, template.Name), cmp.Or(member.Site, template.Site)
	}
	return planned, cmp.Or(member.Validate(), planned.config.Validate())
}

func (m *Member) applyDefaults(role config.Role) error {
	m.Address = cmp.Or(m.Address, m.Peer.Addr(), m.HTTP.Addr())
	switch {
	case !m.Address.IsValid() || m.Address.IsUnspecified():
		return errors.New("address is required: the IP address at which other machines reach this one")
	case role == config.RoleServer && m.FailureDomain == "":
		return errors.New("failure_domain is required")
	}
	if len(m.DNS) == 0 {
		m.DNS = []netip.AddrPort{netip.AddrPortFrom(m.Address, DefaultDNSPort)}
	}
	m.HTTP = cmp.Or(m.HTTP, netip.AddrPortFrom(m.Address, DefaultHTTPPort))
	if role == config.RoleServer {
		m.Peer = cmp.Or(m.Peer, netip.AddrPortFrom(m.Address, DefaultPeerPort))
	}
	return nil
}

// advertise returns the address at which others reach a listener that may be bound to a wildcard.
func (m *Member) advertise(listener netip.AddrPort) netip.AddrPort {
	if listener.Addr().IsUnspecified() {
		return netip.AddrPortFrom(m.Address, listener.Port())
	}
	return listener
}
