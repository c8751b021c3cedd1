#!/usr/bin/env bash
# Usage: rules.sh [overload | limit | own | shared | forged | existing]...
# Attacks one of 5 servers, which has one core, and compares the failed share of `status` with the load generator's count.
# In the cases own and shared, 100 resolvers flood one suffix, which `top` then finds and `rule add` blocks.
# KERNEL_FILTER=lo attaches the kernel filter. It needs root and a network namespace of its own.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=50000}" "${RATE:=3000}" "${FLOOD_RATE:=200000}" "${OVERLOAD_RATE:=100000}" "${BEFORE:=15}"
(($# > 0)) || set -- overload limit own shared forged existing
split_cores 5
zone_file=$work_directory/bench.zone
generate_zone "$zone_file" >/dev/null

run_admin() { taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" "$@" --cluster "$cluster_file"; }
sleep_until() { sleep "$(jq -n "[$start + $1 - now, 0] | max")"; }

# read_status_share FROM TO prints the mean failed percentage that status gives for those seconds of the load.
read_status_share() {
  for ((second = $1 + 1; second <= $2; second++)); do
    sleep_until "$second.5"
    run_admin status --json
  done | jq -s 'map(.totals.failed_share) | add / length * 1000 | round / 10'
}

# read_generator_share NAME FROM TO does the same for the load generator.
read_generator_share() {
  jq --argjson from "$2" --argjson to "$3" '.result | (.series[0].intervals | length) as $count | ($count * 1e9 / .duration_ns | round) as $step |
    .series[0].intervals[$from * $step:$to * $step] | (1 - (map(.correct) | add) / (map(.scheduled) | add)) * 1000 | round / 10' "$OUTPUT_DIRECTORY/$1.json"
}

# read_recovery NAME TIME prints the seconds from TIME to the end of the last interval in which over 1% of the lookups failed.
read_recovery() {
  jq --argjson time "$(jq -n "$2 - $start")" '.result | (.duration_ns / 1e9 / (.series[0].intervals | length)) as $step |
    [.series[0].intervals | to_entries[] | select(.value.correct < 0.99 * .value.scheduled) | (.key + 1) * $step - $time] + [0] | max * 10 | round / 10' "$OUTPUT_DIRECTORY/$1.json"
}

print_header case 'failed % in status' 'for the generator' 'first suffix' 'seconds of both commands' 'seconds until answers are back' 'failed % afterwards in status' 'for the generator'
for case in "$@"; do
  flood=() rates=$RATE:$((BEFORE + 20))s limits='--set limits.exempt_loopback=false'
  case $case in
    overload) rates=$RATE:${BEFORE}s,$OVERLOAD_RATE:10s ;;
    limit) rates=$RATE:$((BEFORE + 10))s limits+=' --set limits.responses_per_second=2' ;;
    own) flood=(--kind subdomains --suffix victim.bench.test --networks 100) ;;
    shared) flood=(--kind subdomains --suffix victim.bench.test --networks 100 --shared) ;;
    forged) flood=(--kind forged) ;;
    existing) flood=(--kind existing --networks 100) ;;
  esac
  DEV_FLAGS="$limits ${KERNEL_FILTER:+--set kernel_filter_interfaces=[\"$KERNEL_FILTER\"]}" start_cluster "$zone_file"
  taskset --all-tasks --pid --cpu-list "${SERVER_CORES%%[,-]*}" "$(read_node 0 .pid)" >/dev/null
  start=$((EPOCHSECONDS + 3)) suffix='' command_seconds='' recovery='' later_shares=('' '')
  run_load "$case" --server "$(read_node 0 .dns)" --zone "$zone_file" --resolvers --rate "$rates" --start "$start" --timeout 500ms &
  load_pid=$!
  sleep_until "$BEFORE"
  if ((${#flood[@]} > 0)); then
    run_admin bench flood --zone "$zone_file" --node 1 --rate "$FLOOD_RATE" --duration 21s --threads 2 "${flood[@]}" >"$OUTPUT_DIRECTORY/$case-flood.txt" &
  fi
  status_share=$(read_status_share $((BEFORE + 3)) $((BEFORE + 8)))
  if [[ $case == own || $case == shared ]]; then
    began=$EPOCHREALTIME
    suffix=$(run_admin top --json | tee "$OUTPUT_DIRECTORY/$case-top.json" | jq -r '.suffixes[0].key')
    run_admin rule add --suffix "$suffix" >"$OUTPUT_DIRECTORY/$case-rule.txt"
    command_seconds=$(get_seconds_since "$began")
    later_shares[0]=$(read_status_share $((BEFORE + 14)) $((BEFORE + 19)))
  fi
  wait "$load_pid"
  if [[ -n $suffix ]]; then
    recovery=$(read_recovery "$case" "$began") later_shares[1]=$(read_generator_share "$case" $((BEFORE + 14)) $((BEFORE + 19)))
  fi
  print_row "$case" "$status_share" "$(read_generator_share "$case" $((BEFORE + 3)) $((BEFORE + 8)))" "$suffix" "$command_seconds" "$recovery" "${later_shares[@]}"
  stop_processes
done
