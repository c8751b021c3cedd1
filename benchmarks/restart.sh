#!/usr/bin/env bash
# Kills the servers of two failure domains and restarts them at once, on one machine. It measures
# the lookups through the other servers, and the machine's busy cores in each second.
# The restarted servers share the CPU share of this shell's session. RESTART_PREFIX=setsid gives each its own.
# shellcheck source=benchmarks/common.sh
: "${NODES:=600}"
source "$(dirname "$0")/common.sh"
: "${NAMES:=200000}" "${RATE:=20000}" "${UPDATE_RATE:=0}"
last_core=$(($(nproc) - 1))
: "${SERVER_CORES:=0-$((last_core - 4))}" "${LOAD_CORES:=$((last_core - 3))-$last_core}"

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

read_targets() { jq -r ".nodes[] | select(.failure_domain <= \"fd1\") | $1" "$cluster_file"; }
count_busy_ticks() { awk '/^cpu / { print $2 + $3 + $4 + $7 + $8 }' /proc/stat; }

restart_targets() {
  local index command
  kill -KILL "${pids[@]}"
  for index in "${!pids[@]}"; do
    until is_stopped "${pids[index]}"; do sleep 0.01; done
    IFS=$'\t' read -ra command <<<"${commands[index]}"
    # shellcheck disable=SC2086
    start_process "restarted$index" ${RESTART_PREFIX:-} "${command[@]}"
  done
}

print_header run 'p99 ms' 'worst-second p99 ms' 'correct %' 'busy cores in each second; the restart follows the third'
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file"
  mapfile -t pids < <(read_targets .pid)
  mapfile -t commands < <(read_targets '.command | @tsv')
  run_load "restart-$repeat" --cluster "$cluster_file" --zone "$zone_file" --duration 12s --rate "$RATE" --update-rate "$UPDATE_RATE" \
    --server "$(jq -r '[.nodes[] | select(.failure_domain > "fd1") | .dns] | join(",")' "$cluster_file")" &
  load_pid=$!
  for _ in {1..12}; do
    ticks=$(count_busy_ticks)
    sleep 1
    printf '%s ' $((($(count_busy_ticks) - ticks) / $(getconf CLK_TCK)))
  done >"$work_directory/cores" &
  sampler_pid=$!
  sleep 3
  restart_targets
  wait "$load_pid" "$sampler_pid"
  mapfile -t values < <(read_summary "restart-$repeat" '.series.lookups | (.p99_ms, .worst_second_p99_ms | fixed), .correct_percent')
  print_row "$repeat" "${values[@]}" "$(<"$work_directory/cores")"
  wait_until is_healthy
  stop_processes
done
