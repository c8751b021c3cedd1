#!/usr/bin/env bash
# Runs one machine's part of a fleet benchmark: its servers, one load generator and the accounting of its time.
#
#   machine.sh INDEX DATA_DIRECTORY OUTPUT_DIRECTORY NAME_COUNT ACTION...
#
# Run the copy in the bundle of prepare.sh, with equal arguments on all machines. INDEX is the line of this machine in the
# address file, from 0. A higher one has no servers, and can be an importer. Afterwards, `machinetool report` prints the tables.
#
#   load BUILD...       Starts each build's cluster, imports the zone, and returns once the cluster is healthy.
#   run START STEP...   Performs the steps one after another from START, in Unix seconds. START may also be `loaded`, a time
#                       that `load` has agreed on, for a run that follows at once. The machines only follow their clocks.
#   restart BUILD...    Replaces the servers by the bundle's present binary. The data stays.
#   stop BUILD...       Kills the servers.
#
# A STEP is BUILD:SCENARIO[+OPTION]...:RATE:UPDATE_RATE[:SECONDS]. The rates are those of the whole fleet. They are divided among
# the machines of the cells, or of the core if there are no cells, that are not attacked. Each asks its own servers.
# An attack begins after a quarter of the step. Unless stated, it takes the last two domains of the core and of every cell.
#
#   healthy          no fault
#   paused, killed   SIGSTOP or SIGKILL, until the end of the step
#   flooded          the reference flood, from the servers' own machines
#   emptied          a restart without data, so that the servers are rebuilt or filled
#   refilled         the same in the cells only
#   cells-restarted  the same for all servers of all cells; every generator goes on
#   rebuild          the same for the last machine of the core
#   core-paused      SIGSTOP for the whole core; the updates end at that moment
#   anycast          flooded, and every generator asks all machines of its site for existing names, the flooded ones too
#   spread           the lookups of anycast without the flood; run it first, so that the servers know these clients
#   absent           the two domains send no lookups; use it while a firewall cuts them off
#   random           SIGSTOP for every twentieth machine
#   spreading        SIGSTOP for one more random machine every 5 s, up to half of each domain
#   limit-paused     no lookups, but one batched round trip to the first two of four machines of the site, two of them silent
#   limit-healthy    the same with all four
#
# The options are `uniform` for uniformly chosen updates, `direct` to send the updates to the core and not through a cell,
# `hot` for the Zipf exponent 1.38, which gives the top name 28% of the lookups, and `smooth` to send every 150 µs and not every 2 ms.
#
# IMPORTERS (default "0 1 2 ...") lists the machine that imports each build. The first one also checks the cluster's health.
# With CELLS_START_LATER set, the import does not wait for the cells. Their machines are then needed only once it has ended.
# PROFILE lists the machines that save a CPU profile of each step. STEP_SECONDS (default 12) is the default duration of a step.
# ZONE_FLAGS go to `bench generate` and `bench run`, RUN_FLAGS only to the latter, and LIMIT_FLAGS to `machinetool limit`.
# A BUILD whose name contains "plain" has the plain workload, and the others have the registry workload. One whose name
# contains "scattered" signs its zone with --colocate=false.
set -uo pipefail
bundle=$(realpath "$(dirname "$0")")
index=$1 data_directory=$2 output_directory=$3 name_count=$4 action=$5
shift 5
mapfile -t addresses <"$bundle/addresses"
machine_count=${#addresses[@]}
read -ra importers <<<"${IMPORTERS:-$(seq -s ' ' 0 9)}"
# The time for load that is not recorded after a change of the build, and the time between steps, in seconds.
# The latter exceeds the deadline of an update, because one that took effect during the next step would count as a wrong answer.
warm_up_seconds=${WARM_UP_SECONDS:-4} pause_seconds=${PAUSE_SECONDS:-6}
# The time from the end of the import to the start `loaded`, in seconds.
start_delay_seconds=5

exit_with_error() { echo "$*" >&2 && exit 1; }
sleep_until() { sleep "$(awk -v target="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (target > now ? target - now : 0) }')"; }
record_phase() { echo "$SECONDS $build: $1" | tee -a "$output_directory/phases"; }
run_admin_command() { "$binary" --cluster "$build_directory/cluster.json" "$@"; }
get_json_string() { sed -n "s/.*\"$1\": \"\(.*\)\".*/\1/p" "$build_directory/cluster.json"; }
join_lines() { paste -sd,; }

# select_build BUILD sets the variables that describe its cluster, and this machine's servers in it.
select_build() {
  local machine id site port
  build=$1 build_directory=$data_directory/$1 sites=() first_ports=() server_ids=() ports=() has_cells=false server_count=0
  [[ -e $bundle/$build/servers ]] || exit_with_error "build $build is not in the bundle $bundle"
  binary=$bundle/$build/stripedns
  [[ -e $binary ]] || binary=$bundle/generator
  while read -r machine id site port; do
    sites[machine]=$site server_count=$((server_count + 1))
    : "${first_ports[machine]:=$port}"
    [[ $site != core ]] && has_cells=true
    ((machine == index)) && server_ids+=("$id") ports+=("$port")
  done <"$bundle/$build/servers"
  read -ra zone_flags <<<"--names $name_count --workload $([[ $build == *plain* ]] && echo plain || echo registry) ${ZONE_FLAGS:-}"
}

start_servers() {
  local id
  for id in "${server_ids[@]}"; do
    "$binary" server --config "$build_directory/node$id/config.toml" >>"$build_directory/server.log" 2>&1 </dev/null &
    echo "$id $!"
    disown
  done >"$build_directory/pids"
}

signal_servers() { cut -d ' ' -f 2 "$build_directory/pids" | xargs -r kill "-$1"; }

kill_servers() {
  local pid
  [[ -s $build_directory/pids ]] || return 0
  signal_servers KILL
  # A process that nobody reaps stays as a zombie. Its ports are free once its other threads have ended too.
  while read -r _ pid; do
    while grep -qsE '^(State:\s[^Z]|Threads:\s([2-9]|1[0-9]))' "/proc/$pid/status"; do sleep 0.05; done
  done <"$build_directory/pids"
  : >"$build_directory/pids"
}

wait_until_healthy() { run_admin_command status --wait --timeout "$1" >"$output_directory/status-$build" 2>&1; }

# record_import_phases copies the progress of an import, in which each line starts with the name of a phase.
record_import_phases() {
  local line phase=reading
  while read -r line; do
    echo "$line"
    [[ $line =~ ^([a-z]+):\ [0-9] && ${BASH_REMATCH[1]} != "$phase" ]] || continue
    record_phase "the import has finished $phase"
    phase=${BASH_REMATCH[1]}
  done
}

import_zone() {
  local sign_flags=()
  [[ $build == *scattered* ]] && sign_flags=(--colocate=false)
  # A cluster is not healthy without its cells, so the core then gets a fixed time for its elections.
  if [[ -v CELLS_START_LATER ]]; then sleep 10; else wait_until_healthy 3m || return; fi
  record_phase "the import starts"
  # The replacement of a signed zone is signed while it is imported, which saves an export.
  if [[ $build != *plain* ]]; then
    "$bundle/generator" bench generate --names 1 | run_admin_command zone import - || return
    run_admin_command zone sign bench.test. --denial nsec3-opt-out "${sign_flags[@]}" || return
  fi
  "$bundle/generator" bench generate "${zone_flags[@]}" | run_admin_command zone import --replace --force - 2>&1 | record_import_phases || return
  record_phase "the zone is imported"
  wait_until_healthy 20m || return
  record_phase "the loaded cluster is healthy"
}

# publish_start tells every machine the outcome of the import, as the serial of a zone: a start time, or 1 after a failure.
publish_start() {
  local serial=1
  import_zone && serial=$((EPOCHSECONDS + start_delay_seconds))
  printf '%s\n' "@ 0 SOA a.example.net. b.example.net. $serial 1 1 1 0" "@ 0 NS a.example.net." |
    run_admin_command zone import --origin loaded.test. - && ((serial > 1))
}

load_builds() {
  local name position=0 start=0 serial server
  for name in "$@"; do
    select_build "$name"
    mkdir "$build_directory" || exit_with_error "build $build was loaded before: stop it, and remove $build_directory"
    tar -C "$build_directory" -xzf "$bundle/$build/deployment.tar.gz" ./cluster.json ./signing-secret "${server_ids[@]/#/./node}" || exit
    start_servers
  done
  for name in "$@"; do
    ((index == importers[position++])) || continue
    select_build "$name"
    publish_start 2>&1 | tee "$output_directory/import-$build.log" | tail -n 12 || exit_with_error "$(head -n 20 "$output_directory/status-$build")"
  done
  for name in "$@"; do
    select_build "$name"
    server=$((index < machine_count ? index : 0))
    serial=$("$bundle/machinetool" wait-serial "${addresses[server]}:${first_ports[server]}" loaded.test.) || exit
    ((serial > 1)) || exit_with_error "the import of build $build has failed"
    record_phase "this machine serves it" >/dev/null
    start=$((serial > start ? serial : start))
  done
  echo "$start" >"$data_directory/loaded"
}

# spreading_ranks maps each machine of the spreading attack to its position in an order that every machine computes alike.
declare -A spreading_ranks
while read -r rank machine; do spreading_ranks[$machine]=$rank; done < <(
  seq 0 $((machine_count - 1)) | sort --random-sort --random-source="$bundle/addresses" |
    awk -v count="$machine_count" '++taken[int($1 * 5 / count)] <= count / 10 { print ++rank, $1 }'
)

# is_attacked MACHINE_INDEX
is_attacked() {
  case $scenario in
  paused | killed | flooded | emptied | anycast | spread | absent | limit-paused) (($1 * 5 / machine_count >= 3)) ;;
  refilled) [[ ${sites[$1]} != core ]] && (($1 * 5 / machine_count >= 3)) ;;
  cells-restarted) [[ ${sites[$1]} != core ]] ;;
  rebuild) (($1 * 5 / machine_count == 4)) && [[ ${sites[$1]} == core && ${sites[$1 + 1]:-} != core ]] ;;
  core-paused) [[ ${sites[$1]} == core ]] ;;
  random) (($1 % 20 == 7)) ;;
  spreading) [[ -v spreading_ranks[$1] ]] ;;
  healthy | limit-healthy) false ;;
  *) exit_with_error "scenario is $scenario, expected one that the top of machine.sh lists" ;;
  esac
}

