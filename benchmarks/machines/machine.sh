#!/usr/bin/env bash
# Runs one machine's part of a fleet benchmark: its servers and one load generator.
#
#   machine.sh INDEX DATA_DIRECTORY OUTPUT_DIRECTORY NAME_COUNT load BUILD...
#   machine.sh INDEX DATA_DIRECTORY OUTPUT_DIRECTORY NAME_COUNT run START BUILD:SCENARIO:RATE:UPDATE_RATE[:SECONDS]...
#
# Run the copy in the bundle of prepare.sh, with equal arguments on all machines. INDEX is the line of
# this machine in the address file, from 0. `load` starts each build's cluster and imports the zone, signed if it is a registry's.
# The clusters stay up, and are idle during the steps of other builds.
# `run` performs the steps one after another from START, in Unix seconds. The machines follow their
# clocks and exchange no control traffic. Rates are per machine of the whole fleet: under attack the
# other machines send the share of the attacked ones too. Each machine updates the same names in every
# step and keeps the outcomes, so that a wrong answer is reported as either a stale read or a late update.
#
# SCENARIO is one of:
#   healthy    no fault
#   paused     the last two domains get SIGSTOP after a quarter of the step
#   flooded    they get the reference flood instead, from their own machines
#   anycast    the same, and every generator asks all servers for existing names, the flooded ones too
#   spread     the lookups of anycast without the flood; run it first, so that the servers know these clients
#   absent     they receive no lookups; use it while a firewall cuts them off
#   random     every twentieth machine's servers get SIGSTOP
#   spreading  one more random machine's servers get SIGSTOP every 5 s, up to half of each domain
#   hot        Zipf exponent 1.38, which gives the top name 28% of the lookups
#   rebuild    the last machine's servers restart with empty disks
#   roundtrip  one bare UDP round trip to a random machine per request, with no lookup
#
# PROFILE=1 makes the third machine save a CPU profile of each step.
# ZIPF (default 1) is the Zipf exponent of the other scenarios.
# STEP_SECONDS (default 12) is the default duration of a step. ZONE_FLAGS go to `bench generate` and `bench run`,
# and RUN_FLAGS only to the latter. A BUILD whose name contains "plain" has the plain workload, and the others
# have the registry workload.
set -uo pipefail
bundle=$(realpath "$(dirname "$0")")
index=$1 data_directory=$2 output_directory=$3 name_count=$4 action=$5
shift 5
mapfile -t addresses <"$bundle/addresses"
machine_count=${#addresses[@]}
# The time for load that is not recorded after a change of the build, and the time between steps, in seconds.
# The latter exceeds the deadline of an update, because one that took effect during the next step would count as a wrong answer.
warm_up_seconds=${WARM_UP_SECONDS:-4} pause_seconds=${PAUSE_SECONDS:-6}

sleep_until() { sleep "$(awk -v target="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (target > now ? target - now : 0) }')"; }
# shellcheck disable=SC2046
signal_servers() { kill "-$2" $(<"$data_directory/$1/pids"); }
get_zone_flags() { echo "--workload $([[ $1 == *plain* ]] && echo plain || echo registry) ${ZONE_FLAGS:-}"; }

# spreading_ranks maps each machine of the spreading attack to its position in an order that every machine computes alike.
declare -A spreading_ranks
while read -r rank machine; do spreading_ranks[$machine]=$rank; done < <(
  seq 0 $((machine_count - 1)) | sort --random-sort --random-source="$bundle/addresses" |
    awk -v count="$machine_count" '++taken[int($1 * 5 / count)] <= count / 10 { print ++rank, $1 }'
)

# list_servers BUILD prints the numbers of this machine's servers.
list_servers() {
  local count
  count=$(wc -l <"$bundle/$1/ports")
  seq $((index * count + 1)) $(((index + 1) * count))
}

start_servers() {
  local server
  for server in $(list_servers "$1"); do
    "$bundle/$1/stripedns" server --config "$data_directory/$1/node$server/config.toml" >>"$data_directory/$1/server.log" 2>&1 &
    echo $! >>"$data_directory/$1/pids"
    disown
  done
}

kill_servers() {
  [[ -e $data_directory/$1/pids ]] || return 0
  signal_servers "$1" KILL
  rm "$data_directory/$1/pids"
}

# fetch BUILD DNS_PORT PATH reads from the HTTP port of a local server.
fetch() {
  curl -sk -m 20 -H "X-API-Key: $(sed -n 's/.*"api_token": "\(.*\)".*/\1/p' "$data_directory/$1/cluster.json")" \
    "https://127.0.0.1:$(($2 + 1))$3"
}

print_counters() {
  local port
  while read -r port; do fetch "$1" "$port" /metrics; done <"$bundle/$1/ports" |
    awk '/^(stripedns_.*_total|process_cpu_seconds_total)/ && $2 { sum[$1] += $2 } END { for (name in sum) printf "%s %.2f\n", name, sum[name] }'
  awk '$1 ~ /:$/ && $1 != "lo:" { print "interface_" $1 "packets_out", $11 }' /proc/net/dev
  awk '$1 == "cpu" { print "machine_cpu_seconds", ($2 + $3 + $4 + $7 + $8) / 100 }' /proc/stat
}

load_builds() {
  local build position=0
  for build in "$@"; do
    mkdir -p "$data_directory/$build"
    rm -f "$data_directory/$build/history.json"
    list_servers "$build" | sed 's#^#./node#' | xargs tar -C "$data_directory/$build" -xzf "$bundle/$build/deployment.tar.gz" ./cluster.json ./signing-secret
    start_servers "$build"
  done
  # Each build is imported from another machine.
  for build in "$@"; do
    ((index == position++)) || continue
    local command=("$bundle/$build/stripedns" --cluster "$data_directory/$build/cluster.json")
    until "${command[@]}" status --wait --timeout 20s >/dev/null || ((SECONDS > 120)); do sleep 1; done
    # The replacement of a signed zone is signed while it is imported, which saves an export.
    if [[ $build != *plain* ]]; then
      "$bundle/generator" bench generate --names 1 | "${command[@]}" zone import -
      "${command[@]}" zone sign bench.test. --denial nsec3-opt-out
    fi
    # shellcheck disable=SC2046
    time "$bundle/generator" bench generate --names "$name_count" $(get_zone_flags "$build") |
      "${command[@]}" zone import --replace --force - 2>&1 | tee "$output_directory/import-$build.log" | tail -n 2
  done
}

# is_attacked SCENARIO MACHINE_INDEX
is_attacked() {
  case $1 in
  paused | flooded | anycast | spread | absent) (($2 * 5 / machine_count >= 3)) ;;
  random) (($2 % 20 == 7)) ;;
  spreading) [[ -v spreading_ranks[$2] ]] ;;
  rebuild) (($2 == machine_count - 1)) ;;
  *) false ;;
  esac
}

