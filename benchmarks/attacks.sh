#!/usr/bin/env bash
# Runs every attack at 45% of capacity with updates. An argument selects rows by regular expression.
# shellcheck source=benchmarks/common.sh
source "$(dirname "$0")/common.sh"
: "${DURATION:=60s}"

static_attacks=(
  'none' 'kill' 'restart-empty' 'pause'
  'drop --drop 1' 'drop --drop 10' 'drop --drop 50' 'drop --drop 100'
  'drop --drop 100 --direction in' 'drop --drop 100 --direction out' 'drop --drop 30 --direction in' 'drop --drop 30 --direction out'
  'delay --delay 20ms' 'delay --delay 200ms' 'delay --delay 2s'
  'flood-reference' 'flood-one-name' 'flood-junk' 'flood-tcp' 'cpu' 'slow-disk'
  'pause --targets leaders' 'delay --delay 200ms --targets leaders' 'flood-reference --targets leaders'
  'pause --targets holders' 'flood-reference --targets holders' 'flood-reference --targets random'
)
# These have two cells, which get the load.
cell_attacks=(
  'none --cells 2' 'kill --cells 2' 'pause --cells 2' 'flood-reference --cells 2' 'restart-empty --cells 2'
  'pause --cells 2 --scope core --domains 0,1,2,3,4 --updates-until 5s --after 0s'
)
# These send the load to gateways, which changes the capacity.
gateway_attacks=(
  'pause --move 200ms' 'pause --move 1s' 'pause --move 5s' 'kill --move 1s' 'drop --move 200ms' 'drop --move 1s'
  'delay --delay 200ms --move 1s' 'flood-reference --move 1s' 'pause --targets leaders --move 1s'
  'flood-subdomains --targets holders --group-limit 5 --gateways 2'
)

run_selected() {
  local attack
  for attack in "$@"; do
    # shellcheck disable=SC2086 # Each element is a list of words.
    if [[ $attack =~ $pattern ]]; then run_attack --attack $attack; fi
  done
}

pattern=${1:-.}
print_attack_header
run_selected "${static_attacks[@]}"
CAPACITY=0
run_selected "${cell_attacks[@]}"
CAPACITY=${GATEWAY_CAPACITY:-0}
run_selected "${gateway_attacks[@]}"
exit "$exit_status"
