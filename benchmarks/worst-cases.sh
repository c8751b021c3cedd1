#!/usr/bin/env bash
# Runs the traffic that cells handle worst on a core and three cells, under verified load with updates, and prints one row for each argument.
# An argument is CASE or CASE:INTENSITY; the functions run_CASE explain the intensities. It needs root and 6 cores.
# BINARIES lists builds of the servers, which take turns. Each figure covers the whole run, which begins 4 s before the trigger.
# shellcheck source=benchmarks/common.sh
. "$(dirname "$0")/common.sh"
: "${ROUND_TRIPS=0,20ms,80ms}" "${NAMES:=100000}" "${RATE:=6000}" "${UPDATE_RATE:=100}" "${DURATION:=12s}" "${AFTER:=8s}" "${BINARIES:=}"
readonly all_domains=(--domains '0,1,2,3,4')
readonly whole_cells=(--scope cells "${all_domains[@]}") no_attack=(--attack none --scope core --domains 0)
readonly default_cases=(control uniform hot_name update_burst replacement diff slow_cell slow_cells witnesses witness_flood moving_flood moving_cut_off retry_storm restart)
require_programs nsenter pgrep

# start_case ARGUMENT... starts `bench attack`, which divides twice its --capacity among the cells.
start_case() {
  rm -f "$OUTPUT_DIRECTORY/$name".{json,txt}
  # shellcheck disable=SC2086 # ATTACK_FLAGS is a list of words.
  TMPDIR=$work_directory "$STRIPEDNS" bench attack --workload "$WORKLOAD" --names "$NAMES" --nodes "$NODES" --cells 3 --executable "$binary" \
    ${ROUND_TRIPS:+--cell-round-trips "$ROUND_TRIPS"} --mtu 1500 --capacity $((RATE / 2)) --load 100 --update-rate "$UPDATE_RATE" --timeout 3s \
    --before 4s --duration "$DURATION" --after "$AFTER" --json "$OUTPUT_DIRECTORY/$name.json" ${ATTACK_FLAGS:-} "$@" >"$OUTPUT_DIRECTORY/$name.txt" 2>&1 &
  last_pid=$!
}

# finish_case [SERIES] prints the row. It describes the series "lookups", which avoids the targets unless they move, or else SERIES.
finish_case() {
  wait "$last_pid" || { log "FAILED: see $OUTPUT_DIRECTORY/$name.txt" && exit_status=1; }
  [[ -e $OUTPUT_DIRECTORY/$name.json ]] || return 0
  # shellcheck disable=SC2016 # $wrong is a jq variable.
  print_result_row "$name" '([.series[].wrong] | add) as $wrong | .series | (.["'"${1:-lookups}"'"] | .p50_ms, .p99_ms, .worst_second_p99_ms,
    (.seconds | map(select(.p99_ms | type != "number" or . > 200)) | length), 100 - .correct_percent), $wrong,
    (.updates | .correct_percent, .p50_ms, .p99_ms, .longest_pause_ms)' "$name"
}

run_case() { start_case "$@" && finish_case; }

# run_inside ARGUMENT... runs a stripedns command in the cluster of the running case, and logs its duration.
run_inside() {
  local start=$EPOCHREALTIME
  nsenter --net --target "$(pgrep --parent "$last_pid")" "$STRIPEDNS" "$@" --cluster "$(find "$work_directory" -name cluster.json)" \
    >>"$OUTPUT_DIRECTORY/$name.log" 2>&1 || { log "FAILED: $*" && exit_status=1; }
  log "$name: $1 $2 took $(get_seconds_since "$start") s"
}

wait_for_trigger() { wait_until grep --quiet unanswered "$OUTPUT_DIRECTORY/$name.txt" && sleep 3; }

# The intensity of these two is the number of lookups a second.
run_control() { RATE=${1:-$RATE} run_case "${no_attack[@]}"; }
run_uniform() { RATE=${1:-$RATE} run_case "${no_attack[@]}" --zipf 0; }

# The most popular name gets all updates, and each server of the farthest cell gets $1 queries a second for it.
run_hot_name() {
  start_case --attack flood-one-name --flood-rate "${1:-10000}" "${whole_cells[@]}" --target-cells 3 --target-rate 2000 --update-pattern hot-name
  finish_case via-targets
}

