// Package config defines the files that configure a deployment: the TOML configuration of one
// server or gateway, and cluster.json, which gives commands access to a cluster.
package config

import (
	"log/slog"
	"net/netip"
	"path/filepath"
	"time"
)

// Role says whether a process stores records.
type Role string

// The roles of a process.
const (
	RoleServer  Role = "server"
	RoleGateway Role = "gateway"
)

// Config is the configuration of one server or gateway. After Load, every path is absolute.
type Config struct {
	// Role must match the command that starts the process.
	Role Role `toml:"role"`
	// ID is the kv.ServerID of a server. Gateways are numbered separately, also from 1.
	ID uint32 `toml:"id"`
	// Cell names the cell of a server, which then holds its fragments only in RAM. It is empty in the core.
	Cell string `toml:"cell,omitempty"`
	// DNS lists the addresses on which queries and updates are served, over UDP and TCP.
	DNS []netip.AddrPort `toml:"dns"`
	// DNSOverTLS lists the addresses on which the same is served over TLS, as transfers by RFC 9103 need.
	DNSOverTLS []netip.AddrPort `toml:"dns_over_tls,omitempty"`
	// TransferSources holds the local address, for each address family, of NOTIFY and of requests to primaries and secondaries.
	TransferSources []netip.Addr `toml:"transfer_sources,omitempty"`
	// DrainDelay is how long a stopping process keeps serving while /readyz fails.
	DrainDelay Duration `toml:"drain_delay"`
	// HTTP is the listen address of the API, the dashboard, the metrics and the health checks.
	HTTP netip.AddrPort `toml:"http"`
	// Peer is the listen address, UDP and TCP, for the rest of the cluster. A gateway has none.
	Peer netip.AddrPort `toml:"peer,omitempty"`
	// Seeds lists peer addresses to ask for the catalog, besides those in the cached copy.
	Seeds []netip.AddrPort `toml:"seeds"`
	// DataDir holds the Raft logs and the fragments. A gateway or a cell server has none.
	DataDir string `toml:"data_dir,omitempty"`
	// StateDir holds the disk marker, the cached catalog and the genesis catalog. It lies
	// outside DataDir, so that an emptied or restored DataDir is detected.
	StateDir string `toml:"state_dir"`
	// Credentials is the file with the certificate and keys of this process.
	Credentials string `toml:"credentials"`
	// SigningSecret is the file with the secret that seals DNSSEC keys. A server that has one is a signer.
	SigningSecret string `toml:"signing_secret,omitempty"`
	// Threads sets GOMAXPROCS; 0 uses every core.
	Threads int `toml:"threads"`
	// DNSWorkers is the number of event loops that answer queries; 0 selects half of the threads.
	DNSWorkers int `toml:"dns_workers"`
	// ProxyNetworks lists the load balancers that send the PROXY protocol, version 2, to the DNS port.
	ProxyNetworks []netip.Prefix `toml:"proxy_networks,omitempty"`
	// KernelFilterInterfaces lists the network interfaces on which a flood is dropped before the IP stack,
	// at about a third of the cost (journal/kernel-filter.md). It is empty by default because the filter
	// needs privileges. Set it wherever the process may have them.
	KernelFilterInterfaces []string `toml:"kernel_filter_interfaces,omitempty"`
	// XDPInterfaces lists the network interfaces whose queries and responses bypass the IP stack, behind the same filter
	// (journal/af-xdp.md). It is empty by default because it needs privileges and bypasses the firewall. Set it on dedicated servers.
	XDPInterfaces []string `toml:"xdp_interfaces,omitempty"`
	// CookieSecrets replaces the cluster's own cookie secret. The first makes cookies, and all validate them.
	CookieSecrets []CookieSecret `toml:"cookie_secrets,omitempty"`
	// DelegateLookups has no effect. It is accepted because the first release wrote it into every file.
	DelegateLookups bool `toml:"delegate_lookups,omitempty"`
	// FailureDomain names the failure domain of a gateway, whose servers then relay its reads. A server's is in the catalog.
	FailureDomain string `toml:"failure_domain,omitempty"`
	// Name and Site label a gateway. A server's are in the catalog.
	Name string `toml:"name,omitempty"`
	Site string `toml:"site,omitempty"`
	// Pprof serves Go profiles under /debug/pprof/ on the HTTP address.
	Pprof bool `toml:"pprof"`

	Storage Storage `toml:"storage"`
	Limits  Limits  `toml:"limits"`
	TLS     TLS     `toml:"tls"`
	Log     Log     `toml:"log"`
	Dnstap  Dnstap  `toml:"dnstap,omitempty"`
}

// Storage configures the stored shards of a server.
type Storage struct {
	// WriteBufferMiB is the size of one of the up to 4 write buffers of the database.
	WriteBufferMiB int `toml:"write_buffer_mib"`
	// ElectionTimeout is how long a follower goes without a heartbeat before it campaigns.
	ElectionTimeout Duration `toml:"election_timeout"`
	// RebuildThrottle has no effect. Configurations of the first release contain it.
	RebuildThrottle bool `toml:"rebuild_throttle,omitempty"`
	// DeadServerTimeout is how long a server stays unreachable before its slots move; 0 means never.
	DeadServerTimeout Duration `toml:"dead_server_timeout"`
	// ScrubPause is the wait between two pages of the background verification of fragments.
	ScrubPause Duration `toml:"scrub_pause"`
}

