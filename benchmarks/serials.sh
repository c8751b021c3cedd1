#!/usr/bin/env bash
# Measures the time from an update's acknowledgement to its serial, with ROUND_TRIP between five sites. It needs root.
# shellcheck source=benchmarks/common.sh
. "$(dirname "$0")/common.sh"
: "${NAMES:=20000}" "${UPDATE_RATE:=100}" "${ROUND_TRIP:=100ms}"
# The delay begins abruptly and causes elections.
readonly warmup_seconds=16 measured_seconds=30

require_programs nsenter pgrep
(cd "$repository" && go build -o "$work_directory/seriallag" ./benchmarks/seriallag)
sites=$(for _ in {1..10}; do echo "$ROUND_TRIP"; done | paste --serial --delimiters ,)

for run in $(seq "$REPEATS"); do
  log_path=$OUTPUT_DIRECTORY/$WORKLOAD-$run.log
  : >"$log_path"
  TMPDIR=$work_directory "$STRIPEDNS" bench attack --attack none --sites "$sites" --workload "$WORKLOAD" --names "$NAMES" --capacity 1000 \
    --update-rate "$UPDATE_RATE" --before 1s --duration "$((warmup_seconds + measured_seconds + 8))s" --after 0 >"$log_path" 2>&1 &
  last_pid=$!
  wait_until grep --quiet unanswered "$log_path"
  sleep "$warmup_seconds"
  read -r server key_name secret < <(
    jq --raw-output '"\(.nodes[2].dns) \(.tsig.name) \(.tsig.secret)"' "$(find "$work_directory" -name cluster.json)")
  nsenter --net --target "$(pgrep --parent "$last_pid")" "$work_directory/seriallag" \
    -server "$server" -key-name "$key_name" -secret "$secret" -rate 20 -duration "${measured_seconds}s"
  wait "$last_pid"
done
