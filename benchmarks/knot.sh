#!/usr/bin/env bash
# Compares stripedns with Knot DNS on the same cores, alternately: lookups per CPU-second, memory,
# load time and latency under light load. Each argument is a further stripedns binary to compare.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=2000000}" "${DURATION:=5s}"
require_programs knotd dig
split_cores 5
log "$(knotd --version)"

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
knot_zone_file=$zone_file
if is_registry_zone "$zone_file"; then
  knot_zone_file=$work_directory/signed.zone
  generate_zone "$knot_zone_file" --sign nsec3-opt-out
fi

# measure NAME OUTSTANDING ARGUMENT... runs the workloads that both systems share.
measure() {
  local name=$1 outstanding=$2
  shift 2
  set -- --zone "$zone_file" --rotate-resolvers --duration "$DURATION" "$@"
  run_load "$name-warm-up" "$@" --outstanding "$outstanding"
  run_load "$name-zipf" "$@" --outstanding "$outstanding" --workers "$server_core_count"
  run_load "$name-uniform" "$@" --outstanding "$outstanding" --workers "$server_core_count" --zipf 0
  run_load "$name-light" "$@" --rate 1000 --zipf 0
}

# format_efficiency NAME KNOT_NAME prints lookups per CPU-second and the ratio to Knot's.
format_efficiency() {
  read_summary "$1" '.usage.lookups_per_cpu_second | "\(round) (\(. / '"$(read_summary "$2" .usage.lookups_per_cpu_second)"' | fixed)x)"'
}

# print_measurements LABEL NAME DEGRADED_CELL
print_measurements() {
  print_row "$1" "$repeat" "$(read_summary "$2-zipf" '.series.lookups.correct_per_second | round')" \
    "$(format_efficiency "$2-zipf" "knot-$repeat-zipf")" "$(format_efficiency "$2-uniform" "knot-$repeat-uniform")" "$3" \
    "$(read_summary "$2-light" '.series.lookups.p99_ms | fixed')" "$(read_summary "$2-light" ".usage.pss_bytes / $NAMES | round")" "$load_seconds"
}

print_header server run 'lookups/s' 'per CPU-s, Zipf' 'per CPU-s, uniform' 'per CPU-s, 2 domains killed' 'p99 ms at 1,000/s' 'PSS bytes per name' 'load s'
for repeat in $(seq "$REPEATS"); do
  start_knot "$knot_zone_file"
  # A larger window overflows Knot's socket buffers.
  measure "knot-$repeat" $((128 * server_core_count)) --server "127.0.0.1:$BASE_PORT" --pid "$last_pid"
  print_measurements Knot "knot-$repeat" ''
  stop_processes

  binary_index=0
  for binary in "$STRIPEDNS" "$@"; do
    name=stripedns$((binary_index++))-$repeat
    start_cluster "$zone_file" "$binary"
    measure "$name" "${OUTSTANDING:=$((512 * server_core_count))}" --cluster "$cluster_file"
    is_target='.failure_domain == "fd3" or .failure_domain == "fd4"'
    jq ".nodes[] | select($is_target) | .pid" "$cluster_file" | xargs kill -KILL
    run_load "$name-degraded" --zone "$zone_file" --duration "$DURATION" --outstanding "$OUTSTANDING" --workers "$server_core_count" \
      --rotate-resolvers --cluster "$cluster_file" --server "$(jq -r "[.nodes[] | select($is_target | not) | .dns] | join(\",\")" "$cluster_file")"
    print_measurements "$(basename "$binary")" "$name" "$(format_efficiency "$name-degraded" "knot-$repeat-zipf")"
    stop_processes
  done
done
