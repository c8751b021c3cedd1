#!/usr/bin/env bash
# Measures what an idle server, a lookup, an update and a zone command cost at each fleet size.
# Names and rates are per server, so a cost that rises with the size is one that the fleet adds.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${SIZES:=5 20 50 150 300 600 1000}" "${NAMES_PER_SERVER:=500}" "${DURATION:=5s}" "${IDLE_SECONDS:=15}"
: "${RATE_PER_SERVER:=20}" "${UPDATE_RATE_PER_SERVER:=0.3}" "${OUTSTANDING:=8000}"
split_cores 24

zone_file=$work_directory/bench.zone
"$STRIPEDNS" bench generate --workload plain --names 6 --origin small.test. --output "$work_directory/small.zone"

# list_process_files PATTERN prints the paths below /proc/PID of all servers.
list_process_files() {
  local pid
  for pid in $(jq '.nodes[].pid' "$cluster_file"); do compgen -G "/proc/$pid/$1"; done
}

# The tick counts in /proc/PID/stat are too coarse for an idle process.
get_cpu_nanoseconds() { list_process_files 'task/*/schedstat' | xargs cat | awk '{ sum += $1 } END { printf "%.0f", sum }'; }

# measure_idle sets idle_percent, and idle_mebibytes to the mean PSS.
measure_idle() {
  local start=$EPOCHREALTIME before
  before=$(get_cpu_nanoseconds)
  sleep "$IDLE_SECONDS"
  idle_percent=$(jq -n "(now - $start) as \$seconds | ($(get_cpu_nanoseconds) - $before) / 1e7 / \$seconds / $NODES * 1000 | round / 1000")
  idle_mebibytes=$(list_process_files smaps_rollup | xargs awk '/^Pss:/ { sum += $2 } END { printf "%.1f", sum / 1024 / (ARGC - 1) }')
}

# measure_command sets command_seconds to the duration of a small import.
measure_command() {
  local start=$EPOCHREALTIME
  "$STRIPEDNS" zone import --cluster "$cluster_file" "$work_directory/small.zone" >>"$OUTPUT_DIRECTORY/import.log" 2>&1
  command_seconds=$(get_seconds_since "$start")
}

send_load() { run_load "$1-$run" --cluster "$cluster_file" --zone "$zone_file" --duration "$DURATION" "${@:2}"; }

print_header servers run 'idle % of a core' 'idle MiB' 'CPU µs per lookup' 'lookup p99 ms' 'CPU ms per update' 'update p99 ms' \
  'saturated: CPU µs per lookup' 'saturated: datagrams per lookup' 'MiB after load' 'threads per server' 'most open files' \
  'start and import s' 'small import s'
for repeat in $(seq "$REPEATS"); do
  for NODES in $SIZES; do
    "$STRIPEDNS" bench generate --names $((NAMES_PER_SERVER * NODES)) --output "$zone_file"
    run=$NODES-$repeat start=$EPOCHREALTIME
    start_cluster "$zone_file"
    start_seconds=$(get_seconds_since "$start")
    sleep 3
    measure_idle
    send_load lookup --rate $((RATE_PER_SERVER * NODES))
    send_load update --rate 0 --update-rate "$(jq -n "$UPDATE_RATE_PER_SERVER * $NODES")" --no-final-check
    send_load saturated --outstanding "$OUTSTANDING"
    measure_command
    thread_count=$(($(list_process_files 'task/*' | wc -l) / NODES))
    file_count=$(list_process_files 'fd/*' | cut -d/ -f3 | uniq -c | sort -n | awk 'END { print $1 }')
    stop_processes
    mapfile -t cells < <(cd "$OUTPUT_DIRECTORY" && jq -rs '
      ([.[2].result.processes[].counters["stripedns_peer_datagrams_total{direction=out}"]] | add) as $datagrams |
      map(.summary) as [$lookup, $update, $saturated] |
      1e6 / $lookup.usage.lookups_per_cpu_second, $lookup.series.lookups.p99_ms,
      ($update | 1000 * .usage.cpu_seconds / .series.updates.correct, .series.updates.p99_ms),
      ($saturated | 1e6 / .usage.lookups_per_cpu_second, $datagrams / .series.lookups.correct, (.usage | .pss_bytes / .cpu_process_count / 1048576)) |
      if type == "number" then . * 100 | round / 100 else "inf" end' {lookup,update,saturated}-"$run".json)
    print_row "$NODES" "$repeat" "$idle_percent" "$idle_mebibytes" "${cells[@]}" "$thread_count" "$file_count" "$start_seconds" "$command_seconds"
  done
done
if command -v gnuplot >/dev/null; then (cd "$OUTPUT_DIRECTORY" && gnuplot "$repository/benchmarks/fleet.gnuplot"); fi
