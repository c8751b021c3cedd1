#!/usr/bin/env bash
# Compares stripedns with the crossparity prototype on 5 servers, of which 0, 1 and 2 are paused, at
# percentages of each one's own healthy capacity. Each server has a CPU quota, so that the survivors
# do not inherit the CPU time of the paused ones. That needs root and cgroup version 1.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/../../benchmarks/common.sh"
: "${NAMES:=1000000}" "${DURATION:=3s}" "${LOAD_PERCENTS:=45 55 70}" "${CPU_PERCENT:=25}" "${UPDATE_RATE:=500}"
readonly quota_period_us=20000
split_cores 5

zone_file=$work_directory/bench.zone
"$STRIPEDNS" bench generate --workload plain --names "$NAMES" --output "$zone_file"
(cd "$repository" && go build -o "$work_directory/crossparity" ./experiments/crossparity)
cgroup_prefix=/sys/fs/cgroup/cpu$(awk -F: '$2 ~ /(^|,)cpu(,|$)/ { print $3 }' /proc/self/cgroup)/crossparity-$$
trap 'stop_processes; rm -rf "$work_directory"; rmdir "$cgroup_prefix"-?' EXIT

get_pid() { jq ".nodes[$1].pid" "$cluster_file"; }

start_stripedns() { DEV_FLAGS='--threads 1' start_cluster "$zone_file"; }

start_crossparity() {
  local index addresses=$work_directory/addresses.json
  jq -n --argjson base "$BASE_PORT" --arg secret "$(head -c 32 /dev/urandom | base64)" '
    def format_address($offset): "127.0.0.1:\($base + 4 * . + $offset)";
    {tsig: {name: "bench", algorithm: "hmac-sha256", secret: $secret},
     nodes: [range(5) | {id: (. + 1), dns: format_address(0), http: format_address(1), peer: format_address(2)}]}' >"$addresses"
  for index in {0..4}; do
    GOMAXPROCS=1 start_process "crossparity$index" "$work_directory/crossparity" --cluster "$addresses" --zone "$zone_file" --index "$index"
  done
  for index in {0..4}; do wait_until curl --fail "http://$(jq -r ".nodes[$index].http" "$addresses")/metrics"; done
  cluster_file=$work_directory/crossparity.json
  jq '.nodes[] |= (.pid = $ARGS.positional[.id - 1])' "$addresses" --jsonargs "${started_pids[@]}" >"$cluster_file"
}

limit_cpu() {
  local index
  for index in {0..4}; do
    mkdir -p "$cgroup_prefix-$index"
    echo "$quota_period_us" >"$cgroup_prefix-$index/cpu.cfs_period_us"
    echo $((quota_period_us * CPU_PERCENT / 100)) >"$cgroup_prefix-$index/cpu.cfs_quota_us"
    get_pid "$index" >"$cgroup_prefix-$index/cgroup.procs"
  done
}

# measure LABEL ARGUMENT... loads the servers that are not paused, and prints a row.
measure() {
  name=$design-$repeat-$paused_count-$1
  # The generator sees only these servers, so that it does not wait for the metrics of the others.
  jq ".nodes |= .[$paused_count:]" "$cluster_file" >"$work_directory/running.json"
  run_load "$name" --cluster "$work_directory/running.json" --zone "$zone_file" --duration "$DURATION" --timeout 1s "${@:2}"
  print_result_row "$name" '(.series.updates // .series.lookups) as $series | ([.series[].wrong] | add) as $wrong |
    ($series | .correct_per_second | round), ($series | .correct_percent, .p50_ms, .p99_ms), $wrong,
    (.usage | 1e6 * .cpu_seconds / $series.correct, .reads_per_lookup, ([.served_reads_per_second[]] | max // 0 | round), .pss_bytes / 1048576)' \
    "$design" "$repeat" "$paused_count" "$1"
}

print_header design run paused load 'correct/s' 'correct %' 'p50 ms' 'p99 ms' wrong 'CPU us per request' 'reads per lookup' \
  'reads/s of the busiest server' 'PSS MiB'
for repeat in $(seq "$REPEATS"); do
  for design in crossparity stripedns; do
    "start_$design"
    limit_cpu
    paused_count=0
    measure updates --rate 0 --update-rate "$UPDATE_RATE"
    for paused_count in 0 1 2; do
      ((paused_count == 0)) || { kill -STOP "$(get_pid $((paused_count - 1)))" && sleep 1.5; }
      measure capacity --outstanding 2048
      ((paused_count > 0)) || capacity=$(read_summary "$name" .series.lookups.correct_per_second)
      for percent in $LOAD_PERCENTS; do
        measure "$percent%" --rate "$(jq -n "$capacity * $percent / 100 | round")"
      done
    done
    kill -CONT "$(get_pid 0)" "$(get_pid 1)"
    stop_processes
  done
done
