#!/usr/bin/env bash
# Measures the lookups of a cell's server whose host withholds its CPU time, with two domains of two neighboring cells paused.
# Signals stop that server for 50 ms on average, and it runs for each percentage of SHARES of the time.
# Each argument is a stripedns binary to measure; the default is this checkout.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=100000}" "${SECONDS_PER_LOAD:=7}" "${SHARES:=33 10 6}" "${RATE:=6200}" "${OTHER_RATE:=6000}"
: "${DEV_FLAGS:=--cells 2 --cell-size 10 --trust-cells --threads 2}"
split_cores 30 1
zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

list_servers() { jq -r "[$1.servers[] | select(.failure_domain | test(\"[$2]\$\"))] | $3" "$cluster_file"; }

print_header build 'running %' 'p50 ms' 'p99 ms' 'unanswered %' wrong 'CPU µs per lookup' "the other servers' p99 ms"
for repeat in $(seq "$REPEATS"); do
  for binary in "${@:-$STRIPEDNS}"; do
    start_cluster "$zone_file" "$binary"
    mapfile -t paused_pids < <(list_servers '.cells[]' 01 '.[].pid')
    starved_pid=$(list_servers '.cells[0]' 234 '.[0].pid')
    # The last of the servers' cores is that of the starved one.
    for pid in $(jq '.nodes[].pid, .cells[].servers[].pid' "$cluster_file"); do
      taskset --all-tasks --pid --cpu-list "$([[ $pid == "$starved_pid" ]] && echo "${SERVER_CORES##*,}" || echo "${SERVER_CORES%,*}")" "$pid" >/dev/null
    done
    kill -STOP "${paused_pids[@]}"
    for share in $SHARES; do
      name=$(basename "$binary")-$share-$repeat
      load_flags=(--zone "$zone_file" --send-interval 2ms --duration "${SECONDS_PER_LOAD}s")
      run_load "$name-others" "${load_flags[@]}" --rate "$OTHER_RATE" --server "$(list_servers '.cells[0]' 234 '.[1:] | map(.dns) | join(",")')" &
      others_pid=$!
      (taskset --pid --cpu-list "$LOAD_CORES" "$BASHPID" >/dev/null && stall_process "$starved_pid" "$share" "$SECONDS_PER_LOAD") &
      stall_pid=$!
      run_load "$name" "${load_flags[@]}" --rate "$RATE" --server "$(list_servers '.cells[0]' 234 '.[0].dns')" --pid "$starved_pid"
      wait "$others_pid" "$stall_pid"
      print_result_row "$name" "(.series.lookups | .p50_ms, .p99_ms, 100 - .correct_percent, .wrong), 1e6 / .usage.lookups_per_cpu_second,
        $(jq .summary.series.lookups.p99_ms "$OUTPUT_DIRECTORY/$name-others.json")" "$(basename "$binary")" "$share"
    done
    kill -CONT "${paused_pids[@]}"
    stop_processes
  done
done
