#!/usr/bin/env bash
# Compares 5 servers with a Knot DNS primary that has 4 secondaries, alternately. Each server has one core, and the zone is unsigned.
# The last two servers are paused, and then flooded with random names from the ordinary resolvers, at FLOOD_RATE for each.
# The delay runs from the acknowledgement of an update until every server that is not attacked has shown it. It needs 12 cores.
: "${WORKLOAD:=plain}"
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/knot-common.sh
source "$(dirname "$0")/knot-common.sh"
: "${NAMES:=1000000}" "${SAMPLES:=3}" "${RATE:=3000}" "${FLOOD_RATE:=300000}" "${DURATION:=4s}"
: "${DEV_FLAGS:=--threads 1 --set limits.exempt_loopback=false}"
require_programs knotd dig
split_cores 5
mapfile -t server_cores < <(expand_cores "$SERVER_CORES")
zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

join_with_commas() { tr ' ' , <<<"$*"; }

# measure_case SYSTEM CASE HEALTHY_COUNT prints a row. The first HEALTHY_COUNT of the servers are not attacked.
measure_case() {
  local name=$1-$2-$repeat healthy targets_pid delays
  healthy=$(join_with_commas "${addresses[@]:0:$3}")
  local load_flags=(--zone "$zone_file" --resolvers --nonexistent 0 --duration "$DURATION" --timeout 500ms)
  # bench run fails if no lookup succeeds, as at a paused server.
  run_load "$name-targets" "${load_flags[@]}" --rate $((2 * RATE)) --server "$(join_with_commas "${addresses[@]:3}")" 2>/dev/null &
  targets_pid=$!
  run_load "$name" "${load_flags[@]}" --rate $(($3 * RATE)) --server "$healthy"
  wait "$targets_pid" || [[ $2 == paused ]]
  read -ra delays < <(taskset --cpu-list "$LOAD_CORES" "$work_directory/transferlag" -primary "${addresses[0]}" -secondary "$healthy" \
    -key-name bench. -secret "$secret" -samples "$SAMPLES")
  print_result_row "$name" ".series.lookups | .timely_percent, .p99_ms, $(read_summary "$name-targets" .series.lookups.timely_percent)" \
    "$1" "$2" "$repeat" "${delays[@]}" $(($(sum_memory "${pids[@]}") / NAMES))
}

# measure_system SYSTEM reads the arrays addresses and pids.
measure_system() {
  local index flood_pid
  for index in "${!pids[@]}"; do
    taskset --all-tasks --pid --cpu-list "${server_cores[index % ${#server_cores[@]}]}" "${pids[index]}" >/dev/null
  done
  # Every resolver has asked every server before the attacks.
  run_load "$1-warm-up" --zone "$zone_file" --rotate-resolvers --rate $((5 * RATE)) --duration 8s --server "$(join_with_commas "${addresses[@]}")"
  measure_case "$1" healthy 5
  taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" bench run --zone "$zone_file" --resolvers --nonexistent 100 --rate $((2 * FLOOD_RATE)) \
    --duration 10m --timeout 500ms --server "$(join_with_commas "${addresses[@]:3}")" >"$OUTPUT_DIRECTORY/$1-flood-$repeat.txt" 2>&1 &
  flood_pid=$!
  measure_case "$1" flooded 3
  kill "$flood_pid"
  wait "$flood_pid" || true
  kill -STOP "${pids[@]:3}"
  measure_case "$1" paused 3
  kill -CONT "${pids[@]:3}"
  stop_processes
}

start_knot_servers() {
  local index remotes=''
  addresses=() pids=()
  for index in 1 2 3 4; do remotes+=$'\n'"  - id: secondary$index"$'\n'"    address: 127.0.0.1@$((BASE_PORT + index))"$'\n    key: bench.'; done
  for index in 0 1 2 3 4; do
    PEER_SECTIONS="$remotes"$'\nserver:\n  udp-workers: 1' start_peer $((BASE_PORT + index)) "$BASE_PORT" "$(
      if ((index == 0)); then
        echo "    file: $zone_file"$'\n    notify: [secondary1, secondary2, secondary3, secondary4]'
      else
        echo '    master: other'
      fi
    )" bench.test.
    addresses+=("127.0.0.1:$((BASE_PORT + index))") pids+=("$last_pid")
  done
}

print_header system case run 'median delay ms' 'highest delay ms' 'median update ms' 'PSS bytes per name' '% answered in 200 ms' 'p99 ms' \
  '% answered by the last two'
for repeat in $(seq "$REPEATS"); do
  start_knot_servers
  measure_system Knot
  start_cluster "$zone_file"
  run_command key import "$work_directory/bench.key"
  mapfile -t addresses < <(jq -r '.nodes[].dns' "$cluster_file")
  mapfile -t pids < <(jq '.nodes[].pid' "$cluster_file")
  measure_system stripedns
done
