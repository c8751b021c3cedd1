#!/usr/bin/env bash
# Measures how long servers take to become healthy again at 45% of the lookup capacity, and what
# that does to the lookups of the other servers.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=333000}" "${DURATION:=8s}" "${UPDATE_RATE:=200}" "${AWAY_DURATION:=30s}" "${AWAY_UPDATE_RATE:=2000}"
: "${EVENTS:=one-down one-empty one-behind two-down two-empty two-behind}"
split_cores 10
# The polls of the status run beside the load generator.
taskset --pid --cpu-list "$LOAD_CORES" $$ >/dev/null

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

list_survivors() { jq -r '[.nodes[2:5][].dns] | join(",")' "$cluster_file"; }

# pin_servers gives each server cores of its own, so that a rebuilding one takes no CPU time from the others.
pin_servers() {
  local index cores count=$((server_core_count / NODES))
  ((count > 0)) || return 0
  mapfile -t cores < <(expand_cores "$SERVER_CORES")
  for ((index = 0; index < NODES; index++)); do
    taskset --all-tasks --pid --cpu-list "$(IFS=, && echo "${cores[*]:index * count:count}")" "${node_pids[$index]:-$(read_node "$index" .pid)}" >/dev/null 2>&1 || true
  done
}

# load NAME DURATION sends the load through the three servers that are never stopped.
load() {
  run_load "$1" --cluster "$cluster_file" --zone "$zone_file" --duration "$2" --rate "$rate" --update-rate "$UPDATE_RATE" \
    --server "$(list_survivors)"
}

# measure LABEL INDEX... starts the stopped servers under load, and waits until the cluster is healthy.
measure() {
  local label=$1 name=${1//[^a-z0-9]/-}-$repeat index start load_pid seconds
  shift
  load "$name" "$DURATION" &
  load_pid=$!
  sleep 1
  start=$EPOCHREALTIME
  for index in "$@"; do start_node "$index"; done
  pin_servers
  ((!$#)) || "$STRIPEDNS" status --cluster "$cluster_file" --wait --timeout 10m >/dev/null
  seconds=$(get_seconds_since "$start")
  wait "$load_pid"
  print_result_row "$name" '.series.lookups | .p99_ms, .worst_second_p99_ms, .correct_percent' "$label" "$repeat" "$rate" "$seconds"
}

# measure_event EVENT applies one of EVENTS.
measure_event() {
  local indexes=(0) index
  [[ $1 == two-* ]] && indexes=(0 1)
  for index in "${indexes[@]}"; do stop_node "$index"; done
  case ${1#*-} in
  down) measure "$1" ;;
  empty) for index in "${indexes[@]}"; do find "$(read_node "$index" .data_dir)" -mindepth 1 -delete; done ;;
  behind) run_load away --cluster "$cluster_file" --zone "$zone_file" --zipf 0 --rate 100 --update-rate "$AWAY_UPDATE_RATE" \
    --duration "$AWAY_DURATION" --server "$(list_survivors)" && measure "$1-down" ;;
  *) log "event is $1, expected one- or two- followed by down, empty or behind" && exit 2 ;;
  esac
  measure "${1/down/restart}" "${indexes[@]}"
}

print_header event run 'lookups/s' 'healthy after s' 'p99 ms' 'worst-second p99 ms' 'correct %'
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file"
  pin_servers
  run_load capacity --cluster "$cluster_file" --zone "$zone_file" --duration 3s --outstanding $((512 * NODES))
  rate=${RATE:-$(read_summary capacity '.series.lookups.correct_per_second * 0.45 | round')}
  measure 'no event'
  for event in $EVENTS; do measure_event "$event"; done
  stop_processes
done
