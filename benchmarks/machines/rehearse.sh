#!/usr/bin/env bash
# Runs a whole fleet benchmark on this machine, with network namespaces as machines, and prints its report.
#
#   rehearse.sh MACHINE_COUNT NAME_COUNT STEP...
#
# Use it to test a list of steps before it runs on paid machines. Its figures describe one shared host.
# The steps' build is called "main". It runs STRIPEDNS, or else the checkout. The variables of prepare.sh and machine.sh apply,
# and OUTPUT_DIRECTORY (default bin/results/rehearse) receives the results. It needs root, ip, jq and unshare.
set -euo pipefail
scripts=$(realpath "$(dirname "$0")")
# Every process, interface and mount ends with these namespaces.
[[ -v IS_REHEARSAL_ISOLATED ]] || IS_REHEARSAL_ISOLATED=1 exec unshare --net --pid --fork --kill-child --mount-proc "$0" "$@"
# An importer may be a further machine, which has no servers.
server_machine_count=$1 machine_count=$((${IMPORTERS:-0} < $1 ? $1 : IMPORTERS + 1)) name_count=$2
shift 2
output_directory=${OUTPUT_DIRECTORY:-$scripts/../../bin/results/rehearse}
temporary_directory=$(mktemp -d)
bundle=$temporary_directory/bundle

# run_action INDEX ACTION...
run_action() { ip netns exec "machine$1" "$bundle/machine.sh" "$1" "$temporary_directory/machine$1" "$output_directory/machine$1" "$name_count" "${@:2}"; }

stop_machines() {
  for ((index = 0; index < machine_count; index++)); do
    [[ -s $temporary_directory/machine$index/main/pids ]] || continue
    cp "$temporary_directory/machine$index/main/server.log" "$output_directory/machine$index"
    run_action "$index" stop main
  done
  rm -rf "$temporary_directory"
}

trap stop_machines EXIT
mkdir -p "$output_directory" /run/netns
rm -rf "$output_directory"/{machine*,*-main-*}
mount -t tmpfs none /run/netns
mount -t tmpfs none /dev/shm

ip link add name fleet up type bridge
for ((index = 0; index < machine_count; index++)); do
  address=198.18.$((index / 250)).$((index % 250 + 1))
  ip netns add "machine$index"
  ip link add name "port$index" up master fleet type veth peer name eth0 netns "machine$index"
  printf '%s\n' "link set lo up" "link set eth0 up" "address add $address/16 dev eth0" | ip -netns "machine$index" -batch -
  echo "$address"
done | sed -n "1,${server_machine_count}p" >"$temporary_directory/addresses"
"$scripts/prepare.sh" "$bundle" "$temporary_directory/addresses" "main=${STRIPEDNS:-}"

pids=()
for ((index = 0; index < machine_count; index++)); do
  { run_action "$index" load main && run_action "$index" run loaded "$@"; } >&2 &
  pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid"; done
"$bundle/machinetool" report "$output_directory" | tee "$output_directory/report.md"
