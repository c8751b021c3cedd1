#!/usr/bin/env bash
# Measures what the defence against floods costs without a flood: the memory of the set of names on a
# gateway, and the share of the saturated servers' CPU time that the tests and the set's upkeep take.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=2000000}" "${DURATION:=5s}" "${UPDATE_RATE:=1000}"
require_programs perf curl
split_cores 15

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
DEV_FLAGS="--gateways 1 ${DEV_FLAGS:-}" start_cluster "$zone_file"

# read_metric JQ_PATH NAME prints a metric of one process.
read_metric() {
  curl --silent --fail --header "X-API-Key: $(jq -r .api_token "$cluster_file")" "http://$(jq -r "$1.http" "$cluster_file")/metrics" |
    awk -v name="stripedns_$2" '$1 == name { printf "%d", $2 }'
}
read_gateway_mib() { awk '/^VmRSS/ { print $2 / 1024 }' "/proc/$(jq '.gateways[0].pid' "$cluster_file")/status"; }
send_lookups() { run_load "$@" --cluster "$cluster_file" --zone "$zone_file" --rotate-resolvers --zipf 0; }
load_filters() {
  local path
  send_lookups fetch --front-ends all --rate 6000 --duration 3s
  for path in '.gateways[0]' '.nodes['{0..4}']'; do [[ $(read_metric "$path" name_filter_missing_shards) == 0 ]] || return 1; done
}

send_lookups idle --front-ends gateways --rate 100 --duration 2s
idle_mib=$(read_gateway_mib) start=$EPOCHREALTIME
wait_until load_filters
fetch_seconds=$(get_seconds_since "$start") fetching_mib=$(read_gateway_mib)
# The gateway releases the garbage of the transfers within three of its checks.
send_lookups settle --front-ends gateways --rate 1000 --duration 14s
loaded_mib=$(read_gateway_mib)

print_header names run 'set, MiB' 'gateway RSS without the set, MiB' 'after its transfer' '14 s later' 'seconds to fetch it' \
  'lookups/s' 'share of CPU time, %'
for repeat in $(seq "$REPEATS"); do
  perf record --quiet --event cpu-clock --freq 500 -g --output "$work_directory/perf.data" \
    --pid "$(jq -r '[.nodes[].pid] | join(",")' "$cluster_file")" &
  perf_pid=$!
  send_lookups "peak-$repeat" --duration "$DURATION" --outstanding 4096 --workers 10 --update-rate "$UPDATE_RATE"
  kill -INT "$perf_pid"
  wait "$perf_pid" || true
  share=$(perf script --input "$work_directory/perf.data" --fields ip,sym |
    awk -v RS= '/admission\.|keyfilter\.|admitLookup/ { count++ } END { printf "%.2f", 100 * count / NR }')
  print_row "$NAMES" "$repeat" "$(jq -n "$(read_metric '.gateways[0]' name_filter_bytes) / 1048576 * 10 | round / 10")" \
    "$idle_mib" "$fetching_mib" "$loaded_mib" "$fetch_seconds" \
    "$(read_summary "peak-$repeat" '.series.lookups.correct_per_second | round')" "$share"
done