# select_step STEP sets the variables that describe the step, and this machine's part in it.
select_step() {
  local name options machine core_machines=()
  [[ $1 =~ ^([^:]+):([a-z-]+)((\+(uniform|direct|hot|smooth))*):([0-9]+):([0-9]+)(:([0-9]+))?$ ]] ||
    exit_with_error "step is $1, expected BUILD:SCENARIO[+uniform][+direct][+hot][+smooth]:RATE:UPDATE_RATE[:SECONDS]"
  name=${BASH_REMATCH[1]} scenario=${BASH_REMATCH[2]} options=${BASH_REMATCH[3]} rate=${BASH_REMATCH[6]} update_rate=${BASH_REMATCH[7]}
  step_seconds=${BASH_REMATCH[9]:-${STEP_SECONDS:-12}} sender_count=0 sender_index='' run_flags=()
  ((step_seconds >= 4)) || exit_with_error "step $1 lasts $step_seconds s, expected at least 4"
  [[ $name == "${build:-}" ]] || select_build "$name"
  for ((machine = 0; machine < machine_count; machine++)); do
    if is_attacked "$machine" && [[ $scenario != cells-restarted ]]; then continue; fi
    [[ ${sites[machine]} == core ]] && core_machines+=("$machine") && $has_cells && continue
    ((machine == index)) && sender_index=$sender_count
    ((++sender_count))
  done
  if [[ $scenario =~ ^(refilled|cells-restarted|core-paused)$ ]] && ! $has_cells; then exit_with_error "step $1 needs a build with cells"; fi
  [[ $options == *uniform* ]] && run_flags+=(--uniform-updates)
  # The generator shares the machine with its servers. It sends as often as the limit does.
  [[ $options == *smooth* ]] || run_flags+=(--send-interval 2ms)
  [[ $options == *hot* ]] && run_flags+=(--zipf 1.38)
  if [[ $options == *direct* ]]; then
    ((${#core_machines[@]} > 0)) || exit_with_error "step $1 has no core to send its updates to"
    machine=${core_machines[sender_index % ${#core_machines[@]}]}
    run_flags+=(--update-server "$(awk -v machine="$machine" -v address="${addresses[machine]}" '$1 == machine { print address ":" $4 }' "$bundle/$build/servers" | join_lines)")
  fi
}

divide_rate() { awk -v rate="$1" -v count="$sender_count" 'BEGIN { printf "%.6f", rate / count }'; }

# apply_attack START PREFIX
apply_attack() {
  # A lookup of the step's last moment times out after 2 s.
  local end=$(($1 + step_seconds + 2)) delay_seconds=$((step_seconds / 4))
  [[ $scenario == spreading ]] && delay_seconds=$((5 * spreading_ranks[$index]))
  sleep_until $(($1 + (delay_seconds < step_seconds ? delay_seconds : step_seconds)))
  case $scenario in
  paused | core-paused | random | spreading)
    signal_servers STOP
    sleep_until "$end"
    signal_servers CONT
    ;;
  killed)
    kill_servers
    sleep_until "$end"
    start_servers
    ;;
  flooded | anycast)
    # The sender of a real flood takes no CPU time from its target.
    nice -n 19 "$bundle/generator" bench flood --json --cluster "$build_directory/cluster.json" "${zone_flags[@]}" --threads 1 \
      --node "$(printf '%s\n' "${server_ids[@]}" | join_lines)" --rate $((rate * 100 / server_count)) --duration "$((end - EPOCHSECONDS))s" >"$2.flood"
    ;;
  emptied | refilled | cells-restarted | rebuild)
    kill_servers
    rm -rf "$build_directory"/node*/data
    start_servers
    ;;
  esac
}

# send_load START SECONDS [FLAG...]
send_load() {
  local start=$1 seconds=$2 servers updates machine
  shift 2
  servers=$(printf '127.0.0.1:%s\n' "${ports[@]}" | join_lines) updates=$(divide_rate "$update_rate")
  case $scenario in
  anycast | spread)
    servers=$(for machine in "${!sites[@]}"; do
      [[ ${sites[machine]} == "${sites[index]}" ]] && echo "${addresses[machine]}:${first_ports[machine]}"
    done | join_lines)
    set -- --nonexistent 0 "$@"
    ;;
  core-paused) updates+=:$((seconds / 4))s ;;
  esac
  [[ $build == *signed* || $build != *plain* ]] && set -- --dnssec "$@"
  # A final check that overlapped the next step would take that step's updates for wrong answers.
  set -- --final-check-timeout "$((pause_seconds - 2))s" "$@"
  # shellcheck disable=SC2086
  STRIPEDNS_BENCH_TSIG=hmac-sha256:admin.:$(get_json_string secret) \
    "$bundle/generator" bench run --server "$servers" --start "$start" --duration "${seconds}s" --rate "$(divide_rate "$rate")" \
    --update-rate "$updates" --generator-index "$sender_index" --generator-count "$sender_count" \
    --history "$build_directory/history.json" "${zone_flags[@]}" "${run_flags[@]}" ${RUN_FLAGS:-} "$@"
}