apply_attack() {
  local build=$1 scenario=$2 rate=$3 end=$4
  case $scenario in
  paused | random | spreading)
    signal_servers "$build" STOP
    sleep_until "$end"
    signal_servers "$build" CONT
    ;;
  flooded | anycast)
    # The sender of a real flood takes no CPU time from its target.
    nice -n 19 "$bundle/generator" bench flood --cluster "$data_directory/$build/cluster.json" --names "$name_count" \
      --node "$(list_servers "$build" | head -n 1)" --rate $((rate * 100)) --threads 1 --duration "$((end - EPOCHSECONDS))s"
    ;;
  rebuild)
    kill_servers "$build"
    sleep 0.2
    rm -r "$data_directory/$build"/node*/data
    start_servers "$build"
    ;;
  esac
}

# send_load BUILD SCENARIO RATE UPDATE_RATE START SECONDS [FLAG...]
send_load() {
  local build=$1 scenario=$2 rate=$3 update_rate=$4 start=$5 seconds=$6 sender_count=0 other port servers zipf=${ZIPF:-1}
  shift 6
  for ((other = 0; other < machine_count; other++)); do
    is_attacked "$scenario" "$other" || ((++sender_count))
  done
  port=$(head -n 1 "$bundle/$build/ports")
  servers=$(sed 's/^/127.0.0.1:/' "$bundle/$build/ports" | paste -sd,)
  if [[ $scenario == anycast || $scenario == spread ]]; then
    servers=$(printf "%s:$port\n" "${addresses[@]}" | paste -sd,)
    set -- --nonexistent 0 "$@"
  fi
  [[ $build == *signed* ]] && set -- --dnssec "$@"
  [[ $scenario == hot ]] && zipf=1.38
  # shellcheck disable=SC2046,SC2086
  STRIPEDNS_BENCH_TSIG=hmac-sha256:admin.:$(sed -n 's/.*"secret": "\(.*\)".*/\1/p' "$data_directory/$build/cluster.json") \
    "$bundle/generator" bench run --server "$servers" --names "$name_count" --zipf $zipf --start "$start" --duration "${seconds}s" \
    --rate $((rate * machine_count / sender_count)) --update-rate $((update_rate * machine_count / sender_count)) \
    --generator-index "$index" --generator-count "$machine_count" --history "$data_directory/$build/history.json" \
    $(get_zone_flags "$build") ${RUN_FLAGS:-} "$@"
}

