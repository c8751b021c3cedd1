#!/usr/bin/env bash
# Creates the files that machine.sh needs on every machine of a fleet.
#
#   prepare.sh BUNDLE ADDRESS_FILE NAME[=BINARY[=INVENTORY_PREFIX]]...
#
# ADDRESS_FILE has one IPv4 address per line, and a multiple of 5 lines. Each fifth of the lines is one failure domain.
# Each NAME becomes a separate cluster on its own ports, which runs BINARY or else the checkout. A further call builds the
# checkout again, and adds any clusters that it names.
# INVENTORY_PREFIX is TOML for the top of the inventory, such as "groups_per_server=1".
# SERVERS_PER_MACHINE (default 1) gives a few machines the servers of a larger fleet.
# THREADS (default 0, for all cores) should then be each server's share of a machine's cores.
# With CORE_SIZE, the first machines of each domain hold that many servers of the core, and the others form cells of
# CELL_SIZE (default 30) servers. Each TRUST_GROUP_SIZE (default 1) of those trust each other. Copy the directory BUNDLE to every machine afterwards.
set -euo pipefail
bundle=$1
mapfile -t addresses <"$2"
shift 2
repository=$(realpath "$(dirname "$0")/../..")
servers_per_machine=${SERVERS_PER_MACHINE:-1} machine_count=${#addresses[@]}
server_count=$((machine_count * servers_per_machine))
core_size=${CORE_SIZE:-$server_count} cell_size=${CELL_SIZE:-30}

exit_with_error() { echo "$*" >&2 && exit 1; }
((machine_count > 0 && machine_count % 5 == 0)) || exit_with_error "the address file has $machine_count lines, expected a multiple of 5"
((core_size > 0 && core_size <= server_count && core_size % (5 * servers_per_machine) == 0)) ||
  exit_with_error "CORE_SIZE is $core_size, expected a multiple of $((5 * servers_per_machine)) up to $server_count"
((cell_size > 0 && cell_size % 5 == 0 && (server_count - core_size) % cell_size == 0)) ||
  exit_with_error "CELL_SIZE is $cell_size, expected a multiple of 5 that divides the $((server_count - core_size)) servers outside the core"

# print_servers FIRST_PORT prints the inventory's servers by their position in the domain, which keeps those of a cell together.
print_servers() {
  local position domain port cell_index table=server
  for ((position = 0; position < server_count / 5; position++)); do
    if ((5 * position >= core_size && (5 * position - core_size) % cell_size == 0)); then
      cell_index=$(((5 * position - core_size) / cell_size))
      printf '[[cell]]\nname = "cell%d"\ntrust_group = "group%d"\n' $((cell_index + 1)) $((cell_index / ${TRUST_GROUP_SIZE:-1} + 1))
      table=cell.server
    fi
    port=$(($1 + 3 * (position % servers_per_machine)))
    for domain in 0 1 2 3 4; do
      printf '[[%s]]\nfailure_domain = "fd%d"\naddress = "%s"\ndns = ["0.0.0.0:%d"]\nhttp = "0.0.0.0:%d"\npeer = "0.0.0.0:%d"\n' \
        "$table" "$domain" "${addresses[domain * machine_count / 5 + position / servers_per_machine]}" "$port" $((port + 1)) $((port + 2))
    done
  done
}

mkdir -p "$bundle"
bundle=$(realpath "$bundle")
printf '%s\n' "${addresses[@]}" >"$bundle/addresses"
cp "$repository/benchmarks/machines/machine.sh" "$bundle"
go build -C "$repository" -ldflags=-s -o "$bundle/generator" ./cmd/stripedns
go build -C "$repository" -ldflags=-s -o "$bundle/machinetool" ./benchmarks/machines/machinetool

for build in "$@"; do
  IFS='=' read -r name binary inventory_prefix <<<"$build"
  port=$((5300 + 100 * $(find "$bundle" -name deployment.tar.gz | wc -l)))
  mkdir "$bundle/$name"
  [[ -z $binary ]] || cp "$binary" "$bundle/$name/stripedns"
  {
    printf '%s\nconfig.pprof = true\nconfig.limits.exempt_loopback = true\nconfig.threads = %d\n' "$inventory_prefix" "${THREADS:-0}"
    print_servers "$port"
  } >"$bundle/$name/inventory.toml"
  "${binary:-$bundle/generator}" init --dir "$bundle/$name/deployment" "$bundle/$name/inventory.toml" >/dev/null 2>"$bundle/$name/init.log" ||
    exit_with_error "$(<"$bundle/$name/init.log")"
  # Each line has a server's machine, ID, site and DNS port.
  jq -r '({name: "core", servers: .nodes}, .cells[]?) | .name as $site | .servers[] | "\(.dns | sub(":"; " ")) \(.id) \($site)"' \
    "$bundle/$name/deployment/cluster.json" |
    awk 'NR == FNR { machines[$1] = NR - 1; next } { print machines[$1], $3, $4, $2 }' "$bundle/addresses" - >"$bundle/$name/servers"
  tar -C "$bundle/$name/deployment" -czf "$bundle/$name/deployment.tar.gz" .
  rm -r "$bundle/$name/deployment" "$bundle/$name/init.log"
done