# measure_limit START [FLAG...]. The machines at the same position of the five domains belong to one site.
measure_limit() {
  local start=$1 domain partners=()
  shift
  for domain in 1 2 3 4; do partners+=("${addresses[(index + domain * machine_count / 5) % machine_count]}"); done
  # shellcheck disable=SC2086
  "$bundle/machinetool" limit --start "$start" --duration "${step_seconds}s" --partners "$(printf '%s\n' "${partners[@]}" | join_lines)" ${LIMIT_FLAGS:-} "$@"
}

is_healthy() { run_admin_command status --json --timeout 3s | grep -E '^ {0,2}"healthy": true' >/dev/null; }

# describe_health START
describe_health() {
  local onset=$(($1 + step_seconds / 4))
  sleep_until $(($1 - 1))
  is_healthy && echo "healthy at the start" || echo "NOT healthy at the start"
  [[ $scenario =~ ^(emptied|refilled|cells-restarted|rebuild)$ ]] || return 0
  sleep_until "$onset"
  while sleep 2 && ((EPOCHSECONDS < $1 + step_seconds)); do
    is_healthy && echo "healthy again $((EPOCHSECONDS - onset)) s after the restart" && return
  done
  echo "NOT healthy again by the end"
}

# run_step START PREFIX
run_step() {
  local start=$1 prefix=$2 sample_flags=()
  ((index == importers[0])) && describe_health "$start" >"$prefix.health" &
  ((index < machine_count)) || return 0
  if [[ " ${PROFILE:-} " == *" $index "* ]]; then
    sleep_until $((start + step_seconds / 3)) && curl -sk -m $((step_seconds * 2 / 3 + 1)) -H "X-API-Key: $(get_json_string api_token)" \
      "https://127.0.0.1:$((ports[0] + 1))/debug/pprof/profile?seconds=$((step_seconds / 2))" >"$prefix.pprof" &
  fi
  if is_attacked "$index"; then
    sample_flags+=(--attacked)
    if [[ $scenario == limit-paused ]]; then measure_limit "$start" --paused >/dev/null; else apply_attack "$start" "$prefix"; fi &
  elif [[ $scenario == limit-* && -z $sender_index ]]; then
    measure_limit "$start" >/dev/null &
  fi
  if [[ -n $sender_index ]]; then
    sample_flags+=(--sender)
    if [[ $scenario == limit-* ]]; then measure_limit "$start" --rate "$(divide_rate "$rate")"; else send_load "$start" "$step_seconds" --json -; fi |
      "$bundle/machinetool" compress >"$prefix.result.gz" &
  fi
  "$bundle/machinetool" sample --start "$start" --duration "${step_seconds}s" --cluster "$build_directory/cluster.json" \
    --pids "$build_directory/pids" --index "$index" --machines "$machine_count" --site "${sites[index]}" "${sample_flags[@]}" | gzip >"$prefix.sample.gz"
}

