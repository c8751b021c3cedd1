#!/usr/bin/env bash
# Measures lookups per CPU-second of 5 servers against Knot DNS on UDP sockets, alternately. Queries arrive over veth devices
# with a new source port each, and the CPU time includes their receive interrupts. It needs root, and 8 cores for valid figures.
# Each argument is a stripedns binary to measure, or xdp:BINARY for one with AF_XDP; the default is this checkout on sockets.
# DATA_DIRECTORY keeps the zones and the imported cluster for later runs. PROFILE=1 saves a perf profile of each measurement.
if [[ -z ${IS_IN_NAMESPACE:-} ]]; then
  IS_IN_NAMESPACE=1 exec unshare --net --mount "$0" "$@"
fi
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=1000000}" "${DURATION:=3s}" "${DISTRIBUTIONS:=zipf uniform}" "${DATA_DIRECTORY:=$work_directory}" "${DEV_FLAGS:=--threads 1}"
: "${SETTLE_SECONDS:=2}"
require_programs knotd dig ethtool ip pgrep
split_cores "$NODES" 1
mapfile -t server_cores < <(expand_cores "$SERVER_CORES")
mapfile -t load_cores < <(expand_cores "$LOAD_CORES")
(cd "$repository" && go build -o "$work_directory/queryload" ./benchmarks/queryload)
mount -t sysfs sysfs /sys
mount -t tmpfs tmpfs /dev/shm # The servers leave their runtime markers there.
ip link set lo up

pin_process() { taskset --all-tasks --pid --cpu-list "$2" "$1" >/dev/null; }

# create_devices connects clientN to serverN. Each device processes its receive interrupts in a kernel thread, which is
# found by the device's name, so the devices have unique names at first.
create_devices() {
  local index device
  for index in $(seq 0 $((NODES - 1))); do
    ip link add name "s$$-$index" address 02:00:00:00:00:01 type veth peer name "c$$-$index" address 02:00:00:00:00:01
    for device in "s$$-$index" "c$$-$index"; do
      ethtool --features "$device" gro on >/dev/null
      ip link set "$device" up
      echo 1 >"/sys/class/net/$device/threaded"
    done
    # The client polls every 100 µs, so that no server pays for waking it.
    echo 100000 >"/sys/class/net/c$$-$index/gro_flush_timeout"
    echo 1000 >"/sys/class/net/c$$-$index/napi_defer_hard_irqs"
    receive_pids[index]=$(pgrep "^napi/s$$-$index")
    pin_process "${receive_pids[index]}" "${server_cores[index % ${#server_cores[@]}]}"
    pin_process "$(pgrep "^napi/c$$-$index")" "${load_cores[index % ${#load_cores[@]}]}"
    ip -batch - <<COMMANDS
link set s$$-$index name server$index
link set c$$-$index name client$index
address add 198.18.$index.1/24 dev server$index
neighbour add 198.18.$index.2 lladdr 02:00:00:00:00:01 dev server$index
route add 10.$((16 * index)).0.0/12 via 198.18.$index.2
COMMANDS
  done
}

# prepare_data writes the zone files, and a cluster that has imported the zone, unless DATA_DIRECTORY has them.
prepare_data() {
  data_directory=$DATA_DIRECTORY/$WORKLOAD-$NAMES
  zone_file=$data_directory/bench.zone knot_zone_file=$data_directory/bench.zone
  [[ $WORKLOAD == plain ]] || knot_zone_file=$data_directory/signed.zone
  [[ ! -e $data_directory/cluster ]] || return 0
  mkdir -p "$data_directory"
  generate_zone "$zone_file"
  [[ -e $knot_zone_file ]] || generate_zone "$knot_zone_file" --sign nsec3-opt-out
  start_cluster "$zone_file"
  stop_processes
  mv "$work_directory/cluster" "$data_directory/cluster"
}

# reopen_cluster [xdp:]BINARY starts the prepared cluster, with each server on the core of its device.
reopen_cluster() {
  local index config_file
  cluster_file=$data_directory/cluster/cluster.json node_pids=()
  for index in $(seq 0 $((NODES - 1))); do
    config_file=$data_directory/cluster/node$((index + 1))/devices.toml
    sed "s/^dns = \[/&'198.18.$index.1:53', /" "${config_file%/*}/config.toml" >"$config_file"
    [[ $1 != xdp:* ]] || sed -i "1i xdp_interfaces = ['server$index']" "$config_file"
    SERVER_CORES=${server_cores[index % ${#server_cores[@]}]} \
      start_process "node$index" "${1#xdp:}" server --config "$config_file"
    node_pids[$index]=$last_pid
  done
  wait_until is_reduced "${1#xdp:}"
  sleep "$SETTLE_SECONDS"
}

# measure_system LABEL ADDRESSES PID... prints a row for each distribution.
declare -A knot_rates
measure_system() {
  local label=$1 addresses=$2 distribution name profiler=() values
  shift 2
  for distribution in $DISTRIBUTIONS; do
    name=$OUTPUT_DIRECTORY/$WORKLOAD-$distribution-$label-$repeat
    [[ -z ${PROFILE:-} ]] || profiler=(perf record --quiet --delay 4000 --call-graph fp --cpu "$SERVER_CORES" --output "$name.perf" --)
    taskset --cpu-list "$LOAD_CORES" "${profiler[@]}" "$work_directory/queryload" --zone "$zone_file" --servers "$addresses" --duration "$DURATION" \
      --pids "$(tr ' ' , <<<"$* ${receive_pids[*]}")" --uniform="$([[ $distribution == uniform ]] && echo true || echo false)" >"$name.json"
    [[ $label != knot ]] || knot_rates[$distribution]=$(jq .lookups_per_cpu_second "$name.json")
    mapfile -t values < <(jq "(.lookups_per_cpu_second | round), (.lookups_per_cpu_second / ${knot_rates[$distribution]:-infinite}, .busy_core_count |
      . * 100 | round / 100), (.bytes_per_response | round), .failed_count, .lost_count" "$name.json")
    print_row "$label" "$distribution" "$repeat" "${values[@]}"
  done
}

create_devices
prepare_data
print_header server distribution run 'lookups per CPU-second' "times Knot's" 'busy cores' 'bytes per response' failed lost
for repeat in $(seq "$REPEATS"); do
  if [[ -z ${SKIP_KNOT:-} ]]; then
    start_knot "$knot_zone_file" $'server:\n  listen: 198.18.0.1@53'
    # Each worker has a socket on the one address.
    measure_system knot "$(printf '198.18.0.1:53\n%.0s' $(seq "$NODES") | paste -sd ,)" "$last_pid"
    stop_processes
  fi
  for system in "${@:-$STRIPEDNS}"; do
    reopen_cluster "$system"
    measure_system "$(basename "$system")$([[ $system != xdp:* ]] || echo -xdp)" "$(seq -s , -f 198.18.%g.1:53 0 $((NODES - 1)))" "${node_pids[@]}"
    stop_processes
  done
done
