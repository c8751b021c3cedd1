#!/usr/bin/env bash
# Measures 40 servers on 4 cores, so that the generator can exceed their capacity, which is the higher result of two closed loops.
# At 45% of it, a tenth of the servers run for only a third of the time. Then clients that retry send 70% of it, with a spike to 200%
# for 3 s. Last, the servers get each multiple of it in FACTORS for 7 s, of which the last 5 count. It needs 32 cores for valid figures.
: "${NODES:=40}"
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=200000}" "${FACTORS:=2 3 10}" "${DEV_FLAGS:=--set limits.exempt_loopback=false}"
split_cores 4
(cd "$repository" && go build -o "$work_directory/retrystorm" ./benchmarks/retrystorm)
zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

run_lookups() { run_load "$1-$repeat" --cluster "$cluster_file" --zone "$zone_file" --resolvers "${@:2}"; }
read_lookups() { read_summary "$1-$repeat" ".series.lookups | $2 | fixed"; }

measure_slow_servers() {
  local pid stall_pids=() others
  others=$(jq -r ".nodes[$((NODES / 10)):] | map(.dns) | join(\",\")" "$cluster_file")
  run_lookups usual --rate $((capacity * 45 / 100)) --duration 5s --server "$others"
  for pid in $(jq ".nodes[:$((NODES / 10))][].pid" "$cluster_file"); do
    (taskset --pid --cpu-list "$LOAD_CORES" "$BASHPID" >/dev/null && STALL_SEED=${#stall_pids[@]}7 stall_process "$pid" 33 6) &
    stall_pids+=($!)
  done
  run_lookups slow --rate $((capacity * 45 / 100)) --duration 5s --server "$others"
  wait "${stall_pids[@]}"
  print_row 'p99 ms at the others, without and with slow servers' "$repeat" "$(read_lookups usual .p99_ms), $(read_lookups slow .p99_ms)"
}

measure_goodput() {
  rm -f "$OUTPUT_DIRECTORY/times$1-$repeat.json"
  # bench run writes no result if its first query fails, as in a cluster that has not recovered from the previous load.
  if ! run_lookups "times$1" --rate $((capacity * $1)) --duration 7s --timeout 1s && [[ ! -e $OUTPUT_DIRECTORY/times$1-$repeat.json ]]; then
    print_row "% of the capacity answered at $1 times" "$repeat" 'failed to start'
    return
  fi
  print_row "% of the capacity answered at $1 times; wrong answers; the generator's highest send delay in ms" "$repeat" \
    "$(read_lookups "times$1" "[.seconds[2:7][].correct] | add / 5 * 100 / $capacity"); $(read_lookups "times$1" .wrong); $(
      jq '.result.generator.max_send_delay_ns / 1e6 | round' "$OUTPUT_DIRECTORY/times$1-$repeat.json")"
  wait_until is_healthy
}

print_header figure run result
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file"
  run_load warm-up --cluster "$cluster_file" --zone "$zone_file" --rate 20000 --duration 4s --rotate-resolvers
  capacity=$(for window in 2000 8000; do
    run_lookups "capacity$window" --outstanding "$window" --duration 3s
    read_lookups "capacity$window" '.correct_per_second | round'
  done | sort -n | tail -n 1)
  print_row 'capacity, lookups/s' "$repeat" "$capacity"
  measure_slow_servers
  print_row '% answered in 200 ms in each second; the spike is the 4th to the 6th' "$repeat" "$(taskset --cpu-list "$LOAD_CORES" "$work_directory/retrystorm" \
    --zone "$zone_file" --servers "$(jq -r '.nodes | map(.dns) | join(",")' "$cluster_file")" \
    --rates "$(jq -nr "[(range(3) | 0.7), (range(3) | 2), (range(9) | 0.7) | . * $capacity | round] | join(\",\")")")"
  wait_until is_healthy
  for factor in $FACTORS; do measure_goodput "$factor"; done
  stop_processes
done
