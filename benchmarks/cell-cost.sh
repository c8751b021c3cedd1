#!/usr/bin/env bash
# Measures the CPU time and the peer bytes of a lookup in a cell of 30, at the rate that it has among 600 servers: without updates,
# with updates, and then with two domains paused. The bytes are those of all IP packets from or to the peer ports of the cell.
# NODES=30 DEV_FLAGS= measures 30 servers without cells. It needs root, and 32 cores for valid figures.
if [[ -z ${IS_IN_NAMESPACE:-} ]]; then
  IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"
fi
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=200000}" "${SECONDS_PER_LOAD:=6}" "${RATE:=111000}" "${UPDATE_RATE:=1000}" "${DEV_FLAGS=--cells 1 --cell-size 30}"
require_programs ip nft
ip link set lo up
split_cores 25 $((($(nproc) + 4) / 5))
zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

# list_servers DOMAINS FILTER joins the values of the jq filter for the measured servers in those failure domains.
list_servers() { jq -r "[(.cells[0].servers // .nodes)[] | select(.failure_domain | test(\"[$1]\$\")) | $2] | join(\",\")" "$cluster_file"; }

start_byte_counter() {
  local ports
  ports=$(list_servers 0-4 '.peer | sub(".*:"; "")')
  nft -f - <<RULES
flush ruleset
table ip peers {
  counter traffic {}
  chain input {
    type filter hook input priority 0
    meta l4proto { udp, tcp } th dport { $ports } counter name traffic accept
    meta l4proto { udp, tcp } th sport { $ports } counter name traffic
  }
}
RULES
}

# measure_case LABEL DOMAINS UPDATE_RATE
measure_case() {
  local name=${1// /-}-$repeat lookup_count=$((RATE * SECONDS_PER_LOAD))
  start_byte_counter
  STRIPEDNS_BENCH_TSIG=$(jq -r '.tsig | "\(.algorithm):\(.name):\(.secret)"' "$cluster_file") run_load "$name" --zone "$zone_file" --rate "$RATE" \
    --update-rate "$3" --duration "${SECONDS_PER_LOAD}s" --no-final-check --rotate-resolvers --server "$(list_servers "$2" .dns)" --pid "$(list_servers "$2" .pid)"
  print_result_row "$name" "(.series.lookups | .correct_percent, .p50_ms, .p99_ms), .usage.cpu_seconds * 1e6 / $lookup_count,
    ($(nft --json list counter ip peers traffic | jq '.nftables[1].counter.bytes') / $lookup_count | round), (.series.updates | .p50_ms, .p99_ms)" "$1" "$repeat"
}

print_header case run 'answered %' 'p50 ms' 'p99 ms' 'CPU µs' 'peer bytes' 'update p50 ms' 'update p99 ms'
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file"
  run_load warm-up --cluster "$cluster_file" --zone "$zone_file" --rate "$RATE" --duration 4s --rotate-resolvers
  measure_case 'no updates' 0-4 0
  measure_case updates 0-4 "$UPDATE_RATE"
  mapfile -t paused_pids < <(list_servers 01 .pid | tr , '\n')
  kill -STOP "${paused_pids[@]}"
  measure_case paused 234 "$UPDATE_RATE"
  kill -CONT "${paused_pids[@]}"
  stop_processes
done
