#!/usr/bin/env bash
# Compares a flood of random absent names with one whose names share a shard of a colocated zone (journal/colocation.md).
# It starts a core of 5 and one cell on the loopback interface, and floods only that cell. Each server of the cell has one core.
# SIGN_FLAGS=--colocate=false selects the other placement. Run it in a network namespace of its own.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/../../benchmarks/common.sh"
: "${NAMES:=200000}" "${CELL_SIZE:=20}" "${LOOKUP_RATE:=20000}" "${FLOOD_RATES:=0 15000 45000}" "${SECONDS_PER_RUN:=5}"
require_programs dnsperf
DEV_FLAGS="--cells 1 --cell-size $CELL_SIZE --planned-servers 60"
split_cores $((CELL_SIZE + 2)) 1

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
go build -C "$repository" -o "$work_directory/aimedflood" ./experiments/aimedflood
"$work_directory/aimedflood" >"$work_directory/random"
"$work_directory/aimedflood" --parts 1000 --names 20000 >"$work_directory/aimed"
start_cluster "$zone_file"
mapfile -t cores < <(expand_cores "$SERVER_CORES")
mapfile -t pids < <(jq '.cells[0].servers[].pid' "$cluster_file")
mapfile -t ports < <(jq -r '.cells[0].servers[].dns | sub(".*:"; "")' "$cluster_file")
for index in "${!pids[@]}"; do
  taskset --all-tasks --pid --cpu-list "${cores[index % ${#cores[@]}]}" "${pids[index]}" >/dev/null
done

read_cpu_ticks() { for pid in "${pids[@]}"; do awk '{ print $14 + $15 }' "/proc/$pid/stat"; done; }

# run_flood KIND RATE sends RATE queries a second to each server of the cell, beside the verified lookups.
run_flood() {
  local port flood_pids=() before loads
  before=$(read_cpu_ticks)
  for port in "${ports[@]}"; do
    (($2 > 0)) || break
    taskset --cpu-list "$LOAD_CORES" dnsperf -D -s 127.0.0.1 -p "$port" -d "$work_directory/$1" -l "$SECONDS_PER_RUN" -Q "$2" -q 60000 -t 1 |
      grep -a 'Queries sent' >"$work_directory/sent-$port" &
    flood_pids+=($!)
  done
  run_load "$1-$2" --cluster "$cluster_file" --zone "$zone_file" --rate "$LOOKUP_RATE" --resolvers --duration "${SECONDS_PER_RUN}s"
  ((${#flood_pids[@]} == 0)) || wait "${flood_pids[@]}"
  loads=$(paste <(echo "$before") <(read_cpu_ticks) | awk -v seconds="$SECONDS_PER_RUN" '{ print int(($2 - $1) / seconds) }' | sort -n)
  print_result_row "$1-$2" '.series.lookups | .p50_ms, .p99_ms, 100 - .correct_percent, .wrong' "$1" \
    "$(cat /dev/null "$work_directory"/sent-* 2>/dev/null | awk -v seconds="$SECONDS_PER_RUN" '{ sum += $3 } END { print int(sum / seconds) }' || true)" \
    "$(sed -n "$((CELL_SIZE / 2))p" <<<"$loads")" "$(tail -n 1 <<<"$loads")"
}

print_header flood 'queries/s' 'median CPU %' 'highest CPU %' 'p50 ms' 'p99 ms' 'failed %' wrong
for rate in $FLOOD_RATES; do
  run_flood random "$rate"
  ((rate == 0)) || run_flood aimed "$rate"
done