# Delegations get new name servers at $1 updates a second.
run_update_burst() { UPDATE_RATE=${1:-2000} run_case "${no_attack[@]}" --update-pattern one-name --uniform-updates; }

# write_delegations COUNT PROVIDER writes a second zone.
write_delegations() {
  awk -v count="$1" -v provider="$2" 'BEGIN {
    print "$ORIGIN moving.test.\n@ 60 SOA ns.example. admin.example. 1 60 60 600 60\n@ 60 NS ns.example."
    for (number = 0; number < count; number++) printf "d%d 60 NS ns1.%s.example.\nd%d 60 NS ns2.%s.example.\n", number, provider, number, provider
  }' >"$work_directory/$2.zone"
}

# move_delegations COUNT FLAG imports that zone, moves all its delegations by an import with FLAG, and checks the result. DURATION must cover that.
move_delegations() {
  write_delegations "$1" old && write_delegations "$1" new
  DURATION=${MOVE_DURATION:-40s} start_case "${no_attack[@]}"
  wait_for_trigger
  run_inside zone import "$work_directory/old.zone"
  run_inside zone import "$2" "$work_directory/new.zone"
  run_inside zone export moving.test.
  [[ $(grep --count 'ns[12].new.example' "$OUTPUT_DIRECTORY/$name.log") == $((2 * $1)) ]] || { log "FAILED: $name has not moved $1 delegations" && exit_status=1; }
  sed --in-place '/\.example\./d' "$OUTPUT_DIRECTORY/$name.log"
  finish_case
}

# The intensity of these two is the number of delegations.
run_replacement() { move_delegations "${1:-1000000}" --replace; }
run_diff() { move_delegations "${1:-20000}" --diff; }

# One cell, or two of the three, have a further delay of $1 in each direction, which also delays their clients.
run_slow_cell() { ROUND_TRIPS='' run_case --attack delay --delay "${1:-400ms}" "${whole_cells[@]}" --target-cells 3; }
run_slow_cells() { ROUND_TRIPS='' run_case --attack delay --delay "${1:-800ms}" "${whole_cells[@]}" --target-cells 2,3; }

# The cells in the list $1 are cut off. Each has 5 of the 20 witnesses.
run_witnesses() { run_case --attack cut-off "${whole_cells[@]}" --target-cells "${1:-1,2}"; }

# Half of the witnesses each get $1 random subdomains a second, and as much junk at their peer ports.
run_witness_flood() { run_case --attack flood-reference --flood-rate "${1:-20000}" "${whole_cells[@]}" --target-cells 1,2; }

# Each server of one cell gets $1 queries a second for existing names. The flood moves to the next cell every 2 s.
run_moving_flood() { run_case --attack flood-existing --flood-rate "${1:-10000}" "${whole_cells[@]}" --target-cells 1 --move 2s; }

# One cell after the other is cut off for $1.
run_moving_cut_off() { DURATION=${MOVE_DURATION:-60s} AFTER=30s run_case --attack cut-off "${whole_cells[@]}" --target-cells 1 --move "${1:-5s}"; }

# One cell gets STORM_BASE_RATE lookups a second, and $1 for 3 s. Each is sent up to five times.
run_retry_storm() {
  DURATION=3s AFTER=13s start_case --attack spike --target-rate "${STORM_BASE_RATE:-20000}" --flood-rate "${1:-60000}" --retries 4 "${whole_cells[@]}" --target-cells 1
  finish_case via-targets
}

# All servers of all cells are killed and restarted at once. The intensity is the number of names.
run_restart() { NAMES=${1:-$NAMES} DURATION=1s AFTER=19s run_case --attack restart-empty "${whole_cells[@]}"; }

print_header case 'p50 ms' 'p99 ms' "worst second's p99 ms" 'seconds with p99 over 200 ms' 'failed %' wrong 'updates acknowledged %' 'p50 ms' 'p99 ms' 'longest pause ms'
read -ra binaries <<<"$BINARIES"
for argument in "${@:-${default_cases[@]}}"; do
  IFS=: read -r case_name intensity <<<"$argument"
  for binary in "${binaries[@]:-}"; do
    name=$argument${binary:+-$(basename "$binary")}
    "run_$case_name" "$intensity"
  done
done
exit "$exit_status"
