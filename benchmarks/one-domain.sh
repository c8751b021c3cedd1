#!/usr/bin/env bash
# Usage: one-domain.sh [BINARY...]
# Sends lookups only to the first failure domain of a large fleet. Its servers then exchange the datagrams of a fully loaded
# fleet, for a fifth of the CPU time. The binaries run alternately. RATES are lookups a second for each loaded server.
# With PACKET_RATE, which needs root, each loaded server receives at most that many peer packets a second.
if [[ -n ${PACKET_RATE:-} && -z ${HAS_NAMESPACE:-} ]]; then
  HAS_NAMESPACE=1 exec unshare --net sh -c 'ip link set lo up mtu 1500 && exec "$@"' sh "$0" "$@"
fi
# shellcheck source=benchmarks/common.sh
: "${NODES:=600}" "${NAMES:=200000}"
source "$(dirname "$0")/common.sh"
: "${RATES:=1667 3333}" "${DURATION_SECONDS:=5}" "${ZIPF:=1}"
split_cores 24 "$((($(nproc) + 3) / 4))"

zone_file=$work_directory/bench.zone
generate_zone "$zone_file"
loaded_file=$work_directory/cluster/loaded.json

# limit_packet_rate gives each loaded server a queue of 300 ms, in which every packet counts as a full one.
limit_packet_rate() {
  local port
  tc qdisc add dev lo root handle 1: htb
  for port in $(jq -r '.nodes[].peer | split(":")[1]' "$loaded_file"); do
    printf 'class add dev lo parent 1: classid 1:%x htb rate %dbit mpu 1514 quantum 1514 burst 30k cburst 30k\n' "$port" $((PACKET_RATE * 1514 * 8))
    printf 'qdisc add dev lo parent 1:%x pfifo limit %d\n' "$port" $((PACKET_RATE * 3 / 10))
    printf 'filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport %d 0xffff flowid 1:%x\n' "$port" "$port"
  done | tc -batch -
}

# measure_load NAME RATE prints one row.
measure_load() {
  run_load "$1" --cluster "$loaded_file" --zone "$zone_file" --duration "${DURATION_SECONDS}s" --rate $(($2 * NODES / 5)) --zipf "$ZIPF" \
    --update-rate 0 || true
  mapfile -t cells < <(jq -r --argjson count $(($2 * NODES / 5 * DURATION_SECONDS)) '
    def get_per_lookup($name): [.result.processes[].counters["stripedns_" + $name] // 0] | add / $count * 100 | round / 100;
    get_per_lookup("peer_datagrams_total{direction=in}", "combined_reads_total", "relay_fallbacks_total"),
    ([.result.processes[].cpu_seconds] | add * 1e6 / $count | round),
    (.summary.series.lookups | .p50_ms, .p99_ms, ((.failed + .lost) / $count * 1e4 | round / 100), .wrong)' "$OUTPUT_DIRECTORY/$1.json")
  print_row "$(basename "$binary")" "$2" "${cells[@]}"
}

print_header binary 'lookups/s for each server' 'datagrams per lookup' 'combined reads per lookup' 'fallbacks per lookup' \
  'CPU µs of the loaded servers per lookup' 'p50 ms' 'p99 ms' 'unanswered %' wrong
for repeat in $(seq "$REPEATS"); do
  for binary in "${@:-$STRIPEDNS}"; do
    start_cluster "$zone_file" "$binary"
    jq '.nodes[0].failure_domain as $first | .nodes |= map(select(.failure_domain == $first))' "$cluster_file" >"$loaded_file"
    run_load warm-up --cluster "$loaded_file" --zone "$zone_file" --duration 5s --rate $((NODES * 20)) --update-rate 0 || true
    [[ -z ${PACKET_RATE:-} ]] || limit_packet_rate
    for rate in $RATES; do
      measure_load "$(basename "$binary")-$rate-$repeat" "$rate"
    done
    [[ -z ${PACKET_RATE:-} ]] || tc qdisc delete dev lo root
    stop_processes
  done
done
