#!/usr/bin/env bash
# Offers 3 times the cluster's capacity between two periods at 45%. The servers get few cores, so
# that the generator can exceed their capacity.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=200000}" "${OVERLOAD_SECONDS:=10}"
split_cores 2

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"

print_header run 'capacity/s' 'offered/s' 'goodput, % of capacity' 'p99 ms before' 'p99 ms from 1 s to 2 s after' 'PSS MiB before' 'PSS MiB after' \
  'generator drops' wrong
for repeat in $(seq "$REPEATS"); do
  start_cluster "$zone_file"
  run_load "capacity-$repeat" --cluster "$cluster_file" --zone "$zone_file" --duration 5s --outstanding 2048 --update-rate 100
  capacity=$(read_summary "capacity-$repeat" '.series.lookups.correct_per_second | round')
  normal_rate=$((capacity * 45 / 100))
  run_load "overload-$repeat" --cluster "$cluster_file" --zone "$zone_file" --update-rate 100 --plot "$OUTPUT_DIRECTORY/overload-$repeat.png" \
    --title '3 times capacity' --rate "$normal_rate:3s,$((3 * capacity)):${OVERLOAD_SECONDS}s,$normal_rate:4s"
  print_result_row "overload-$repeat" ".series.lookups.seconds | ([.[3:3 + $OVERLOAD_SECONDS][].correct] | add / length * 100 / $capacity),
    .[2].p99_ms, .[4 + $OVERLOAD_SECONDS].p99_ms, $(read_summary "capacity-$repeat" '.usage.pss_bytes / 1048576 | round'),
    $(jq -r '"\(.summary.usage.pss_bytes / 1048576 | round), \(.result.generator.drop_count), \([.summary.series[].wrong] | add)"' "$OUTPUT_DIRECTORY/overload-$repeat.json")" \
    "$repeat" "$capacity" $((3 * capacity))
  stop_processes
done
