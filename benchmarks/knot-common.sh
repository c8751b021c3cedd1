# shellcheck shell=bash
# Functions for the scripts that run Knot DNS as a primary or a secondary. Source common.sh first.
# shellcheck disable=SC2154 # common.sh assigns the lower-case variables.
(cd "$repository" && go build -o "$work_directory/transferlag" ./benchmarks/transferlag)
secret=$(head -c 32 /dev/urandom | base64)
echo "key bench. { algorithm hmac-sha256; secret \"$secret\"; };" >"$work_directory/bench.key"

run_command() { "$STRIPEDNS" "$@" --cluster "$cluster_file" >>"$OUTPUT_DIRECTORY/commands.log" 2>&1; }
has_zone() { dig @127.0.0.1 -p "$1" +tries=1 +time=1 "$2" SOA | grep 'status: NOERROR'; }

# start_peer PORT REMOTE_PORT ZONE_SETTING ZONE... starts Knot DNS, and waits until it serves the zones.
# PEER_SECTIONS adds to its configuration.
start_peer() {
  local directory zone
  directory=$(mktemp -d "$work_directory/knotXXXX")
  cat >"$directory/knot.conf" <<CONFIG
server:
  listen: 127.0.0.1@$1
  rundir: $directory
  background-workers: 8
database:
  storage: $directory
key:
  - id: bench.
    algorithm: hmac-sha256
    secret: $secret
remote:
  - id: other
    address: 127.0.0.1@$2
    key: bench.
${PEER_SECTIONS:-}
acl:
  - id: signed
    key: bench.
    action: [transfer, update, notify]
  - id: unsigned
    address: 127.0.0.1
    action: notify
template:
  - id: default
    storage: $directory
    acl: [signed, unsigned]
    zonefile-sync: -1
    journal-max-depth: 100000
    journal-max-usage: 1G
$3
zone:
$(printf '  - domain: %s\n' "${@:4}")
CONFIG
  start_process "knot-$1" knotd --config "$directory/knot.conf"
  for zone in "${@:4}"; do wait_until has_zone "$1" "$zone"; done
}
