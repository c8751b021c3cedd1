#!/usr/bin/env bash
# Measures the proportional set size for each name, summed over a core of 5 and over a cell of 5, with two threads for each server.
# DEV_FLAGS='--threads 2' measures a cluster without cells.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=4000000}" "${DURATION:=20s}" "${RATE:=20000}" "${DEV_FLAGS:=--threads 2 --cells 1}"
split_cores 20 1
zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

# shellcheck disable=SC2046 # jq prints a list of words.
get_bytes_per_name() { echo $(($(sum_memory $(jq "$1" "$cluster_file")) / NAMES)); }
print_memory() { print_row "$1" "$repeat" "$(get_bytes_per_name '.nodes[].pid')" "$(get_bytes_per_name '.cells[]?.servers[].pid')"; }

print_header condition run core cell
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file"
  sleep 10
  print_memory '10 s after the import'
  run_load "load-$repeat" --cluster "$cluster_file" --zone "$zone_file" --rate "$RATE" --update-rate 200 --duration "$DURATION"
  print_memory 'after lookups and updates'
  stop_processes
done
