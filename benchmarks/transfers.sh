#!/usr/bin/env bash
# Measures the cost of the journal, the delay until a Knot secondary shows an update, the rate of the
# cluster as a secondary, and the first transfer of many small zones. PARTS selects among them.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/knot-common.sh
source "$(dirname "$0")/knot-common.sh"
: "${PARTS:=journal propagation secondary zones}" "${NAMES:=2000000}" "${DURATION:=10s}" "${OUTSTANDING:=512}"
: "${SAMPLES:=20}" "${CHANGES:=300000}" "${ZONES:=40}"
require_programs knotd named dig
split_cores 8
log "$(knotd --version)"

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
primary_port=$((BASE_PORT + 100)) secondary_port=$((BASE_PORT + 101))

get_cluster_port() { read_node 0 .dns | sed 's/.*://'; }

# measure_lag PRIMARY_PORT SECONDARY_PORT ARGUMENT...
measure_lag() {
  taskset --cpu-list "$LOAD_CORES" "$work_directory/transferlag" -primary "127.0.0.1:$1" -secondary "127.0.0.1:$2" \
    -key-name bench. -secret "$secret" "${@:3}"
}

# The comparison is a build whose shards record nothing.
measure_journal() {
  local source=$repository/internal/dns/journal/record.go binary
  sed 's/^func appendEvent(.*{$/&\n\tif true {\n\t\treturn\n\t}/' "$source" >"$work_directory/record.go"
  jq -n --arg from "$source" --arg to "$work_directory/record.go" '{Replace: {($from): $to}}' >"$work_directory/overlay.json"
  (cd "$repository" && go build -overlay "$work_directory/overlay.json" -o "$work_directory/without-journal" ./cmd/stripedns)
  for repeat in $(seq "$REPEATS"); do
    for binary in "$work_directory/without-journal" "$STRIPEDNS"; do
      start_cluster "$zone_file" "$binary"
      run_load updates --cluster "$cluster_file" --zone "$zone_file" --duration "$DURATION" --rate 1000 --update-outstanding "$OUTSTANDING"
      print_result_row updates '.series.updates.correct_per_second | round' 'updates/s' "$(basename "$binary")" "$repeat"
      stop_processes
    done
  done
}

measure_propagation() {
  local label='ms until visible at Knot: median, highest; median ms of the update'
  for repeat in $(seq "$REPEATS"); do
    start_peer "$primary_port" "$secondary_port" "    file: $zone_file"$'\n    notify: other' bench.test.
    start_peer "$secondary_port" "$primary_port" '    master: other' bench.test.
    print_row "$label" Knot "$repeat" "$(measure_lag "$primary_port" "$secondary_port" -samples "$SAMPLES")"
    stop_processes
    start_cluster "$zone_file"
    run_command key import "$work_directory/bench.key"
    start_peer "$secondary_port" "$(get_cluster_port)" '    master: other' bench.test.
    run_command zone notify bench.test. "127.0.0.1:$secondary_port"
    print_row "$label" stripedns "$repeat" "$(measure_lag "$(get_cluster_port)" "$secondary_port" -samples "$SAMPLES")"
    stop_processes
  done
}

# BIND is the primary here, because Knot needs minutes to accept that many changes.
start_bind() {
  cp "$zone_file" "$work_directory/bind.zone"
  cat "$work_directory/bench.key" - >"$work_directory/named.conf" <<CONFIG
options {
  directory "$work_directory"; pid-file none; session-keyfile none; recursion no; notify no; max-ixfr-ratio unlimited;
  listen-on port $primary_port { 127.0.0.1; }; listen-on-v6 { none; }; dnssec-validation no; check-integrity no;
};
controls { };
zone bench.test. { type primary; file "bind.zone"; allow-update { key bench.; }; };
CONFIG
  start_process named named -g -c "$work_directory/named.conf"
  wait_until has_zone "$primary_port" bench.test.
}

measure_secondary() {
  local label='changes/s as a secondary'
  start_cluster "$zone_file"
  start_bind
  run_command zone import --replace --origin bench.test. --from-primary "127.0.0.1:$primary_port" --key-file "$work_directory/bench.key" --follow
  wait_until is_reduced "$STRIPEDNS"
  for repeat in $(seq "$REPEATS"); do
    print_row "$label" stripedns "$repeat" "$(measure_lag "$primary_port" "$(get_cluster_port)" -changes "$CHANGES")"
  done
  if grep 'transferring the whole zone' "$work_directory"/cluster/*/*.log >&2; then exit 1; fi
  stop_processes
}

measure_zones() {
  local zones start index
  mapfile -t zones < <(seq -f 'zone%g.test.' "$ZONES")
  printf '@ 60 SOA ns. admin. 1 7200 3600 1209600 60\n@ NS ns.\nwww A 192.0.2.1\n' >"$work_directory/small.zone"
  { echo "\$ORIGIN ${zones[0]}" && cat "$work_directory/small.zone"; } >"$work_directory/first.zone"
  start_cluster "$work_directory/first.zone"
  run_command key import "$work_directory/bench.key"
  for index in "${zones[@]:1}"; do run_command zone import --origin "$index" "$work_directory/small.zone"; done
  for repeat in $(seq "$REPEATS"); do
    start=$EPOCHREALTIME
    start_peer "$((secondary_port + repeat))" "$(get_cluster_port)" '    master: other' "${zones[@]}"
    print_row "s until a new Knot secondary has $ZONES zones" stripedns "$repeat" "$(get_seconds_since "$start")"
  done
  stop_processes
}

print_header measurement server run result
for part in $PARTS; do "measure_$part"; done