// Limits protects the DNS port.
type Limits struct {
	// ResponsesPerSecond limits identical UDP responses to one network without a valid cookie; 0 means no limit.
	ResponsesPerSecond int `toml:"responses_per_second"`
	// ResponseBytesPerSecond limits all UDP responses to one network that has not proved its address; 0 selects the default.
	ResponseBytesPerSecond int `toml:"response_bytes_per_second,omitempty"`
	// ExemptLoopback applies no per-client limit to loopback clients.
	ExemptLoopback bool `toml:"exempt_loopback"`
	// ExemptNetworks lists further clients without a per-client limit.
	ExemptNetworks []netip.Prefix `toml:"exempt_networks,omitempty"`
	// MaxUDPSize is the largest UDP response in bytes.
	MaxUDPSize int `toml:"max_udp_size"`
	// LookupsPerSecond is the most lookups that this front end passes on to the cluster; 0 means no limit.
	LookupsPerSecond int `toml:"lookups_per_second"`
	// TCPConnections limits open DNS connections.
	TCPConnections int `toml:"tcp_connections"`
	// TCPConnectionsPerClient limits open DNS connections from one client.
	TCPConnectionsPerClient int `toml:"tcp_connections_per_client"`
	// TCPIdleTimeout closes a DNS connection that sends no complete request for this long.
	TCPIdleTimeout Duration `toml:"tcp_idle_timeout"`
}

// TLS configures the listeners of HTTPS and of DNS over TLS.
type TLS struct {
	// Certificate and Key are PEM files. If unset, the certificate in Credentials is used.
	Certificate string `toml:"certificate,omitempty"`
	Key         string `toml:"key,omitempty"`
	// AllowPlaintext also accepts HTTP without TLS. It is valid only on a loopback address.
	AllowPlaintext bool `toml:"allow_plaintext"`
}

// Log configures the log, which goes to standard error.
type Log struct {
	Level  slog.Level `toml:"level"`
	Format LogFormat  `toml:"format"`
}

// LogFormat selects a log/slog handler.
type LogFormat string

// The log formats.
const (
	LogText LogFormat = "text"
	LogJSON LogFormat = "json"
)

// Default returns the value of every key that a file may omit. Its paths are relative.
func Default() Config {
	return Config{
		Role:        RoleServer,
		StateDir:    "state",
		Credentials: "credentials.json",
		DrainDelay:  Duration{5 * time.Second},
		Storage: Storage{
			WriteBufferMiB:    8,
			ElectionTimeout:   Duration{300 * time.Millisecond},
			ScrubPause:        Duration{30 * time.Second},
			DeadServerTimeout: Duration{10 * time.Minute},
		},
		Limits: Limits{
			ResponsesPerSecond:      1000,
			MaxUDPSize:              1232,
			TCPConnections:          4096,
			TCPConnectionsPerClient: 64,
			TCPIdleTimeout:          Duration{10 * time.Second},
		},
		Log: Log{Level: slog.LevelInfo, Format: LogText},
	}
}

// IsCoreServer reports whether the process is a server with a disk, which takes part in Raft groups.
func (c *Config) IsCoreServer() bool { return c.Role == RoleServer && c.Cell == "" }

// GenesisPath returns the file that holds the catalog with which this process was provisioned.
func (c *Config) GenesisPath() string { return filepath.Join(c.StateDir, "genesis") }

// DeferredEntryPath returns the file that holds the catalog entry of a server that was provisioned without the metadata group.
func (c *Config) DeferredEntryPath() string { return filepath.Join(c.StateDir, "deferred-entry") }

// CatalogPath returns the file in which the newest known catalog is cached.
func (c *Config) CatalogPath() string { return filepath.Join(c.StateDir, "metadata") }

// MarkerPath returns the file that holds the disk marker.
func (c *Config) MarkerPath() string { return filepath.Join(c.StateDir, "marker") }

// GatewaysPath returns the file in which a server lists the gateways that have reported to it.
func (c *Config) GatewaysPath() string { return filepath.Join(c.StateDir, "gateways") }

// KeyDirectory returns the directory in which a signer keeps the sealed private keys.
func (c *Config) KeyDirectory() string { return filepath.Join(c.StateDir, "keys") }

// TSIGDirectory returns the directory in which a server keeps the TSIG secrets that are withheld from gateways.
func (c *Config) TSIGDirectory() string { return filepath.Join(c.StateDir, "tsig") }

// Load reads and validates the configuration file at path.
func Load(path string) (Config, error) {
	config := Default()
	if err := DecodeTOMLFile(path, &config); err != nil {
		return Config{}, err
	}
	return config.resolve(path)
}

// resolve returns a validated copy whose relative paths are resolved against the file at path.
func (c *Config) resolve(path string) (Config, error) {
	directory, err := filepath.Abs(filepath.Dir(path))
	if err != nil {
		return Config{}, err
	}
	resolved := *c
	for _, field := range []*string{&resolved.DataDir, &resolved.StateDir, &resolved.Credentials, &resolved.SigningSecret, &resolved.TLS.Certificate, &resolved.TLS.Key} {
		*field = resolvePath(directory, *field)
	}
	if err := resolved.Validate(); err != nil {
		return Config{}, &FileError{Path: path, Err: err}
	}
	return resolved, nil
}

func resolvePath(directory, path string) string {
	switch {
	case path == "":
		return ""
	case filepath.IsAbs(path):
		return filepath.Clean(path)
	default:
		return filepath.Join(directory, path)
	}
}
