#!/usr/bin/env bash
# Measures what one update costs at the rate that each server has in a large fleet, where batches do
# not fill, and what the updates do to the lookup p99. SERVER_BINARY selects the build of the servers.
# The packet count is that of the loopback interface, so nothing else may use it.
: "${NODES:=15}"
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=200000}" "${SECONDS_PER_RUN:=10}" "${UPDATES_PER_SERVER:=33}" "${SERVER_BINARY:=$STRIPEDNS}"
split_cores "$NODES"

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

# read_totals prints the servers' CPU nanoseconds and context switches, and the packets, as a JSON array.
read_totals() {
  local pid
  for pid in $(jq '.nodes[].pid' "$cluster_file"); do cat "/proc/$pid"/task/*/schedstat; done |
    awk '{ time += $1; switches += $3 } END { printf "[%.0f, %.0f, ", time, switches }'
  awk '$1 == "lo:" { print $3 "]" }' /proc/net/dev
}

# run_rates NAME LOOKUP_RATE UPDATE_RATE sends per-server rates.
run_rates() {
  run_load "$1" --cluster "$cluster_file" --zone "$zone_file" --duration "${SECONDS_PER_RUN}s" --no-final-check \
    --rate $(($2 * NODES + 1)) --update-rate $(($3 * NODES))
}

print_header run 'CPU µs' 'context switches' packets 'p50 ms' 'p99 ms' 'lookup p99 ms without updates' 'with 1% updates'
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file" "$SERVER_BINARY"
  before=$(read_totals)
  run_rates "updates-$repeat" 0 "$UPDATES_PER_SERVER"
  after=$(read_totals)
  run_rates "mixed-$repeat" $((100 * UPDATES_PER_SERVER)) "$UPDATES_PER_SERVER"
  run_rates "lookups-$repeat" $((100 * UPDATES_PER_SERVER)) 0
  print_result_row "updates-$repeat" ".series.updates | (.correct_per_second * $SECONDS_PER_RUN) as \$count |
    ([$after, $before] | transpose | map((.[0] - .[1]) / \$count) | .[0] / 1000, .[1], .[2]), .p50_ms, .p99_ms,
    $(read_summary "lookups-$repeat" .series.lookups.p99_ms), $(read_summary "mixed-$repeat" .series.lookups.p99_ms)" "$repeat"
  stop_processes
done