run_steps() {
  local next=$1 running='' step
  shift
  [[ $next == loaded ]] && next=$(<"$data_directory/loaded")
  # A mistake in the last step ends the run before the first.
  for step in "$@"; do select_step "$step"; done
  [[ $next =~ ^[0-9]+$ ]] || exit_with_error "start is $next, expected Unix seconds or loaded"
  ((next + warm_up_seconds + pause_seconds > EPOCHSECONDS)) || exit_with_error "start $next is $((EPOCHSECONDS - next)) s in the past"
  for step in "$@"; do
    select_step "$step"
    if [[ $build != "$running" ]]; then
      select_step "$build:healthy:$rate:$update_rate"
      [[ -n $sender_index ]] && send_load "$next" "$warm_up_seconds" --no-final-check >/dev/null
      running=$build next=$((next + warm_up_seconds + pause_seconds))
      select_step "$step"
    fi
    run_step "$next" "$output_directory/$next-${step//:/-}"
    wait
    next=$((next + step_seconds + pause_seconds))
  done 2>>"$output_directory/errors"
  grep -shv ' INFO \|level=INFO' "$data_directory"/*/server.log | tail -n 40 | cut -c 1-300 >"$output_directory/warnings"
  tail -n 2 "$output_directory/errors" | cut -c 1-200 >&2
}

mkdir -p "$data_directory" "$output_directory"
case $action in
load) load_builds "$@" ;;
run) run_steps "$@" ;;
restart) for name in "$@"; do select_build "$name" && kill_servers && start_servers; done ;;
stop) for name in "$@"; do select_build "$name" && kill_servers; done ;;
*) exit_with_error "action is $action, expected load, run, restart or stop" ;;
esac
