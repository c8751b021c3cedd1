# shellcheck shell=bash
# Settings and functions that the benchmark scripts share. docs/benchmarking.md lists the main settings.
set -euo pipefail

repository=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
: "${OUTPUT_DIRECTORY:=$repository/bin/results/$(basename "$0" .sh)}"
: "${REPEATS:=3}" "${NODES:=5}" "${BASE_PORT:=27000}" "${WORKLOAD:=registry}"

work_directory=$(mktemp -d)
declare -A node_pids
trap 'stop_processes; rm -rf "$work_directory"' EXIT
trap 'exit 130' INT TERM
mkdir -p "$OUTPUT_DIRECTORY"

log() { echo "$*" >&2; }

require_programs() {
  local program
  for program in "$@"; do
    command -v "$program" >/dev/null || { log "$0 needs $program on PATH"; exit 1; }
  done
}

require_programs jq taskset
if [[ -z ${STRIPEDNS:-} ]]; then
  STRIPEDNS=$work_directory/stripedns
  (cd "$repository" && go build -o "$STRIPEDNS" ./cmd/stripedns)
fi

expand_cores() { for range in ${1//,/ }; do seq "${range%-*}" "${range#*-}"; done; }

# split_cores COUNT [LOAD_COUNT] gives up to COUNT of this process's cores to the servers, and others to the load generator,
# which keeps at least LOAD_COUNT or half of them. SERVER_CORES and LOAD_CORES override the choice.
split_cores() {
  local cores count
  mapfile -t cores < <(expand_cores "$(taskset --cpu-list --pid $$ | sed 's/.*: //')")
  count=$((${#cores[@]} - ${2:-(${#cores[@]} + 1) / 2}))
  count=$((count < $1 ? count : $1))
  local IFS=,
  : "${SERVER_CORES:=${cores[*]:0:count}}" "${LOAD_CORES:=${cores[*]:count:8 + count}}"
  server_core_count=$(taskset --cpu-list "$SERVER_CORES" nproc)
  log "servers on $server_core_count cores ($SERVER_CORES), load on cores $LOAD_CORES"
}

# start_process NAME COMMAND... runs COMMAND on the servers' cores and sets last_pid.
start_process() {
  local name=$1
  shift
  taskset --cpu-list "$SERVER_CORES" "$@" >"$OUTPUT_DIRECTORY/$name.log" 2>&1 &
  last_pid=$!
}

# stop_processes signals only unreaped children, because the ID of any other process may be reused.
stop_processes() {
  local pid
  for pid in $(jobs -pr); do
    kill -CONT "$pid" 2>/dev/null && kill "$pid" 2>/dev/null || true
    wait "$pid" 2>/dev/null || true
  done
}

# wait_until COMMAND... polls COMMAND for up to an hour, while the last started process runs.
wait_until() {
  local deadline=$((SECONDS + 3600))
  until "$@" >/dev/null 2>&1; do
    if ! kill -0 "$last_pid" 2>/dev/null || ((SECONDS > deadline)); then
      log "gave up waiting for: $*; see the logs in $OUTPUT_DIRECTORY"
      exit 1
    fi
    sleep 0.05
  done
}

get_seconds_since() { jq -n "(now - $1) * 100 | round / 100"; }

is_reduced() { "$1" status --cluster "$cluster_file" --json | jq -e '.healthy and .full_copy_count == 0'; }

# generate_zone FILE [FLAG...] writes the zone of WORKLOAD with NAMES names.
generate_zone() {
  # shellcheck disable=SC2086 # ZONE_FLAGS is a list of words.
  "$STRIPEDNS" bench generate --workload "$WORKLOAD" --names "$NAMES" ${ZONE_FLAGS:-} --output "$@"
}

is_registry_zone() { [[ $(head -n 1 "$1") == *'"workload":"registry"'* ]]; }

# start_cluster ZONE_FILE [BINARY] starts a new cluster, imports the zone, signs it if it is a registry's, and waits
# until it is reduced to fragments. It sets cluster_file and load_seconds.
start_cluster() {
  local binary=${2:-$STRIPEDNS} start
  cluster_file=$work_directory/cluster/cluster.json
  rm -rf "$work_directory/cluster"
  # shellcheck disable=SC2086 # DEV_FLAGS is a list of words.
  start_process stripedns "$binary" dev --dir "$work_directory/cluster" --nodes "$NODES" --gateways 0 --base-port "$BASE_PORT" ${DEV_FLAGS:-}
  dev_pid=$last_pid node_pids=()
  wait_until test -e "$cluster_file"
  start=$EPOCHREALTIME
  taskset --cpu-list "$LOAD_CORES" "$binary" zone import --cluster "$cluster_file" "$1" >>"$OUTPUT_DIRECTORY/import.log" 2>&1
  # shellcheck disable=SC2034 # The calling scripts read it.
  load_seconds=$(get_seconds_since "$start")
  if is_registry_zone "$1"; then
    # shellcheck disable=SC2086 # SIGN_FLAGS is a list of words.
    taskset --cpu-list "$LOAD_CORES" "$binary" zone sign --cluster "$cluster_file" bench.test. --denial nsec3-opt-out ${SIGN_FLAGS:-} >>"$OUTPUT_DIRECTORY/import.log" 2>&1
  fi
  wait_until is_reduced "$binary"
}

read_node() { jq -r ".nodes[$1] | $2" "$cluster_file"; }
is_healthy() { "$STRIPEDNS" status --cluster "$cluster_file" --json | jq -e .healthy; }
# A killed process holds its sockets until its last thread has ended.
is_stopped() {
  local threads=(/proc/"$1"/task/*)
  [[ ! -e /proc/$1/fd/0 ]] && ((${#threads[@]} <= 1))
}

# stop_node INDEX and start_node INDEX kill and restart a server.
stop_node() {
  local pid=${node_pids[$1]:-$(read_node "$1" .pid)}
  kill -KILL "$pid"
  until is_stopped "$pid"; do sleep 0.01; done
  last_pid=$dev_pid
}
start_node() {
  local command
  mapfile -t command < <(read_node "$1" '.command[]')
  start_process "node$1" "${command[@]}"
  node_pids[$1]=$last_pid
}

# stall_process PID PERCENT SECONDS stops the process for random intervals of 50 ms on average, so that it runs for PERCENT of the time.
stall_process() {
  local signal duration pipe=$work_directory/silence-$1
  [[ -e $pipe ]] || mkfifo "$pipe"
  awk -v share="$2" -v end="$3" -v seed="${STALL_SEED:-1}" 'BEGIN {
    for (srand(seed); time < end; time += stall + run) {
      stall = -0.05 * log(rand() * 0.993 + 0.007); run = -0.05 * log(1 - rand()) * share / (100 - share)
      printf "STOP %.4f\nCONT %.4f\n", stall, run
    }
  }' | while read -r signal duration; do
    kill "-$signal" "$1"
    read -rt "$duration" <>"$pipe" || true
  done
}

# sum_memory PID... prints the processes' proportional set size in bytes.
sum_memory() { for pid in "$@"; do cat "/proc/$pid/smaps_rollup"; done | awk '$1 == "Pss:" { size += $2 } END { printf "%.0f\n", size * 1024 }'; }

is_knot_serving() { dig @127.0.0.1 -p "$BASE_PORT" +tries=1 +time=1 bench.test. SOA | grep 'status: NOERROR'; }

# start_knot ZONE_FILE [SECTIONS ZONE_SETTINGS] starts Knot DNS, waits until it serves the zone, and sets load_seconds.
start_knot() {
  local start=$EPOCHREALTIME
  cat >"$work_directory/knot.conf" <<CONFIG
server:
  listen: 127.0.0.1@$BASE_PORT
  rundir: $work_directory
  udp-workers: $server_core_count
database:
  storage: $work_directory
${2:-}
zone:
  - domain: bench.test.
    file: $1
${3:-}
CONFIG
  start_process knot knotd --config "$work_directory/knot.conf"
  wait_until is_knot_serving
  # Knot binds its worker N to core N, whatever affinity it has inherited.
  [[ $SERVER_CORES == 0[,-]* ]] || taskset --all-tasks --pid --cpu-list "$SERVER_CORES" "$last_pid" >/dev/null
  # shellcheck disable=SC2034 # The calling scripts read it.
  load_seconds=$(get_seconds_since "$start")
}

# run_load NAME ARGUMENT... runs `bench run` and saves NAME.json and NAME.txt.
run_load() {
  local name=$1
  shift
  taskset --cpu-list "$LOAD_CORES" "$STRIPEDNS" bench run --json "$OUTPUT_DIRECTORY/$name.json" "$@" >"$OUTPUT_DIRECTORY/$name.txt"
}

# read_summary NAME FILTER applies a jq filter to the summary in NAME.json.
read_summary() {
  jq -r 'def fixed: if type == "number" then . * 100 | round / 100 else . end; .summary | '"$2" "$OUTPUT_DIRECTORY/$1.json"
}

# print_row CELL... prints one row of a Markdown table and appends it to table.md.
print_row() { { printf '| %s ' "$@" && echo '|'; } | tee -a "$OUTPUT_DIRECTORY/table.md"; }

print_header() {
  : >"$OUTPUT_DIRECTORY/table.md"
  print_row "$@"
  print_row "${@/*/---}"
}

# print_result_row NAME FILTER CELL... prints the cells, then the values of the jq filter.
print_result_row() {
  local values
  mapfile -t values < <(read_summary "$1" "($2) | fixed")
  print_row "${@:3}" "${values[@]}"
}

print_attack_header() {
  print_header attack 'p99 ms' 'worst-second p99 ms' 'unanswered %' wrong 'client p99 ms' 'reads per lookup' \
    'highest read load, relative to before' 'parity decodes' 'updates acknowledged %' 'update p99 ms' 'longest update pause ms' \
    'longest fsync outside the cluster ms' 'unanswered by the targets %'
}

# run_attack ARGUMENT... runs `bench attack` and prints a row about the time under attack. The first
# call measures the capacity, unless CAPACITY is set. A failure sets exit_status.
exit_status=0
run_attack() {
  local name
  name=$(tr -cs 'a-z0-9.\n' - <<<"${*#--}")
  rm -f "$OUTPUT_DIRECTORY/$name.json"
  # shellcheck disable=SC2086 # ATTACK_FLAGS is a list of words.
  if ! "$STRIPEDNS" bench attack --workload "$WORKLOAD" --nodes "$NODES" --names "${NAMES:-200000}" --capacity "${CAPACITY:-0}" --duration "$DURATION" \
    --json "$OUTPUT_DIRECTORY/$name.json" --plot "$OUTPUT_DIRECTORY/$name.png" ${ATTACK_FLAGS:-} "$@" >"$OUTPUT_DIRECTORY/$name.txt" 2>&1; then
    log "FAILED: see $OUTPUT_DIRECTORY/$name.txt"
    # shellcheck disable=SC2034 # The calling scripts read it.
    exit_status=1
    [[ -e $OUTPUT_DIRECTORY/$name.json ]] || return 0
  fi
  CAPACITY=$(jq .result.attack.capacity "$OUTPUT_DIRECTORY/$name.json")
  # shellcheck disable=SC2016 # $before is a jq variable.
  print_result_row "$name" '([.series[].wrong] | add) as $wrong | .attack | .before.served_reads_per_second as $before |
    (.series.lookups | .p99_ms, .worst_second_p99_ms, ((100 - .correct_percent) * 1e4 | round / 1e4 | tostring)), $wrong, .series.client.p99_ms,
    (.steady | .reads_per_lookup, (.served_reads_per_second | [to_entries[] | .value / ($before[.key] // infinite)] | max), .parity_decodes),
    (.series.updates | .correct_percent, .p99_ms, .longest_pause_ms), '"$(jq '.result.attack.longest_sync_ns / 1e6' "$OUTPUT_DIRECTORY/$name.json")"',
    (.series["via-targets"] | if . then 100 - .correct_percent else "" end)' \
    "$(jq -r .result.title "$OUTPUT_DIRECTORY/$name.json")"
}
