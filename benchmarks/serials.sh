#!/usr/bin/env bash
# Measures the time from an update's acknowledgement to its serial, with ROUND_TRIP between five sites. It needs root.
# ATTACK=pause stops two domains. KNOT=1 starts a new Knot secondary under that load, and counts its full transfers.
# shellcheck source=benchmarks/common.sh
. "$(dirname "$0")/common.sh"
: "${NAMES:=20000}" "${UPDATE_RATE:=100}" "${ROUND_TRIP:=100ms}" "${ATTACK:=none}" "${KNOT:=}" "${MEASURED_SECONDS:=30}"
# The delay begins abruptly and causes elections. So does the attack, before_seconds later. The warmup starts with the attack.
readonly before_seconds=10 warmup_seconds=12 knot_port=26999

require_programs nsenter pgrep curl ${KNOT:+knotd kdig}
(cd "$repository" && go build -o "$work_directory/seriallag" ./benchmarks/seriallag)
sites=$(for _ in {1..10}; do echo "$ROUND_TRIP"; done | paste --serial --delimiters ,)

run_inside() { nsenter --net --target "$namespace_pid" "$@"; }

# read_metrics prints the sequencer's metrics on each server that is never paused.
read_metrics() {
  jq --raw-output '.nodes | to_entries[] | select(.key % 5 >= 2) | .value.http' "$cluster_file" | while read -r address; do
    run_inside curl --silent --noproxy '*' --header "Authorization: Bearer $(jq --raw-output .api_token "$cluster_file")" "http://$address/metrics"
  done | grep '^stripedns_sequencer_'
}

# describe_metrics BEFORE AFTER prints the difference of two results of read_metrics.
describe_metrics() {
  awk '{ sub("stripedns_sequencer_", "", $1); sum[$1] += NR == FNR ? -$2 : $2 } END {
    printf "%d serials, %d of %d pauses failed", sum["serials_total"], sum["failed_pauses_total"], sum["pauses_total"]
    if (count = sum["update_delay_seconds_count"])
      printf "; own measure of %d updates: mean %.2f s, %.2f%% within 2 s", count, sum["update_delay_seconds_sum"] / count,
        100 * sum["update_delay_seconds_bucket{le=\"2\"}"] / count
    print "" }' "$@"
}

start_secondary() {
  rm -rf "$work_directory/knot" && mkdir "$work_directory/knot"
  cat >"$work_directory/knot/knot.conf" <<CONFIG
server:
  listen: 127.0.0.1@$knot_port
  rundir: $work_directory/knot
  udp-workers: 1
database:
  storage: $work_directory/knot
key:
  - id: $key_name
    algorithm: hmac-sha256
    secret: $secret
remote:
  - id: cluster
    address: ${server/:/@}
    key: $key_name
acl:
  - id: cluster
    address: 127.0.0.0/8
    action: notify
zone:
  - domain: bench.test.
    master: cluster
    acl: cluster
    storage: $work_directory/knot
    zonefile-sync: -1
    journal-content: none
CONFIG
  run_inside "$STRIPEDNS" zone notify --cluster "$cluster_file" bench.test. "127.0.0.1:$knot_port" >/dev/null
  nsenter --net --target "$namespace_pid" knotd --config "$work_directory/knot/knot.conf" >"$OUTPUT_DIRECTORY/knot-$run.log" 2>&1 &
  knot_pid=$!
}

query_serial() { run_inside kdig +short "@${1%:*}" -p "${1#*:}" bench.test. SOA | cut --delimiter ' ' --fields 3; }

for run in $(seq "$REPEATS"); do
  log_path=$OUTPUT_DIRECTORY/$WORKLOAD-$run.log
  : >"$log_path"
  # shellcheck disable=SC2086 # ATTACK_FLAGS is a list of words.
  TMPDIR=$work_directory "$STRIPEDNS" bench attack --attack "$ATTACK" --nodes "$NODES" --sites "$sites" --workload "$WORKLOAD" --names "$NAMES" \
    --capacity 1000 --update-rate "$UPDATE_RATE" --before "${before_seconds}s" --duration "$((warmup_seconds + MEASURED_SECONDS + 4))s" --after 0 ${ATTACK_FLAGS:-} \
    >"$log_path" 2>&1 &
  last_pid=$!
  wait_until grep --quiet unanswered "$log_path"
  cluster_file=$(find "$work_directory" -name cluster.json) namespace_pid=$(pgrep --parent "$last_pid")
  sleep "$((before_seconds - 2))"
  read_metrics >"$work_directory/onset"
  sleep "$((warmup_seconds + 2))"
  read -r server key_name secret < <(jq --raw-output '"\(.nodes[2].dns) \(.tsig.name) \(.tsig.secret)"' "$cluster_file")
  [[ -z $KNOT ]] || start_secondary
  read_metrics >"$work_directory/before"
  run_inside "$work_directory/seriallag" -server "$server" -key-name "$key_name" -secret "$secret" -rate 20 -duration "${MEASURED_SECONDS}s" &
  probe_pid=$!
  sleep "$MEASURED_SECONDS"
  read_metrics >"$work_directory/after"
  echo "After the warmup: $(describe_metrics "$work_directory/before" "$work_directory/after")"
  echo "With the warmup: $(describe_metrics "$work_directory/onset" "$work_directory/after")"
  if [[ -n $KNOT ]]; then
    echo "Knot has the serial $(query_serial "127.0.0.1:$knot_port") of $(query_serial "$server"), after" \
      "$(grep --count 'AXFR.*finished' "$OUTPUT_DIRECTORY/knot-$run.log") full and $(grep --count 'IXFR.*finished' "$OUTPUT_DIRECTORY/knot-$run.log") incremental transfers"
    kill "$knot_pid"
  fi
  wait "$probe_pid" || true
  wait "$last_pid" || true
  grep '^ *updates' "$log_path" || true
done
