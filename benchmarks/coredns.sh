#!/usr/bin/env bash
# Compares stripedns with CoreDNS on 5 etcd members, alternately: lookups per CPU-second, then
# latency while 2 of the 5 storage servers are paused. Writes timeline.png from the last run.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/etcd-common.sh
source "$(dirname "$0")/etcd-common.sh"
: "${NAMES:=200000}" "${RATE:=1000}" "${PAUSE_SECONDS:=40}"
margin_seconds=5
require_programs coredns dig
split_cores 8
coredns_version=$(coredns -version | sed -n 1p)
log "$coredns_version"

# The etcd plugin serves no delegations, so every name is a host.
zone_file=$work_directory/bench.zone
"$STRIPEDNS" bench generate --names "$NAMES" --delegations 0 --output "$zone_file"

# measure NAME TITLE FIRST_PID SECOND_PID ARGUMENT... measures efficiency, then pauses both processes.
measure() {
  local name=$1 title=$2 targets=("$3" "$4") start load_pid
  shift 4
  run_load "$name-capacity" --zone "$zone_file" --duration 5s --outstanding 256 "$@"
  # The queues of the closed loop drain before the start.
  start=$((EPOCHSECONDS + 3))
  run_load "$name-pause" --zone "$zone_file" --rate "$RATE" --start "$start" --duration "$((PAUSE_SECONDS + 2 * margin_seconds))s" --timeout 6s \
    --title "$title: 2 of 5 paused from ${margin_seconds}s to $((margin_seconds + PAUSE_SECONDS))s; $RATE lookups/s" "$@" &
  load_pid=$!
  sleep "$(jq -n "$start + $margin_seconds - now")"
  kill -STOP "${targets[@]}"
  sleep "$PAUSE_SECONDS"
  kill -CONT "${targets[@]}"
  wait "$load_pid"
  print_result_row "$name-pause" '.series.lookups | .p50_ms, .p99_ms, .worst_second_p99_ms, 100 - .correct_percent, .wrong' \
    "$title" "$repeat" "$(read_summary "$name-capacity" '.usage.lookups_per_cpu_second | round')"
  stop_processes
}

print_header system run 'lookups per CPU-s' 'p50 ms' 'p99 ms' 'worst-second p99 ms' 'unanswered %' wrong
for repeat in $(seq "$REPEATS"); do
  start_etcd
  taskset --cpu-list "$LOAD_CORES" "$etcdput" -zone "$zone_file" -endpoints "$(join_with_commas "${etcd_endpoints[@]}")" >"$OUTPUT_DIRECTORY/etcdput.json"
  cat >"$work_directory/Corefile" <<CONFIG
bench.test.:$BASE_PORT {
  bind 127.0.0.1
  etcd {
    endpoint ${etcd_endpoints[*]}
  }
}
CONFIG
  start_process coredns coredns -conf "$work_directory/Corefile"
  wait_until dig @127.0.0.1 -p "$BASE_PORT" +tries=1 +time=1 bench.test. SOA
  # The paused members are followers, the easier case for etcd.
  measure "coredns-$repeat" "$coredns_version with etcd" "${etcd_pids[@]:1:2}" \
    --server "127.0.0.1:$BASE_PORT" --pid "$(join_with_commas "$last_pid" "${etcd_pids[@]}")"

  NODES=5 start_cluster "$zone_file"
  mapfile -t pids < <(jq '.nodes[3:][].pid' "$cluster_file")
  measure "stripedns-$repeat" stripedns "${pids[@]}" --cluster "$cluster_file" --server "$(jq -r '[.nodes[:3][].dns] | join(",")' "$cluster_file")"
done
"$STRIPEDNS" bench plot --output "$OUTPUT_DIRECTORY/timeline.png" "$OUTPUT_DIRECTORY"/{stripedns,coredns}-"$REPEATS"-pause.json
