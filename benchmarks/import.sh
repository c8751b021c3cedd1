#!/usr/bin/env bash
# Times import, export, AXFR and a restart, and measures the servers' memory, alternately with the
# load of the same file by Knot DNS. Each argument is a further stripedns binary to compare.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=2000000}" "${SYSTEMS:=knot stripedns}" "${UPDATE_RATE:=20000}" "${DURATION:=10s}" "${SETTLE_SECONDS:=15}"
require_programs knotd dig
# The commands do part of the work, so they share all cores with the servers.
: "${SERVER_CORES:=$(taskset --cpu-list --pid $$ | sed 's/.*: //')}" "${LOAD_CORES:=$SERVER_CORES}"
split_cores 0
log "$(knotd --version)"

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
record_count=$(grep -c -v '^[;$]' "$zone_file")
(cd "$repository" && go build -o "$work_directory/axfrcount" ./benchmarks/axfrcount)

# get_pss_per_name PID... prints the summed proportional set size in bytes per name.
get_pss_per_name() {
  local pid
  for pid in "$@"; do cat "/proc/$pid/smaps_rollup"; done | awk -v names="$NAMES" '/^Pss:/ { sum += $2 } END { printf "%.0f", sum * 1024 / names }'
}

# get_peak_mib PID prints the highest resident set size so far.
get_peak_mib() { awk '/^VmHWM:/ { printf "%.0f", $2 / 1024 }' "/proc/$1/status"; }

# time_command COMMAND... prints the wall time of COMMAND.
time_command() {
  local start=$EPOCHREALTIME
  "$@" || return
  get_seconds_since "$start"
}

# export_zone BINARY fails unless the export has as many records as the zone file.
export_zone() {
  local count
  count=$(taskset --cpu-list "$LOAD_CORES" "$1" zone export --cluster "$cluster_file" bench.test. | wc -l)
  ((count == record_count)) || { log "exported $count records, expected $record_count" && return 1; }
}

signal_two_servers() { jq '.nodes[3:5][].pid' "$cluster_file" | xargs kill "-$1"; }

measure_knot() {
  start_knot "$zone_file"
  print_row Knot "$repeat" "$load_seconds" '' '' '' "$(get_peak_mib "$last_pid")" "$(get_pss_per_name "$last_pid")" '' ''
}

# measure_stripedns BINARY
measure_stripedns() {
  local pids export_seconds axfr_seconds degraded_seconds peak_mib imported_pss updated_pss start
  start_cluster "$zone_file" "$1"
  mapfile -t pids < <(jq '.nodes[].pid' "$cluster_file")
  peak_mib=$(get_peak_mib "${pids[0]}")
  sleep "$SETTLE_SECONDS"
  imported_pss=$(get_pss_per_name "${pids[@]}")
  export_seconds=$(time_command export_zone "$1")
  axfr_seconds=$(time_command taskset --cpu-list "$LOAD_CORES" "$work_directory/axfrcount" --cluster "$cluster_file" --records "$record_count")
  signal_two_servers STOP
  degraded_seconds=$(time_command export_zone "$1") || degraded_seconds=failed
  signal_two_servers CONT
  wait_until is_reduced "$1"
  run_load "updates-$repeat" --cluster "$cluster_file" --zone "$zone_file" --duration "$DURATION" --rate 1000 --update-rate "$UPDATE_RATE"
  sleep "$SETTLE_SECONDS"
  updated_pss=$(get_pss_per_name "${pids[@]}")
  stop_node 0
  start=$EPOCHREALTIME
  start_node 0
  wait_until is_healthy
  print_row "$(basename "$1")" "$repeat" "$load_seconds" "$export_seconds" "$axfr_seconds" "$degraded_seconds" "$peak_mib" \
    "$imported_pss" "$updated_pss" "$(get_seconds_since "$start")"
}

print_header server run 'load s' 'export s' 'AXFR s' 'export s, 2 paused' 'peak MiB of one server' \
  'PSS bytes per name' 'the same after updates' 'healthy after SIGKILL and restart, s'
for repeat in $(seq "$REPEATS"); do
  if [[ $SYSTEMS == *knot* ]]; then
    measure_knot
    stop_processes
  fi
  [[ $SYSTEMS == *stripedns* ]] || continue
  for binary in "$STRIPEDNS" "$@"; do
    measure_stripedns "$binary"
    stop_processes
  done
done
