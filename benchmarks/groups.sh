#!/usr/bin/env bash
# Compares numbers of groups per server: idle and update cost, the read load that one paused server
# adds to the others, lookups with a random 20% paused, and the rebuild of one empty disk.
: "${NODES:=50}"
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=300000}" "${DURATION:=3s}" "${RATE:=5000}" "${UPDATE_RATE:=150}" "${GROUP_COUNTS:=1 2 10}"
split_cores 16

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

read_cluster() { jq -r "$1" "$cluster_file"; }
get_status() { "$STRIPEDNS" status --cluster "$cluster_file" --json; }
is_healthy() { get_status | jq -e .healthy; }

# signal_nodes SIGNAL INDEXES signals the servers in a JSON array of indexes.
signal_nodes() { read_cluster ".nodes[$2[]].pid" | xargs kill "-$1"; }

# send_load NAME INDEXES ARGUMENT... sends load through every server that is not in INDEXES.
send_load() {
  run_load "$1-$run" --cluster "$cluster_file" --zone "$zone_file" --duration "$DURATION" --no-final-check \
    --server "$(read_cluster ".nodes | del(.[$2[]]) | map(.dns) | join(\",\")")" "${@:3}"
}

# rebuild_node empties the first server's disk, restarts it under load and sets rebuild_seconds.
rebuild_node() {
  local command load_pid start
  mapfile -t command < <(read_cluster '.nodes[0].command[]')
  signal_nodes KILL '[0]'
  send_load rebuild '[0]' --rate "$RATE" --duration 6s &
  load_pid=$!
  sleep 0.5
  find "$(read_cluster '.nodes[0].data_dir')" -mindepth 1 -delete
  start=$EPOCHREALTIME
  start_process node1 "${command[@]}"
  wait_until is_healthy
  rebuild_seconds=$(get_seconds_since "$start")
  wait "$load_pid"
}

print_header 'groups per server' run 'idle % of a core per server' 'CPU ms per update' 'lookups per CPU-s' \
  '1 paused: highest read load, relative to before' 'rebuild s' 'rebuild sources' 'KiB from the busiest source' \
  '20% paused: shards without a quorum' '20% paused: unanswered %' wrong
for repeat in $(seq "$REPEATS"); do
  random_indexes=$(seq 1 $((NODES - 1)) | shuf -n $((NODES / 5)) | jq -cs .)
  for group_count in $GROUP_COUNTS; do
    run=$group_count-$repeat
    DEV_FLAGS="--groups-per-server $group_count" start_cluster "$zone_file"
    send_load update '[]' --rate 0 --update-rate "$UPDATE_RATE"
    send_load healthy '[0]' --rate "$RATE"
    send_load idle '[]' --rate 1
    signal_nodes STOP '[0]'
    send_load paused '[0]' --rate "$RATE"
    rebuild_node
    signal_nodes STOP "$random_indexes"
    send_load random "$random_indexes" --rate "$RATE"
    unavailable_count=$({ get_status || true; } | jq .unavailable_count)
    signal_nodes CONT "$random_indexes"
    stop_processes
    mapfile -t cells < <(cd "$OUTPUT_DIRECTORY" && jq -rs --argjson seconds "$rebuild_seconds" --argjson unavailable "$unavailable_count" '
      . as [$idle, $update, $healthy, $paused, $rebuild, $random] |
      [$rebuild.result.processes[].counters.stripedns_rebuild_sent_bytes_total // empty] as $sent |
      ($idle.summary.usage | 100 * .cpu_seconds / .cpu_process_count / ($idle.result.duration_ns / 1e9)),
      ($update.summary | 1000 * .usage.cpu_seconds / .series.updates.correct), $healthy.summary.usage.lookups_per_cpu_second,
      ([$paused.summary.usage.served_reads_per_second | to_entries[] |
        .value / ($healthy.summary.usage.served_reads_per_second[.key] // infinite)] | max),
      $seconds, ($sent | length), ($sent | max // 0) / 1024, $unavailable, 100 - $random.summary.series.lookups.correct_percent,
      ([.[].summary.series[].wrong] | add) | . * 100 | round / 100' {idle,update,healthy,paused,rebuild,random}-"$run".json)
    print_row "$group_count" "$repeat" "${cells[@]}"
  done
done
