#!/usr/bin/env bash
# Times `zone import --diff` for CHANGES changed names beside verified updates and lookups, checks that a Knot secondary
# follows without a full transfer, and times the feed of all those changes.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=2000000}" "${CHANGES:=1000}" "${UPDATE_RATE:=2000}" "${LOOKUP_RATE:=10000}" "${DURATION:=20s}"
: "${SERVER_CORES:=$(taskset --cpu-list --pid $$ | sed 's/.*: //')}" "${LOAD_CORES:=$SERVER_CORES}"
require_programs knotd dig curl
split_cores 0
zone_file=$work_directory/bench.zone knot_port=$((BASE_PORT + 100))

# print_names RUN prints names that the load does not use. Each run has CHANGES of its own: it deletes 30%, changes 40% and creates 30%.
print_names() {
  awk -v count="$CHANGES" -v runs="$REPEATS" -v run="$1" 'BEGIN {
    for (number = 0; number < count * runs; number++) {
      version = number < count * run
      if (version ? number % 10 < 3 : number % 10 >= 7) continue
      printf "diff-%d.bench.test. 3600 NS ns%d.example.net.\n", number, version
      if (number % 7 == 0) printf "diff-%d.bench.test. 3600 DS %d 13 2 %064d\n", number, version, number
    }
  }'
}

read_serial() { dig @127.0.0.1 -p "$1" +short +tries=1 bench.test. SOA | cut -d ' ' -f 3; }
has_knot_followed() { [[ $(read_serial "$knot_port") == "$(read_serial "$cluster_port")" ]]; }
count_full_transfers() {
  curl --silent --header "$(jq -r '"Authorization: Bearer \(.api_token)"' "$cluster_file")" "http://$(read_node 0 .http)/metrics" |
    awk '$1 == "stripedns_dns_full_transfers_total" { print $2 }'
}

# run_command OUTPUT ARGUMENT... runs stripedns, and sets seconds and peak_mib.
run_command() {
  local pid peak start=$EPOCHREALTIME
  taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" "${@:2}" >"$1" 2>>"$OUTPUT_DIRECTORY/commands.log" &
  pid=$! peak_mib=0
  while peak=$(grep --no-messages VmHWM "/proc/$pid/status"); do
    peak_mib=$((${peak//[^0-9]/} / 1024))
    sleep 0.05
  done
  wait "$pid" || { tail -n 3 "$OUTPUT_DIRECTORY/commands.log" >&2 && return 1; }
  seconds=$(get_seconds_since "$start")
}

generate_zone "$zone_file"
generated_size=$(stat --format %s "$zone_file")
print_names 0 >>"$zone_file"
start_cluster "$zone_file"
export STRIPEDNS_CLUSTER=$cluster_file
cluster_port=$(read_node 0 .dns | sed 's/.*://')
"$STRIPEDNS" zone access bench.test. --unsigned-transfer-from 127.0.0.1 >&2
BASE_PORT=$knot_port start_knot "$work_directory/secondary.zone" "remote:
  - id: cluster
    address: 127.0.0.1@$cluster_port
acl:
  - id: notify
    address: 127.0.0.1
    action: notify" "    master: cluster
    acl: notify
    zonefile-sync: -1
    journal-content: none"
"$STRIPEDNS" zone notify bench.test. "127.0.0.1:$knot_port" >&2
since=$(read_serial "$cluster_port")

print_header run 'diff s' 'peak MiB' result 'updates sent' 'acknowledged %' 'update p99 ms' 'lookups correct %' 'lookup p99 ms' 'full transfers'
for repeat in $(seq "$REPEATS"); do
  truncate --size "$generated_size" "$zone_file"
  print_names "$repeat" >>"$zone_file"
  taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" bench run --cluster "$cluster_file" --zone "$zone_file" --rate "$LOOKUP_RATE" --update-rate "$UPDATE_RATE" \
    --duration "$DURATION" --history "$work_directory/history" --json "$OUTPUT_DIRECTORY/load.json" >"$OUTPUT_DIRECTORY/load-$repeat.txt" 2>&1 &
  load_pid=$!
  sleep 2
  run_command "$OUTPUT_DIRECTORY/diff.txt" zone import --diff --expect-deletions "$((2 * CHANGES))" --since "$since" "$zone_file"
  kill -0 "$load_pid" || { log "the load has ended before the command, which took $seconds s: raise DURATION" && exit 1; }
  # The load finally checks that every name has its last acknowledged update.
  wait "$load_pid"
  wait_until has_knot_followed
  mapfile -t figures < <(read_summary load '.series | (.updates | .scheduled, .correct_percent, .p99_ms), (.lookups | .correct_percent, .p99_ms) | fixed')
  print_row "$repeat" "$seconds" "$peak_mib" "$(tail -n 1 "$OUTPUT_DIRECTORY/diff.txt")" "${figures[@]}" "$(count_full_transfers)"
done
run_command "$work_directory/feed.jsonl" zone changes bench.test. --json
log "feed: $(wc -l <"$work_directory/feed.jsonl") changes in $seconds s and $peak_mib MiB"
run_command /dev/null zone changes bench.test. --name diff-0.bench.test.
log "feed of one name: $seconds s; $("$STRIPEDNS" zone retention bench.test. | tr '\n' ' ')"
