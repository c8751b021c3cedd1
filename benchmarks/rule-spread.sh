#!/usr/bin/env bash
# Usage: rule-spread.sh
# Times `top`, `rule add` and `rule remove` on a core of NODES servers with CELLS cells of CELL_SIZE: healthy, with one cell
# paused, and with the core paused too. "Applied" is the time from the start of `rule add` to the last log line of a running server.
# shellcheck source=benchmarks/common.sh
: "${NODES:=60}" "${CELLS:=18}" "${CELL_SIZE:=30}" "${NAMES:=1000}" "${WORKLOAD:=plain}"
source "$(dirname "$0")/common.sh"
split_cores 1024 4
generate_zone "$work_directory/bench.zone" >/dev/null
DEV_FLAGS="--cells $CELLS --cell-size $CELL_SIZE --gateways 2 --set log.format=\"json\"" start_cluster "$work_directory/bench.zone"

run_admin() { taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" "$@" --cluster "$cluster_file" --json; }

print_header paused 'top s' 'missing in top' 'rule add s' 'applied s' 'servers that applied it' 'rule remove s'
paused_pids=()
for paused in nothing 'one cell' 'also the core'; do
  case $paused in
    'one cell') mapfile -t paused_pids < <(jq '.cells[-1].servers[].pid' "$cluster_file") ;;
    'also the core') mapfile -t paused_pids < <(jq '.cells[-1].servers[].pid, .nodes[].pid' "$cluster_file") ;;
  esac
  ((${#paused_pids[@]} == 0)) || kill -STOP "${paused_pids[@]}"
  for ((repeat = 0; repeat < REPEATS; repeat++)); do
    start=$EPOCHREALTIME
    missing_count=$(run_admin top | jq '.missing | length')
    top_seconds=$(get_seconds_since "$start") start=$EPOCHREALTIME
    id=$(run_admin rule add --suffix "victim$RANDOM.bench.test" | jq -r .rule.id)
    add_seconds=$(get_seconds_since "$start")
    sleep 2 # The processes buffer their logs.
    mapfile -t times < <(grep -rhF "\"rule applied\"" --include '*.log' --include log "$work_directory/cluster" | jq -r "select(.id == \"$id\") | .time" | date -f - +%s.%N | sort -n)
    applied_seconds=$(jq -n "(${times[-1]} - $start) * 100 | round / 100") start=$EPOCHREALTIME
    run_admin rule remove "$id" >/dev/null
    print_row "$paused" "$top_seconds" "$missing_count" "$add_seconds" "$applied_seconds" "${#times[@]}" "$(get_seconds_since "$start")"
  done
done
kill -CONT "${paused_pids[@]}"
