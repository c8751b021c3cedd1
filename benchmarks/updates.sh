#!/usr/bin/env bash
# Compares durable updates with the Put rate of 5 etcd members on the same cores, alternately.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
# shellcheck source=benchmarks/etcd-common.sh
source "$(dirname "$0")/etcd-common.sh"
: "${NAMES:=200000}" "${DURATION:=10s}" "${OUTSTANDING:=512}" "${RATE:=20000}"
# The default gives the shards that `stripedns init` creates.
: "${DEV_FLAGS=--planned-servers 60}"
split_cores 8

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

# print_updates LABEL NAME prints a row with the ratio to this run's etcd rate.
print_updates() {
  print_result_row "$2" ".series.updates | (.correct_per_second | round, . / $etcd_rate), .correct_percent, .p50_ms, .p99_ms" "$1" "$repeat"
}

# measure LABEL ARGUMENT...
measure() {
  local label=$1 name=stripedns-${1//[^a-z0-9]/-}-$repeat
  shift
  run_load "$name" --cluster "$cluster_file" --zone "$zone_file" --duration "$DURATION" --rate 1000 "$@"
  print_updates "stripedns, $label" "$name"
}

print_header workload run 'updates/s' 'ratio to etcd' 'acknowledged %' 'p50 ms' 'p99 ms'
for repeat in $(seq "$REPEATS"); do
  start_etcd
  taskset --cpu-list "$LOAD_CORES" "$etcdput" -zone "$zone_file" -endpoints "$(join_with_commas "${etcd_endpoints[@]}")" \
    -clients "$OUTSTANDING" -duration "$DURATION" >"$OUTPUT_DIRECTORY/etcd-$repeat.json"
  etcd_rate=$(read_summary "etcd-$repeat" .series.updates.correct_per_second)
  print_updates "etcd Put, $OUTSTANDING in flight" "etcd-$repeat"
  stop_processes

  start_cluster "$zone_file"
  measure "$OUTSTANDING in flight" --update-outstanding "$OUTSTANDING"
  measure "$RATE/s" --update-rate "$RATE"
  measure "one hot name, $OUTSTANDING in flight" --update-outstanding "$OUTSTANDING" --update-pattern hot-name
  measure 'one name, 100/s' --update-rate 100
  measure 'two names, 100/s' --update-rate 100 --update-pattern two-name
  stop_processes
done
