#!/usr/bin/env bash
# Changes the cells of a cluster under verified load. Each row has the time from the command or the fault until every cell is
# healthy with its new layout, and the results of the requests meanwhile.
# shellcheck source=benchmarks/common.sh
: "${NODES:=10}" "${CELL_SIZE:=15}"
source "$(dirname "$0")/common.sh"
: "${NAMES:=1000000}" "${RATE:=50000}" "${UPDATE_RATE:=500}" "${DURATION:=12s}"
DEV_FLAGS="--cells 1 --cell-size $CELL_SIZE --planned-servers 60"
split_cores 26 6

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
start_cluster "$zone_file"
first_file=$work_directory/first.json
cp "$cluster_file" "$first_file"
# The load goes to the servers that no step stops.
readers=$(jq -r '[.cells[0].servers[] | select(.failure_domain > "fd1").dns] | join(",")' "$first_file")

has_layout() { "$STRIPEDNS" cell list --cluster "$cluster_file" --json | jq -e "all(.healthy) and ($1)"; }

start_server() { start_process "node$1" "$STRIPEDNS" server --config "$work_directory/cluster/node$1/config.toml"; }

# add_servers CELL COUNT FIRST_PORT
add_servers() {
  local index port directory
  {
    printf '[[cell]]\nname = "%s"\n' "$1"
    for ((index = 0, port = $3; index < $2; index++, port += 4)); do
      printf '[[cell.server]]\nfailure_domain = "fd%d"\ndns = ["127.0.0.1:%d"]\nhttp = "127.0.0.1:%d"\npeer = "127.0.0.1:%d"\n' \
        $((index % 5)) "$port" $((port + 1)) $((port + 2))
    done
  } >"$work_directory/cell.toml"
  for directory in $("$STRIPEDNS" cell add --cluster "$cluster_file" "$work_directory/cell.toml" 2>/dev/null | awk 'NR > 1 { print $1 }'); do
    start_server "${directory##*/node}"
  done
  wait_until has_layout 'all(.servers | map(.shard_count) | max - min <= 1)'
}

change_nothing() { :; }

kill_server() {
  kill -KILL "$(jq '.cells[0].servers[0].pid' "$first_file")"
  wait_until has_layout '.[0].servers[0].shard_count == 0'
}

return_server() {
  start_server $((NODES + 1))
  wait_until has_layout '.[0].servers | map(.shard_count) | max - min <= 1'
}

restart_domain() {
  local id pid
  while read -r id pid; do
    kill "$pid"
    wait_until is_stopped "$pid"
    start_server "$id"
  done < <(jq -r '.cells[0].servers[] | select(.failure_domain == "fd1") | "\(.id) \(.pid)"' "$first_file")
  wait_until has_layout true
}

grow_cell() { add_servers cell1 5 $((BASE_PORT + 2000)); }

add_cell() { add_servers cell2 10 $((BASE_PORT + 2100)); }

remove_cell() { "$STRIPEDNS" cell remove --cluster "$cluster_file" cell2 --yes >"$OUTPUT_DIRECTORY/remove.log" 2>&1; }

print_header Change Seconds "Lookups not correct" "Worst second's p99 (ms)" "Updates not correct" "Worst second's p99 (ms)"
for step in change_nothing kill_server return_server restart_domain grow_cell add_cell remove_cell; do
  run_load "$step" --cluster "$first_file" --server "$readers" --zone "$zone_file" --history "$work_directory/history" \
    --rate "$RATE" --update-rate "$UPDATE_RATE" --duration "$DURATION" &
  load_pid=$!
  sleep 2
  start=$EPOCHREALTIME
  "$step"
  seconds=$(get_seconds_since "$start")
  wait "$load_pid"
  print_result_row "$step" '.series | (.lookups, .updates) | (.scheduled - .correct, .worst_second_p99_ms)' "$step" "$seconds"
done
