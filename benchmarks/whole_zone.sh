#!/usr/bin/env bash
# Times the operations on a whole zone, with the CPU time of the command and of the servers, and the command's memory.
# OPERATIONS selects those after the import. With LOOKUP_RATE, verified lookups run beside each, and "idle" is an operation too.
# PROFILE_SECONDS saves a CPU profile of the first server from the start of each.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${NAMES:=2000000}" "${OPERATIONS:=sign renew export backup restore check}" "${LOOKUP_RATE:=0}" "${PROFILE_SECONDS:=0}"
: "${SERVER_CORES:=$(taskset --cpu-list --pid $$ | sed 's/.*: //')}" "${LOAD_CORES:=$SERVER_CORES}"
require_programs curl
split_cores 0

zone_file=${ZONE_FILE:-$work_directory/bench.zone} cluster_file=$work_directory/cluster/cluster.json
export STRIPEDNS_CLUSTER=$cluster_file
[[ -e $zone_file ]] || generate_zone "$zone_file"

read_server_ticks() { jq -r '"/proc/\(.nodes[].pid)/stat"' "$cluster_file" | xargs cat | awk '{ sum += $14 + $15 } END { print sum }'; }
read_written_mib() { jq -r '"/proc/\(.nodes[].pid)/io"' "$cluster_file" | xargs cat | awk '/^write_bytes/ { sum += $2 } END { printf "%d", sum / 2^20 }'; }
get_token_header() { jq -r '"Authorization: Bearer \(.api_token)"' "$cluster_file"; }
read_metric() { jq -r '"http://\(.nodes[].http)/metrics"' "$cluster_file" | xargs curl --silent --header "$(get_token_header)" | awk -v name="$1" 'index($1, name) == 1 { print $2 }'; }

# is_idle succeeds once the compactions after an operation have ended: the servers use under half a core.
is_idle() {
  local before
  before=$(read_server_ticks)
  sleep 1
  (($(read_server_ticks) - before < 50))
}

# run_command ARGUMENT... runs stripedns, and writes its CPU seconds and peak MiB to command_usage.
run_command() {
  local pid peak_kib=0 ticks=0 usage
  taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" "$@" >/dev/null 2>>"$OUTPUT_DIRECTORY/commands.log" &
  pid=$!
  while usage=$(awk '/^VmHWM/ { peak = $2 } FILENAME ~ /stat$/ { ticks = $14 + $15 } END { if (!peak) exit 1; print peak, ticks }' \
    "/proc/$pid/status" "/proc/$pid/stat" 2>/dev/null); do
    read -r peak_kib ticks <<<"$usage"
    sleep 0.1
  done
  wait "$pid" || { tail -n 3 "$OUTPUT_DIRECTORY/commands.log" >&2 && return 1; }
  command_usage=("$((ticks / 100))" "$((peak_kib / 1024))")
}

is_renewed() {
  sleep 0.2
  read_metric stripedns_dnssec_signature_expiry | awk -v limit=$((EPOCHSECONDS + 20 * 86400)) '$1 > limit { found = 1 } END { exit !found }'
}

run_idle() { sleep 10; }
run_import() { run_command zone import "$zone_file"; }
run_sign() { run_command zone sign bench.test. --denial nsec3-opt-out; }
run_export() { run_command zone export bench.test.; }
run_backup() { run_command backup "$work_directory/backup.age"; }
run_restore() { run_command restore --replace --yes "$work_directory/backup.age"; }
run_check() { run_command zone check "$zone_file"; }
# A longer validity makes every signature due.
run_renew() {
  run_command zone keys policy bench.test. --signature-validity 1000h
  wait_until is_renewed
}

# measure_operation NAME prints the row of run_NAME.
measure_operation() {
  local start seconds ticks written_mib load_pid='' profile_pid='' p99='' flags=(--dnssec)
  if ((LOOKUP_RATE > 0)) && [[ $1 != import ]]; then
    [[ -n ${is_signed:-} ]] || flags=(--dnssec=false)
    taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" bench run --cluster "$cluster_file" --zone "$zone_file" --rate "$LOOKUP_RATE" --duration 1h \
      --no-final-check --live "${flags[@]}" &>"$OUTPUT_DIRECTORY/$1.txt" &
    load_pid=$!
    wait_until grep --quiet '^ *2 ' "$OUTPUT_DIRECTORY/$1.txt"
  fi
  if ((PROFILE_SECONDS > 0)); then
    curl --silent --output "$OUTPUT_DIRECTORY/$1.pprof" --header "$(get_token_header)" \
      "http://$(read_node 0 .http)/debug/pprof/profile?seconds=$PROFILE_SECONDS" &
    profile_pid=$!
  fi
  command_usage=('' '') ticks=$(read_server_ticks) written_mib=$(read_written_mib) start=$EPOCHREALTIME
  "run_$1"
  seconds=$(get_seconds_since "$start") ticks=$(($(read_server_ticks) - ticks)) written_mib=$(($(read_written_mib) - written_mib))
  [[ $1 != sign ]] || is_signed=1
  if [[ -n $load_pid ]]; then
    wait_until grep --quiet "^ *$((${seconds%.*} + 4)) " "$OUTPUT_DIRECTORY/$1.txt"
    kill -INT "$load_pid"
    wait "$load_pid" || true
    p99=$(awk -v last=$((${seconds%.*} + 3)) '$1 + 0 > 2 && $1 <= last { print $4, $5 + $6 }' "$OUTPUT_DIRECTORY/$1.txt" | sort --general-numeric-sort |
      awk '{ values[NR] = $1; failed += $2 } END { printf "%s / %s / %d", values[int(NR / 2) + 1], values[NR], failed }')
  fi
  start=$EPOCHREALTIME
  wait_until is_idle
  print_row "$1" "$repeat" "$seconds" "$(get_seconds_since "($start + 1)")" "${command_usage[@]}" $((ticks / 100)) "$written_mib" "$p99"
  [[ -z $profile_pid ]] || wait "$profile_pid"
}

print_header operation run seconds 'then busy for s' 'command CPU s' 'command peak MiB' 'server CPU s' 'MiB to disk by servers' \
  'lookup p99 ms of the median second / of the worst / failed lookups'
for repeat in $(seq "$REPEATS"); do
  rm -rf "$work_directory/cluster" "$work_directory/backup.age"
  is_signed=''
  # shellcheck disable=SC2086 # DEV_FLAGS is a list of words.
  start_process stripedns "$STRIPEDNS" dev --dir "$work_directory/cluster" --nodes "$NODES" --gateways 0 --base-port "$BASE_PORT" ${DEV_FLAGS:-}
  wait_until test -e "$cluster_file"
  for operation in import $OPERATIONS; do
    measure_operation "$operation"
  done
  stop_processes
done
