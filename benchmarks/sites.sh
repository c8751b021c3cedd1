#!/usr/bin/env bash
# Runs cells at ROUND_TRIPS from the core under verified load with uniform updates, and prints one row for each case in CASES. It needs root.
# The first cell should be beside the core, and the last the farthest. With 32 cores, each site has its own.
# shellcheck source=benchmarks/common.sh
. "$(dirname "$0")/common.sh"
: "${ROUND_TRIPS:=0,20ms,80ms,150ms,200ms,250ms,300ms}" "${NAMES:=200000}" "${RATE:=7000}" "${UPDATE_RATE:=200}" "${DURATION:=12s}" "${FLOOD_RATE:=100000}"
: "${CASES:=no_fault transactions registry_mix two_domains cut_off paused_and_cut_off scattered core_killed flood flood_control lossy}"
IFS=, read -ra round_trips <<<"$ROUND_TRIPS"
cell_count=${#round_trips[@]} exit_status=0
readonly whole_site=(--scope cells --domains '0,1,2,3,4') middle_cell=$(((cell_count + 1) / 2))
require_programs nsenter pgrep dig unbound

# start_case ARGUMENT... starts `bench attack` for the case in $name.
start_case() {
  rm -f "$OUTPUT_DIRECTORY/$name".{json,txt}
  # shellcheck disable=SC2086 # ATTACK_FLAGS is a list of words.
  TMPDIR=$work_directory "$STRIPEDNS" bench attack --workload "$WORKLOAD" --names "$NAMES" --nodes "$NODES" --cells "$cell_count" \
    --cell-round-trips "$ROUND_TRIPS" --mtu 1500 --capacity "$RATE" --load 100 --update-rate "$UPDATE_RATE" --uniform-updates --timeout 3s \
    --before 4s --duration "$DURATION" --after 0 --json "$OUTPUT_DIRECTORY/$name.json" ${ATTACK_FLAGS:-} "$@" >"$OUTPUT_DIRECTORY/$name.txt" 2>&1 &
  last_pid=$!
}

# finish_case prints the row of the time under attack.
finish_case() {
  wait "$last_pid" || { log "FAILED: see $OUTPUT_DIRECTORY/$name.txt" && exit_status=1; }
  # shellcheck disable=SC2016 # $wrong and $cells are jq variables.
  print_result_row "$name" '([.series[].wrong] | add) as $wrong | .attack.series |
    (to_entries | map(select(.key | startswith("cell"))) | sort_by(.key[4:] | tonumber) | map(.value)) as $cells |
    ($cells | map(.p99_ms | fixed | tostring) | join(" ")), ([$cells[], .lookups] | "\(map(.scheduled - .correct) | add)/\(map(.scheduled) | add)"),
    $wrong, .["via-targets"].correct_percent, (.updates | .correct_percent, .p50_ms, .p99_ms, .longest_pause_ms)' "$name"
}

run_case() { start_case "$@" && finish_case; }

run_no_fault() { run_case --attack none --scope core --domains 0 --update-pattern one-name; }
run_transactions() { run_case --attack none --scope core --domains 0 --update-pattern two-name; }

run_registry_mix() {
  start_case --attack none --scope core --domains 0
  wait_for_load
  finish_case
  count_revocations
  # shellcheck disable=SC2016 # $seconds is a jq variable.
  jq --raw-output '.result.attack.steady | ((.to_ns - .from_ns) / 1e9) as $seconds |
    "bytes/s between each site and the others, the core first: \([.sites[].byte_count / $seconds | round])"' "$OUTPUT_DIRECTORY/$name.json"
}

run_two_domains() { run_case --attack pause --domains 0,1; }
run_cut_off() { run_case --attack cut-off "${whole_site[@]}" --target-cells "$cell_count" --target-rate 2000; }
run_paused_and_cut_off() { run_case --attack pause-then-cut-off "${whole_site[@]}" --target-cells 2 --target-rate 2000; }
run_scattered() { run_case --attack pause --scope cells --targets scattered --random 40 --target-seed "${SEED:-1}"; }

run_flood() { measure_flood flood-reference; }
run_flood_control() { measure_flood none; }

# measure_flood KIND applies that attack to the middle cell, and also prints the figures from before it.
measure_flood() {
  run_case --attack "$1" --flood-rate "$FLOOD_RATE" "${whole_site[@]}" --target-cells "$middle_cell" --before "$DURATION"
  # shellcheck disable=SC2016 # $seconds is a jq variable.
  jq --raw-output --argjson site "$middle_cell" '
    "p99 before the flood: \(.summary.attack.before_p99_ms | with_entries(select(.key | startswith("cell"))) | map(. * 100 | round / 100))",
    "packets/s and KB/s between its site and the others, before and during: \([.result.attack | .before, .steady |
      ((.to_ns - .from_ns) / 1e9) as $seconds | .sites[$site] | (.packet_count, .byte_count / 1000) / $seconds | round])"' "$OUTPUT_DIRECTORY/$name.json"
}