# run_step LABEL BUILD SCENARIO RATE UPDATE_RATE START
run_step() {
  local prefix=$output_directory/$1 build=$2 scenario=$3 rate=$4 update_rate=$5 start=$6
  if [[ $scenario == roundtrip ]]; then
    "$bundle/roundtrip" -addresses "$bundle/addresses" -rate "$rate" -start "$start" -duration "${step_seconds}s" | gzip >"$prefix.json.gz"
    return
  fi
  print_counters "$build" >"$prefix.before"
  if is_attacked "$scenario" "$index"; then
    local delay_seconds=$((step_seconds / 4))
    [[ $scenario == spreading ]] && delay_seconds=$((5 * spreading_ranks[$index]))
    sleep_until $((start + delay_seconds))
    apply_attack "$build" "$scenario" "$rate" $((start + step_seconds + 1)) >"$prefix.attack" 2>&1
    sleep_until $((start + step_seconds))
  else
    if ((index == 2)) && [[ -n ${PROFILE:-} ]]; then
      (
        sleep_until $((start + step_seconds / 3))
        fetch "$build" "$(head -n 1 "$bundle/$build/ports")" "/debug/pprof/profile?seconds=$((step_seconds / 2))" >"$prefix.pprof"
      ) &
    fi
    send_load "$build" "$scenario" "$rate" "$update_rate" "$start" "$step_seconds" --json - 2>>"$output_directory/errors" | gzip >"$prefix.json.gz"
  fi
  print_counters "$build" | awk 'NR == FNR { before[$1] = $2; next } $2 != before[$1] { print $1, $2 - before[$1] }' "$prefix.before" - |
    gzip >"$prefix.counters.gz"
  rm "$prefix.before"
}

run_steps() {
  local next=$1 running='' step build scenario rate update_rate
  shift
  for step in "$@"; do
    IFS=: read -r build scenario rate update_rate step_seconds <<<"$step"
    : "${step_seconds:=${STEP_SECONDS:-12}}"
    if [[ $build != "$running" ]]; then
      send_load "$build" healthy "$rate" "$update_rate" "$next" "$warm_up_seconds" --no-final-check >/dev/null 2>&1
      running=$build next=$((next + warm_up_seconds + pause_seconds))
    fi
    run_step "$next-${step//:/-}" "$build" "$scenario" "$rate" "$update_rate" "$next"
    next=$((next + step_seconds + pause_seconds))
  done
  grep -v ' INFO \|level=INFO' "$data_directory"/*/server.log | tail -n 40 | cut -c 1-300 >"$output_directory/warnings" || true
}

case $action in
load) load_builds "$@" ;;
run) run_steps "$@" ;;
*) echo "action is $action, expected load or run" >&2 && exit 2 ;;
esac
