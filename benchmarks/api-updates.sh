#!/usr/bin/env bash
# Compares updates through the HTTP API, over TLS, with the same updates by RFC 2136, alternately.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=200000}" "${DURATION:=10s}" "${OUTSTANDING:=512}"
split_cores 8

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
start_cluster "$zone_file"

print_header transport run 'updates/s' 'ratio to RFC 2136' 'acknowledged %' 'p50 ms' 'p99 ms'
for repeat in $(seq "$REPEATS"); do
  for transport in udp api; do
    run_load "$transport-$repeat" --cluster "$cluster_file" --zone "$zone_file" --duration "$DURATION" --rate 1000 \
      --update-outstanding "$OUTSTANDING" --update-transport "$transport"
    reference_rate=$(read_summary "udp-$repeat" .series.updates.correct_per_second)
    print_result_row "$transport-$repeat" \
      ".series.updates | (.correct_per_second | round, . / $reference_rate), .correct_percent, .p50_ms, .p99_ms" "$transport" "$repeat"
  done
done
