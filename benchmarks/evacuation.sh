#!/usr/bin/env bash
# Pauses one server of each failure domain in turn, under load, and measures the time until its shards have five serving
# members again. The defaults give each server the names and the rates of a fleet of 600 with 40 M names.
: "${NODES:=10}"
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=$((NODES * 66667))}" "${RATE:=$((NODES * 3333))}" "${UPDATE_RATE:=$((NODES * 33))}" "${VICTIMS:=0 6 2}"
split_cores 30 1

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

# get_event_seconds START MESSAGE FILTER applies a jq filter to the seconds from START to each later log line with MESSAGE.
get_event_seconds() {
  jq -r '.nodes[].log' "$cluster_file" | xargs grep --no-filename "$2" | sed 's/^time=//; s/ .*//' | date --file - +%s.%N |
    jq --slurp "map(. - $1 | select(. > 0) * 100 | round / 100) | $3"
}

print_header run 'paused server' shards 'first invitation s' 'last rebuild s' 'five serving members s' 'p99 ms' 'correct %'
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file"
  survivors=$(jq -r ".nodes | del(.[${VICTIMS// /,}]) | map(.dns) | join(\",\")" "$cluster_file")
  for index in $VICTIMS; do
    run_load "pause-$index-$repeat" --cluster "$cluster_file" --zone "$zone_file" --duration 15s --rate "$RATE" --update-rate "$UPDATE_RATE" \
      --server "$survivors" &
    sleep "3.$((RANDOM % 10))"
    start=$EPOCHREALTIME
    kill -STOP "$(read_node "$index" .pid)"
    wait $!
    print_result_row "pause-$index-$repeat" '.series.lookups | .p99_ms, .correct_percent' "$repeat" "$index" \
      "$(get_event_seconds "$start" 'serving a rebuilt shard' length)" "$(get_event_seconds "$start" 'replacing a failed member' min)" \
      "$(get_event_seconds "$start" 'msg=rebuilt' max)" "$(get_event_seconds "$start" 'serving a rebuilt shard' max)"
    stop_node "$index"
  done
  stop_processes
done