run_inside() { nsenter --net --target "$namespace_pid" "$@"; }

# wait_for_load waits until the case in $name has started its load, and sets cluster_file and namespace_pid. It links the logs of the
# servers, which the case deletes at its end.
wait_for_load() {
  wait_until grep --quiet unanswered "$OUTPUT_DIRECTORY/$name.txt"
  cluster_file=$(find "$work_directory" -name cluster.json) namespace_pid=$(pgrep --parent "$last_pid")
  jq --raw-output '.nodes[].log' "$cluster_file" | xargs ln --backup=numbered --target-directory "$(mktemp --directory "$work_directory/$name-logs-XXXX")"
}

count_revocations() { echo "revocations since the start: $(cat "$work_directory/$name"-logs-*/* | grep --count 'revoking a cell group' || true)"; }

# count_validations sends the queries in the file $1 to a new Unbound that asks all cells, and counts the responses by rcode and AD flag.
count_validations() {
  local servers unbound_pid port=26998
  mapfile -t servers < <(jq --raw-output '.cells[].servers[].dns | sub(":"; "@")' "$cluster_file")
  run_inside dig +noall +answer "@${servers[0]%@*}" -p "${servers[0]#*@}" bench.test. DNSKEY >"$work_directory/anchors"
  cat >"$work_directory/unbound.conf" <<CONFIG
server:
  interface: 127.0.0.1@$port
  do-not-query-localhost: no
  local-zone: "test." nodefault
  qname-minimisation: no
  aggressive-nsec: no
  username: ""
  chroot: ""
  pidfile: ""
  use-syslog: no
  trust-anchor-file: "$work_directory/anchors"
stub-zone:
  name: bench.test.
$(printf '  stub-addr: %s\n' "${servers[@]}")
CONFIG
  nsenter --net --target "$namespace_pid" unbound -d -c "$work_directory/unbound.conf" 2>"$OUTPUT_DIRECTORY/unbound.log" &
  unbound_pid=$!
  last_pid=$unbound_pid wait_until grep --quiet 'start of service' "$OUTPUT_DIRECTORY/unbound.log"
  echo "Unbound's responses to $(wc --lines <"$1") queries:"
  run_inside timeout 18 dig +noall +comments +dnssec +tries=1 +time=1 @127.0.0.1 -p "$port" -f "$1" |
    awk '/status:/ { rcode = $6 } /^;; flags:/ { count[rcode (/ ad[ ;]/ ? " with" : " without") " AD"]++ } END { for (key in count) print count[key], key }' || exit_status=1
  kill "$unbound_pid"
}

# run_core_killed also validates 200 DS records and 200 denials in 20 s by which it extends CORE_OUTAGE. With opt-out, a valid denial has no AD flag.
run_core_killed() {
  local outage=${CORE_OUTAGE:-$DURATION}
  generate_zone "$work_directory/bench.zone"
  awk '$2 == "DS" && count++ < 200 { print $1 ".bench.test. DS"; print "absent-" $1 ".bench.test. A" }' "$work_directory/bench.zone" >"$work_directory/queries"
  start_case --attack kill --scope core --domains 0,1,2,3,4 --duration "${outage}20s"
  wait_for_load
  sleep 4s "$outage"
  count_validations "$work_directory/queries"
  finish_case
}

# time_command ARGUMENT... runs a stripedns command in the cluster, and prints its duration.
time_command() {
  local start=$EPOCHREALTIME
  run_inside "$STRIPEDNS" "$@" --cluster "$cluster_file" >>"$OUTPUT_DIRECTORY/commands.log" 2>&1 || { log "FAILED: $*" && exit_status=1; }
  echo "$1 $2: $(get_seconds_since "$start") s"
}

# run_lossy imports, signs and replaces a second zone and measures serials, with the farthest cell 400 ms away and 1% loss.
run_lossy() {
  local zone_file=$work_directory/second.zone server key_name secret
  (cd "$repository" && go build -o "$work_directory/seriallag" ./benchmarks/seriallag)
  NAMES=${IMPORT_NAMES:-50000} generate_zone "$zone_file" --origin second.test.
  ROUND_TRIPS=${ROUND_TRIPS%,*},400ms start_case --attack none --scope core --domains 0 --update-pattern two-name --site-loss 1 --timeout 5s --duration "${LOSSY_DURATION:-60s}"
  wait_for_load
  read -r server key_name secret < <(jq --raw-output '"\(.nodes[2].dns) \(.tsig.name) \(.tsig.secret)"' "$cluster_file")
  run_inside "$work_directory/seriallag" -server "$server" -key-name "$key_name" -secret "$secret" -rate 20 -duration 10s || exit_status=1
  time_command zone import "$zone_file"
  time_command zone sign second.test. --denial nsec3-opt-out
  finish_case
  count_revocations
}

print_header case 'p99 of each cell, ms' 'their failed lookups' wrong 'answered by the targets %' 'updates acknowledged %' 'p50 ms' 'p99 ms' 'longest pause ms'
for name in $CASES; do "run_$name"; done
exit "$exit_status"
